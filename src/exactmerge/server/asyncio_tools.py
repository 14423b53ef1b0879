"""Small asyncio tools that a node's parts share. Every wait that they offer has a bound."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, Self, TypeVar

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow.queueing import Queue, Urgency, Urgent, awaited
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
    priority: float
    party: str
    urgency: Urgent
    is_lent: bool = False
    is_of_the_spare: bool = False
    granted: "asyncio.Future[None]" = field(init=False, repr=False)  # only of one that has had to queue

    async def __aenter__(self) -> Self:
        self.budget.join(self)
        if not self.is_lent:
            await self.budget.wait(self)
        return self

    async def __aexit__(self, *_: object) -> None:
        self.budget.shrink(self, 0)


class Budget:
    """Lends out a fixed amount, in the order of a `Queue`. What is given back is kept for the first in line.

    A claim larger than all of it takes all of it. A party that wants no more than the `spare` in all may have that
    out of turn. It is counted apart, so that its holders never keep the first in line waiting.
    """

    def __init__(self, total: int, what: str, most_waiting: int = 20_000, spare: int = 0) -> None:
        self._total, self._spare, self._what, self._most_waiting = total, spare, what, most_waiting
        self.lent = self._spare_lent = self.waiting = 0  # What is lent includes that of the spare.
        self._held, self._queue = defaultdict[str, int](int), Queue[Claim]()

    def resize(self, total: int) -> None:
        """What is lent out stays so."""
        self._total = total
        self._grant()

    def claim(
        self, amount: int, timeout_s: float | None, priority: float = 0, party: str = "", urgency: Urgent = awaited
    ) -> Claim:
        return Claim(self, amount, timeout_s, priority, party, urgency)

    def join(self, claim: Claim) -> None:
        """Unless the claim `is_lent` then, the caller must `wait` for it."""
        if not self.waiting and self._fits(claim):
            return self._lend(claim)
        if self.waiting >= self._most_waiting:
            raise self._busy()
        claim.granted = asyncio.get_running_loop().create_future()
        self._queue.join(claim, claim.party, claim.priority, claim.urgency)
        self.waiting += 1
        self._grant()

    async def wait(self, claim: Claim) -> None:
        try:
            if claim.timeout_s is None:
                return await claim.granted
            async with asyncio.timeout(claim.timeout_s):
                await claim.granted
        except BaseException as error:
            if claim in self._queue:
                self._unqueue(claim)
                self._grant()
            self.shrink(claim, 0)
            if isinstance(error, TimeoutError):
                raise self._busy() from None
            raise

    def shrink(self, claim: Claim, amount: int) -> None:
        """Takes back all of a granted claim that is over this amount."""
        if claim.is_lent and amount < claim.amount:
            self._count(claim, amount - claim.amount)
            claim.amount = amount
            self._grant()

    def kept_waiting(self) -> dict[str, list[str]]:
        """The parties whose awaited work waits while others hold some of the budget, each with those others."""
        parties = {claim.party for claim in self._queue.fronts({}) if claim.urgency() == Urgency.AWAITED}
        holders = sorted(filter(None, self._held))
        return {party: others for party in parties if (others := [each for each in holders if each != party])}

    def _busy(self) -> Unavailable:
        return Unavailable(f"the node has no room for more {self._what} just now", "busy")

    def _lend(self, claim: Claim) -> None:
        claim.is_lent = True
        self._count(claim, claim.amount)

    def _count(self, claim: Claim, amount: int) -> None:
        self.lent += amount
        if claim.is_of_the_spare:
            self._spare_lent += amount
        self._held[claim.party] += amount
        if not self._held[claim.party]:
            del self._held[claim.party]

    def _unqueue(self, claim: Claim, has_its_turn: bool = False) -> None:
        self.waiting -= 1
        self._queue.leave(claim, has_its_turn)

    def _fits(self, claim: Claim) -> bool:
        lent = self.lent - self._spare_lent
        return not lent or lent + claim.amount <= self._total

    def _fits_the_spare(self, claim: Claim) -> bool:
        return max(self._spare_lent, self._held.get(claim.party, 0)) + claim.amount <= self._spare

    def _admit(self, claim: Claim, is_of_the_spare: bool = False) -> Literal[True]:
        """One whose task has just been cancelled only leaves the queue."""
        is_wanted = not claim.granted.cancelled()
        self._unqueue(claim, has_its_turn=is_wanted and not is_of_the_spare)
        if is_wanted:
            claim.is_of_the_spare = is_of_the_spare
            self._lend(claim)
            claim.granted.set_result(None)
        return True

    def _admit_to_the_spare(self, fronts: list[Claim]) -> bool:
        small = next(filter(self._fits_the_spare, fronts), None) if self._spare_lent < self._spare else None
        return small is not None and self._admit(small, is_of_the_spare=True)

    def _grant(self) -> None:
        while self.waiting:
            if self.lent - self._spare_lent >= max(1, self._total) and self._spare_lent >= self._spare:
                return  # Nothing could fit, so the queue need not be ranked.
            fronts = self._queue.fronts(self._held)
            if self._fits(first := fronts[0]) or first.granted.cancelled():
                self._admit(first)
            elif not self._admit_to_the_spare(fronts):
                return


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
