"""What a node remembers of the ledger: a witness, to refuse one that is behind, and a note, to recover from."""

from collections.abc import Iterable
from typing import ClassVar

from msgspec import Raw
from msgspec.structs import asdict

from exactmerge.formats.documents import Document, encode
from exactmerge.rounds.archive.migration import OldWitness
from exactmerge.rounds.state import lineage
from exactmerge.rounds.state.ledger import Change, Snapshot
from exactmerge.rounds.state.lineage import NOWHERE, Position
from exactmerge.rounds.state.view import View

PAGE_FACTS = 1000
RECOVERY_HAS_BEGUN = "a recovery of the ledger has begun. If it was cut short, run `exactmerge recover` again"
_BEHIND = "the ledger is behind what node {} has seen: it was rolled back. Run `exactmerge recover`"


class Witness(Document, frozen=True, kw_only=True):
    NEWEST: ClassVar[int] = 2
    format: int = 2
    ledger: str = ""  # the id of its founding
    position: Position = NOWHERE
    is_final: bool = False  # The node saw nothing later. One that was killed may have.
    retired: tuple[str, ...] = ()  # ledgers that the node has promised never to use again
    old: OldWitness | None = None  # in place of a position, until the ledger has one
    written: Position = NOWHERE  # the node's own last write, if its view did not show that yet
    node: str = ""  # whose it is
    heard: tuple["Witness", ...] = ()  # those of other nodes, that were ahead of the ledger

    @classmethod
    def of(cls, view: View) -> "Witness":
        return cls(ledger=view.founding.id, position=view.position, is_final=True)

    def is_in(self, view: View) -> bool:
        """Whether the view descends from what was seen."""
        is_related = self.ledger in ("", view.founding.id, *view.founding.replaces)
        has_both = view.lineage.includes(self.position) and view.lineage.includes(self.written)
        return is_related and has_both and (self.old is None or self.old.is_in(view))

    def _is_past_checking(self, view: View) -> bool:
        """Whether all that the view lacks of it may have been trimmed."""
        lacked = [each for each in (self.position, self.written) if not view.lineage.includes(each)]
        if self.ledger != view.founding.id or len(view.lineage.ends) < lineage.STRETCHES:
            return False
        oldest = view.revision_of(next(iter(view.stretches)))
        return bool(lacked) and all(each.stretch not in view.lineage.ends and each.revision < oldest for each in lacked)

    def is_settled_by(self, view: View) -> bool:
        """Whether the view descends from what was seen, or comes after a recovery that chose to leave it.

        An old disk's witness is settled too, if the ledger records that its node has saved a later one.
        """
        is_outdated = view.saved.get(self.node, 0) > self.position.revision and self._is_past_checking(view)
        return self.is_in(view) or is_outdated or (self.ledger in view.founding.replaces and not self.was_missed(view))

    def is_ahead_of(self, view: View) -> bool:
        """Whether it has seen writes that this ledger lacks, or has retired it for another."""
        if self.ledger != view.founding.id:
            return view.founding.id in self.retired
        return not (self.old or self.is_settled_by(view) or self._is_past_checking(view))

    def was_missed(self, view: View) -> bool:
        """Whether a recovery has replaced its ledger without knowing of all that it saw."""
        known, ends = view.founding.known, (self.position, self.written)
        if known is None or self.ledger not in view.founding.replaces:
            return False
        return any(not view.lineage.includes(end) and end.revision > known.get(end.stretch, 0) for end in ends)

    def objection(self, view: View) -> str | None:
        """Why the node must not use this ledger."""
        is_unfilled = self.retired and not self.ledger and not view.founding.replaces
        if is_unfilled or not view.founding.is_open or view.founding.id in self.retired:
            return RECOVERY_HAS_BEGUN
        if self.is_settled_by(view) or self.was_missed(view):  # Then it passes on its revocations, but does not join.
            return next((_BEHIND.format(each.node) for each in self.heard if each.is_ahead_of(view)), None)
        if self.node and self.node not in view.members and self._is_past_checking(view):
            return (
                "this node left the cluster too long ago to tell whether the ledger was rolled back since. To add it "
                "as a new node, empty its data folder"
            )
        cause = "it was rolled back" if self.ledger == view.founding.id else "it is empty, or is another ledger"
        return f"the ledger is behind what this node has seen: {cause}. Run `exactmerge recover`"


def _pages(facts: list[Change]) -> list[list[Change]]:
    return [facts[at : at + PAGE_FACTS] for at in range(0, len(facts), PAGE_FACTS)]


class Note(Document, frozen=True):
    """A copy of all the ledger's facts or, as a sequel, of those that have changed since another note."""

    seen: Witness
    pages: list[list[Change]]
    after: Position | None = None  # where the note stands of which this is a sequel

    @classmethod
    def of(cls, view: View) -> "Note":
        """Quick enough for the event loop, since it only lists the facts."""
        return cls(Witness.of(view), _pages(list(view.raw.values())))

    @classmethod
    def sequel(cls, view: View, keys: Iterable[str], after: Position) -> "Note":
        return cls(Witness.of(view), _pages([view.raw.get(key) or Change(key, None, 0) for key in keys]), after)

    def followed_by(self, sequels: Iterable["Note"]) -> "Note":
        """As far as each begins where the last ended."""
        seen, facts = self.seen, {fact.key: fact for page in self.pages for fact in page}
        for sequel in sequels:
            if (sequel.seen.ledger, sequel.after) != (seen.ledger, seen.position):
                break
            seen = sequel.seen
            facts |= {fact.key: fact for page in sequel.pages for fact in page}
        return Note(seen, _pages([fact for fact in facts.values() if fact.value is not None]))

    def encoded(self) -> bytes:
        """For a thread. It goes by pages, since each call of the encoder keeps the interpreter to itself."""
        return encode(asdict(self) | {"pages": [Raw(encode(page)) for page in self.pages]})

    def view(self) -> View:
        facts = [fact for page in self.pages for fact in page]
        return View.of(Snapshot(max((fact.revision for fact in facts), default=0), facts))
