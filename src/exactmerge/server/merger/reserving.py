"""Lends the memory for sums, so that work which does not fit waits instead of killing the node."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any, cast

from exactmerge.flow.memory import Reservation, evictions
from exactmerge.server.store.waiting import Signal


class SumMemory:
    def __init__(self, total: int) -> None:
        self._total, self._released = total, Signal()
        self._held: dict[asyncio.Task[Any], tuple[int, Callable[[], bool]]] = {}

    @asynccontextmanager
    async def reserve(self, size: int, is_urgent: Callable[[], bool]) -> AsyncIterator[None]:
        """The calling task is cancelled if more urgent work needs its room."""
        while sum(held_size for held_size, _ in self._held.values()) + size > self._total:
            held = {task: Reservation(held_size, asked()) for task, (held_size, asked) in self._held.items()}
            for task in evictions(held, Reservation(size, is_urgent()), self._total):
                task.cancel()
            await self._released.wait(1.0)  # Urgency changes with no signal.
        task = cast("asyncio.Task[Any]", asyncio.current_task())
        self._held[task] = (size, is_urgent)
        try:
            yield
        finally:
            del self._held[task]
            self._released.fire()
