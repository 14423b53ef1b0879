"""Pledges, by which a member shows after an orderly reboot that its disk was not rolled back.

As its machine shuts down, the member stops for good and gives up its own evidence (memory.py). Enough others to make a
majority with it then each draw a token, which it saves beside its log. A disk with those tokens is no older than that
stop. So it is current, unless the member has run again since, and each way to that ends a pledge: a quorum moves a
giver's log on, and any other start takes a giver's answer. See journal/orderly-reboots.md.
"""

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy.member.config import Seat


class Asker(Struct, frozen=True):
    """Who makes a survey."""

    seat: Seat
    supervisor: str  # as in its standing


class Pledge(Struct, frozen=True):
    """What a giver keeps, only in its process."""

    token: str
    leaver: Asker
    givers: frozenset[Seat]
    position: tuple[int, int]  # of the giver's log
    heir: Asker | None = None  # the first supervisor to ask from the leaver's seat since

    def after_survey(self, asker: Asker | None) -> "Pledge | None":
        """By a member that may start on the answers. Any third could then take the leaver's place.

        Releases before 0.10.0 give no name.
        """
        if asker is None or asker.seat not in {self.leaver.seat, *self.givers}:
            return None
        if asker.seat != self.leaver.seat or asker == self.leaver:
            return self
        return replace(self, heir=asker) if self.heir in (None, asker) else None

    def shown(self, position: tuple[int, int], vouched: bool) -> str:
        """The token, if the giver still stands where it stood."""
        return self.token if vouched and position == self.position else ""
