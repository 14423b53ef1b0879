"""Reads the same parts of many blobs in few requests, since a small slice costs less to send than to ask for.

What has been read is kept, and no batch is given up for another's failure. See journal/retry-storm.md.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from itertools import accumulate, pairwise

from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable
from exactmerge.flow.constants import STEP_BYTES
from exactmerge.formats.pack import SMALL_BYTES, Buffer, Header
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server._batch import join
from exactmerge.server.asyncio_tools import all_of, persist
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import SHORT_BYTES, Disk
from exactmerge.server.store.intake import Cut
from exactmerge.server.store.lanes import Unreachable
from exactmerge.server.store.peers import NoneLeft
from exactmerge.server.store.transfers import Transfer

BATCH_BLOBS = 64  # Their names take 5.6 kB of the request's line.
AT_ONCE_BYTES = 256 << 10  # So few are hashed in less of the loop's time than a trip to a thread takes.

Slices = list[list[memoryview]]
Read = Callable[[], Awaitable[None]]


async def read_slices(
    store: Store, sizes: Mapping[BlobId, float], parts: Sequence[int], note: Callable[[str], object] = str
) -> Slices:
    """Those parts of each blob, checked, however long its holders are away. `sizes` has about their bytes."""
    reading = _Reading(store, sizes, parts)
    await persist(reading.read_the_rest, "reading uploads", note)
    return [reading.found[blob] for blob in sizes]


def _checked_spans(data: memoryview, blobs: Sequence[BlobId], parts: Sequence[int]) -> list[list[tuple[int, int]]]:
    """Where each blob's parts begin and end."""
    end, spans = 0, []
    for blob in blobs:
        header = Header.parse(data[end:], blob.hash)
        first = end + len(header.raw)
        *_, end = offsets = list(accumulate(map(len, header.split(data[first:], parts)), initial=first))
        spans.append(list(pairwise(offsets)))
    return spans


def _cut(view: memoryview, spans: Iterable[Iterable[tuple[int, int]]]) -> Slices:
    return [[view[start:end] for start, end in own] for own in spans]


