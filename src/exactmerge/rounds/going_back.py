"""What the admin log says of the points to which restores, older ledgers and rollbacks have put a model back."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from exactmerge.formats.api import Action

ACCEPTANCE = "accept_ledger"
ACTIONS = ("restore", ACCEPTANCE)
MOVES = {*ACTIONS, "create_model", "discard", "rollback"}


class Position(NamedTuple):
    """How far a model had come. Within a round, both counts only grow."""

    version: int
    uploads: int = 0  # to the round after that version
    set_aside: int = 0  # of those
    mark: str = ""  # the same only for the same version and the same uploads; empty if the version is all that is known
    life: str = ""  # `SavedModel.life` of the backup that it is from

    def follows(self, other: "Position") -> bool:
        """Whether it has all of the other's round. Counts tell that only within one life of the model."""
        if self.mark == other.mark:
            return True
        gains = (self.uploads - other.uploads, self.set_aside - other.set_aside)
        return (self.version, self.life) == (other.version, other.life) and min(gains) >= 0 and any(gains)


def at_version(name: str, version: int) -> str:
    """The detail of a line in the log that says where a restore, or an older ledger, has put a model."""
    return f"{name}: version {version}"


def at_position(name: str, at: Position) -> str:
    uploads = f"{at.uploads} uploads with {at.set_aside} set aside"
    return f"{at_version(name, at.version)}, then {uploads} ({at.mark})" + (f" in {at.life}" if at.life else "")


def put_back_at(log: Iterable[Action], name: str) -> list[Position]:
    """What those lines say, in order."""
    pattern = rf"{re.escape(name)}: version (\d+)(?:, then (\d+) uploads with (\d+) set aside \((\w+)\)(?: in (.+))?)?"
    found = (re.match(pattern, line.detail) for line in log if line.action in ACTIONS)
    return [Position(int(at[1]), int(at[2] or 0), int(at[3] or 0), at[4] or "", at[5] or "") for at in found if at]


def went_back_to(log: Iterable[Action], name: str) -> list[int]:
    return [position.version for position in put_back_at(log, name)]


def restored_by(log: Iterable[Action], name: str, number: int) -> int | None:
    """The version whose weights this one repeats, if the log says so and the model has not gone back on it since."""
    found, lead = None, f"{name}: "
    for line in (line for line in log if line.action in MOVES and line.detail.startswith(lead)):
        if line.action in ("discard", "rollback"):
            said = re.match(rf"version {number} restores (\d+)", line.detail.removeprefix(lead))
            found = int(said[1]) if said else found
        elif line.action == "create_model" or any(version < number for version in went_back_to([line], name)):
            found = None
    return found


def forks_at(log: Iterable[Action], name: str, version: int) -> tuple[tuple[int, float], ...]:
    """For `Round.forks`, as the version after this one is published. The log forgets, and a site may be long away."""
    times = [line.time for line in log if line.action in ACTIONS and went_back_to([line], name) == [version]]
    return ((version, times[-1]),) if times else ()  # Not the greatest, since a clock may have been set back.
