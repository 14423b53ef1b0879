"""The accepted connections that have shown no token yet, and which of them must give way in a crowded node.

A right caller sends its first bytes at once. But in a crowd its handshake can take seconds, and one that is cut must be
paid for again. So a caller that has begun gets longer than one that is silent, and so does one whose answer is still on
its way. See journal/full-node.md.
"""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from itertools import islice, takewhile
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)

FIRST_BYTE_S, FIRST_REQUEST_S = 2.0, 15.0


class Strangers(Generic[T]):
    def __init__(self, clock: Callable[[], float], has_sent: Callable[[T], bool], is_owed: Callable[[T], bool]) -> None:
        self._clock, self._has_sent, self._is_owed = clock, has_sent, is_owed
        self._new, self._begun = OrderedDict[T, float](), OrderedDict[T, float]()  # with the times that they came
        self._answered = OrderedDict[T, float]()  # without a valid token, and when
        self._being_answered: set[T] = set()

    def add(self, connection: T) -> None:
        self._new[connection] = self._clock()

    def forget(self, connection: T) -> bool:
        """It has shown a token, or is closed. Returns whether it was waiting."""
        self._being_answered.discard(connection)
        return any(line.pop(connection, None) is not None for line in (self._new, self._begun, self._answered))

    def note_request(self, connection: T, is_under_way: bool) -> None:
        """While it is, its token may be waiting to be looked at."""
        if is_under_way and self.forget(connection):
            self._being_answered.add(connection)
        elif not is_under_way and connection in self._being_answered:
            self._being_answered.remove(connection)
            self._answered[connection] = self._clock()

    def take_overdue(self, most: int) -> list[T]:
        """Up to so many of each kind, the oldest first."""
        idle = []
        for line, is_busy in ((self._new, self._has_sent), (self._answered, self._is_owed)):
            for connection, since in self._take(line, FIRST_BYTE_S, most):
                if is_busy(connection):
                    self._begun[connection] = since
                else:
                    idle.append(connection)
        return idle + [connection for connection, _ in self._take(self._begun, FIRST_REQUEST_S, most)]

    def _take(self, line: OrderedDict[T, float], patience_s: float, most: int) -> list[tuple[T, float]]:
        before = self._clock() - patience_s
        taken = list(takewhile(lambda each: each[1] <= before, islice(line.items(), most)))
        for connection, _ in taken:
            del line[connection]
        return taken
