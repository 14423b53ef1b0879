"""When work that is late gets a twin on another node. The first to end counts."""

import statistics
from collections.abc import Collection
from enum import Enum, auto

from exactmerge.flow.constants import (
    FEWEST_SAMPLES,
    HEDGE_BURST,
    HEDGE_S,
    HEDGE_SHARE,
    HEDGE_TIMES,
    LAPSED_SILENCE_S,
    LONGEST_SYNCS_S,
    RETURN_S,
    SILENCE_S,
)
from exactmerge.flow.retrying import Allowance


class Verdict(Enum):
    ON_TIME = auto()
    LATE = auto()  # It gets a twin if the budget allows.
    FAILING = auto()  # Its node is known to be at fault, so a twin takes over, whatever the budget.
    OVERDUE = auto()  # It is being synced. It gets a twin whatever the budget, but no other disk may be quicker.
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


def judge_syncing(
    step_s: float, silent_s: float, others_s: Collection[float], own_s: float, is_live: bool, is_degraded: bool
) -> Verdict:
    """The same for a copy that has been sent in full. To wait for it takes nothing from the link.

    While other disks are as slow, a twin would only give them more to write. The sender's own shows that first:
    `own_s` is the most that its usual sync has taken meanwhile.
    """
    if not is_live or silent_s > LONGEST_SYNCS_S:
        return judge(step_s, silent_s, others_s, is_live, is_degraded)
    if is_degraded:
        return Verdict.OVERDUE
    if step_s <= max(patience_s(others_s), HEDGE_TIMES * own_s):
        return Verdict.ON_TIME
    return Verdict.OVERDUE if silent_s > SILENCE_S else Verdict.LATE


class Move(Enum):
    WAIT = auto()
    START_TWIN = auto()
    STOP_TWIN = auto()
    GIVE_UP = auto()  # on the first node. A slow node's link is needed for what only it can send.


def twin_allowance() -> Allowance:
    return Allowance(HEDGE_BURST, HEDGE_SHARE, 1 / RETURN_S)


class Race:
    """Between one transfer and its twin."""

    def __init__(self, twins: Allowance, is_send: bool) -> None:
        self._twins, self._is_send = twins, is_send
        self._has_twin = self._has_recovered = self._twin_failed = False

    def twin_failed(self) -> None:
        self._has_twin, self._twin_failed = False, True

    def observe(self, now: float, verdict: Verdict, is_singled_out: bool, is_heard: bool) -> Move:
        """`is_singled_out` says that the node has lost such a race lately, as few others have.

        `is_heard` says that it has lately answered anything at all.
        """
        if verdict is Verdict.OVERDUE and self._twin_failed and not is_heard:
            return Move.GIVE_UP
        if verdict is Verdict.LOST or (self._has_twin and verdict is Verdict.FAILING):
            return Move.GIVE_UP
        if self._has_twin and verdict is Verdict.ON_TIME and self._is_send:
            self._has_twin, self._has_recovered = False, True
            return Move.STOP_TWIN  # Two copies would follow a slow site for minutes.
        if self._has_twin or self._twin_failed or verdict is Verdict.ON_TIME:
            return Move.WAIT
        is_free = verdict in (Verdict.FAILING, Verdict.OVERDUE) or (is_singled_out and not self._has_recovered)
        self._has_twin = is_free or self._twins.spend(now)
        return Move.START_TWIN if self._has_twin else Move.WAIT
