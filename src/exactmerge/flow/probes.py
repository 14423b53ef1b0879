"""A node's timed reads from its peers: how long its own link keeps it waiting, and whether it reaches them at all."""

import math
import statistics
from collections.abc import Sequence

from exactmerge.flow.capacity import Load
from exactmerge.flow.constants import LATELY_S, UNHEARD_POLLS


class Poll:
    """One question to a few peers. Each answers with its load, and then with padding that times the link."""

    def __init__(self, now: float, asked: Sequence[str]) -> None:
        self.began, self.asked = now, asked
        self.loads: dict[str, Load] = {}  # Each counts once it has come, even if its padding never does.
        self._took_s: dict[str, float] = {}

    def answered(self, now: float, node: str) -> None:
        """To the last byte."""
        self._took_s[node] = now - self.began

    @property
    def is_complete(self) -> bool:
        """The last to answer is not waited for, since it may never."""
        return len(self._took_s) >= max(1, len(self.asked) - 1)

    def delay_s(self, now: float) -> float | None:
        """An answer that is still arriving counts with its age. A peer that is silent says nothing of this link."""
        delays = [self._took_s.get(node, now - self.began) for node in self.loads]
        return statistics.median_low(delays) if delays else None


class Probes:
    def __init__(self) -> None:
        self.poll: Poll | None = None  # the latest
        self._is_polling = False
        self._last_s: float | None = None
        self._best_s = math.inf
        self._unheard = 0  # polls in a row

    @property
    def is_due(self) -> bool:
        """Even without work. The best time is to be had before there is any, and only a poll ends being cut off."""
        return self._best_s == math.inf or self._unheard > 0

    @property
    def is_cut_off(self) -> bool:
        return self._unheard >= UNHEARD_POLLS

    def is_fresh(self, now: float) -> bool:
        """Enough so for a node that moves no bytes, as while it waits for a lost holder."""
        return not self.is_due and self.poll is not None and now < self.poll.began + LATELY_S

    def begin(self, poll: Poll) -> None:
        self.poll, self._is_polling = poll, True

    def end(self, now: float, is_unheard: bool) -> None:
        """`is_unheard` says that most of those asked have answered no request of any kind meanwhile."""
        if self.poll is None:
            return
        delay_s = self.poll.delay_s(now)
        self._is_polling, self._unheard = False, self._unheard + 1 if is_unheard else 0
        if delay_s is not None:
            self._last_s, self._best_s = delay_s, min(self._best_s, delay_s)
        elif not is_unheard:  # The peers are there, and not one probe got through.
            self._last_s = now - self.poll.began

    def rest(self) -> None:
        self.poll, self._is_polling, self._last_s, self._unheard = None, False, None, 0

    def delay_s(self, now: float) -> float | None:
        """Of the last poll, or of the one under way once that is later. One slow peer does not make it so."""
        if self.poll is None or not self._is_polling or len(self.poll.loads) < 2:
            return self._last_s
        return max(self._last_s or 0.0, self.poll.delay_s(now) or 0.0)

    def queueing_s(self, now: float) -> float:
        return max(0.0, (self.delay_s(now) or 0.0) - self._best_s)
