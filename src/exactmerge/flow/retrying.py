"""How soon, and how often, failed work is tried again. See journal/retry-storm.md."""

import math
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass
from random import Random

from exactmerge.flow.constants import (
    EARLY_RETURN_S,
    FIRST_PAUSE_S,
    LONGEST_PAUSE_S,
    LONGEST_RETURN_S,
    REFUSAL_SHARE,
    RETURNS_TIMES,
    TICK_S,
)
from exactmerge.flow.rates import Rate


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
    """When the sites that a node turns away should come back: just fast enough to keep its queue full.

    With one pause for all, their requests would grow as the square of their number, and leave no time to serve any.
    """

    def __init__(self, least_per_s: float) -> None:
        self._due: dict[Hashable, int] = {}  # in whole seconds. A site counts once, however often it asks.
        self._by_second = defaultdict[int, set[Hashable]](set)
        self._least_per_s, self._rate = least_per_s, Rate()
        self._work, self._observed_at = 0.0, -math.inf  # in requests that it served, or could have in the same time

    @property
    def away(self) -> int:
        return len(self._due)

    def note_served(self, now: float, site: Hashable) -> None:
        self._note_work(now, 1)
        self._forget(site)

    def pause_s(self, now: float, site: Hashable, least_s: float = 0.0, nodes: int = 1) -> int:
        """Books the site for the first second that has room, or else for the emptiest.

        It is booked at so many `nodes`, and it returns to only one of them.
        """
        self._note_work(now, REFUSAL_SHARE)
        second = int(now)
        # In a rush many never hear their answer. If they lost their places, nobody would come at the early times.
        if (left_s := self._due.get(site, second) - second) > EARLY_RETURN_S:
            return left_s
        self._forget(site)
        room = nodes * max(self._least_per_s, RETURNS_TIMES * self._rate.per_s)
        seconds = range(second + min(1 + int(least_s), LONGEST_RETURN_S), second + LONGEST_RETURN_S + 1)
        booked = self._by_second
        due = next((at for at in seconds if len(booked[at]) < room), 0) or min(seconds, key=lambda at: len(booked[at]))
        self._due[site] = due
        booked[due].add(site)
        return due - second

    def _forget(self, site: Hashable) -> None:
        if site in self._due:
            self._by_second[self._due.pop(site)].remove(site)

    def _note_work(self, now: float, work: float) -> None:
        if now >= self._observed_at + TICK_S:
            self._observed_at = now
            self._rate.observe(now, self._work)
            for second in [second for second in self._by_second if second < now - 1]:
                for site in self._by_second.pop(second):
                    del self._due[site]
        self._work += work
