"""The routes that nodes use among themselves."""

import asyncio
from contextlib import aclosing
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow.constants import PROBE_BYTES, SMALL_UPLOAD_BYTES
from exactmerge.flow.sharing import Taker
from exactmerge.flow.speculation import Effort
from exactmerge.formats.api import Running, Usage
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import Header
from exactmerge.rounds.ages import Reckoning
from exactmerge.rounds.cluster.disk_room import Need
from exactmerge.rounds.state.facts import BlobId, BlobKind
from exactmerge.server import host
from exactmerge.server.gateway.call import Access, Call, Number, Routes
from exactmerge.server.store.disk import Span, header_of
from exactmerge.server.store.hanging import WatchedFile
from exactmerge.server.store.holdings import Finding
from exactmerge.server.store.intake import Source
from exactmerge.server.store.writing import SEEN_HEADER

COPY_IDLE_S = 300.0  # A copy comes only as fast as the site sends, and in large steps.

routes = Routes()


class PartsQuery(Struct):
    parts: str | None = None  # their numbers, with commas between


class BlobsQuery(Struct):
    blobs: str  # with commas between

    def parsed(self) -> list[BlobId]:
        return list(map(_blob_named, self.blobs.split(",")))


class SlicesQuery(BlobsQuery):
    parts: str


class BackgroundQuery(Struct):
    background: bool = False  # whether the caller can take "busy" for an answer


class PaddingQuery(Struct):
    padding: Annotated[int, Meta(ge=0, le=PROBE_BYTES)]


class KindQuery(Struct):
    kind: BlobKind


class StartQuery(Struct):
    size: Number
    first: Number = 0


class OfferQuery(Struct):
    taker: str
    speed: float
    most: int
    room: int


class SumsQuery(Struct):
    taker: str
    make: str
    shards: Annotated[str, Meta(pattern=r"^[0-9]{1,9}(,[0-9]{1,9})*$")]


def parts_asked(call: Call, count: int) -> list[int]:
    listed = call.query(PartsQuery).parts
    if listed is None:
        return list(range(count))
    numbers = listed.split(",") if listed else []
    if not all(text.isascii() and text.isdigit() and len(text) < 9 and int(text) < count for text in numbers):
        raise Refused(f"`parts` must list numbers below {count}")
    return [int(text) for text in numbers]


def blob_in_path(call: Call) -> BlobId:
    return _blob_named(call.path("blob"))


def _blob_named(name: str) -> BlobId:
    try:
        return BlobId.parse(name)
    except ValueError as error:
        raise Refused("that is not the name of a blob") from error


def _check_has_time(call: Call) -> None:
    if call.query(BackgroundQuery).background and not call.services.store.has_room_for_copies():
        raise Unavailable("the node is busy with sites", "busy")


def _held(call: Call) -> web.Response:
    """The sender counts a copy only in a ledger that has all that this node has seen."""
    store = call.services.store
    witness = store.mirror.witness
    seen = encode([witness.position, witness.written]).decode()
    return web.Response(body=encode(store.holdings.incarnation), headers={SEEN_HEADER: seen})


async def _send(call: Call, file: WatchedFile, spans: list[Span]) -> web.StreamResponse:
    response = await call.start(sum(size for _, size in spans))
    async for data in call.services.store.disk.stream(file, spans):
        await call.write(data)
    return response


@routes.add("GET", "/peer/blobs/{blob}", Access.PEER)
async def get_blob(call: Call) -> web.StreamResponse:
    """A blob's header and some of its parts. The reader checks them."""
    store, blob = call.services.store, blob_in_path(call)
    _check_has_time(call)

    def find() -> tuple[WatchedFile, Header]:
        file = store.disk.open(blob)
        return file, header_of(file, blob)

    try:
        file, header = await store.disk.read([store.disk.path(blob)], find)
    except Unavailable:
        store.holdings.check(blob)
        raise
    spans = [(header.offsets[part], header.sizes[part]) for part in parts_asked(call, len(header.sizes))]
    return await _send(call, file, [(0, len(header.raw)), *spans])


@routes.add("GET", "/peer/slices", Access.PEER)
async def get_slices(call: Call) -> web.StreamResponse:
    """The same for several blobs, end to end. The reader keeps the total to a few megabytes."""
    disk, asked = call.services.store.disk, call.query(SlicesQuery)
    blobs = asked.parsed()
    parts = [int(part) for part in asked.parts.split(",") if part]
    data = await disk.slices(blobs, parts)
    response = await call.start(len(data))
    await call.write(data)
    return response


@routes.add("PUT", "/peer/blobs/{blob}", Access.PEER)
async def put_blob(call: Call) -> web.Response:
    """Hold a copy. Answers, once it is synced, with this node's incarnation."""
    store = call.services.store
    partial = await store.writer.begin(blob_in_path(call), call.length(limits.MODEL_BYTES), call.query(KindQuery).kind)
    await store.writer.take_in(partial, Source(call.body(COPY_IDLE_S, store.meters.for_sites)))
    return _held(call)


@routes.add("GET", "/peer/packs", Access.PEER)
async def get_packs(call: Call) -> web.StreamResponse:
    """Several small uploads, whole and end to end. The reader checks them."""
    disk = call.services.store.disk
    _check_has_time(call)
    sizes = {blob: disk.blobs.get(blob, 0) for blob in call.query(BlobsQuery).parsed()}
    if not all(0 < size <= SMALL_UPLOAD_BYTES for size in sizes.values()):
        raise Unavailable("this node lacks some of those small blobs")
    data = await disk.read(list(map(disk.path, sizes)), lambda: disk.read_packs(sizes))
    response = await call.start(len(data))
    await call.write(data)
    return response


