"""Published versions, read through bounded caches. A node fetches each piece once, however many sites want it."""

import asyncio
import math
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any, NamedTuple, TypeVar

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.types import Head, raw_bytes
from exactmerge.codec.patch import reach_of_grid
from exactmerge.codec.residual import unpack_residual
from exactmerge.codec.shard import bases_in, grid_of, head_in, heads_in
from exactmerge.codec.spill import reach_of_spill
from exactmerge.errors import Unavailable
from exactmerge.flow.recent import Recent
from exactmerge.formats import bundle
from exactmerge.formats.documents import decode
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import BORROWED, FOLDED, KINDS, Kind, Manifest, Origin, Receipts, Result
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile
from exactmerge.limits import MIB
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import Budget, Claim, spawn
from exactmerge.server.store.blobs import Store

T = TypeVar("T")

MANIFEST, RECEIPTS, ORIGIN = range(3)  # the parts of a version's own blob
DECODED_TIMES = 4  # A document's bytes and what they say take about this many times its size.
ADDRESS_BYTES = 256  # of memory, with its offset
ROOM_WAIT_S = 10.0
SPARE_IN, MOST_SPARE_BYTES = 4, 32 * MIB  # A cache's spare is one part in so many of its size, and comes on top.


@dataclass(frozen=True, slots=True)
class Address:
    blob: BlobId
    part: int
    size: int  # as it is served
    # What no blob holds has a name, and is made when it is asked for. It is forgotten with its `blob`.
    name: str = ""
    make: Callable[[], Awaitable[memoryview]] | None = field(default=None, compare=False)


