"""Lends the memory for sums, so that work which does not fit waits instead of killing the node."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any, cast

from exactmerge.flow.memory import Reservation, Urgency, evictions, spared
from exactmerge.server.asyncio_tools import Signal


@dataclass(frozen=True, eq=False)
class _Holder:
    size: int
    urgency: Callable[[], int]
    recall: Callable[[], object]


class SumMemory:
    """Work that is no larger than the `spare` may use that too, so a small model does not wait for a large one."""

    def __init__(self, total: int, spare: int = 0) -> None:
        self.free, self._total, self._spare, self._released = total, total, spare, Signal()
        self._held: dict[_Holder, None] = {}

    @asynccontextmanager
    async def reserve(self, size: int, urgency: Callable[[], int]) -> AsyncIterator[None]:
        """The calling task is cancelled if more urgent work needs its room."""
        while (short := self._lack(size)) > 0:
            self._evict(Reservation(short, urgency()), size)
            if self._lack(size) > 0:
                await self._released.wait(1.0)  # Urgency changes with no signal.
        give_back = self._hold(_Holder(size, urgency, cast("asyncio.Task[Any]", asyncio.current_task()).cancel))
        try:
            yield
        finally:
            give_back()

    def lend(self, urgency: int, size: int, recall: Callable[[], object]) -> Callable[[], None] | None:
        """For a cache, if so much is free or less urgent. Returns what gives it back, as `recall` must at once."""
        has_room = size <= self.free or (
            urgency > Urgency.EARLY and self._evict(Reservation(size - self.free, urgency), size)
        )
        return self._hold(_Holder(size, lambda: urgency, recall)) if has_room else None

    def _evict(self, lacking: Reservation, size: int) -> bool:
        """Whether enough will give way."""
        held = {holder: Reservation(holder.size, holder.urgency()) for holder in self._held}
        for holder in spared(held, size, self._total):
            del held[holder]
        giving_way = evictions(held, lacking)
        for holder in giving_way:
            holder.recall()
        return bool(giving_way)

    def _lack(self, size: int) -> int:
        return size - self.free - (self._spare if size <= self._spare else 0)

    def _hold(self, holder: _Holder) -> Callable[[], None]:
        def give_back() -> None:
            del self._held[holder]
            self.free += holder.size
            self._released.fire()

        self._held[holder] = None
        self.free -= holder.size
        return give_back
