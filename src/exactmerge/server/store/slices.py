"""Reads the same parts of many blobs in few requests, since a small slice costs less to send than to ask for."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

from exactmerge.errors import Damaged, ExactMergeError, Refused
from exactmerge.flow.constants import STEP_BYTES
from exactmerge.formats.pack import Header
from exactmerge.rounds.facts import BlobId
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.transfers import Transfer
from exactmerge.server.store.waiting import all_of

BATCH_BLOBS = 32

Slices = list[list[memoryview]]


def _batches(store: Store, sizes: Mapping[BlobId, float], shun: str | None) -> list[tuple[str | None, list[BlobId]]]:
    """Who to ask for what. A holder that is asked anyway gets more to send, as long as its batch has room."""
    batches: list[tuple[str | None, list[BlobId]]] = []
    room: dict[str | None, tuple[float, list[BlobId]]] = {}
    for blob, size in sizes.items():
        holders = [store.node] if blob in store.disk.blobs else store.mirror.view.live_holders(blob)
        holders = [node for node in holders if node != shun] or holders
        with_room = [
            node for node in holders if node in room and room[node][0] >= size and len(room[node][1]) < BATCH_BLOBS
        ]
        node = with_room[0] if with_room else store.peers.best(holders)
        if not with_room:
            room[node] = (STEP_BYTES, [])
            batches.append((node, room[node][1]))
        room[node][1].append(blob)
        room[node] = (room[node][0] - size, room[node][1])
    return batches


def _unpack(chunks: list[bytes], blobs: Sequence[BlobId], parts: Sequence[int]) -> Slices:
    rest, found = memoryview(b"".join(chunks)), []
    for blob in blobs:
        header = Header.parse(rest, blob.hash)
        found.append(header.split(rest[len(header.raw) :], parts))
        rest = rest[len(header.raw) + sum(map(len, found[-1])) :]
    return found


async def _read_batch(
    store: Store, node: str | None, sizes: Mapping[BlobId, float], parts: Sequence[int], is_last: bool
) -> Slices:
    blobs = list(sizes)

    async def fetch(transfer: Transfer) -> Slices:
        path = f"slices?parts={','.join(map(str, parts))}&blobs={','.join(map(str, blobs))}"
        async with store.peers.call(transfer.node, "GET", path) as response:
            chunks = await store.reader.source(response.content, transfer).take(response.content_length or 0)
        try:
            return await store.disk.run(lambda: _unpack(chunks, blobs, parts))
        except Refused as error:
            raise Damaged(str(error)) from error

    async def one_by_one() -> Slices:
        """This finds the other copies, and reports a damaged one. At once, a backlog would take 1,000 sockets."""
        return [await store.reader.read(blob, parts, shun=node) for blob in blobs]

    async def elsewhere() -> Slices:
        """In batches again, or one late request would become dozens."""
        return await (one_by_one() if is_last else read_slices(store, sizes, parts, shun=node))

    if node == store.node:
        with suppress(ExactMergeError):
            return await store.disk.run(lambda: [store.disk.read_parts(blob, parts)[1] for blob in blobs])
    elif node is not None:
        return await store.peers.hedged(node, "read", fetch, elsewhere)
    return await one_by_one()


async def read_slices(
    store: Store, sizes: Mapping[BlobId, float], parts: Sequence[int], shun: str | None = None
) -> Slices:
    """Those parts of each blob, checked. `sizes` says about how many bytes that is for each."""
    batches = _batches(store, sizes, shun)
    answers = await all_of(
        *(_read_batch(store, node, {blob: sizes[blob] for blob in blobs}, parts, bool(shun)) for node, blobs in batches)
    )
    found = {
        blob: data
        for (_, blobs), answer in zip(batches, answers, strict=True)
        for blob, data in zip(blobs, answer, strict=True)
    }
    return [found[blob] for blob in sizes]
