"""When a node last heard of each site, from the site itself or from another node. See journal/presence.md.

None of it is in the ledger, and no round depends on it. `at` and `now` are of the node's steady clock.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from exactmerge.formats.presence import Doing, Trouble

Key = tuple[str, str]  # a model's id and a site
SILENT_S = 300.0  # A site that trains or waits asks every few seconds, and every two minutes at a crowded node.
ENDS = ("stopped", "finished")


class Sighting(Struct, frozen=True, array_like=True, gc=False):
    at: float
    time: float  # of day, at the node that the site called. It is only shown, and is the same in every copy.
    doing: Doing
    trouble: Trouble | None = None  # the last that it has told of, even if that is over
    trouble_time: float = 0.0
    trouble_before_s: float = 0.0  # how long before `at` it told of that

    def shifted(self, by_s: float) -> "Sighting":
        return Sighting(self.at + by_s, self.time, self.doing, self.trouble, self.trouble_time, self.trouble_before_s)

    def merged(self, other: "Sighting") -> "Sighting":
        first, last = (self, other) if other.at >= self.at else (other, self)
        is_running = first.doing.run and first.doing.state not in ENDS and last.at - first.at < SILENT_S
        if is_running and not last.doing.run:  # Another command beside `train` must not hide that it is blocked.
            last = first
        newest = first if first.doing.run == last.doing.run and first.doing.number > last.doing.number else last
        troubled = max(self, other, key=lambda each: (bool(each.trouble), each.at - each.trouble_before_s))
        troubled = newest if newest.doing.trouble else troubled
        before_s = last.at - troubled.at + troubled.trouble_before_s if troubled.trouble else 0.0
        return Sighting(last.at, last.time, newest.doing, troubled.trouble, troubled.trouble_time, before_s)


class News(NamedTuple):
    now: float  # by the clock that the sightings' times are of
    sightings: list[tuple[Key, Sighting]]


class Sightings:
    def __init__(self) -> None:
        self.known: dict[Key, Sighting] = {}
        self.changes = 0
        self._changed_at: dict[Key, float] = {}

    def see(self, key: Key, doing: Doing, now: float, time: float) -> None:
        self._add(key, Sighting(now, time, doing, doing.trouble, time if doing.trouble else 0.0), now)

    def hear(self, news: News, not_before: float, now: float) -> None:
        """The news is taken to be as old as it can be. So a copy that comes back to its source never passes for new."""
        for key, sighting in news.sightings:
            self._add(key, sighting.shifted(not_before - news.now), now)

    def news(self, since: float | None, now: float) -> News:
        changed = (key for key, at in self._changed_at.items() if since is None or at >= since)
        return News(now, [(key, self.known[key]) for key in changed])

    def keep_only(self, is_enrolled: Callable[[Key], bool]) -> None:
        for key in [key for key in self.known if not is_enrolled(key)]:
            del self.known[key], self._changed_at[key]
            self.changes += 1

    def _add(self, key: Key, sighting: Sighting, now: float) -> None:
        old = self.known.get(key)
        if (new := old.merged(sighting) if old else sighting) != old:
            self.known[key], self._changed_at[key] = new, now
            self.changes += 1
