"""Whom a ledger member asks. Its settings may be old, so it also asks any member that has ever called it."""

from collections.abc import Iterable, Mapping
from urllib.parse import urlsplit

from exactmerge.deploy.member_config import MemberConfig, Seat
from exactmerge.deploy.member_rules import Enrolled


class Seats:
    def __init__(self, config: MemberConfig, remembered: Mapping[str, Seat]) -> None:
        self._name, self._edition = config.name, config.edition
        self.retired = config.retired_seats
        self.all = config.members | config.retired_seats
        self.given_up: set[str] = set()  # by an operator, until they answer or are removed
        self._voters_then: frozenset[int] = frozenset()
        for name, seat in remembered.items():
            self.meet(name, seat)

    @property
    def others(self) -> dict[str, Seat]:
        return {name: seat for name, seat in self.all.items() if name != self._name}

    def meet(self, name: str, seat: Seat) -> bool:
        """Returns whether it is new."""
        if any(known.peer_url == seat.peer_url for known in self.all.values()):
            return False
        self.all[urlsplit(seat.peer_url).netloc if name in self.all else name] = seat
        return True

    @property
    def retired_urls(self) -> set[str]:
        return {seat.peer_url for seat in self.retired.values()}

    def note_edition(self, seat: Seat, edition: int) -> None:
        """A member with later settings is not the one that these have retired, though it has that one's address."""
        if edition > self._edition:
            self.retired = {name: each for name, each in self.retired.items() if each.peer_url != seat.peer_url}

    def give_up(self, names: Iterable[str], voters: frozenset[int]) -> None:
        self.given_up.update(names)
        self._voters_then = voters

    def is_given_up(self, member: Enrolled) -> bool:
        """The word was about the voter that had the seat then, and not about one that has joined in it since."""
        urls = {self.all[name].peer_url for name in self.given_up}
        return member.id in self._voters_then and member.peer_urls[0] in urls
