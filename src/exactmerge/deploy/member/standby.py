"""Which seat a host that has none may take. These rules decide when a move is worth it; voters.py makes it safe."""

from collections import Counter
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
    answers = {name: heard[seat] for name, seat in seats.items() if seat in heard}
    running = {name for name, each in answers.items() if each.running and each.log.votes}

    def is_lost(name: str) -> bool:
        """By the word of most members, since this host alone may be unable to reach it."""
        reports = ((each.silent_s or {}).get(name, -1.0) for each in answers.values())
        return name not in answers and sum(each >= config.replace_after_s for each in reports) > len(seats) // 2

    # The settings do not know which standbys have stepped in, so the successor of such a host is a standby in them.
    awaits_another = not {*config.members.values()} <= {*charter.hosts.values()}
    is_successor = (own in config.members or not awaits_another) and config.reseated >= charter.ordered
    ordered = [name for name, seat in seats.items() if is_successor and seat in charter.retired]
    # A successor that has kept its predecessor's name can have no other seat.
    due = [name for name in seats if (name in ordered or is_lost(name)) and (own == name or own not in seats)]
    hindrance = ""
    for name in sorted(due, key=lambda name: (name in running, _has_a_vote(seats[name], answers))):
        if earlier := [other for other, each in answers.items() if other != name and each.silent_s is None]:
            hindrance = f"it takes the seat of {name} once {', '.join(earlier)} runs this release"
        elif len(running - {name}) <= len(seats) // 2:
            away = ", ".join(sorted(seats.keys() - running - {name}))
            hindrance = f"it cannot take the seat of {name}, since the others have no quorum without {away}"
        elif not (name in ordered and own in config.members) and _crowds_a_zone(charter, own, name):
            hindrance = f"it leaves the seat of {name} alone, since its own zone would then hold most of the seats"
        else:
            return name, ""
    return "", hindrance


def moved(charter: Charter, old: str, new: str, index: int) -> Charter:
    """The old host stands by from now on, unless it has been retired."""
    seats, standbys = dict(charter.seats), dict(charter.standbys)
    left, seats[new] = seats.pop(old), standbys.pop(new)
    standbys |= {} if left in charter.retired or old == new else {old: left}
    return replace(charter, seats=seats, standbys=standbys, moves=(*charter.moves, index), edition=charter.edition + 1)


def _has_a_vote(seat: Seat, answers: Mapping[str, Standing]) -> bool:
    """A seat without one comes first, since no other may give up its vote meanwhile."""
    newest = max((each.log for each in answers.values()), key=lambda log: log.position, default=None)
    return bool(newest and any((voter, seat.peer_url) in newest.places for voter in newest.next_voters))


def _crowds_a_zone(charter: Charter, new: str, old: str) -> bool:
    zones = {name: charter.zones.get(name, name) for name in charter.hosts}  # By default each host is a zone.
    held = Counter(zones[name] for name in charter.seats)
    return zones[new] != zones[old] and held[zones[new]] >= len(charter.seats) // 2
