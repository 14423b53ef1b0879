"""Which seat a successor takes. It stands by until then, and voters.py makes the move safe.

Only the operator's order moves a seat, since every move has a moment at which two sound members of three are no
quorum. See journal/only-an-order-moves-a-seat.md.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.rules import Standing

FEWEST_SEATS = 3  # An only member's seat cannot be without a vote.


def amended(charter: Charter, config: MemberConfig) -> Charter:
    """The charter with what these settings add to it: the hosts that have been retired, and this one as a standby."""
    if len(charter.seats) < FEWEST_SEATS:
        return charter
    new = charter
    is_successor = len(config.members) == len(charter.seats) and config.reseated > charter.reseated
    if is_successor and config.reseated > charter.ordered:
        new = replace(new, retired=frozenset(config.retired_seats.values()), ordered=config.reseated)
    standbys = {name: seat for name, seat in new.standbys.items() if seat not in new.retired}
    is_wanted = config.name in config.standbys or is_successor
    if is_wanted and config.seat not in {*new.seats.values(), *new.retired} and config.name not in standbys:
        standbys[config.name] = config.seat
    new = replace(new, standbys=standbys)
    return charter if new == charter else replace(new, edition=new.edition + 1, zones=new.zones | config.zones)


def seat_to_take(charter: Charter, config: MemberConfig, heard: Mapping[Seat, Standing]) -> tuple[str, str]:
    """The name of the member whose seat this standby should take now, if any; and otherwise what holds it back."""
    seats, own = charter.seats, config.name
    if own not in config.members:
        return "", ""
    if config.reseated < charter.ordered:
        return "", "the seats have been changed since its ledger.toml was written; give it the current one"
    answers = {name: heard[seat] for name, seat in seats.items() if seat in heard}
    running = {name for name, each in answers.items() if each.running and each.log.votes}
    # A successor that has kept its predecessor's name can have no other seat.
    due = [name for name, seat in seats.items() if seat in charter.retired and (own == name or own not in seats)]
    holder = min(seats.keys() & config.standbys.keys(), default="")
    hindrance = holder and f"the standby {holder} has its seat; to give it back, run `exactmerge cluster remove`"
    for name in sorted(due, key=lambda name: (name in running, _has_a_vote(seats[name], answers))):
        if earlier := [other for other, each in answers.items() if other != name and each.silent_s is None]:
            hindrance = f"it takes the seat of {name} once {', '.join(earlier)} runs this release"
        elif len(running - {name}) <= len(seats) // 2:
            away = ", ".join(sorted(seats.keys() - running - {name}))
            hindrance = f"it cannot take the seat of {name}, since the others have no quorum without {away}"
        else:
            return name, ""
    return "", hindrance


def moved(charter: Charter, old: str, new: str, index: int) -> Charter:
    seats, standbys = dict(charter.seats), dict(charter.standbys)
    del seats[old]
    seats[new] = standbys.pop(new)
    return replace(charter, seats=seats, standbys=standbys, moves=(*charter.moves, index), edition=charter.edition + 1)


def _has_a_vote(seat: Seat, answers: Mapping[str, Standing]) -> bool:
    """A seat without one comes first, since no other may give up its vote meanwhile."""
    newest = max((each.log for each in answers.values()), key=lambda log: log.position, default=None)
    return bool(newest and any((voter, seat.peer_url) in newest.places for voter in newest.next_voters))
