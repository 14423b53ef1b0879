"""What a recovery has found, and what follows from that. No I/O."""

import math
import re
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.api import Action
from exactmerge.formats.chain import identity
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.people import NO_CHANGES
from exactmerge.recovery import bound
from exactmerge.recovery.rewritten import expired, superseded, with_ended_folds
from exactmerge.rounds import folding
from exactmerge.rounds.archive.migration import OldWitness
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.review.obstacles import listed
from exactmerge.rounds.state import receipts
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.lineage import NOWHERE, STRETCH, Lineage, Position, is_fact
from exactmerge.rounds.state.view import Model, View

Kind = Literal["ledger", "note", "copy", "snapshot"]
ID_DIGITS = 6
MOST_NAMED, MOST_ACTIONS = 5, 20
UNNAMED = ("close", "recover", "confirm_sites", *NO_CHANGES)  # They would crowd out the changes to make again.


def name_of(kind: Kind, source: str, ledger: str) -> str:
    """It stays the same while the source moves on, and once a recovery has set it aside."""
    return f"{kind}:{source}/{ledger[:ID_DIGITS]}"


def without_mark(label: str) -> str:
    return re.sub(rf"\+[0-9a-f]{{{ID_DIGITS}}}\Z", "", label)


@dataclass(frozen=True, eq=False)
class Candidate:
    name: str
    view: View
    is_quorate: bool = False  # It is the ledger's own data, and enough of its members were read to miss no write.
    word: str = ""  # Once it is chosen with --from, this is what the new ledger records of that.
    gaps: tuple[str, ...] = ()  # in words, what a snapshot was taken without
    taken_in: Lineage = field(default_factory=Lineage)  # the history of a snapshot, which its view lacks

    @property
    def is_snapshot(self) -> bool:
        return self.name.startswith("snapshot:")

    @property
    def is_whole(self) -> bool:
        """A backup's snapshot, or a note from before 0.7.0, has only models."""
        return self.view.cluster is not None

    @cached_property
    def seen(self) -> Witness:
        """What earlier releases stored has no position, and is compared by its facts."""
        if self.view.position != NOWHERE:
            return Witness.of(self.view)
        return Witness(ledger=self.view.founding.id if self.is_whole else "", old=OldWitness.of(self.view))

    @property
    def is_offered(self) -> bool:
        """Whether the operator has brought it. Then its name alone says which state is meant."""
        return self.name.startswith(("copy:", "snapshot:"))

    @property
    def source(self) -> str:
        """For the ledger that is founded from it. A copy may be replaced by another of its name."""
        last = max((fact.revision for key, fact in self.view.raw.items() if is_fact(key)), default=0)
        is_copy = self.name.startswith("copy:")
        return f"{self.name} {Position(self.view.position.stretch, last)}" if is_copy else self.name

    def is_settled_by(self, view: View) -> bool:
        """A member's log may end in writes that were never confirmed, which a lossless recovery need not have seen."""
        is_continued = self.name.startswith("ledger:") and self.seen.ledger in view.founding.continues
        return is_continued or self.seen.is_settled_by(view)

    def is_behind(self, other: "Candidate") -> bool:
        return self.seen.is_in(other.view) and not other.seen.is_in(self.view)

    def misses(self, snapshot: "Candidate") -> bool:
        """Whether it has a past in common with the snapshot, and stopped or turned off before that was taken."""
        mine, its = self.view.lineage, snapshot.taken_in
        return bool(mine.ends.keys() & its.ends.keys()) and not mine.includes(its.position)

    def has_given_up(self, snapshot: "Candidate") -> bool:
        """Whether it misses the snapshot, and was founded after that was taken."""
        taken_at = snapshot.taken_in.position
        return self.misses(snapshot) and (self.view.founding.known or {}).get(taken_at.stretch, 0) >= taken_at.revision

    def is_idle_branch_of(self, other: "Candidate") -> bool:
        """Whether it is the ledger, and nodes have only joined it since it parted from a history that did more."""
        mine, theirs = self.view, other.view
        if not self.name.startswith("ledger:") or mine.founding.id != theirs.founding.id:
            return False
        has_forked = not (theirs.lineage.includes(mine.position) or mine.lineage.includes(theirs.position))
        return has_forked and _has_only_joins(mine, theirs) and not _has_only_joins(theirs, mine)


