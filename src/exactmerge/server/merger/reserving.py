"""Lends the memory for sums, so that work which does not fit waits instead of killing the node."""

import asyncio
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from exactmerge.flow.memory import Reservation, evictions, spared
from exactmerge.flow.queueing import Queue, Urgency, Urgent
from exactmerge.server.asyncio_tools import Budget, Claim

LOOK_AGAIN_S = 1.0  # Urgency changes with no signal.
ENDS_BY_ITSELF = (Urgency.FOLD, Urgency.AWAITED)  # Other work may wait for days, so no room is kept for it.


@dataclass(eq=False)
class Work:
    """Loses its sums to another model at most once. A fold then counts as awaited, and other work waits until it is."""

    model: str
    usual_urgency: Urgent
    has_given_way: bool = False

    def urgency(self) -> int:
        urgency = self.usual_urgency()
        return Urgency.AWAITED if self.has_given_way and urgency == Urgency.FOLD else urgency


class SumMemory(Budget):
    """A budget whose holders give way to more urgent work. So its queue needs no bound on passing."""

    def __init__(self, total: int, spare: int = 0) -> None:
        super().__init__(total, "sums", spare=spare)
        self._queue = Queue(most_passed=math.inf)
        self._recalls: dict[Claim, Callable[[str], object]] = {}  # of holders. Each is told who needs its room.
        self._is_due = False
        self._timer: asyncio.TimerHandle | None = None

    @property
    def free(self) -> int:
        return self._total - self.lent

    @asynccontextmanager
    async def reserve(self, size: int, work: Work, priority: int = 0) -> AsyncIterator[None]:
        """The calling task is cancelled if more urgent work needs its room."""
        task = cast("asyncio.Task[Any]", asyncio.current_task())

        def give_way(model: str) -> None:
            work.has_given_way |= model != work.model  # Its own model's fold or heads come only once a round.
            if not task.cancelling():
                task.cancel()

        while work.has_given_way and work.urgency() < Urgency.AWAITED:
            await asyncio.sleep(LOOK_AGAIN_S)
        claim = self.claim(size, None, priority, work.model, work.urgency)
        self._recalls[claim] = give_way
        try:
            async with claim:
                yield
        finally:
            del self._recalls[claim]

    def lend(self, urgency: int, size: int, recall: Callable[[], object]) -> Callable[[], None] | None:
        """For a cache, if so much is free or less urgent. Returns what gives it back, as `recall` must at once.

        It does not queue, since it keeps no awaited work waiting.
        """
        claim = self.claim(size, None, urgency=lambda: urgency)
        if size > self.free and not (urgency > Urgency.EARLY and self._evict(claim, size - self.free)):
            return None
        self._lend(claim)
        self._recalls[claim] = lambda _: recall()
        return partial(self._give_back, claim)

    def _give_back(self, claim: Claim) -> None:
        del self._recalls[claim]
        self.shrink(claim, 0)

    def _holders(self) -> list[Claim]:
        """Not those of the spare, whose room is of no use to others."""
        return [claim for claim in self._recalls if claim.is_lent and claim.amount and not claim.is_of_the_spare]

    def _evict(self, claim: Claim, short: int) -> bool:
        """Whether enough will give way."""
        held = {holder: Reservation(holder.amount, holder.urgency()) for holder in self._holders()}
        for holder in spared(held, claim.amount, self._total):
            del held[holder]
        giving_way = evictions(held, Reservation(short, claim.urgency()))
        for holder in giving_way:
            if recall := self._recalls.get(holder):  # A cache may have dropped it with another.
                recall(claim.party)
        return bool(giving_way)

    def _make_room(self, claim: Claim) -> bool:
        """Whether it fits, or will once the work that it has cancelled has ended."""
        return self._fits(claim) or self._evict(claim, self.lent - self._spare_lent + claim.amount - self._total)

    def join(self, claim: Claim) -> None:
        if not self.waiting and not self._fits_the_spare(claim):
            self._make_room(claim)
        super().join(claim)

    def _grant(self) -> None:
        """In the loop's next turn. A job hands its sums over to a cache first, and a thousand may join in one turn."""
        if self.waiting and not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._serve)

    def _serve(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(LOOK_AGAIN_S, self._grant)
        try:
            while self.waiting and self._serve_one():
                pass
        finally:
            self._is_due = False

    def _serve_one(self) -> bool:
        """A model's holdings count against it only if they will end. Others may be waiting for the very claim."""
        held = Counter[str]()
        for holder in self._holders():
            held[holder.party] += holder.amount if holder.party and holder.urgency() == Urgency.AWAITED else 0
        fronts, too_large = self._queue.fronts(held), math.inf
        for claim in fronts:
            if claim.granted.cancelled():
                return self._admit(claim)
            if not self._fits(claim) and self._fits_the_spare(claim):
                break
            if claim.amount < too_large and self._make_room(claim):
                if self._fits(claim):
                    return self._admit(claim)
                break
            if claim.urgency() in ENDS_BY_ITSELF:
                break
            too_large = min(too_large, claim.amount)
        return self._admit_to_the_spare(fronts)
