"""The accepted connections that have shown no token yet, and which of them must give way in a crowded node.

In a real crowd a handshake takes seconds, and one that is cut must be paid for again. So a connection is given several
times as long as those took that have lately shown a token. See journal/full-node.md.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from itertools import islice
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)

LEAST_PATIENCE_S = 2.0
PATIENCE_TIMES = 4  # as long as nine in ten of the recent callers needed
RECENT_CALLERS, RECENT_S = 256, 10.0


class Strangers(Generic[T]):
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._since = OrderedDict[T, float]()
        self._being_answered: set[T] = set()
        self._recent = deque[tuple[float, float]](maxlen=RECENT_CALLERS)  # when each showed its token, and how late

    def add(self, connection: T) -> None:
        self._since[connection] = self._clock()

    def forget(self, connection: T) -> None:
        self._since.pop(connection, None)
        self._being_answered.discard(connection)

    def note_request(self, connection: T, is_under_way: bool) -> None:
        """While it is, its token may be waiting to be looked at."""
        if is_under_way and connection in self._since:
            self._being_answered.add(connection)
        else:
            self._being_answered.discard(connection)

    def note_token(self, connection: T) -> None:
        if connection in self._since:
            self._recent.append((now := self._clock(), now - self._since[connection]))
            self.forget(connection)

    def take_overdue(self, most: int) -> list[T]:
        """The oldest first."""
        now = self._clock()
        needed_s = sorted(late_s for at, late_s in self._recent if now - at < RECENT_S) or [0.0]
        before = now - max(LEAST_PATIENCE_S, PATIENCE_TIMES * needed_s[len(needed_s) * 9 // 10])
        idle = (each for each in self._since if each not in self._being_answered)
        overdue = [each for each in islice(idle, most) if self._since[each] <= before]
        for connection in overdue:
            self.forget(connection)
        return overdue