@dataclass(frozen=True)
class Pruning:
    losses: list[str]  # in words
    id: str  # It stays the same while the ledger moves on, and changes if another history turns up.


@dataclass
class Survey:
    candidates: list[Candidate] = field(default_factory=list)
    witnesses: dict[str, Witness] = field(default_factory=dict)  # by node
    newest_backup: Witness = field(default_factory=Witness)
    unreachable_nodes: dict[str, str] = field(default_factory=dict)  # each with the cause
    unreachable_members: list[str] = field(default_factory=list)
    unreadable: list[str] = field(default_factory=list)  # in words
    blobs: set[str] = field(default_factory=set)  # on the nodes that answered
    volumes: dict[BlobId, list[Action]] = field(default_factory=dict)  # of the log, where candidates differ
    in_use: Candidate | None = None  # the ledger, if it commits writes on the seats that the settings give
    missed_by: dict[str, str] = field(default_factory=dict)  # of each node's report
    has_stuck_node: bool = False

    def add(self, candidate: Candidate) -> None:
        """Neither an empty ledger nor one that was never filled is a candidate."""
        view, name = candidate.view, candidate.name
        if not view.founding.is_open or not (view.cluster or view.models):
            return
        for twin in [other for other in self.candidates if other.name == name]:
            if candidate.seen == twin.seen:
                return
            candidate = replace(candidate, name=f"{name}@{view.revision}")
        self.candidates.append(candidate)

    @property
    def unreachable(self) -> list[str]:
        nodes = (f"node {name}" for name in self.unreachable_nodes)
        return [*nodes, *(f"member {name}" for name in self.unreachable_members)]

    @property
    def ledgers(self) -> set[str]:
        """The ids of all that any node or candidate knows of."""
        foundings = [candidate.view.founding for candidate in self.candidates]
        ids = {ledger for founding in foundings for ledger in (founding.id, *founding.replaces)}
        return ids.union(*((seen.ledger, *seen.retired) for seen in self.witnesses.values())) - {""}

    @property
    def heard(self) -> dict[str, Witness]:
        """What nodes that do not answer have told the others. It stands until another ledger is founded."""
        replaced = {ledger for each in self.candidates for ledger in each.view.founding.replaces}
        told = (each for seen in self.witnesses.values() for each in seen.heard if each.ledger not in replaced)
        return {each.node: each for each in told if each.node not in self.witnesses}

    @property
    def objectors(self) -> list[str]:
        """The nodes that refuse the working ledger."""
        return [node for node, seen in self.witnesses.items() if self.in_use and seen.objection(self.in_use.view)]

    @property
    def is_accepted(self) -> bool:
        return self.in_use is not None and not self.objectors

    @property
    def may_run_elsewhere(self) -> bool:
        """Whether no member that answered has the last ledger, and a node that did not answer may be using it."""
        held = {each.view.founding.id for each in self.candidates if each.name.startswith("ledger:")}
        last = {each.view.founding.id for each in self.tips()}
        return not last & held and (bool(self.unreachable_nodes) or not last)

    def descends_from_all(self, candidate: Candidate) -> bool:
        """Not counting what nodes with empty disks make of an empty ledger, or of one that was rolled back."""
        whole = [other for other in self.candidates if other.is_whole]
        unused = [other.view for other in whole if not (other.view.log or other.view.models)]
        unused += [other.view for other in whole if other.is_idle_branch_of(candidate)]
        witnesses = (*self.witnesses.values(), *self.heard.values(), self.newest_backup)
        seen = [each for each in witnesses if not each.is_settled_by(candidate.view)]
        seen += [other.seen for other in whole if not other.is_settled_by(candidate.view)]
        return candidate.is_whole and all(any(map(each.is_in, unused)) for each in seen)

    def tips(self, among: Callable[[Candidate], bool] = lambda _: True) -> list[Candidate]:
        """Those that no other has gone on from."""
        whole = [each for each in self.candidates if each.is_whole and among(each)]
        return [each for each in whole if not any(o.seen != each.seen and each.is_settled_by(o.view) for o in whole)]

    def known_beside(self, view: View) -> dict[str, int]:
        """For `Founding.known` of a ledger that begins with this view."""
        views = [each.view for each in self.candidates]
        ends = [Position(*end) for each in views for end in each.lineage.ends.items()]
        known = [end for end in ends if not view.lineage.includes(end)]
        known += [Position(*end) for each in views for end in (each.founding.known or {}).items()]
        known += [each.position for each in views]  # Even if the view has them, since its lineage is trimmed in time.
        known += [end for seen in self.witnesses.values() for end in (seen.position, seen.written)]
        return {end.stretch: end.revision for end in sorted(known) if end != NOWHERE}

    def later_than(self, candidate: Candidate) -> list[Candidate]:
        """The furthest of each history that has gone on from it."""
        position = candidate.view.position
        whole = (other for other in self.candidates if other.is_whole and position != NOWHERE)
        return _ends(other for other in whole if other.view.lineage.includes(position))

    def folded(self, view: View, candidate: Candidate) -> View:
        """A view of the candidate's, with the folds that later histories have ended."""
        return with_ended_folds(view, (later.view for later in self.later_than(candidate)), self.blobs)

    def expired(self, view: View, later: Candidate) -> list[tuple[Model, int]]:
        """The versions that a ledger from this view drops. A node that did not answer may have all their files."""
        return [] if self.unreachable_nodes else list(expired(view, later.view, self.blobs))

    def furthest(self) -> Candidate | None:
        best = filter(self.descends_from_all, self.candidates)
        return max(best, key=lambda each: (each.is_quorate, each.view.revision), default=None)

    @property
    def _mark(self) -> str:
        """It changes with a new ledger, a deleted model, or a silent host that answers: each may add to the loss."""
        views = [each.view for each in self.candidates if not each.is_offered]
        counts = ((f"{view.founding.id}/{each}", count) for view in views for each, count in view.deletions.items())
        ledgers, deleted = {view.founding.id for view in views}, dict(sorted(counts))  # The highest of each stays.
        return "+" + digest(encode([sorted(ledgers), sorted(self.unreachable), *deleted.items()]))[-ID_DIGITS:]

    def label(self, candidate: Candidate) -> str:
        """What --from takes for it. With the mark, that is the operator's word for the loss that is listed."""
        sources = (other.view.founding.source for other in self.candidates)
        is_used = any(f"{source}+".startswith(f"{candidate.source}+") for source in sources)
        needs_mark = is_used if candidate.is_offered else not self.descends_from_all(candidate)
        return candidate.name + self._mark * needs_mark

    def _named(self, label: str) -> Candidate | None:
        return next((each for each in self.candidates if each.name in (label, without_mark(label))), None)

    def _word(self, label: str) -> str:
        return named.source + label.removeprefix(named.name) if (named := self._named(label)) else label

    def is_done(self, label: str) -> bool:
        """Whether the newest ledger was founded on this very word."""
        return any(tip.view.founding.source == self._word(label) for tip in self.tips())

    def _labelled(self, label: str) -> Candidate:
        """A name that was listed as giving up nothing never does: it also gets all that has turned up since."""
        if named := self._named(label):
            if label in (self.label(named), named.name + self._mark) or self.descends_from_all(named):
                return named
            if label == named.name and not named.is_offered and (best := self.furthest()) and named.is_behind(best):
                return best
        if self.is_done(label):
            raise Unavailable(
                "the ledger was founded from that candidate already, and does not work just now. Nothing was changed. "
                "If that lasts, run this without --from",
                "no_quorum",
            )
        if named is None:
            raise Refused(f"there is no candidate {quote(label)}; `exactmerge recover --list` names them", "not_found")
        raise Refused(
            f"{named.name} may now give up more than when it was listed as {quote(label)}. Check that with --list, "
            f"and to go ahead, give --from {self.label(named)}",
            "undecided",
        )

    def choose_again(self, chosen: Candidate, was_furthest: bool) -> Candidate:
        """Once the old ledger is retired. It took writes until then, and `chosen` is from before."""
        named = self._named(chosen.name)
        if was_furthest and not (named and self.descends_from_all(named)):
            named = self.furthest()
        if named is None or not (chosen.is_offered or chosen.seen.is_in(named.view)):
            raise Unavailable(f"the candidates have changed since {chosen.name} was chosen; run this again", "conflict")
        return replace(named, word=chosen.word)

    def choose(self, label: str | None) -> Candidate:
        if not self.candidates:
            raise Refused("there is nothing to recover from; give a backup with --backup, or a copy with --copy")
        if label is not None:
            return replace(self._labelled(label), word=self._word(label))
        if self.unreachable:
            cause = f"{listed(self.unreachable, MOST_NAMED)} did not answer, and may know of more. Start them, or"
            raise Refused(f"{cause} choose a candidate with --from", "undecided")
        if (best := self.furthest()) is None:
            raise Refused("no candidate has all that the others have, so choose one with --from", "undecided")
        return best

    def is_lossless(self, candidate: Candidate) -> bool:
        """Whether no write can have been confirmed that it lacks.

        All the nodes show that, if each knows the last that it saw. So do most members together with most nodes,
        not counting those that have yet to join.
        """
        seen = [each for each in self.witnesses.values() if each.ledger and each.is_settled_by(candidate.view)]
        nodes = len(self.witnesses.keys() | self.unreachable_nodes.keys())
        by_members = any(other.is_quorate and self.descends_from_all(other) for other in self.candidates)
        new = sum(not each.ledger and node not in candidate.view.members for node, each in self.witnesses.items())
        is_shown = sum(each.is_final for each in seen) == nodes or (by_members and 2 * len(seen) > nodes - new)
        return is_shown and self.descends_from_all(candidate)

    def given_up(self, candidate: Candidate) -> list[str]:
        """In words."""
        view, losses = candidate.view, list[str]()
        others = (other for other in self.candidates if not other.is_snapshot)
        ends = _ends(other for other in others if candidate.is_snapshot or not other.is_settled_by(view))
        losses += (loss for end in ends for loss in _lacking(view, end.view, self.volumes))
        losses += (f"{gap}, which the backup could not read" for gap in candidate.gaps)
        for node, seen in (self.witnesses | self.heard).items():
            if seen.ledger and not any(seen.is_settled_by(other.view) for other in self.candidates):
                losses.append(f"the last writes that node {node} saw, which no candidate has")
        view = self.folded(view, candidate)
        for later in self.later_than(candidate):
            gone = self.expired(view, later)
            for name in sorted({model.name for model, _ in gone}):
                first, *more = sorted(number for model, number in gone if model.name == name)
                versions = f"{len(more) + 1} versions from {first} to {more[-1]}" if more else f"version {first}"
                losses.append(f"{versions} of {name}, which a later history let expire")
        at_hand = self.blobs.union(*(superseded(view, later.view, self.blobs) for later in self.later_than(candidate)))
        if absent := sum(blob not in at_hand for blob in _needed_blobs(view)) * (not candidate.is_snapshot):
            losses.append(f"{absent} of its own files, which are on no node that answered")
        return list(dict.fromkeys(losses))

    def pruning(self, view: View) -> Pruning:
        """What the histories that were left have, and the ledger with this view lacks."""
        left = (each for each in self.candidates if each.name.startswith(("ledger:", "note:")))
        ends = _ends(each for each in left if not each.seen.is_in(view))
        losses = [f"{end.name} has {loss}" for end in ends for loss in _lacking(view, end.view, self.volumes)]
        found = sorted([*(encode(end.seen) for end in ends), *map(encode, self.unreadable)])
        return Pruning([*losses, *self.unreadable], digest(b"".join(found))[-2 * ID_DIGITS :])


