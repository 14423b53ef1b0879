"""The settings of one ledger member, as in ledger.toml."""

import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from exactmerge.errors import Refused
from exactmerge.formats.names import check_name
from exactmerge.limits import MIB
from exactmerge.server.node.config import Tls, is_loopback

LedgerId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{1,32}\Z")]  # It names files.


class Seat(Struct, frozen=True, forbid_unknown_fields=True):
    """The addresses of a place in the ledger. The member that fills it changes at each rejoin."""

    client_url: str
    peer_url: str
    supervisor_url: str

    @property
    def address(self) -> str:
        """Its name, if another host has the one that it was given."""
        return urlsplit(self.peer_url).netloc


class Charter(Struct, frozen=True):
    """A ledger's id and seats. Each member keeps it with its data, and later editions are in the ledger too."""

    id: LedgerId
    seats: dict[str, Seat]
    replaces: frozenset[LedgerId] = frozenset()  # A member that hears of this retires those ledgers.
    reseated: int = 0  # as in the settings that it was founded from
    is_recovered: bool = False  # A recovery gives it its facts, so no node may take it for a new cluster's.
    edition: int = 0  # how often the fields below, or the seats, have changed since the founding
    moves: tuple[int, ...] = ()  # for each move of a seat, an index in the log at which its last voter had left
    standbys: dict[str, Seat] = {}  # successors that have no seat yet
    zones: dict[str, str] = {}  # by name
    retired: frozenset[Seat] = frozenset()  # hosts that the operator has replaced or removed
    ordered: int = 0  # `reseated` of the settings that said so

    @property
    def hosts(self) -> dict[Seat, str]:
        """With their names, of which a successor may share one with a member."""
        return {seat: name for name, seat in (*self.standbys.items(), *self.seats.items())}

    @property
    def last_order(self) -> int:
        """`reseated` of the latest settings that it has followed."""
        return max(self.reseated, self.ordered)

    def succeeds(self, other: "Charter") -> bool:
        """A recovery may never have learned the other's id, if all who had it were unreachable or emptied."""
        has_later_seats = self.is_recovered and other.reseated < self.reseated >= other.ordered
        return other.id in self.replaces or (has_later_seats and self.id not in other.replaces)

    def precedes(self, other: "Charter") -> bool:
        return self.id == other.id and self.edition < other.edition

    def latest(self, others: Iterable["Charter | None"]) -> "Charter":
        """Its last edition among these."""
        editions = (each for each in others if each and self.precedes(each))
        return max(editions, key=lambda each: each.edition, default=self)

    def outgrows(self, other: "Charter") -> bool:
        """Before 0.7.0 a ledger grew under one id, so a member can be rolled back to when it had fewer seats."""
        return self.id == other.id and len(self.seats) > len(other.seats)


class MemberConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    cluster: str  # tells this cluster's members from those of any other
    members: dict[str, Seat]  # the seats of the next ledger to be founded, and usually of the present one
    zones: dict[str, str] = {}  # by name
    retired: tuple[str, ...] = ()  # the peer URLs of members whose machines were replaced
    replaces: tuple[str, ...] = ()  # those of this host's predecessors, the last one first
    reseated: int = 0  # how often 0.7.0 or later has changed the seats in `members`
    edition: int = 0  # By this 0.6.0 counted replacements, once an address had been used twice.
    host: str = "127.0.0.1"  # to listen on
    dir: Path
    pid_file: Path  # of etcd itself
    program: str = "etcd"
    quota_bytes: Annotated[int, Meta(ge=MIB)] = 2048 * MIB
    remove_after_s: float | None = None  # Files of 0.7.0 may have it.
    replace_after_s: float | None = None  # Files of 0.10.0 may have it.
    standbys: dict[str, Seat] | None = None  # So may they this.
    tls: Tls | None = None

    @property
    def seat(self) -> Seat:
        return self.members[self.name]

    @property
    def retired_seats(self) -> dict[str, Seat]:
        """Named by address. `cluster init` gives a member three ports in a row, with the peers' in the middle."""
        peers = [urlsplit(url) for url in self.retired]
        return {
            peer.netloc: Seat(*(url_of(peer.hostname, peer.port + i, peer.scheme == "https") for i in (-1, 0, 1)))
            for peer in peers
            if peer.hostname and peer.port
        }


def load_member_config(path: Path) -> MemberConfig:
    try:
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        config = msgspec.convert(settings, MemberConfig, dec_hook=lambda _, value: path.resolve().parent / value)
        for name in config.members:
            check_name(name, "ledger member")
    except (OSError, ValueError, msgspec.ValidationError, Refused) as error:
        raise Refused(f"cannot use {path}: {error}") from error
    if config.name in (config.standbys or ()):
        raise Refused(f"{path} is a standby's. {standby_advice(config.name)}")
    if config.name not in config.members:
        raise Refused(f"{path} has no [members] entry for its own name, {config.name}")
    urls = [url for seat in config.members.values() for url in msgspec.structs.astuple(seat)]
    if not is_loopback(config.host) and (config.tls is None or not all(url.startswith("https://") for url in urls)):
        raise Refused(
            f"{path} listens beyond loopback, so it needs a [tls] section and https URLs; "
            "`exactmerge cluster init` writes such files"
        )
    return config


def standby_advice(name: str) -> str:
    return f"This release has none: with 0.10.1, run `exactmerge cluster remove {name}` and do what it says"


def url_of(host: str, port: int | None, tls: bool) -> str:
    return f"{'https' if tls else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"
