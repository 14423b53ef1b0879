"""A shard's syndrome and its history, which are made from a version's grid when a site first asks for them.

One node in each zone makes them, and the others read from it. They are only ever in its caches, and any node makes the
same bytes. See journal/catching-up.md.
"""

import asyncio
import re
from functools import partial
from itertools import pairwise

import aiohttp
from aiohttp import web
from msgspec import Struct

from exactmerge import limits
from exactmerge.codec.shard import grids_in
from exactmerge.codec.syndrome import WORK_BYTES, encode_history, encode_syndrome, has_syndrome, plane_offsets
from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.shards import Shard
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state.view import Model
from exactmerge.server.gateway.call import Access, Call, Number, Routes
from exactmerge.server.gateway.services import Services
from exactmerge.server.store.catalog import ROOM_WAIT_S, Address, PieceCache, PieceFile

FILE = re.compile(r"(syndrome|history)-(0|[1-9][0-9]{0,8})")
CHUNK_BYTES = limits.MIB // 4  # of a syndrome, that are read at once. Sites want under half of them.
MAKING_S = 6.0  # A site that would have to wait longer takes the grid another way.
MAKER_WAIT_S = 8.0  # Then the maker counts as silent, and a node makes the file itself.

routes = Routes()


class MadeQuery(Struct):
    grid: str  # its hash
    start: Number
    end: Number


async def _chosen(services: Services, model: Model, number: int, file: str) -> tuple[Shard, str]:
    """The shard, and the hash of the grid that the version's starts use."""
    results, named = (await services.catalog.manifest(model, number)).shards, FILE.fullmatch(file)
    shards = (await services.catalog.layout(model)).shards
    if not (named and (at := int(named[2])) < len(shards) and has_syndrome(shards[at], results[at])):
        raise Refused(f"version {number} has no file {quote(file)}", "not_found")
    return shards[at], results[at].grid_hash


def _made_here(services: Services, model: Model, number: int, file: str, shard: Shard, grid: str) -> Address:
    """A history's size is not known yet, so it counts as its plain half byte a weight."""
    is_history, blob, on_disk = file.startswith("history"), model.version_blob(number), services.store.writer.disk_cache

    async def make() -> memoryview:
        if kept := await on_disk.get(blob, file):
            return memoryview(kept)
        # Large uploads claim from the same budget, and go first.
        async with services.bulk.claim(WORK_BYTES * shard.weights, ROOM_WAIT_S, party="derived"):
            data = await services.catalog.piece(model, number, shard.number, "grid")
            if (await _chosen(services, model, number, file))[1] != grid:
                raise Unavailable(f"version {number} has just been merged again")
            encode = encode_history if is_history else encode_syndrome
            made = memoryview(await services.threads.run(lambda: encode(grids_in(data, shard), shard)))
            await on_disk.put(blob, file, made)
            return made

    size = shard.weights // 2 if is_history else plane_offsets(shard)[-1]
    return Address(blob, 0, size, file, make)


async def _part(cache: PieceCache, address: Address, start: int, end: int) -> memoryview:
    """A copy, so that a slow reader keeps no more than that in memory."""
    try:
        async with asyncio.timeout(MAKING_S), cache.hold(address) as data:
            return memoryview(bytes(data[start:end]))
    except TimeoutError:
        raise Unavailable(f"the node has no time to make {address.name} just now", "busy") from None


async def file_of(services: Services, model: Model, number: int, file: str) -> PieceFile:
    shard, grid = await _chosen(services, model, number, file)
    store, cache, own = services.store, services.catalog.bases, _made_here(services, model, number, file, shard, grid)
    near = frozenset(store.peers.in_own_zone(services.view.fit)) - store.peers.avoided() | {store.node}
    maker = placement.rendezvous_order(grid, near)[0]

    async def from_maker(start: int, end: int) -> memoryview:
        if maker != store.node and maker not in store.peers.avoided():
            path = f"derived/{model.name}/{number}/{file}?grid={grid}&start={start}&end={end}"
            try:
                async with store.peers.call(maker, "GET", path, timeout=aiohttp.ClientTimeout(MAKER_WAIT_S)) as answer:
                    return memoryview(await answer.read())
            except Unavailable as error:
                if error.code == "busy":  # The other nodes must not all take on its work as well.
                    raise
        return await _part(cache, own, start, end)

    async def read(start: int, end: int) -> memoryview:
        try:
            return await from_maker(start, end)
        except Unavailable as error:
            if error.code != "busy":
                raise
            raise Refused(f"version {number} has no file {file} just now, since {error}", "not_found") from None

    if file.startswith("history"):
        if maker == store.node:
            await read(0, 0)  # It is made in time, or refused.
        whole = own if maker == store.node else Address(own.blob, 1, own.size, file, partial(read, 0, 1 << 53))
        async with cache.hold(whole) as data:
            return PieceFile([whole], [0, len(data)], cache)
    offsets = [*range(0, own.size, CHUNK_BYTES), own.size]
    chunks = [Address(own.blob, at, end - at, file, partial(read, at, end)) for at, end in pairwise(offsets)]
    # They pass through one at a time, and would otherwise push out what this node has made.
    return PieceFile(chunks, offsets, PieceCache(store, 0, 0))


@routes.add("GET", "/peer/derived/{model}/{version}/{file}", Access.PEER)
async def get_derived(call: Call) -> web.StreamResponse:
    """Part of a syndrome or a history."""
    services, asked, number, file = call.services, call.query(MadeQuery), call.number("version"), call.path("file")
    await services.mirror.check(lambda _: call.model.stored(number))
    shard, grid = await _chosen(services, call.model, number, file)
    if grid != asked.grid:
        raise Unavailable(f"version {number} has another grid here")
    own = _made_here(services, call.model, number, file, shard, grid)
    wanted = await _part(services.catalog.bases, own, asked.start, asked.end)
    response = await call.start(len(wanted))
    await call.write(wanted)
    return response
