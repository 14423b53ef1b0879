"""Times a transfer in steps, counting only the time for which the peer keeps it waiting."""

from collections import deque
from collections.abc import Callable
from typing import Literal

from exactmerge.flow import hedging
from exactmerge.flow.constants import BRIEF_BYTES, HEDGE_S, STEP_BYTES
from exactmerge.rounds.state.view import View
from exactmerge.server import host

StepKind = Literal["read", "send", "sync"]
Steps = dict[StepKind, deque[tuple[str, float]]]  # the latest of each kind: the node, and seconds


class Transfer:
    def __init__(self, node: str, kind: StepKind, steps: Steps) -> None:
        self.node, self._kind, self._steps = node, kind, steps
        self._waiting_since: float | None = host.now()
        self._waited_s = self._last_step_s = self._own_s = 0.0
        self._bytes = 0
        self.size: int | None = None  # of a read, once its answer has begun
        self.is_on_the_wire = False  # of a read: cancelling it now would cost its connection
        self.is_abandoned = False
        self.own_sync_s: Callable[[], float] = float  # of a copy: what a sync takes on this node just now

    @property
    def is_worth_ending(self) -> bool:
        """Whether the rest of a read that nobody wants costs less than a new connection would."""
        return self.is_on_the_wire and (self.size or 0) <= BRIEF_BYTES

    def wait(self) -> None:
        """From now it is the peer's turn."""
        if self._waiting_since is None:
            self._waiting_since = host.now()

    def moved(self, size: int) -> None:
        """The peer has sent or taken so many bytes, and from now it is this node's turn."""
        self._waited_s, self._waiting_since, self._bytes = self._waited_s + self._silent_s(), None, self._bytes + size
        if self._bytes >= STEP_BYTES:
            self.end_step()

    def end_step(self, then: StepKind | None = None) -> None:
        self._last_step_s = self._waited_s + self._silent_s()
        self._steps[self._kind].append((self.node, self._last_step_s))
        self._waited_s, self._waiting_since, self._bytes, self._kind = 0.0, None, 0, then or self._kind

    def _silent_s(self) -> float:
        return 0.0 if self._waiting_since is None else host.now() - self._waiting_since

    def verdict(self, view: View) -> hedging.Verdict:
        silent_s = self._silent_s()
        step_s = max(self._last_step_s, self._waited_s + silent_s)
        others_s = (
            [seconds for node, seconds in self._steps[self._kind] if node != self.node] if step_s > HEDGE_S else []
        )
        is_live, is_degraded = self.node in view.live, view.is_degraded(self.node)
        if self._kind == "sync":
            self._own_s = max(self._own_s, self.own_sync_s() if step_s > HEDGE_S else 0.0)
            return hedging.judge_syncing(step_s, silent_s, others_s, self._own_s, is_live, is_degraded)
        return hedging.judge(step_s, silent_s, others_s, is_live, is_degraded)
