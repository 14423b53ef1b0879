"""Keeps the shards that a node has made for the next round, in which it will be dealt the same ones."""

import asyncio
from collections.abc import Mapping

from exactmerge.flow.memory import Urgency
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB
from exactmerge.rounds.facts import Round
from exactmerge.server.merger.reserving import SumMemory
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.waiting import spawn

LEAST_BYTES = 8 * MIB  # A smaller shard is read again in no time.
LOOK_S = 60.0  # for a model that was deleted, which gives no signal

Pieces = Mapping[str, Buffer]  # by their hashes, so those of a result that lost its race are merely of no use
Key = tuple[str, int]  # a model and a shard


class Kept:
    """In memory that no sum wants."""

    def __init__(self, mirror: Mirror, memory: SumMemory) -> None:
        self._mirror, self._memory = mirror, memory
        self._kept: dict[Key, tuple[Pieces, asyncio.Task[object] | None]] = {}

    def __contains__(self, key: Key) -> bool:
        return key in self._kept

    def keep(self, key: Key, made_in: Round, pieces: dict[str, Buffer]) -> None:
        if (size := sum(map(len, pieces.values()))) >= LEAST_BYTES:
            spawn(self._hold(key, made_in, pieces, size))

    def take(self, key: Key) -> Pieces:
        pieces, holder = self._kept.pop(key, ({}, None))
        if holder:
            holder.cancel()
        return dict(pieces)

    async def _hold(self, key: Key, made_in: Round, pieces: dict[str, Buffer], size: int) -> None:
        def is_outdated() -> bool:
            model = self._mirror.view.models.get(key[0])
            return not model or model.round.model_id != made_in.model_id or model.version > made_in.number

        self.take(key)
        if size > self._memory.free:
            return
        async with self._memory.reserve(size, lambda: Urgency.EARLY):
            entry = self._kept[key] = pieces, asyncio.current_task()
            try:
                while not is_outdated():
                    await self._mirror.signals(key[0]).milestone.wait(LOOK_S)
            finally:
                pieces.clear()  # The traceback of a cancellation would keep them.
                if self._kept.get(key) is entry:
                    del self._kept[key]
