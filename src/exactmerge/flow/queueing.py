"""The one order in which work waits on a node, whatever it waits for. See journal/one-queue.md."""

from bisect import bisect_left, insort
from collections.abc import Callable, Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from enum import IntEnum, auto
from itertools import count
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)

MOST_PASSED = 16  # turns that go to others, after which work counts as awaited. It may hold what awaited work needs.


class Urgency(IntEnum):
    """Of work and of caches, from the least. Whatever gives way can be done again later."""

    EARLY = auto()  # the previous version, read ahead
    BASELINES = auto()  # as far as they are not `spared`
    HEADS = auto()  # beyond their own share
    OPEN_REPEAT = auto()
    OPEN = auto()  # The round is open, or waits for a fold or for lost data.
    KEPT_SUMS = auto()  # for a fold that has yet to begin
    FOLD = auto()  # that nobody waits for yet
    LACKS_HEADS = auto()  # Tiles of a closed round wait for heads, which they must not keep out of the memory.
    AWAITED = auto()  # by a closed round, a site or an admin


Urgent = Callable[[], int]  # It is asked at every turn, since a round may begin to wait for work that is in line.
Place = tuple[float, int, T]  # its priority, and minus its number in the order of arrival
Ranked = tuple[int, int, int, bool, Place[T]]  # The greatest is first in line.


def awaited() -> Urgency:
    return Urgency.AWAITED


@dataclass(eq=False, slots=True)
class _Lane(Generic[T]):
    """Those of one party whose urgency rises and falls together."""

    party: str
    urgency: Urgent
    served_at: int  # how many turns the queue had given when the lane had its last, or began
    places: list[Place[T]] = field(default_factory=list)  # The first is at the end.


class Queue(Generic[T]):
    """The most urgent goes first, then the party that holds least, and then the party whose turn was longest ago.

    A party is usually a model. A priority orders only its own work, so no party waits for all of another's.
    Finding the first takes a step for each lane, however many wait in it.
    """

    def __init__(self, most_passed: float = MOST_PASSED) -> None:
        self._most_passed, self._turns, self._numbers = most_passed, 0, count()
        self._parties: dict[str, dict[Urgent, _Lane[T]]] = {}  # in the order of their turns
        self._places: dict[T, tuple[_Lane[T], Place[T]]] = {}

    def __len__(self) -> int:
        return len(self._places)

    def __contains__(self, who: T) -> bool:
        return who in self._places

    def join(self, who: T, party: str, priority: float = 0, urgency: Urgent = awaited) -> None:
        lanes = self._parties.setdefault(party, {})
        lane = lanes.get(urgency) or lanes.setdefault(urgency, _Lane(party, urgency, self._turns))
        insort(lane.places, place := (priority, -next(self._numbers), who))
        self._places[who] = lane, place

    def leave(self, who: T, has_its_turn: bool = False) -> None:
        lane, place = self._places.pop(who)
        del lane.places[-1 if lane.places[-1] is place else bisect_left(lane.places, place)]
        lanes = self._parties[lane.party]
        if not lane.places:
            del lanes[lane.urgency]
        if has_its_turn:
            lane.served_at = self._turns = self._turns + 1
        if has_its_turn or not lanes:
            del self._parties[lane.party]
        if lanes:
            self._parties[lane.party] = lanes

    def fronts(self, held: Mapping[str, int]) -> list[T]:
        """The first of each lane, in the queue's order."""
        overdue, ranked = self._turns - self._most_passed, list[Ranked[T]]()
        for turn, (party, lanes) in enumerate(self._parties.items()):
            holds = held.get(party, 0)
            for lane in lanes.values():
                is_overdue = lane.served_at <= overdue
                urgency = Urgency.AWAITED if is_overdue or lane.urgency is awaited else lane.urgency()
                ranked.append((urgency, -holds, -turn, is_overdue, lane.places[-1]))
        ranked.sort(reverse=True)
        return [place[2] for _, _, _, _, place in ranked]

    def from_the_back(self) -> Iterator[T]:
        """Lane by lane, the longest first. Nobody may join or leave meanwhile."""
        lanes = [lane.places for lanes in self._parties.values() for lane in lanes.values()]
        return (who for places in sorted(lanes, key=len, reverse=True) for _, _, who in places)
