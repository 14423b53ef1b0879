"""Which seat a successor takes. It stands by until then, and voters.py makes the move safe.

Only the operator's order moves a seat, since every move has a moment at which two sound members of three are no
quorum. See journal/only-an-order-moves-a-seat.md.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.rules import Standing

FEWEST_SEATS = 3  # An only member's seat cannot be without a vote.
NO_ORDER = "the seats have been changed since its ledger.toml was written; give it the current one"


def amended(charter: Charter, config: MemberConfig) -> Charter:
    """The charter with what these settings add to it: the hosts that have been retired, and this one as a standby."""
    new = charter
    if len(config.members) == len(charter.seats) >= FEWEST_SEATS and config.reseated > charter.reseated:
        if config.reseated >= charter.ordered:
            # Two orders have one number if an earlier copy of `cluster/` gave the second. Both then hold.
            earlier = charter.retired if config.reseated == charter.ordered else frozenset()
            new = replace(new, retired=earlier.union(config.retired_seats.values()), ordered=config.reseated)
        settled = {*new.seats.values(), *new.retired}
        standbys = {name: seat for name, seat in new.standbys.items() if seat not in {*settled, config.seat}}
        if config.seat not in settled:
            standbys[config.seat.address if config.name in standbys else config.name] = config.seat
        new = replace(new, standbys=standbys)
    return charter if new == charter else _next_edition(new, config)


def renamed(charter: Charter, config: MemberConfig) -> Charter:
    """A successor at the old address has its seat already, and only brings its name."""
    if config.name in charter.hosts.values() or config.seat not in charter.seats.values():
        return charter
    seats = {config.name if seat == config.seat else name: seat for name, seat in charter.seats.items()}
    return _next_edition(replace(charter, seats=seats), config)


def _next_edition(charter: Charter, config: MemberConfig) -> Charter:
    return replace(charter, edition=charter.edition + 1, zones=charter.zones | config.zones)


def seat_to_take(charter: Charter, config: MemberConfig, heard: Mapping[Seat, Standing]) -> tuple[str, str]:
    """The name of the member whose seat this standby should take now, if any; and otherwise what holds it back."""
    answers = {name: heard[seat] for name, seat in charter.seats.items() if seat in heard}
    voteless, hindrance = _without_a_vote(charter, answers), NO_ORDER
    for name in sorted(_due(charter, config), key=lambda name: (_runs(answers.get(name)), name not in voteless)):
        if not (hindrance := _hindrance(charter, name, answers)):
            return name, ""
    return "", hindrance


def _due(charter: Charter, config: MemberConfig) -> list[str]:
    """Its predecessor. Any retired member will do if the settings name none that has a seat, as those of 0.10.1."""
    retired = {seat.peer_url: name for name, seat in charter.seats.items() if seat in charter.retired}
    named = [retired[url] for url in config.replaces if url in retired][:1]
    has_a_seat = any(seat.peer_url in config.replaces for seat in charter.seats.values())
    if has_a_seat or config.reseated < charter.ordered:
        return named
    return [name for name in retired.values() if name == config.name or config.name not in charter.seats]


def _hindrance(charter: Charter, name: str, answers: Mapping[str, Standing]) -> str:
    """Why a later step of that move would fail. Its first step costs a vote."""
    others, minority = charter.seats.keys() - {name}, len(charter.seats) // 2
    if earlier := [other for other in others & answers.keys() if answers[other].silent_s is None]:
        return f"it takes the seat of {name} once {_listed(earlier)} runs this release"
    if len(running := {other for other in others if _runs(answers.get(other))}) <= minority:
        cause = f"the others have no quorum without {_listed(others - running)}"
        return f"it cannot take the seat of {name}, since {cause}; bring that member back, within reach of this host"
    if (voteless := _without_a_vote(charter, answers)) and name not in voteless:
        return f"it takes the seat of {name} once {_listed(voteless)} has a vote; start or replace that member"
    told = {other: answers[other].charter for other in others & answers.keys()}
    aware = {other for other, held in told.items() if held and held.id == charter.id and not held.precedes(charter)}
    if len(aware) <= minority:
        cause = f"{_listed(running - aware)} has stored the order"
        return f"it takes the seat of {name} once {cause}; mend that host's disk, or replace it first"
    return ""


def moved(charter: Charter, old: str, new: str, index: int, to: Seat) -> Charter:
    """A member that waits for its own successor may still have the name `new`, and gives it up."""
    seats = {seat.address if name == new else name: seat for name, seat in charter.seats.items() if name != old}
    seats[new] = to
    standbys = {name: seat for name, seat in charter.standbys.items() if seat != to}
    return replace(charter, seats=seats, standbys=standbys, moves=(*charter.moves, index), edition=charter.edition + 1)


def _runs(member: Standing | None) -> bool:
    return bool(member and member.running and member.log.votes)


def _without_a_vote(charter: Charter, answers: Mapping[str, Standing]) -> set[str]:
    """While a seat has none, no other may give up its own."""
    newest = max((each.log for each in answers.values()), key=lambda log: log.position, default=None)
    if not newest or len(newest.next_voters) >= len(charter.seats):
        return set()
    voting = {url for voter, url in newest.places if voter in newest.next_voters}
    return {name for name, seat in charter.seats.items() if voting.isdisjoint([seat.peer_url, seat.supervisor_url])}


def _listed(names: Iterable[str]) -> str:
    return ", ".join(sorted(names))
