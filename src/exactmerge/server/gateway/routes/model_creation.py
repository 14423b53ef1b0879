"""Creating a model: declare its layout, send its chunks, publish version 0."""

import math
from itertools import accumulate
from typing import Annotated

from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.types import FLOATS, raw_bytes
from exactmerge.checkpoints import targets
from exactmerge.checkpoints.tensorfile import transpose
from exactmerge.checkpoints.writer import converted
from exactmerge.codec.shard import bases_in
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.api import Draft, ModelStatus, NewModel
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import CHUNK_BYTES, Chunk, Layout, dtype_in
from exactmerge.formats.manifest import Fixed, Piece
from exactmerge.formats.names import check_name
from exactmerge.formats.pack import Buffer, Header, cut, digest
from exactmerge.formats.shards import Shard
from exactmerge.rounds import admin, recipe, rules
from exactmerge.rounds.cluster import shard_assignment
from exactmerge.rounds.state.facts import Placed, Recorded
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server._batch import join
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.gateway.admin_changes import NAMES, ChangeQuery, about, change, made_token
from exactmerge.server.gateway.call import BYTES, MODEL, Access, Call, Routes
from exactmerge.server.gateway.routes.models import status_of
from exactmerge.server.merger import results
from exactmerge.server.merger.publishing import publish
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.intake import Source

PUTS_AT_ONCE = 4  # of one request

Prepared = tuple[Recorded, Header, list[Buffer]]

routes = Routes()


class DraftQuery(Struct):
    id: str


class ChunkQuery(DraftQuery):
    hash: str | None = None  # the BLAKE3 of the body
    count: Annotated[int, Meta(ge=1, le=admin.CHUNKS_AT_ONCE)] = 1


@routes.add("POST", "/v1/models", Access.OWNER, query=ChangeQuery, body=NewModel, answer=Draft)
async def create_model(call: Call) -> Draft:
    """Begin a model. Then PUT each chunk that the answer lists, and POST to `ready`."""
    new, mirror = await call.json(NewModel, limits.LAYOUT_BYTES), call.services.mirror
    check_name(new.name, "model")
    new.layout.check()
    admin.check_policy(new.policy)
    recipe.check(new.policy.settings, new.layout.max_rank)
    targets.check_setting(new.layout, new.policy.settings)
    model_id = new.id or made_token(call, lambda seed: digest(seed)[:16] if seed else host.token(8), None, new)

    def decide(view: View) -> Transaction | None:
        shard_assignment.check_memory(view, new.layout)
        return admin.create_model(view, new.name, new.layout, new.policy, placed, host.wall())

    if not admin.is_created(mirror.view, new.name, model_id):
        admin.check_not_deleted(mirror.view, new.name, model_id)
        placed = await call.services.store.writer.put(model_id, 0, [encode(new.layout)])
        await change(call, about(NAMES, new.name), decide, model_id)
    return Draft(model_id, new.layout.chunks(), admin.CHUNKS_AT_ONCE)


def _draft(call: Call) -> Model:
    model = call.services.view.model(call.path("model"), unfinished=True)
    if model.round.model_id != call.query(DraftQuery).id:
        raise Refused(f"model {model.name} was created by another request meanwhile", "conflict")
    return model


def _check_pullable(layout: Layout, key: str, data: Buffer) -> None:
    """No site could ever pull a model that has a value beyond the dtype that sites get."""
    if (tensor := layout.by_key[key]).dtype in FLOATS:
        pulled = dtype_in(tensor, layout.site_dtype)
        converted(data, tensor.dtype, pulled, key, "create the model with a wider site_dtype")


def _prepare_fixed(layout: Layout, chunks: list[Chunk], data: Buffer, inputs: str, node: str) -> Prepared:
    parts: list[Buffer] = [*cut(data, [chunk.size for chunk in chunks])]
    for chunk, part in zip(chunks, parts, strict=True):
        if chunk.kind == "tensor":
            _check_pullable(layout, chunk.name, part)
    header = Header.of(parts)
    first, *further = (Piece(size, header.hash_of(at)) for at, size in enumerate(header.sizes))
    return Recorded(inputs, node, fixed=Fixed(header.name, first), further_fixed=tuple(further)), header, parts


