"""Reads some matrices' parts of a round's uploads, in ledger order, while the uploads are still arriving."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Collection
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.flow.constants import GATHER_BYTES, GATHER_S, WAVE_LOOK_S, WAVES
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import ROW
from exactmerge.formats.review import Measures
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Signal, spawn
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.slices import read_slices

# A wave takes a request to each holder, so it has so many uploads for each so many nodes, up to so many times.
WAVE_UPLOADS, WAVE_NODES, MOST_TIMES = 256, 6, 4
BUSY_MODELS = 10  # that can each have a wave in every GATHER_S
HEADER_ROW_BYTES = float(ROW.size)  # A simulation scales it like the limits that it counts against.


@dataclass(frozen=True, slots=True)
class Slice:
    receipt: Receipt
    records: dict[int, memoryview]  # by part


class _Changed(NamedTuple):
    """Those of some matrices that an upload changes."""

    share: float  # of the rows and columns of all that it changes
    adapted_sides: int
    whole_values: int  # at most


class Shares:
    """About the most bytes that some matrices take of an upload, whatever the ranks of its other records."""

    def __init__(self, layout: Layout, matrices: Collection[int]) -> None:
        self.header_bytes = HEADER_ROW_BYTES * len(layout.parts)  # that come with every slice
        self._sides, self._matrices = np.array(layout.sides), list(matrices)
        self._whole_ranks = np.array([layout.matrices[at].whole * layout.largest_rank(at) for at in self._matrices])
        self._by_changes: dict[bytes | None, _Changed] = {None: self._changed(self._sides)}

    def _changed(self, sides: Array) -> _Changed:
        own, ranks = sides[self._matrices], self._whole_ranks
        return _Changed(float(own.sum() / max(1, sides.sum())), int(own[ranks == 0].sum()), int(own @ ranks))

    def bytes_of(self, view: View, model: Model, receipt: Receipt) -> float:
        """For an upload to the round under way."""
        return self.of(model.entries[receipt.site].measures, view.upload_copies(model.blob(receipt.upload)).size)

    def of(self, measures: Measures, size: int) -> float:
        """Its bytes lie in the matrices that it changes, or in all if it has sent the others too."""
        if (changes := measures.changes) is not None and changes not in self._by_changes:
            bits = np.unpackbits(np.frombuffer(changes, np.uint8), count=len(self._sides))
            self._by_changes[changes] = self._changed(self._sides * bits)
        changed, rank = self._by_changes[changes], measures.rank or 0
        evenly = max(self._by_changes[None].share, changed.share) * size
        by_rank = (1 if measures.rounding_error else 4) * rank * changed.adapted_sides + 4 * changed.whole_values
        return min(size, max(evenly, by_rank))


def _gather_s(view: View) -> float:
    """Longer with many busy models, whose small waves would otherwise take more of a node than their uploads."""
    return GATHER_S * max(1.0, sum(bool(model.accepted) for model in view.models.values()) / BUSY_MODELS)


async def _read_wave(
    store: Store, receipts: list[Receipt], sizes: dict[BlobId, float], parts: list[int], note: Callable[[str], object]
) -> list[Slice]:
    pairs = zip(receipts, await read_slices(store, sizes, parts, note), strict=True)
    return [Slice(receipt, dict(zip(parts, records, strict=True))) for receipt, records in pairs]


async def replay(
    store: Store,
    model: Model,
    receipts: Receipts,
    parts: Collection[int],
    shares: Shares,
    window_bytes: Callable[[], int],
    note: Callable[[str], object],
) -> AsyncGenerator[list[Slice], None]:
    """Like `follow`, for a round that is published. One wave is read ahead."""
    left = deque(receipts.counted)

    async def read_next() -> list[Slice]:
        gathered, sizes, room = list[Receipt](), dict[BlobId, float](), window_bytes() / (WAVES + 1)
        while left and len(gathered) < WAVE_UPLOADS and (room > 0 or not gathered):
            gathered.append(receipt := left.popleft())
            size = store.mirror.view.upload_copies(blob := model.blob(receipt.upload, receipt.round)).size
            sizes[blob] = shares.header_bytes + shares.of(receipts.measures[receipt.site], size)
            room -= sizes[blob]
        return await _read_wave(store, gathered, sizes, sorted(parts), note) if gathered else []

    reading = spawn(read_next())
    try:
        while wave := await reading:
            reading = spawn(read_next())
            yield wave
            wave.clear()
    finally:
        reading.cancel()


async def follow(
    store: Store,
    name: str,
    number: int,
    parts: Collection[int],
    shares: Shares,
    window_bytes: Callable[[], int],
    first: int = 0,
) -> AsyncGenerator[list[Slice], None]:
    """Yields whatever has come from the `first` on, and ends once the round is closed and all have been yielded.

    `parts` may shrink meanwhile. Reads run ahead, but together with the wave that the caller is working on they
    stay within about `window_bytes`, or one slice. A wave is emptied when the next is asked for.
    """
    mirror, signals = store.mirror, store.mirror.signals(name)
    waves: deque[asyncio.Task[list[Slice]]] = deque()
    held_bytes = deque[float]()  # of the wave that the caller has, and of those
    news = Signal()  # of a wave that has come, or of the round
    note = partial(store.health.note_trouble, mirror.view.model(name).round.model_id, number)
    started, next_wave_at = first, host.now() + _gather_s(mirror.view)
    gathered, sizes, gathered_bytes = list[Receipt](), dict[BlobId, float](), 0.0  # for the next wave

    async def read(receipts: list[Receipt], sizes: dict[BlobId, float]) -> list[Slice]:
        wave = await _read_wave(store, receipts, sizes, sorted(parts), note)
        store.meters.for_sites.bytes += sum(len(record) for item in wave for record in item.records.values())
        return wave

    def has_room() -> bool:
        return len(waves) < WAVES and sum(held_bytes) < window_bytes()

    def start_waves() -> bool:
        """Whether anything is left to start, now or later."""
        nonlocal started, next_wave_at, gathered, sizes, gathered_bytes
        model = mirror.view.model(name)
        if model.round.number != number:
            raise asyncio.CancelledError  # Others have published the round, so nothing is left to do.
        counted, most = model.counted, WAVE_UPLOADS * min(MOST_TIMES, max(1, len(mirror.view.live) // WAVE_NODES))
        while started < len(counted) and has_room():
            room = window_bytes() / (WAVES + 1)
            for receipt in counted[started + len(sizes) : started + most]:
                if sizes and gathered_bytes >= room:
                    break
                sizes[model.blob(receipt.upload)] = size = shares.header_bytes + shares.bytes_of(
                    mirror.view, model, receipt
                )
                gathered.append(receipt)
                gathered_bytes += size
            is_worth_it = len(sizes) >= most or gathered_bytes >= min(room, GATHER_BYTES)
            if not is_worth_it and model.round.open and host.now() < next_wave_at:
                break
            next_wave_at = host.now() + _gather_s(mirror.view)
            waves.append(spawn(read(gathered, sizes)))
            waves[-1].add_done_callback(lambda _: news.fire())
            held_bytes.append(gathered_bytes)
            started += len(sizes)
            gathered, sizes, gathered_bytes = [], {}, 0.0
        return started < len(counted) or model.round.open

    try:
        while start_waves() or waves:
            if waves and waves[0].done():
                wave = waves.popleft().result()
                start_waves()
                yield wave
                wave.clear()
                held_bytes.popleft()
            elif waves and not has_room():  # A wave may wait for a lost upload for days, and must then cost nothing.
                await news.wait(None)
            elif started == len(mirror.view.model(name).counted):
                signals.changed.once(news.fire)
                await news.wait(None)
            else:
                await (news if waves else signals.milestone).wait(WAVE_LOOK_S)
                model = mirror.view.model(name)
                if not waves and model.round.open and started + len(sizes) == len(model.counted):
                    await signals.changed.wait(max(0.0, next_wave_at - host.now()))  # Nothing new has come.
    finally:
        for task in waves:
            task.cancel()
