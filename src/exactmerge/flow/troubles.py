"""Why a node's work on a round keeps failing, for `status` to tell. Each new word is a write to the ledger."""

from collections.abc import Container

from exactmerge.flow.constants import RETURN_S, REWORD_S

MOST_CHARACTERS = 400  # A heartbeat carries the cause, and must never be too large for the ledger.


class Troubles:
    """By round. A trouble is told once it has outlasted a failover, and for as long as its key is current."""

    def __init__(self) -> None:
        self._quiet_until: dict[str, float] = {}
        self._told: dict[str, str] = {}

    def note(self, now: float, round: str, cause: str) -> None:
        if now >= self._quiet_until.setdefault(round, now + RETURN_S):
            self._quiet_until[round], self._told[round] = now + REWORD_S, cause[:MOST_CHARACTERS]

    def told(self, current: Container[str]) -> dict[str, str]:
        """Forgets those of all other rounds."""
        self._quiet_until = {round: at for round, at in self._quiet_until.items() if round in current}
        self._told = {round: cause for round, cause in self._told.items() if round in current}
        return self._told.copy()
