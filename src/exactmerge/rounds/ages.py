"""How long a round has been open. The time of day on one node, which may be wrong, must not cut a round short.

Steady clocks time it, and a node that starts takes the count over from the others. Only a time in which no node ran
needs the time of day. See journal/bugs/fast-clock-closes-round.md.
"""

from typing import NamedTuple

from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Round
from exactmerge.rounds.state.view import View


class Which(NamedTuple):
    model_id: str
    number: int
    opened_at: float  # by the clock of the node that opened it. A restore opens the same round again.

    @classmethod
    def of(cls, current: Round) -> "Which":
        return cls(current.model_id, current.number, current.opened_at)


class Reckoning(NamedTuple):
    """What one node can tell another of a round's age."""

    which: Which
    at_least_s: float
    is_whole: bool
    by_clock_s: float


class Age:
    """Of one round, on one node. All its times are of that node's steady clock."""

    def __init__(self, which: Which, now: float, saw_it_open: bool, by_clock_s: float) -> None:
        self.which = which
        self.is_whole = saw_it_open  # whether the count goes back to a node that saw the round open
        self._since, self._by_own_clock = now, now - by_clock_s
        self.heard: dict[str, float] = {}  # when it opened, by each other node's time of day

    def at_least_s(self, now: float) -> float:
        return now - self._since

    def reckoning(self, now: float) -> Reckoning:
        return Reckoning(self.which, self.at_least_s(now), self.is_whole, now - self._by_own_clock)

    def hear(self, now: float, node: str, told: Reckoning) -> None:
        if told.which == self.which:
            self._since, self.is_whole = min(self._since, now - told.at_least_s), self.is_whole or told.is_whole
            self.heard[node] = now - told.by_clock_s

    def believed_s(self, now: float, view: View, incarnation: int) -> float:
        """The time of day counts only as far as a quorum of clocks agree."""
        openings = sorted([self._by_own_clock, *self.heard.values()])
        if self.is_whole or len(openings) < view.quorum or not _has_run_longest(view, incarnation):
            return self.at_least_s(now)
        return now - min(self._since, openings[view.quorum - 1])


def is_reopened(view: View, model: str) -> bool:
    """Whether a recovery opened its round. That was by the operator's clock, which no node can check."""
    return view.revision_of(key_of.model(model)) < view.revision_of("founding")


def _has_run_longest(view: View, incarnation: int) -> bool:
    """Of the live nodes. An older one may have the whole count, and only be slow to tell it.

    Fewer than a quorum can take no upload and merge nothing, so they wait for the others, who may only be paused.
    """
    return len(view.live) >= view.quorum and incarnation == min(map(view.incarnation, view.live))
