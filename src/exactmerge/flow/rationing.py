"""How many lines a caller may add to the log without changing anything. Beyond that, its calls are only counted."""

from collections import Counter
from dataclasses import dataclass, field

from exactmerge.formats.api import Action

BURST, EVERY_S = 100, 60.0  # lines at once, and then one in each such time
ADDRESSES = 5  # that a count names


@dataclass
class _Ration:
    free_at: float  # from when on it has a line to spare
    omitted: Counter[str] = field(default_factory=Counter)  # by address

    def take(self, now: float) -> bool:
        if self.free_at > now:
            return False
        self.free_at = max(self.free_at, now - (BURST - 1) * EVERY_S) + EVERY_S
        return True


class Rations:
    """One for each actor and action, so that a flood from strangers hides nothing that an admin does."""

    def __init__(self) -> None:
        self._each: dict[tuple[str, str], _Ration] = {}

    def admit(self, line: Action, now: float) -> bool:
        ration = self._each.setdefault((line.actor, line.action), _Ration(-float("inf")))
        if not ration.omitted and ration.take(now):
            return True
        is_named = line.address in ration.omitted or len(ration.omitted) < ADDRESSES
        ration.omitted[line.address if is_named else "elsewhere"] += 1
        return False

    def counts(self, now: float, wall: float, is_last: bool = False) -> list[Action]:
        """The lines that are due for what was omitted."""
        lines = []
        for (actor, action), ration in self._each.items():
            if ration.omitted and (is_last or ration.take(now)):
                sources = ", ".join(f"{count:,} from {address}" for address, count in ration.omitted.most_common())
                lines.append(Action(wall, action, f"{ration.omitted.total():,} more calls: {sources}", actor))
                ration.omitted.clear()
        return lines
