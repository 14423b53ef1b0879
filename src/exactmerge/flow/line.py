"""The line of uploads that wait, unread, for a place in a crowded node's queue. See journal/upload-line.md."""

import math
from collections.abc import Hashable
from itertools import islice
from typing import Generic, TypeVar

from exactmerge.flow.constants import (
    ANSWERS_PER_S,
    EARLY_SHARE,
    LATELY_S,
    LONGEST_NOTICE_S,
    LONGEST_RETURN_S,
    NOTICES_PER_S,
    SHORTEST_NOTICE_S,
)
from exactmerge.flow.queueing import Queue

T = TypeVar("T", bound=Hashable)


class Line(Generic[T]):
    """The models take turns, and of one model's uploads the largest goes first."""

    def __init__(self) -> None:
        self._queue = Queue[T]()
        self._began_at, self._gone = -math.inf, 0
        self._moved_at: dict[T, float] = {}  # when each was sent to another node, oldest first

    def __len__(self) -> int:
        return len(self._queue)

    @property
    def first(self) -> T:
        return self._queue.fronts({})[0]

    @property
    def last(self) -> T:
        return next(self._queue.from_the_back())

    def choose_to_move(self, now: float, most: int) -> list[T]:
        """The last in line, to be sent to an idle node. One that has come back from that has no such node to go to."""
        while self._moved_at and self._moved_at[oldest := next(iter(self._moved_at))] < now - LONGEST_RETURN_S:
            del self._moved_at[oldest]
        chosen = list(islice((who for who in self._queue.from_the_back() if who not in self._moved_at), most))
        self._moved_at |= dict.fromkeys(chosen, now)
        return chosen

    @property
    def notice_s(self) -> int:
        """After which one who waits is told again. A site cannot tell a paused node from a busy one in less."""
        return min(LONGEST_NOTICE_S, SHORTEST_NOTICE_S + len(self) // NOTICES_PER_S)

    def early_end_s(self, now: float) -> float:
        """A site with no place should stay away for so long. If it came after the end, the node would have idled."""
        # Until it has shown its pace, the line counts as quick.
        per_s = (self._gone + ANSWERS_PER_S * LATELY_S) / (now - self._began_at + LATELY_S)
        return min(EARLY_SHARE * len(self) / per_s, LONGEST_RETURN_S / 2) if self else 0.0

    def join(self, now: float, who: T, model: str, size: float) -> None:
        if not self:
            self._began_at, self._gone = now, 0
        self._queue.join(who, model, size)

    def leave(self, who: T, has_its_turn: bool = False) -> None:
        self._gone += 1
        self._queue.leave(who, has_its_turn)