@routes.add("PUT", "/peer/packs", Access.PEER)
async def put_packs(call: Call) -> web.Response:
    """Hold copies of several small uploads. Answers, once all are synced, with this node's incarnation."""
    store, blobs = call.services.store, call.query(BlobsQuery).parsed()
    size = call.length(len(blobs) * SMALL_UPLOAD_BYTES)
    data = await Source(call.body(limits.IDLE_S, store.meters.for_sites)).read(size)
    await store.writer.take_in_uploads(blobs, data, Need.NEW)
    return _held(call)


@routes.add("POST", "/peer/blobs/{blob}/examine", Access.PEER)
async def examine_blob(call: Call) -> Finding:
    """Read this node's copy in full."""
    return await asyncio.shield(call.services.store.holdings.check(blob_in_path(call)))


@routes.add("PUT", "/peer/urgent/{model}/{manifest}", Access.PEER)
async def note_urgent_fold(call: Call) -> bool:
    """An admin waits for this version's fold."""
    call.services.catalog.urgent_folds[call.path("model")] = call.path("manifest")
    return True


@routes.add("GET", "/peer/aside", Access.PEER)
async def list_set_aside(call: Call) -> list[str]:
    """The blobs of which this node has a file that does not count."""
    return list(map(str, call.services.store.disk.aside))


@routes.add("GET", "/peer/starts/{blob}/size", Access.PEER)
async def start_size(call: Call) -> int:
    """How much this node has of an upload that was cut."""
    return call.services.store.disk.longest_start(blob_in_path(call))[0]


@routes.add("GET", "/peer/starts/{blob}", Access.PEER)
async def get_start(call: Call) -> web.StreamResponse:
    """Such an upload's bytes from `first` to `size`. The length of the answer shows where it begins."""
    disk, asked = call.services.store.disk, call.query(StartQuery)
    size, path = disk.longest_start(blob_in_path(call))
    if path is None or size < asked.size:
        raise Unavailable("the start of this upload is gone", "resume")
    async for data in disk.read_start(path, asked.first, asked.size):
        if call.response is None:  # Only now, so that the caller is told of a file that cannot be read at all.
            await call.start(asked.size - asked.first)
        await call.write(data)
    return await call.start(0) if call.response is None else call.response


@routes.add("DELETE", "/peer/starts/{blob}", Access.PEER)
async def discard_start(call: Call) -> bool:
    """Forget a start that turned out to be damaged."""
    store, blob = call.services.store, blob_in_path(call)
    await store.disk.discard_cut(blob.__eq__)
    return blob in store.disk.blobs and await asyncio.shield(store.holdings.check(blob)) == "good"


@routes.add("GET", "/peer/usage", Access.PEER)
async def usage(call: Call) -> Usage:
    """This node's counters."""
    return call.services.usage()


@routes.add("GET", "/peer/running", Access.PEER)
async def running(call: Call) -> Running:
    """Which secrets this node and the ledger's members run with."""
    services = call.services
    members = await services.mirror.ledger.members()
    return Running(services.credentials.fingerprint, services.problem(), sorted(services.view.members), members)


@routes.add("GET", "/peer/summed/{name}/{round}", Access.PEER)
async def summed(call: Call) -> dict[int, int]:
    """For each shard that this node works on, how many of a round's uploads it has added."""
    return call.services.summed(call.path("name"), call.number("round"))


@routes.add("GET", "/peer/effort/{name}/{round}", Access.PEER)
async def effort(call: Call) -> Effort:
    """How many of a round's uploads this node has added to its own shards, and how long that took."""
    return call.services.effort(call.path("name"), call.number("round"))


@routes.add("GET", "/peer/left/{name}/{round}", Access.PEER)
async def left(call: Call) -> float:
    """The seconds that this node will need to add the uploads that a round has so far."""
    return call.services.giving(call.path("name"), call.number("round")).left_s()


@routes.add("POST", "/peer/offer/{name}/{round}", Access.PEER)
async def offer(call: Call) -> list[int]:
    """The shards that an idle node of this speed should take."""
    asked = call.query(OfferQuery)
    taker = Taker(asked.speed, asked.most, asked.room)
    return call.services.giving(call.path("name"), call.number("round")).offer(asked.taker, taker)


@routes.add("POST", "/peer/sums/{name}/{round}", Access.PEER)
async def give_sums(call: Call) -> web.StreamResponse:
    """The sums of shards that were offered, which this node then no longer works on."""
    asked, giving = call.query(SumsQuery), call.services.giving(call.path("name"), call.number("round"))
    async with aclosing(giving.give(asked.taker, list(map(int, asked.shards.split(","))), asked.make)) as parts:
        lead, response = await anext(parts), await call.start(None)
        await call.write(lead)
        async for data in parts:
            await call.write(data)
    return response


@routes.add("GET", "/peer/age/{name}", Access.PEER)
async def age(call: Call) -> Reckoning:
    """How long a model's round has been open, as far as this node can tell."""
    call.services.check_serving()
    return call.services.mirror.age(call.path("name")).reckoning(host.now())


@routes.add("GET", "/peer/load", Access.PEER)
async def load(call: Call) -> web.Response:
    """How this node's link and disk are doing, with zeros after it so that the caller can time its own link."""
    return web.Response(body=encode(call.services.store.health.load()) + bytes(call.query(PaddingQuery).padding))
