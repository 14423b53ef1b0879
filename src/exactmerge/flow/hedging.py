"""When work that is late gets a twin on another node. The first to end counts."""

import statistics
from collections.abc import Collection
from enum import Enum, auto

from exactmerge.flow.constants import (
    FEWEST_SAMPLES,
    FIRST_OVERDUE_S,
    HEDGE_BURST,
    HEDGE_S,
    HEDGE_SHARE,
    HEDGE_TIMES,
    LAPSED_SILENCE_S,
    MOST_AVOIDED,
    OVERDUE_S,
    RETURN_S,
    SILENCE_S,
)


class Verdict(Enum):
    ON_TIME = auto()
    LATE = auto()  # It gets a twin if the budget allows.
    FAILING = auto()  # Its node is known to be at fault, so a twin takes over, whatever the budget.
    LOST = auto()


def patience_s(others_s: Collection[float]) -> float:
    """For one step, given what like steps took with other nodes."""
    usual_s = statistics.median(others_s) if len(others_s) >= FEWEST_SAMPLES else HEDGE_S
    return max(HEDGE_S, HEDGE_TIMES * usual_s)


def judge(step_s: float, silent_s: float, others_s: Collection[float], is_live: bool, is_degraded: bool) -> Verdict:
    """`step_s` is how long the peer has kept the transfer waiting, in this step or the last."""
    # Under overload leases lapse while transfers go on, so a lapse only shortens the silence that is borne.
    if silent_s > (SILENCE_S if is_live else LAPSED_SILENCE_S):
        return Verdict.LOST
    if is_degraded:
        return Verdict.FAILING
    return Verdict.LATE if step_s > HEDGE_S and step_s > patience_s(others_s) else Verdict.ON_TIME


class HedgeBudget:
    def __init__(self) -> None:
        self._twins, self._at = float(HEDGE_BURST), 0.0

    def earn(self) -> None:
        self._twins = min(HEDGE_BURST, self._twins + HEDGE_SHARE)

    def spend(self, now: float) -> bool:
        """Time earns a little too, for a node that makes few transfers."""
        self._twins, self._at = min(HEDGE_BURST, self._twins + (now - self._at) / RETURN_S), now
        if self._twins < 1:
            return False
        self._twins -= 1
        return True


def is_singled_out(avoided: int, peers: int) -> bool:
    """Whether being avoided says something of a peer. When many are, the fault is more likely this node's."""
    return avoided <= max(1, MOST_AVOIDED * peers)


class MergeWatch:
    """The same for a closed round's matrices, whose merger may hold its lease and still get nowhere."""

    def __init__(self, now: float) -> None:
        self._overdue_at, self._results = now + FIRST_OVERDUE_S, 0

    def helpers(self, now: float, results: int) -> int:
        """How many other nodes should repeat each missing matrix. Their own results do not start the wait afresh."""
        if results != self._results and now < self._overdue_at:
            self._overdue_at, self._results = now + OVERDUE_S, results
        return 0 if now < self._overdue_at else 1 + int((now - self._overdue_at) / OVERDUE_S)
