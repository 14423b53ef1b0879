"""Whom a ledger member asks. Its settings may be old, so it also asks any member that has ever called it."""

from collections.abc import Mapping
from urllib.parse import urlsplit

from exactmerge.deploy.member_config import MemberConfig, Seat


class Seats:
    def __init__(self, config: MemberConfig, remembered: Mapping[str, Seat]) -> None:
        self._name = config.name
        self.all = config.members | config.retired_seats
        self.given_up: set[str] = set()  # by an operator, until they answer or are removed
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

    def given_up_urls(self) -> set[str]:
        return {self.all[name].peer_url for name in self.given_up}
