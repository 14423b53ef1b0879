"""How long a round has been open. The time of day on one node, which may be wrong, must not cut a round short."""

from exactmerge.rounds.facts import Round
from exactmerge.rounds.view import View


class Age:
    """Of one model's round under way, by a node's steady clock."""

    def __init__(self) -> None:
        self._round: tuple[str, int, float] | None = None
        self._seen_at = 0.0

    def at_least_s(self, current: Round, now: float) -> float:
        """Since this node first saw it. That is too little after a restart, or a time without the ledger."""
        if (which := (current.model_id, current.number, current.opened_at)) != self._round:
            self._round, self._seen_at = which, now
        return now - self._seen_at


def has_run_longest(view: View, incarnation: int) -> bool:
    """Of the live nodes. If that node did not see a round open, none did, and only the time of day can tell its age.

    Fewer than a quorum can take no upload and merge nothing, so they wait for the others, who may only be paused.
    """
    return len(view.live) >= view.quorum and incarnation == min(map(view.incarnation, view.live))
