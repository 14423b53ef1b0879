"""Where polls wait. Each costs a timer there, and news wakes only a few in each turn of the loop."""

import asyncio
from collections.abc import Callable
from functools import partial

from exactmerge.server.gateway.turns import Turns
from exactmerge.server.store.waiting import Signal


class _Seat:
    def __init__(self, turns: Turns, timeout_s: float, look: Callable[[], bool], look_s: float) -> None:
        self._loop, self._turns, self._look, self._look_s = asyncio.get_running_loop(), turns, look, look_s
        self._until = self._loop.time() + timeout_s
        self.woken: asyncio.Future[None] = self._loop.create_future()
        self.timer = self._next_timer()

    def _next_timer(self) -> asyncio.TimerHandle:
        left_s = self._until - self._loop.time()
        if left_s <= self._look_s:
            return self._loop.call_later(left_s, self._turns.give, self.woken)
        return self._loop.call_later(self._look_s, self._take_a_look)

    def _take_a_look(self) -> None:
        self.timer = self._next_timer()
        if self._look():
            self._turns.give_when_spare([self.woken])


class Lobby:
    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self._waiting: dict[Signal, dict[asyncio.Future[None], None]] = {}

    async def wait(self, signal: Signal, timeout_s: float, look: Callable[[], bool], look_s: float) -> None:
        """Until the time is up, or until there is a turn to spare after `signal` has fired or `look` has said so."""
        if signal not in self._waiting:
            self._waiting[signal] = {}
            signal.once(partial(self._wake, signal))
        waiting, seat = self._waiting[signal], _Seat(self._turns, timeout_s, look, look_s)
        waiting[seat.woken] = None
        try:
            await seat.woken
        finally:
            seat.timer.cancel()
            del waiting[seat.woken]

    def _wake(self, signal: Signal) -> None:
        self._turns.give_when_spare(self._waiting.pop(signal))