def _ends(candidates: Iterable[Candidate]) -> list[Candidate]:
    """The furthest of each history."""
    ends: list[Candidate] = []
    for other in candidates:
        if not any(other.seen.is_in(end.view) for end in ends):
            ends = [*(end for end in ends if not end.seen.is_in(other.view)), other]
    return ends


def _parted(view: View, other: View) -> int:
    """The last revision of `other` that both histories have."""
    shared = (min(end, other.revision_of(f"{STRETCH}/{stretch}")) for stretch, end in view.lineage.ends.items())
    return max(shared, default=0)


def _has_only_joins(view: View, other: View) -> bool:
    """Since they parted. A node that joins also disowns the blobs that it has lost, and notes the rounds' figures."""
    parted = _parted(other, view)
    tables = {key.partition("/")[0] for key, fact in view.raw.items() if fact.revision > parted and is_fact(key)}
    return tables <= {"node", "blob", "history", "left", STRETCH} and all(
        set(copies.holders) <= set(other.blobs.get(blob, copies).holders)
        for blob, copies in view.blobs.items()
        if view.revision_of(blob.key(copies.kind)) > parted
    )


def _needed_blobs(view: View) -> Iterator[str]:
    yield from (str(blob) for blob, copies in view.blobs.items() if copies.kind == "records")
    for model in view.models.values():
        yield from (str(model.blob(receipt.upload)) for receipt in model.counted)
        yield from (str(blob) for blob in folding.inputs(view, model) if blob.round == model.version)
        for blob, copies in view.blobs.items():
            if blob.model_id == model.id and copies.kind == "version" and blob.round in model.versions:
                yield str(blob)


