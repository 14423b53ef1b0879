"""Reads some matrices' parts of a round's uploads, in ledger order, while the uploads are still arriving."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Collection
from dataclasses import dataclass

from exactmerge.flow.constants import GATHER_BYTES, GATHER_S, WAVE_LOOK_S, WAVES
from exactmerge.formats.manifest import Receipt
from exactmerge.rounds.facts import BlobId
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.slices import read_slices
from exactmerge.server.store.waiting import spawn

WAVE_UPLOADS = 256


@dataclass(frozen=True, slots=True)
class Slice:
    receipt: Receipt
    records: dict[int, memoryview]  # by matrix


async def follow(
    store: Store, name: str, number: int, matrices: Collection[int], share: float, window_bytes: Callable[[], int]
) -> AsyncGenerator[list[Slice], None]:
    """Yields whatever has come, and ends once the round is closed and all its uploads have been yielded.

    `matrices` may shrink meanwhile. They make up about `share` of an upload's bytes. Reads run ahead, but
    together with the wave that the caller is working on they stay within about `window_bytes`.
    """
    mirror, signals = store.mirror, store.mirror.signals(name)
    waves: deque[asyncio.Task[list[Slice]]] = deque()
    started, next_wave_at = 0, host.now() + GATHER_S

    async def read(receipts: list[Receipt], sizes: dict[BlobId, float]) -> list[Slice]:
        wanted = sorted(matrices)
        found = await read_slices(store, sizes, [1 + matrix for matrix in wanted])
        store.meters.for_sites.bytes += sum(len(record) for records in found for record in records)
        pairs = zip(receipts, found, strict=True)
        return [Slice(receipt, dict(zip(wanted, records, strict=True))) for receipt, records in pairs]

    def start_waves() -> bool:
        """Whether anything is left to start, now or later."""
        nonlocal started, next_wave_at
        model = mirror.view.model(name)
        if model.round.number != number:
            raise asyncio.CancelledError  # Others have published the round, so nothing is left to do.
        counted = model.counted
        while started < len(counted) and len(waves) < WAVES:
            sizes, room = dict[BlobId, float](), window_bytes() / (WAVES + 1)
            for receipt in counted[started : started + WAVE_UPLOADS]:
                blob = model.blob(receipt.upload)
                sizes[blob] = share * mirror.view.upload_copies(blob).size
                if (room := room - sizes[blob]) <= 0:
                    break
            is_worth_it = room <= 0 or len(sizes) == WAVE_UPLOADS or sum(sizes.values()) >= GATHER_BYTES
            if not is_worth_it and model.round.open and host.now() < next_wave_at:
                break
            next_wave_at = host.now() + GATHER_S
            waves.append(spawn(read(counted[started : started + len(sizes)], sizes)))
            started += len(sizes)
        return started < len(counted) or model.round.open

    try:
        while start_waves() or waves:
            if not waves and started == len(mirror.view.model(name).counted):
                await signals.changed.wait(None)
            elif not waves:
                await signals.milestone.wait(WAVE_LOOK_S)
            elif (await asyncio.wait([waves[0]], timeout=WAVE_LOOK_S))[0]:
                wave = waves.popleft().result()
                start_waves()
                yield wave
    finally:
        for task in waves:
            task.cancel()
