"""Small asyncio tools that a node's parts share. Every wait that they offer has a bound."""

import asyncio
import logging
from bisect import insort
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import Any, TypeVar

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow.retrying import Backoff
from exactmerge.server import host

T = TypeVar("T")

log = logging.getLogger(__name__)


class Signal:
    """Wakes everyone who is waiting at the moment that it fires."""

    def __init__(self) -> None:
        self._event = asyncio.Event()
        self._callbacks: list[Callable[[], object]] = []

    def fire(self) -> None:
        self._event.set()
        self._event.clear()
        while self._callbacks:
            self._callbacks.pop()()

    def once(self, callback: Callable[[], object]) -> None:
        """Has the next firing call this."""
        self._callbacks.append(callback)

    async def wait(self, timeout_s: float | None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()

    async def until(self, condition: Callable[[], object], timeout_s: float | None) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()
        return bool(condition())


@dataclass(eq=False, slots=True)
class Claim:
    amount: int
    granted: "asyncio.Future[None]"
    priority: int
    party: str
    number: int  # in the order of arrival


class Budget:
    """Lends out a fixed amount: by priority, then to the party that holds least, and then in turn.

    A claim larger than all of it takes all of it. A party that wants no more than the `spare` may use that too.
    """

    def __init__(self, total: int, what: str, most_waiting: int = 20_000, spare: int = 0) -> None:
        self._total, self._spare, self._what, self._most_waiting = total, spare, what, most_waiting
        self.lent = self.waiting = 0
        self._held, self._numbers = Counter[str](), count()
        self._queues: dict[str, deque[Claim]] = {}  # by party

    def resize(self, total: int) -> None:
        """What is lent out stays so."""
        self._total = total
        self._grant()

    @asynccontextmanager
    async def claim(
        self, amount: int, timeout_s: float | None, priority: int = 0, party: str = ""
    ) -> AsyncIterator[Claim]:
        if self.waiting >= self._most_waiting:
            raise self._busy()
        granted = asyncio.get_running_loop().create_future()
        claim = Claim(amount, granted, priority, party, next(self._numbers))
        insort(self._queues.setdefault(party, deque()), claim, key=lambda other: -other.priority)
        self.waiting += 1
        self._grant()
        try:
            if not granted.done():
                try:
                    async with asyncio.timeout(timeout_s):
                        await granted
                except TimeoutError:
                    raise self._busy() from None
            yield claim
        finally:
            if not granted.cancel() and not granted.cancelled():
                self._lend(party, -claim.amount)
            elif claim in self._queues.get(party, ()):
                self._unqueue(claim)
            self._grant()

    def shrink(self, claim: Claim, amount: int) -> None:
        """Takes back all of a granted claim that is over this amount."""
        if amount < claim.amount:
            self._lend(claim.party, amount - claim.amount)
            claim.amount = amount
            self._grant()

    def _busy(self) -> Unavailable:
        return Unavailable(f"the node has no room for more {self._what} just now", "busy")

    def _lend(self, party: str, amount: int) -> None:
        self.lent += amount
        self._held[party] += amount
        if not self._held[party]:
            del self._held[party]

    def _unqueue(self, claim: Claim) -> None:
        self.waiting -= 1
        self._queues[claim.party].remove(claim)
        if not self._queues[claim.party]:
            del self._queues[claim.party]

    def _fits(self, claim: Claim) -> bool:
        spare = self._spare if self._held[claim.party] + claim.amount <= self._spare else 0
        return not self.lent or self.lent + claim.amount <= self._total + spare

    def _grant(self) -> None:
        while self._queues:
            firsts = (queue[0] for queue in self._queues.values())
            claim = min(firsts, key=lambda first: (-first.priority, self._held[first.party], first.number))
            if not claim.granted.cancelled():
                if not self._fits(claim):
                    return
                self._lend(claim.party, claim.amount)
                claim.granted.set_result(None)
            self._unqueue(claim)


def spawn(work: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
    """A task that nobody is obliged to await. Only a failure that is not one of ours is logged."""
    task = asyncio.create_task(work)
    background = host.tasks()
    background[task] = None
    task.add_done_callback(partial(_reap, background))
    return task


async def cancel_spawned() -> None:
    tasks = list(host.tasks())
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _reap(background: dict["asyncio.Task[Any]", None], task: "asyncio.Task[Any]") -> None:
    del background[task]
    if not task.cancelled() and (error := task.exception()) and not isinstance(error, ExactMergeError):
        log.error("a background task failed", exc_info=error)


async def all_of(*work: Awaitable[T]) -> list[T]:
    """Like gather, but the first failure cancels the rest."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def forever(step: Callable[[], Awaitable[object]], pause_s: float, what: str) -> None:
    """Repeat a step that is safe to repeat, whatever goes wrong in it."""
    while True:
        try:
            await step()
        except (ExactMergeError, OSError) as error:
            log.warning("%s will be tried again: %s", what, error)
            await asyncio.sleep(0.2)
        except Exception:
            log.exception("%s failed and will be tried again", what)
            await asyncio.sleep(1)
        await asyncio.sleep(pause_s)


class Blocked(Unavailable):
    """Trying again is of no use until `cleared` returns."""

    def __init__(self, message: str, cleared: Callable[[], Awaitable[object]]) -> None:
        super().__init__(message)
        self.cleared = cleared


async def persist(step: Callable[[], Awaitable[T]], what: str, note: Callable[[str], object] = str) -> T:
    """Retry until it works or the caller is cancelled. For work that a round cannot do without.

    `note` is told the cause of each failure that a new try may mend.
    """
    backoff, told = Backoff(host.random()), ""
    while True:
        try:
            return await step()
        except Unavailable as error:
            message, cleared = str(error), error.cleared if isinstance(error, Blocked) else None
        if not cleared:
            note(f"{what} fails: {message}")
        if message != told and (cleared or backoff.is_long):
            log.warning("%s will be tried again: %s", what, told := message)
        await asyncio.sleep(backoff.next_s())
        if cleared:
            await cleared()