async def _read(store: Store, address: Address, largest_bytes: int) -> memoryview:
    if address.make:
        return await address.make()
    if not address.size:
        return memoryview(b"")
    if 2 * address.size > largest_bytes:  # It arrives in chunks, which are then joined.
        raise Unavailable(f"node {store.node} has too little memory for a piece of {address.size} bytes", "memory")
    (data,) = await store.reader.read(address.blob, [address.part])
    if len(data) == address.size:
        return data
    return await store.disk.run(lambda: raw_bytes(unpack_residual(data, address.size // 8)))


@dataclass
class _Cached:
    room: Claim
    data: "asyncio.Task[memoryview]"
    readers: int = 0


class PieceCache:
    """Pieces that are being sent count against the bound too, so slow readers cannot push memory past it.

    They may hold it for minutes, so a model that needs little passes the line by the spare.
    """

    def __init__(self, store: Store, limit_bytes: int, largest_bytes: int) -> None:
        self.limit_bytes, self._store, self._largest_bytes = limit_bytes, store, largest_bytes
        self._room = Budget(limit_bytes, "downloads", spare=min(limit_bytes // SPARE_IN, MOST_SPARE_BYTES))
        self._pieces: OrderedDict[Address, _Cached] = OrderedDict()  # and those that wait for room

    def peek(self, address: Address) -> memoryview | None:
        """The piece if it is here, for a caller that copies from it at once."""
        cached = self._pieces.get(address)
        if cached is None or not cached.data.done():
            return None
        self._pieces.move_to_end(address)
        return cached.data.result()

    def has_room(self, address: Address) -> bool:
        """Whether `hold` would not queue."""
        if cached := self._pieces.get(address):
            return cached.room.is_lent
        return self._make_room(address.size)

    @asynccontextmanager
    async def hold(self, address: Address) -> AsyncIterator[memoryview]:
        cached = self._pieces.get(address) or self._add(address)
        self._pieces.move_to_end(address)
        cached.readers += 1
        try:
            yield cached.data.result() if cached.data.done() else await asyncio.shield(cached.data)
        finally:
            cached.readers -= 1
            self._make_way()

    def _add(self, address: Address) -> _Cached:
        self._make_room(address.size)
        self._room.join(room := self._room.claim(address.size, ROOM_WAIT_S, party=address.blob.model_id))
        cached = self._pieces[address] = _Cached(room, spawn(self._fill(address, room)))
        cached.data.add_done_callback(lambda _: self._make_way())  # Its readers may all have left.
        return cached

    async def _fill(self, address: Address, room: Claim) -> memoryview:
        try:
            if not room.is_lent:
                await self._room.wait(room)
            return await _read(self._store, address, self._largest_bytes)
        except BaseException:
            self._drop(address)
            raise

    def _drop(self, address: Address) -> None:
        if cached := self._pieces.pop(address, None):
            self._room.shrink(cached.room, 0)

    def _make_room(self, size: int) -> bool:
        """Whether a piece of this size then fits, and none waits before it."""
        short, going = self._room.lent + size - self.limit_bytes, []
        for address in self._idle() if short > 0 else ():
            going.append(address)
            if (short := short - address.size) <= 0:
                break
        for address in going:
            self._drop(address)
        return not self._room.waiting and (self._room.lent + size <= self.limit_bytes or not self._room.lent)

    def _make_way(self) -> None:
        while self._room.waiting and (address := next(self._idle(), None)):
            self._drop(address)

    def _idle(self) -> Iterator[Address]:
        """Least recently used first."""
        return (address for address, cached in self._pieces.items() if not cached.readers and cached.data.done())

    def forget(self, unwanted: Callable[[BlobId], bool]) -> None:
        for address in [address for address in self._idle() if unwanted(address.blob)]:
            self._drop(address)


class PieceFile(NamedTuple):
    """A file of a version, which is pieces end to end."""

    addresses: list[Address]
    offsets: list[int]  # of each piece, and then the file's size
    cache: PieceCache


class Catalog:
    def __init__(self, store: Store, cache_bytes: int, document_bytes: int, largest_bytes: int) -> None:
        """`largest_bytes` is the most memory that reading one piece may take."""
        self._store, self._largest_bytes = store, largest_bytes
        # Apart, so that a newcomer's whole base cannot push out what every other site is asking for.
        self.updates = PieceCache(store, cache_bytes, largest_bytes)
        self.bases = PieceCache(store, cache_bytes // 2, largest_bytes)
        self._documents = Recent[tuple[BlobId, int], asyncio.Task[tuple[memoryview, Any]]](document_bytes * 3 // 4)
        self._files = Recent[tuple[BlobId, str, bool, str | None], PieceFile](document_bytes // 4)
        self.urgent_folds: dict[str, str] = {}  # by model: the manifest of a version whose fold an admin waits for

    async def document(self, blob: BlobId, part: int, kind: type[T]) -> tuple[memoryview, T]:
        """Its bytes, and what they say."""

        async def load() -> tuple[memoryview, T]:
            try:
                (data,) = await self._store.reader.read(blob, [part])
            except BaseException:
                self._documents.drop((blob, part))
                raise
            self._documents.put((blob, part), task, DECODED_TIMES * len(data))
            return data, decode(data, kind, f"blob {blob}")

        task = self._documents.get((blob, part)) or self._documents.put((blob, part), spawn(load()), 0)
        return task.result() if task.done() else await asyncio.shield(task)

    def forget_collected(self) -> None:
        """Or memory would creep up for thousands of rounds, with versions that nobody can ask for."""
        for cache in (self._documents, self._files):
            cache.forget(lambda key: key[0] not in self._store.mirror.view.blobs)
        self.bases.forget(lambda blob: blob not in self._store.mirror.view.blobs)

    async def layout(self, model: Model) -> Layout:
        return (await self.document(model.blob(model.round.layout, 0), 0, Layout))[1]

    async def origin(self, model: Model) -> Origin:
        return (await self.document(model.version_blob(0), ORIGIN, Origin))[1]

    async def manifest(self, model: Model, version: int) -> Manifest:
        return (await self.document(model.version_blob(version), MANIFEST, Manifest))[1]

    async def exact_document(self, model: Model, version: int) -> tuple[memoryview, Manifest]:
        """The manifest that has every residual of the version, and no spill."""
        check_folded(model, version)
        fold = model.stored(version).fold
        blob = model.blob(fold.blob, version) if fold else model.version_blob(version)
        return await self.document(blob, MANIFEST, Manifest)

    async def exact(self, model: Model, version: int) -> Manifest:
        return (await self.exact_document(model, version))[1]

    async def folded(self, name: str) -> None:
        """Waits until no fold holds up the model's round."""
        mirror = self._store.mirror
        await mirror.signals(name).milestone.until(lambda: not mirror.view.model(name).awaits_fold, None)

    async def receipts(self, model: Model, version: int) -> Receipts:
        return (await self.document(model.version_blob(version), RECEIPTS, Receipts))[1]

    async def _locator(self, model: Model, version: int, kind: Kind, is_exact: bool) -> Callable[[int], Address]:
        """Tells where a shard's piece of this kind is stored: that of the published manifest, or of the exact one."""
        manifest = await self.manifest(model, version)
        described = await self.exact(model, version) if is_exact else manifest
        first = await self.manifest(model, 0) if kind == "base" else manifest
        lender, lent_part = version, KINDS.index(kind)  # of a deferred shard's piece
        if not is_exact and kind in BORROWED:
            if model.stored(version).unfolded:
                lender -= 1
            else:
                lent_part = len(KINDS) + BORROWED.index(kind)
        lent = await self.exact(model, lender) if manifest.deferred and (is_exact or kind in BORROWED) else manifest

        def locate(shard: int) -> Address:
            result, size = manifest.shards[shard], described.shards[shard].piece(kind).size
            if kind == "base" and result.base == first.shards[shard].base:
                return address_in(model, 0, first.shards[shard], kind)
            if result.deferred and kind in FOLDED:
                return Address(model.blob(lent.shards[shard].blob, lender), lent_part, size)
            return Address(model.blob(result.blob, version), KINDS.index(kind), size)

        return locate

    async def addresses(self, model: Model, version: int, kind: Kind, is_exact: bool = False) -> list[Address]:
        """Of each shard's piece of this kind."""
        count = len((await self.manifest(model, version)).shards)
        return list(map(await self._locator(model, version, kind, is_exact), range(count)))

    async def file(self, model: Model, version: int, kind: Kind | None, is_exact: bool = False) -> PieceFile:
        """None stands for version 0's fixed chunks. It is kept, since each request wants few of its many pieces."""
        key = (model.version_blob(version), kind or "", is_exact, model.stored(version).exact_manifest)
        if (found := self._files.get(key)) is None:
            results = (await self.manifest(model, version)).shards
            addresses = await (self.addresses(model, version, kind, is_exact) if kind else self.fixed_addresses(model))
            if key[0] != model.version_blob(version):
                raise Unavailable(f"version {version} has just been merged again")
            # A whole grid is an update where it follows none, as in round 1. Otherwise only a newcomer wants it.
            updates = sum(kind in result.update for result in results)
            hot = kind in ("head", "head_patch", "spill", "patch") or (kind == "grid" and 2 * updates > len(results))
            offsets = list(accumulate((address.size for address in addresses), initial=0))
            found = PieceFile(addresses, offsets, self.updates if hot else self.bases)
            self._files.put(key, found, ADDRESS_BYTES * len(addresses))
        return found

    async def fixed_addresses(self, model: Model) -> list[Address]:
        return [Address(model.blob(one.blob, 0), one.part, one.piece.size) for one in (await self.origin(model)).fixed]

    async def _address(self, model: Model, version: int, shard: int, kind: Kind) -> Address:
        return (await self._locator(model, version, kind, is_exact=False))(shard)

    async def piece(self, model: Model, version: int, shard: int, kind: Kind) -> memoryview:
        """As it is served, and past the caches."""
        return await _read(self._store, await self._address(model, version, shard, kind), self._largest_bytes)

    async def stored(
        self,
        model: Model,
        version: int,
        shard: int,
        kinds: Sequence[Kind],
        at_hand: Mapping[str, Buffer],
        is_exact: bool = True,
    ) -> list[Buffer]:
        """Pieces as they are stored, with one read for each blob. Some may be `at_hand`, by their hashes."""
        result = (await (self.exact if is_exact else self.manifest)(model, version)).shards[shard]
        found: dict[Kind, Buffer] = {}
        lacking = defaultdict[BlobId, dict[Kind, int]](dict)
        for kind, piece in zip(kinds, map(result.piece, kinds), strict=True):
            if (data := at_hand.get(piece.hash) if piece.size else b"") is not None:
                found[kind] = data
            else:
                address = (await self._locator(model, version, kind, is_exact))(shard)
                lacking[address.blob][kind] = address.part
        for blob, parts in lacking.items():
            found.update(zip(parts, await self._store.reader.read(blob, list(parts.values())), strict=True))
        return [found[kind] for kind in kinds]

    async def head(self, model: Model, version: int, matrix: int) -> Head:
        shard = (await self.layout(model)).head_shard(matrix)
        return await self.head_at(await self._address(model, version, shard.number, "head"), shard, matrix)

    async def head_at(self, address: Address, shard: Shard, matrix: int) -> Head:
        return await self.decoded(address, lambda data: head_in(data, shard, matrix))

    async def heads(self, model: Model, version: int, shard: int) -> list[Head]:
        """Of the shard's matrices, whichever shard has them."""
        layout = await self.layout(model)
        holder = layout.head_shard(layout.shards[shard].matrices.start)
        address = await self._address(model, version, holder.number, "head")
        return await self.decoded(address, lambda data: heads_in(data, holder))

    async def decoded(self, address: Address, decode: Callable[[memoryview], T]) -> T:
        async with AsyncExitStack() as stack:
            if self.updates.has_room(address):
                data = await stack.enter_async_context(self.updates.hold(address))
            else:  # Slow downloads can hold the cache for minutes, and uploads and the merge must not queue with them.
                data = await _read(self._store, address, self._largest_bytes)
            return await self._store.disk.run(lambda: decode(data))

    async def _of_tile(self, model: Model, version: int, tile: Tile, kind: Kind) -> tuple[memoryview, Shard, int]:
        """The piece that has this tile, its shard, and the tile's place there. Its neighbours are often wanted next."""
        shard = (await self.layout(model)).shards[tile.shard]
        address, place = await self._address(model, version, tile.shard, kind), tile.number - shard.tiles[0].number
        if len(shard.tiles) == 1 or not self.bases.has_room(address):
            return await _read(self._store, address, self._largest_bytes), shard, place
        async with self.bases.hold(address) as data:
            return data, shard, place

    async def _grid(self, model: Model, version: int, tile: Tile) -> memoryview:
        data, shard, place = await self._of_tile(model, version, tile, "grid")
        return bundle.split(data, len(shard.tiles))[place]

    async def shared(self, model: Model, version: int, tile: Tile) -> Shared:
        data, shard, place = await self._of_tile(model, version, tile, "base")
        grid = await self._grid(model, version, tile)
        return await self._store.disk.run(lambda: Shared(bases_in(data, shard)[place], grid_of(grid, tile)))

    async def reach(self, model: Model, version: int, tile: Tile) -> float:
        """No less than the size of any weight in a start of any rank. It is quick, and may be far too large."""
        results, firsts = [(await self.manifest(model, number)).shards for number in (version, 0)]
        if results[tile.shard].base != firsts[tile.shard].base:
            return math.inf
        data = await self._grid(model, version, tile)
        grid = reach_of_grid(data, *tile.shape) if data else 0.0
        data, shard, place = await self._of_tile(model, version, tile, "spill")
        spill = reach_of_spill(bundle.split(data, len(shard.heads) + len(shard.tiles))[len(shard.heads) + place])
        head_norm = (await self.manifest(model, version)).head_norms[tile.matrix]
        return (await self.origin(model)).norms[tile.matrix] + grid + spill + 2 * head_norm


def check_folded(model: Model, version: int) -> None:
    if model.stored(version).unfolded:
        raise Unavailable(f"the fold of version {version} is under way, and makes its exact weights", "folding")


def address_in(model: Model, version: int, result: Result, kind: Kind) -> Address:
    """The result's own blob has every piece but a base that equals version 0's, and those that it has deferred."""
    return Address(model.blob(result.blob, version), KINDS.index(kind), result.piece(kind).size)
