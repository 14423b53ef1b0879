"""Small asyncio tools that a node's parts share. Every wait that they offer has a bound."""

import asyncio
import logging
from bisect import insort
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Any, Self, TypeVar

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
    """For `async with`."""

    budget: "Budget"
    amount: int
    timeout_s: float | None
    priority: int
    party: str
    granted: "asyncio.Future[None]" = field(init=False, repr=False)  # only of one that has had to queue,
    number: int = field(init=False, repr=False)  # like this, which is in the order of arrival

    async def __aenter__(self) -> Self:
        await self.budget.take(self)
        return self

    async def __aexit__(self, *_: object) -> None:
        self.budget.shrink(self, 0)


class Budget:
    """Lends out a fixed amount: by priority, then to the party that holds least, and then in turn.

    A claim larger than all of it takes all of it. A party that wants no more than the `spare` may use that too.
    """

    def __init__(self, total: int, what: str, most_waiting: int = 20_000, spare: int = 0) -> None:
        self._total, self._spare, self._what, self._most_waiting = total, spare, what, most_waiting
        self.lent = self.waiting = 0
        self._held, self._numbers = defaultdict[str, int](int), count()
        self._queues: dict[str, deque[Claim]] = {}  # by party

    def resize(self, total: int) -> None:
        """What is lent out stays so."""
        self._total = total
        self._grant()

    def claim(self, amount: int, timeout_s: float | None, priority: int = 0, party: str = "") -> Claim:
        return Claim(self, amount, timeout_s, priority, party)

    async def take(self, claim: Claim) -> None:
        if self.waiting >= self._most_waiting:
            raise self._busy()
        if not self._queues and self._fits(claim):
            return self._lend(claim.party, claim.amount)
        claim.granted, claim.number = asyncio.get_running_loop().create_future(), next(self._numbers)
        insort(self._queues.setdefault(claim.party, deque()), claim, key=lambda other: -other.priority)
        self.waiting += 1
        self._grant()
        try:
            async with asyncio.timeout(claim.timeout_s):
                await claim.granted
        except BaseException as error:
            self._withdraw(claim)
            if isinstance(error, TimeoutError):
                raise self._busy() from None
            raise

    def _withdraw(self, claim: Claim) -> None:
        if not claim.granted.cancel() and not claim.granted.cancelled():
            self._lend(claim.party, -claim.amount)
        elif claim in self._queues.get(claim.party, ()):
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

    def _is_small(self, claim: Claim) -> bool:
        return self._held.get(claim.party, 0) + claim.amount <= self._spare

    def _fits(self, claim: Claim) -> bool:
        return not self.lent or self.lent + claim.amount <= self._total + self._spare * self._is_small(claim)

    def _rank(self, queue: deque[Claim]) -> tuple[int, int, int]:
        first = queue[0]
        return -first.priority, self._held.get(first.party, 0), first.number

    def _next(self) -> Claim:
        """No party's priority keeps the spare from one that holds less."""
        if self._spare:
            neediest = min(self._queues.values(), key=lambda queue: self._rank(queue)[1:])[0]
            if self._is_small(neediest):
                return neediest
        return min(self._queues.values(), key=self._rank)[0]

    def _grant(self) -> None:
        while self._queues:
            claim = self._next()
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
