"""How soon, and how often, failed work is tried again. See journal/retry-storm.md."""

from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass
from random import Random

from exactmerge.flow.constants import FIRST_PAUSE_S, LONGEST_PAUSE_S, LONGEST_RETURN_S, RETURNS_PER_S


@dataclass
class Allowance:
    """For extra requests. Those that succeed earn it, so it cannot feed an overload."""

    burst: int  # the most that can be saved up
    share: float  # earned by each success
    per_s: float  # earned by time, for a node that has few successes

    def __post_init__(self) -> None:
        self._left, self._at = float(self.burst), 0.0

    def earn(self) -> None:
        self._left = min(self.burst, self._left + self.share)

    def spend(self, now: float) -> bool:
        self._left, self._at = min(self.burst, self._left + (now - self._at) * self.per_s), now
        if self._left < 1:
            return False
        self._left -= 1
        return True


class Backoff:
    """The pauses between one piece of work's tries. They are random, so that what failed together spreads out."""

    def __init__(self, random: Random) -> None:
        self._random, self._most_s = random, FIRST_PAUSE_S

    @property
    def is_long(self) -> bool:
        """Whether the fault has outlasted the quick tries."""
        return self._most_s >= LONGEST_PAUSE_S

    def next_s(self) -> float:
        most_s, self._most_s = self._most_s, min(LONGEST_PAUSE_S, 2 * self._most_s)
        return self._random.uniform(most_s / 2, most_s)


class Returns:
    """When the sites that a busy node turns away should come back.

    With one pause for all, their requests would grow as the square of their number, and leave no time to serve any.
    """

    def __init__(self) -> None:
        self._due: OrderedDict[Hashable, float] = OrderedDict()  # A site counts once, however often it asks.

    def pause_s(self, now: float, site: Hashable) -> int:
        self._due.pop(site, None)
        while self._due and next(iter(self._due.values())) < now:
            self._due.popitem(last=False)
        pause_s = min(LONGEST_RETURN_S, 1 + len(self._due) // RETURNS_PER_S)
        self._due[site] = now + pause_s
        return pause_s