def _unpack(disk: Disk, data: Buffer, blobs: Sequence[BlobId], parts: Sequence[int]) -> Slices:
    view = memoryview(data)
    calls = min(len(blobs) * len(parts), len(view) // SMALL_BYTES)  # A smaller part is hashed without letting go.
    return _cut(view, disk.in_short_calls(partial(_checked_spans, view, blobs, parts), calls, len(view)))


async def _unpacked(disk: Disk, chunks: Sequence[Buffer], blobs: Sequence[BlobId], parts: Sequence[int]) -> Slices:
    if sum(map(len, chunks)) > AT_ONCE_BYTES:
        return await disk.run(lambda: _unpack(disk, join(chunks) if chunks[1:] else chunks[0], blobs, parts))
    view = memoryview(b"".join(chunks))
    return _cut(view, _checked_spans(view, blobs, parts))


async def _each_to_its_end(reads: Iterable[Read]) -> None:
    """Only then is a failure raised."""

    async def failure_of(read: Read) -> Unavailable | None:
        try:
            await read()
        except Unavailable as error:
            return error
        return None

    for failure in filter(None, await all_of(*map(failure_of, reads))):
        raise failure


class _Reading:
    def __init__(self, store: Store, sizes: Mapping[BlobId, float], parts: Sequence[int]) -> None:
        self._store, self._sizes, self._parts = store, sizes, parts
        self.found: dict[BlobId, list[memoryview]] = {}
        self._suspects: set[BlobId] = set()  # of batches in which some copy was damaged or gone

    async def read_the_rest(self) -> None:
        while missing := [blob for blob in self._sizes if blob not in self.found]:
            reachable = [blob for blob in missing if self._holders(blob, ())]
            if not reachable:
                raise self._store.reader.no_holder(missing)
            for blob in filter(self._suspects.__contains__, reachable):
                await self._read_alone(blob)
            await self._read(reachable, ())

    def _holders(self, blob: BlobId, tried: Collection[str]) -> list[str]:
        store = self._store
        if blob in store.disk.blobs and store.node not in tried:
            return [store.node]
        return [node for node in store.mirror.view.live_holders(blob) if node != store.node and node not in tried]

    def _batches(self, blobs: Sequence[BlobId], tried: Collection[str]) -> list[tuple[str, list[BlobId]]]:
        """Who to ask for what. A holder that is asked anyway gets more to send, as long as its batch has room."""
        batches: list[tuple[str, list[BlobId]]] = []
        room: dict[str, tuple[float, list[BlobId]]] = {}
        peers = self._store.peers
        healthy = set(peers.healthiest(self._store.mirror.view.live))
        near = set(peers.in_own_zone(healthy))
        for blob in blobs:
            size, holders = self._sizes[blob], self._holders(blob, tried)
            holders = [node for node in holders if node in healthy] or holders
            holders = [node for node in holders if node in near] or holders
            with_room = [
                node for node in holders if node in room and room[node][0] >= size and len(room[node][1]) < BATCH_BLOBS
            ]
            node = with_room[0] if with_room else peers.best(holders)
            if node is None:
                continue
            if not with_room:
                room[node] = (STEP_BYTES, [])
                batches.append((node, room[node][1]))
            room[node][1].append(blob)
            room[node] = (room[node][0] - size, room[node][1])
        return batches

    async def _read(self, blobs: Sequence[BlobId], tried: tuple[str, ...]) -> None:
        """As many as can be had from holders that are not yet tried. Raises unless that is all of them."""
        batches = self._batches([blob for blob in blobs if blob not in self.found], tried)
        await _each_to_its_end(partial(self._read_batch, node, batch, tried) for node, batch in batches)
        if any(blob not in self.found for blob in blobs):
            raise NoneLeft("no other holder is up")

    async def _read_batch(self, node: str, blobs: Sequence[BlobId], tried: tuple[str, ...]) -> None:
        if node == self._store.node:
            await self._read_here(blobs)
        else:
            await self._store.peers.hedged(
                node, "read", lambda transfer: self._fetch(transfer, blobs), lambda: self._read(blobs, (*tried, node))
            )

    async def _read_here(self, blobs: Sequence[BlobId]) -> None:
        disk, parts = self._store.disk, self._parts
        try:
            if sum(map(self._sizes.__getitem__, blobs)) > len(blobs) * len(parts) * SHORT_BYTES:
                # Long parts gain nothing from a worker, so they take one trip and are not joined.
                paths = list(map(disk.path, blobs))
                slices = await disk.read(paths, lambda: [disk.read_parts(blob, parts)[1] for blob in blobs])
            else:
                slices = await _unpacked(disk, [await disk.slices(blobs, parts)], blobs, parts)
        except ExactMergeError as error:
            self._suspects.update(blobs)
            raise Damaged(str(error)) from error
        self.found.update(zip(blobs, slices, strict=True))

    async def _fetch(self, transfer: Transfer, blobs: Sequence[BlobId]) -> None:
        path = f"slices?parts={','.join(map(str, self._parts))}&blobs={','.join(map(str, blobs))}"
        try:
            async with self._store.reader.get(transfer, path) as source:
                chunks = await source.take(transfer.size or 0)
            slices = await _unpacked(self._store.disk, chunks, blobs, self._parts)
        except (Unreachable, Cut):
            raise
        except (Unavailable, Refused) as error:
            self._suspects.update(blobs)
            raise Damaged(str(error)) from error
        self.found.update(zip(blobs, slices, strict=True))

    async def _read_alone(self, blob: BlobId) -> None:
        """This finds the copy that is at fault, and has it repaired."""
        self.found[blob] = await self._store.reader.read(blob, self._parts)
