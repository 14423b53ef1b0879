"""Lends the memory for sums, so that work which does not fit waits instead of killing the node."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any, cast

from exactmerge.flow.memory import Reservation, evictions
from exactmerge.server.store.waiting import Signal


class SumMemory:
    """Work that is no larger than the `spare` may use that too, so a small model does not wait for a large one."""

    def __init__(self, total: int, spare: int = 0) -> None:
        self.free, self._spare, self._released = total, spare, Signal()
        self._held: dict[asyncio.Task[Any], tuple[int, Callable[[], int]]] = {}

    @asynccontextmanager
    async def reserve(self, size: int, urgency: Callable[[], int]) -> AsyncIterator[None]:
        """The calling task is cancelled if more urgent work needs its room."""
        while (short := size - self.free - (self._spare if size <= self._spare else 0)) > 0:
            held = {task: Reservation(held_size, asked()) for task, (held_size, asked) in self._held.items()}
            for task in evictions(held, Reservation(short, urgency())):
                task.cancel()
            await self._released.wait(1.0)  # Urgency changes with no signal.
        task = cast("asyncio.Task[Any]", asyncio.current_task())
        self._held[task] = (size, urgency)
        self.free -= size
        try:
            yield
        finally:
            del self._held[task]
            self.free += size
            self._released.fire()