def _prepare_shard(layout: Layout, shard: Shard, data: Buffer, inputs: str, node: str) -> Prepared:
    originals, norms = [], []
    for tile, values in zip(shard.tiles, bases_in(data, shard), strict=True):
        spec = layout.matrices[tile.matrix]
        _check_pullable(layout, spec.key, raw_bytes(values))
        norms.append(norm(values))
        if not math.isfinite(norms[-1]):
            raise Refused(f"{spec.module}: the base matrix holds NaN or infinite values")
        originals.append(transpose(values.reshape(tile.shape[::-1])) if spec.transposed else values)
    made = results.first_version(shard, originals)
    recorded = Recorded(inputs, node, made.result, norm=sum(norms[:1]), further_norms=tuple(norms[1:]))
    return recorded, made.header, made.parts


async def _store(store: Store, model_id: str, prepared: list[Prepared]) -> dict[str, Placed]:
    """By the blobs' names. Equal chunks are stored once."""
    waiting, placed = {header.name: (header, parts) for _, header, parts in prepared}, {}

    async def lane() -> None:
        while waiting:
            name, (header, parts) = waiting.popitem()
            placed[name] = await store.writer.put(model_id, 0, parts, header)

    await all_of(*(lane() for _ in range(PUTS_AT_ONCE)))
    return placed


@routes.add("PUT", MODEL + "/chunks/{number}", Access.OWNER, query=ChunkQuery, body=BYTES, current=False)
async def put_chunk(call: Call) -> None:
    """One chunk of the base, as the checkpoint's file has it, or `count` consecutive ones, end to end."""
    services, first, asked = call.services, call.number("number"), call.query(ChunkQuery)
    services.check_serving()
    await services.mirror.check(lambda _: _draft(call))
    model = _draft(call)
    layout, numbers = await services.catalog.layout(model), range(first, first + asked.count)
    chunks = layout.chunks()
    if numbers.stop > len(chunks):
        raise Refused(f"the model has only {len(chunks)} chunks", "not_found")
    offsets = list(accumulate((chunk.size for chunk in chunks[first : numbers.stop]), initial=0))
    if asked.count > 1 and offsets[-1] > CHUNK_BYTES:
        raise Refused(f"chunks that share a request may have {CHUNK_BYTES} bytes in all", "too_large")

    def is_done() -> bool:
        model = _draft(call)
        return model.version >= 0 or all(rules.has_result(services.view, model, number) for number in numbers)

    if is_done():
        await services.mirror.sync()
        if is_done():
            return
    if call.length(offsets[-1]) != offsets[-1]:
        raise Refused(f"the body must have {offsets[-1]} bytes")
    inputs, node = model.inputs, services.store.node

    def prepare(received: list[Buffer]) -> list[Prepared]:
        data = memoryview(join(received))
        received.clear()
        if asked.hash and digest(data) != asked.hash:
            raise Damaged(f"chunk {first} does not match its hash")
        parts = {number: data[offsets[at] : offsets[at + 1]] for at, number in enumerate(numbers)}
        return [
            _prepare_shard(layout, layout.shards[number], part, inputs, node)
            if number < len(layout.shards)
            else _prepare_fixed(layout, layout.fixed_in(number), part, inputs, node)
            for number, part in parts.items()
        ]

    async with services.bulk.claim(2 * offsets[-1], limits.QUEUE_S):
        prepared = await services.threads.run(prepare, await Source(call.body()).take(offsets[-1]))
        placed = await _store(services.store, model.round.model_id, prepared)
    stored = {number: (item[0], placed[item[0].blob]) for number, item in zip(numbers, prepared, strict=True)}
    del prepared
    await services.mirror.transact(lambda view: admin.record_chunks(view, model.name, stored), "chunk", wait=False)


@routes.add("POST", MODEL + "/ready", Access.OWNER, query=DraftQuery, answer=ModelStatus)
async def finish_model(call: Call) -> ModelStatus:
    """Publish version 0 and open round 1."""
    services, model = call.services, _draft(call)
    if model.version < 0:
        count = len((await services.catalog.layout(model)).chunks())
        if missing := [number for number in range(count) if number not in model.results]:
            raise Refused(f"{len(missing)} chunks have not been sent, such as {missing[:10]}", "conflict")
        await publish(services.store, services.catalog, model.name)
        if _draft(call).version < 0:
            raise Unavailable("some chunks of the base are short of copies just now", "no_quorum")
    return await status_of(services, model.name)
