"""The names of points in the ledger's history, by which descent is one comparison.

A stretch is one writer's run of writes, and has a random id. Each transaction that changes a fact also writes its
stretch's key, and is guarded by the last position that its writer has seen, and by its writer's last write.
A writer has one in flight at a time. So the writes of a stretch all lie in one history, and a ledger whose key of that
stretch has reached a position has everything that came before it.
A writer begins a new stretch when it starts, and after a write whose outcome it never learned.
See journal/named-history.md.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from exactmerge.rounds.state.facts import Round
from exactmerge.rounds.state.ledger import Change, Put, Reached, Transaction

STRETCH, INHERITED = "stretch", "inherited"  # the tables: of this ledger, and of those that it was founded from
HEARTBEATS = ("alive/", "beat/")  # They are no facts: a ledger that has lost only these has lost nothing.
SAVED = "saved"  # the table of how far each node's witness has come
STRETCHES = 10_000  # that a ledger keeps, beside any that a node's witness may still name


class Position(NamedTuple):
    """A write, and with it all the history before that write."""

    stretch: str
    revision: int

    def __str__(self) -> str:
        return f"{self.stretch}@{self.revision}"


NOWHERE = Position("", 0)  # of an empty ledger, and of one that no release since 0.7.0 has written to


@dataclass
class Lineage:
    position: Position = NOWHERE
    ends: dict[str, int] = field(default_factory=dict)  # the last revision of each stretch

    def includes(self, position: Position) -> bool:
        return position.revision <= self.ends.get(position.stretch, 0)

    def apply(self, change: Change) -> None:
        """In the order of their revisions."""
        table, _, stretch = change.key.partition("/")
        if change.value is None:
            self.ends.pop(stretch, None)
        elif table == INHERITED:
            self.ends[stretch] = int(change.value)
        else:
            self.ends[stretch], self.position = change.revision, Position(stretch, change.revision)


def is_fact(key: str) -> bool:
    return not key.startswith(HEARTBEATS)


def changes_facts(transaction: Transaction) -> bool:
    return any(is_fact(write.key) for write in transaction.writes)


def reached(*positions: Position) -> tuple[Reached, ...]:
    """The guards that hold only in a ledger which includes these positions."""
    return tuple(Reached(f"{STRETCH}/{each.stretch}", each.revision) for each in positions if each != NOWHERE)


def following(seen: Position, stretch: str, transaction: Transaction, written: Position = NOWHERE) -> Transaction:
    """The transaction as a part of this stretch. It lands only in a ledger that includes both positions."""
    markers = (Put(f"{STRETCH}/{stretch}", b"1"),) if changes_facts(transaction) else ()
    return Transaction((*transaction.guards, *reached(seen, written)), (*transaction.writes, *markers))


Forks = tuple[tuple[int, float], ...]  # which name one history of a model; see Round.forks


class Reach(NamedTuple):
    """What a ledger knows of how far a model's lost histories came."""

    version: int = 0  # the highest that sites are known to have
    followed: Forks | None = None  # the history that it has seen to its end, if any

    def covers(self, current: Round) -> bool:
        """Whether no history that went on from this round can have passed `version`."""
        is_followed = self.followed is not None and self.followed[: len(current.forks)] == current.forks
        return is_followed and not current.open_ended


def forked(current: Round, now: float, accepts_exposure: bool = False, reach: Reach | None = None) -> Round:
    """The round as a restore or a recovery puts it back. A site that saw a later version can tell by `forks`.

    Two versions of one round that differ by a site give its update away, so the round is held for an admin, and so is
    each later one within the `reach` of the lost histories, or every later one if that is not known. A rollback merges
    no uploads, and passes the hold on to the next round. See journal/rounds-that-come-back.md.
    """
    reach = reach or Reach(0, current.forks)
    last = 0 if accepts_exposure else max(current.number + (current.restores is not None), reach.version)
    forks, is_open_ended = (*current.forks, (current.number - 1, now)), not (accepts_exposure or reach.covers(current))
    return replace(current, forks=forks, returned=last, released=0, open_ended=is_open_ended)
