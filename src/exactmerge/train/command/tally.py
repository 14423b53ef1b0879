"""The rounds that one `train` command has taken part in, over all its days and models."""

from collections.abc import Callable
from dataclasses import dataclass

from exactmerge.errors import Refused
from exactmerge.formats.api import Latest


@dataclass
class Tally:
    rounds: int = 0
    counted: int = 0
    tell: Callable[[bool], None] | None = None  # for a process that keeps the count beyond this one's end

    def add(self, has_counted: bool) -> None:
        self.rounds, self.counted = self.rounds + 1, self.counted + has_counted
        if self.tell:
            self.tell(has_counted)

    def check(self, ask: Callable[[], Latest]) -> None:
        """Refuses to call a command a success that has brought nothing in."""
        if self.rounds and not self.counted:
            raise Refused(f"this site's work counted in none of its {self.rounds} rounds", "round_closed")
        if self.rounds or (latest := ask()).sampled:  # A site whose turn never came has not failed.
            return
        if latest.receipt is None or latest.set_aside:
            found = "its last upload was set aside" if latest.receipt else "it has no upload in any"
            raise Refused(f"no round is left for this site, and {found}", "round_closed")
