"""Keeps the loop's turns short, however many sites call at once. See journal/overload.md.

A loop runs all that is ready in each turn. An upload or a call to the ledger takes many turns, and a refusal takes one.
So if every site that is ready were served, the refusals would get all the time, and the ledger's calls would time out.
"""

import asyncio
from collections import deque
from collections.abc import Iterable

from exactmerge.flow.constants import NEWS_PER_S, SITES_A_TURN
from exactmerge.flow.retrying import Allowance
from exactmerge.server import host


class Turns:
    """Only sites wait here. The node's own work, its peers, the admin and requests that have begun all go first."""

    def __init__(self) -> None:
        self._left = SITES_A_TURN
        self._is_refilling = False
        self._calling: deque[tuple[float, asyncio.Future[None]]] = deque()  # each with the time that it came
        self._idle: deque[asyncio.Future[None]] = deque()
        self._news = Allowance(2 * SITES_A_TURN, 0, NEWS_PER_S)
        self._more_news: asyncio.TimerHandle | None = None

    @property
    def delay_s(self) -> float:
        """For which the first in line has waited."""
        return host.now() - self._calling[0][0] if self._calling else 0.0

    async def take(self) -> None:
        self.give(turn := asyncio.get_running_loop().create_future())
        await turn

    def give(self, turn: "asyncio.Future[None]") -> None:
        """At once if this turn of the loop has room."""
        if self._left:
            self._grant(turn)
        else:
            self._calling.append((host.now(), turn))

    def give_when_spare(self, turns: Iterable["asyncio.Future[None]"]) -> None:
        """For sites that will call again as soon as they are answered. Those that have called already go first."""
        self._idle.extend(turns)
        if self._idle:
            self._refill_soon()

    def _grant(self, turn: "asyncio.Future[None]") -> None:
        if not turn.done():
            turn.set_result(None)
            self._left -= 1
            if not self._left:
                self._refill_soon()

    def _refill_soon(self) -> None:
        if not self._is_refilling:
            self._is_refilling = True
            asyncio.get_running_loop().call_soon(self._refill)

    def _may_tell(self) -> bool:
        return bool(self._idle) and (self._idle[0].done() or self._news.spend(host.now()))

    def _refill(self) -> None:
        self._left, self._is_refilling = SITES_A_TURN, False
        while self._left and (self._calling or self._may_tell()):
            self._grant(self._calling.popleft()[1] if self._calling else self._idle.popleft())
        if self._more_news:
            self._more_news.cancel()
        if self._left and self._idle:
            self._more_news = asyncio.get_running_loop().call_later(SITES_A_TURN / NEWS_PER_S, self._refill_soon)
