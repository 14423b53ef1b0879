"""Where polls wait. Those that are due a look together share a timer, and news wakes only a few at once."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from exactmerge.flow.constants import LOOK_S
from exactmerge.server.asyncio_tools import Signal
from exactmerge.server.gateway.overload.request_queue import Turns


@dataclass(eq=False, slots=True)
class _Seat:
    woken: "asyncio.Future[None]"
    until: float
    look: Callable[[], bool]
    look_s: float
    row: int = 0  # the time of its next look, in LOOK_S
    last_timer: asyncio.TimerHandle | None = None


class LongPolls:
    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self._waiting: dict[Signal, dict[asyncio.Future[None], None]] = {}
        self._rows: dict[int, dict[_Seat, None]] = {}

    async def wait(self, signal: Signal, timeout_s: float, look: Callable[[], bool], look_s: float) -> None:
        """Until the time is up, or until there is a turn to spare after `signal` has fired or `look` has said so."""
        if signal not in self._waiting:
            self._waiting[signal] = {}
            signal.once(partial(self._wake, signal))
        loop = asyncio.get_running_loop()
        waiting, seat = self._waiting[signal], _Seat(loop.create_future(), loop.time() + timeout_s, look, look_s)
        waiting[seat.woken] = None
        self._plan(loop, seat)
        try:
            await seat.woken
        finally:
            if seat.last_timer:
                seat.last_timer.cancel()
            self._rows.get(seat.row, {}).pop(seat, None)
            del waiting[seat.woken]

    def _plan(self, loop: asyncio.AbstractEventLoop, seat: _Seat) -> None:
        look_at = loop.time() + seat.look_s
        if seat.until <= look_at:
            seat.last_timer = loop.call_at(seat.until, self._turns.give, seat.woken)
            return
        seat.row = int(look_at / LOOK_S)
        if seat.row not in self._rows:
            loop.call_at(seat.row * LOOK_S, self._take_looks, loop, seat.row)
        self._rows.setdefault(seat.row, {})[seat] = None

    def _take_looks(self, loop: asyncio.AbstractEventLoop, row: int) -> None:
        seats = self._rows.pop(row)
        for seat in seats:
            self._plan(loop, seat)
        self._turns.give_when_spare([seat.woken for seat in seats if seat.look()])

    def _wake(self, signal: Signal) -> None:
        self._turns.give_when_spare(self._waiting.pop(signal))
