"""A node's cores as its merges use them: models take turns, and a core that is idle joins another's work."""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from typing import TypeVar

from exactmerge.flow.queueing import Urgent, awaited
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.host import Pool

T = TypeVar("T")
R = TypeVar("R")

SPARE_THREADS = 2  # for models that have no core, so that a small one never waits for a large one's long call


class Cores:
    def __init__(self, pool: Pool, count: int, name: str, niceness: int) -> None:
        self.count = count
        self._turns = Budget(count, "arithmetic", spare=min(count, SPARE_THREADS))
        self._threads, self._helpers = pool(count + SPARE_THREADS, name, niceness), pool(2 * count, "help", niceness)
        self._idle, self._lock = count, threading.Lock()

    @property
    def idle(self) -> int:
        return max(0, self._idle)

    async def run(self, model: str, work: Callable[[], R], priority: int = 0, urgency: Urgent = awaited) -> R:
        def on_a_core() -> R:
            self._add_idle(-1)
            try:
                return work()
            finally:
                self._add_idle(1)

        async with self._turns.claim(1, None, priority, model, urgency):
            return await self._threads.run(on_a_core)

    def spread(self, work: Callable[[T], R], items: Iterable[T]) -> list[R]:
        """Like `map`, for use within `run` or within itself. The caller works too, so it never waits for a core."""
        left, results, helpers = deque(enumerate(items)), dict[int, R](), list[Future[None]]()

        def do(numbered: tuple[int, T]) -> None:
            results[numbered[0]] = work(numbered[1])

        try:
            self._go_through(left, do, helpers)
        finally:
            self._wait_for(helpers)
        return [results[at] for at in range(len(results))]

    def _go_through(self, left: deque[T], do: Callable[[T], None], helpers: list[Future[None]]) -> None:
        try:
            while taken := _next_of(left):
                if left and self._take_idle():
                    helpers.append(helper := self._helpers.submit(self._go_through, left, do, helpers))
                    helper.add_done_callback(lambda _: self._add_idle(1))
                do(taken)
        finally:
            left.clear()

    def _wait_for(self, helpers: list[Future[None]]) -> None:
        """The list grows while they work. None of them outlives the call, even if one fails."""
        self._add_idle(1)
        begun = [helper for helper in helpers if not helper.cancel() and wait([helper])]
        self._add_idle(-1)
        for helper in begun:
            helper.result()

    def _add_idle(self, cores: int) -> None:
        with self._lock:
            self._idle += cores

    def _take_idle(self) -> bool:
        with self._lock:
            has_one = self._idle > 0
            self._idle -= has_one
            return has_one


def _next_of(left: deque[T]) -> T | None:
    try:
        return left.popleft()
    except IndexError:
        return None