def _lacking(view: View, other: View, volumes: bound.Volumes) -> Iterator[str]:
    unlisted = other.blobs.keys() - view.blobs.keys()
    for name, theirs in other.models.items():
        own = view.models.get(name)
        if own is None or own.id != theirs.id:
            yield f"model {name}"
        else:
            yield from _lacking_of_model(own, theirs, unlisted, receipts.counted_in(view, own, theirs.round.number))
    known = set(map(identity, view.log.values()))
    # Earlier lines have left its ledger. It lacks those of them that were written after the two histories parted.
    first = next(iter(view.log.values())).number if view.log else 0
    parted = _parted(view, other) or math.inf
    earlier = bound.lines(other, volumes)
    lines = bound.lacking(view, earlier, volumes) + [
        line
        for key, line in other.log.items()
        if identity(line) not in known and (not 0 < line.number < first or other.revision_of(f"log/{key}") > parted)
    ]
    unseen = min((line.number for line in other.log.values()), default=0) - 1 - view.trail.lines
    unseen -= sum(line.number > view.trail.lines for line in earlier)
    named = [line for line in lines if line.action not in UNNAMED][:MOST_ACTIONS]
    yield from (f"the admin's {line.action} ({line.detail[:200]})" for line in named)
    if others := len(lines) - len(named) + max(0, unseen) * bool(view.trail.lines):
        yield f"{others:,}{' more' * bool(named)} of the admin's actions"


def _lacking_of_model(own: Model, theirs: Model, unlisted: Container[BlobId], counted: Container[str]) -> Iterator[str]:
    forks = set(own.round.forks) ^ set(theirs.round.forks)  # They tell of versions that are no longer kept.
    shared = min([own.version, *(number for number, _ in forks)])
    numbers = [
        number
        for number, version in sorted(theirs.versions.items())
        if number > own.version
        or (own.versions[number].manifest != version.manifest if number in own.versions else number > shared)
    ]
    if numbers:
        first = min(numbers[0], own.version + 1)
        versions = f"version {first}" if first == theirs.version else f"versions {first} to {theirs.version}"
        yield f"{versions} of {own.name}"
    # A snapshot, or a model that was restored from one, can have an upload's receipt without its file.
    sites = [
        receipt.site
        for receipt in theirs.accepted
        if (own.receipt(receipt.site) != receipt and receipt.upload not in counted)
        or (theirs.blob(receipt.upload) in unlisted and own.round.number == theirs.round.number)
    ]
    if sites:
        yield f"the uploads of {listed(sites, MOST_NAMED)} to round {theirs.round.number} of {own.name}"
