"""What a recovery has found, and what follows from that. No I/O."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal

from exactmerge.errors import Refused, quote
from exactmerge.formats.chain import identity
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.people import NO_CHANGES
from exactmerge.recovery.rewritten import superseded
from exactmerge.rounds.lineage import NOWHERE, Position, is_fact
from exactmerge.rounds.migration import OldWitness
from exactmerge.rounds.obstacles import listed
from exactmerge.rounds.view import Model, View
from exactmerge.rounds.witness import Witness

Kind = Literal["ledger", "note", "copy", "snapshot"]
ID_DIGITS = 6
MOST_NAMED, MOST_ACTIONS = 5, 20
UNNAMED = ("close", "recover", "confirm_sites", *NO_CHANGES)  # They would crowd out the changes to make again.


def name_of(kind: Kind, source: str, ledger: str) -> str:
    """It stays the same while the source moves on, and once a recovery has set it aside."""
    return f"{kind}:{source}/{ledger[:ID_DIGITS]}"


@dataclass(frozen=True, eq=False)
class Candidate:
    name: str
    view: View
    is_quorate: bool = False  # It is the ledger's own data, and enough of its members were read to miss no write.
    stands_for: "Candidate | None" = None  # the one that was asked for, if that has fallen behind this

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
    def source(self) -> str:
        """For the ledger that is founded from it. A file may be replaced by another of its name, and a note is not."""
        view = (self.stands_for or self).view
        last = max((fact.revision for key, fact in view.raw.items() if is_fact(key)), default=0)
        is_file = self.name.startswith(("ledger:", "copy:"))
        return f"{self.name} {Position(view.position.stretch, last)}" if is_file else self.name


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
    in_use: Candidate | None = None  # the ledger, if it commits writes on the seats that the settings give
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
    def is_accepted(self) -> bool:
        """Whether there is a working ledger that no node objects to."""
        return self.in_use is not None and not any(seen.objection(self.in_use.view) for seen in self.witnesses.values())

    @property
    def may_run_elsewhere(self) -> bool:
        """Whether no member that answered has the last ledger, and a node that did not answer may be using it."""
        held = {each.view.founding.id for each in self.candidates if each.name.startswith("ledger:")}
        last = {each.view.founding.id for each in self.tips()}
        return not last & held and (bool(self.unreachable_nodes) or not last)

    def descends_from_all(self, candidate: Candidate) -> bool:
        """Not counting ledgers in which nobody did anything, as nodes with empty disks make of an empty one."""
        whole = [other for other in self.candidates if other.is_whole]
        seen = (*self.witnesses.values(), self.newest_backup, *(other.seen for other in whole))
        unused = [other.view for other in whole if not (other.view.log or other.view.models)]
        return candidate.is_whole and all(
            each.is_settled_by(candidate.view) or any(map(each.is_in, unused)) for each in seen
        )

    def tips(self) -> list[Candidate]:
        """Those that no other has gone on from."""
        seen = {each: each.seen for each in self.candidates if each.is_whole}
        return [
            each
            for each in seen
            if not any(seen[other] != seen[each] and seen[each].is_settled_by(other.view) for other in seen)
        ]

    def later_than(self, candidate: Candidate) -> list[Candidate]:
        """The furthest of each history that has gone on from it."""
        position = candidate.view.position
        whole = (other for other in self.candidates if other.is_whole and position != NOWHERE)
        return _ends(other for other in whole if other.view.lineage.includes(position))

    def furthest(self) -> Candidate | None:
        best = filter(self.descends_from_all, self.candidates)
        return max(best, key=lambda each: (each.is_quorate, each.view.revision), default=None)

    def choose(self, name: str | None, was_furthest: bool = False) -> Candidate:
        """One that gave up nothing when it was chosen also gets the writes that the old ledger has taken since."""
        if not self.candidates:
            raise Refused("there is nothing to recover from; give a backup with --backup, or a copy with --copy")
        if name is not None:
            for candidate in (each for each in self.candidates if each.name == name):
                best = self.furthest() if was_furthest and not self.descends_from_all(candidate) else None
                return replace(best, name=name, stands_for=candidate) if best else candidate
            raise Refused(f"there is no candidate {quote(name)}; `exactmerge recover --list` names them", "not_found")
        if self.unreachable:
            cause = f"{listed(self.unreachable, MOST_NAMED)} did not answer, and may know of more. Start them, or"
            raise Refused(f"{cause} choose a candidate with --from", "undecided")
        if (best := self.furthest()) is None:
            raise Refused("no candidate has all that the others have, so choose one with --from", "undecided")
        return best

    def is_lossless(self, candidate: Candidate) -> bool:
        """Whether no write can have been confirmed that it lacks.

        All the nodes show that, if each knows the last that it saw. So do most members together with most nodes.
        """
        seen = [each for each in self.witnesses.values() if each.ledger and each.is_settled_by(candidate.view)]
        nodes = len(self.witnesses.keys() | self.unreachable_nodes.keys())
        by_members = any(other.is_quorate and self.descends_from_all(other) for other in self.candidates)
        is_shown = sum(each.is_final for each in seen) == nodes or (by_members and 2 * len(seen) > nodes)
        return is_shown and self.descends_from_all(candidate)

    def given_up(self, candidate: Candidate) -> list[str]:
        """In words."""
        view, losses = candidate.view, list[str]()
        others = (other for other in self.candidates if not other.is_snapshot)
        ends = _ends(other for other in others if candidate.is_snapshot or not other.seen.is_settled_by(view))
        losses += (loss for end in ends for loss in _lacking(view, end.view))
        for node, seen in self.witnesses.items():
            if seen.ledger and not any(seen.is_settled_by(other.view) for other in self.candidates):
                losses.append(f"the last writes that node {node} saw, which no candidate has")
        at_hand = self.blobs.union(*(superseded(view, later.view, self.blobs) for later in self.later_than(candidate)))
        if absent := sum(blob not in at_hand for blob in _needed_blobs(view)) * (not candidate.is_snapshot):
            losses.append(f"{absent} of its own files, which are on no node that answered")
        return list(dict.fromkeys(losses))

    def pruning(self, view: View) -> Pruning:
        """What the histories that were left have, and the ledger with this view lacks."""
        left = (each for each in self.candidates if each.name.startswith(("ledger:", "note:")))
        ends = _ends(each for each in left if not each.seen.is_in(view))
        losses = [f"{end.name} has {loss}" for end in ends for loss in _lacking(view, end.view)]
        found = sorted([*(encode(end.seen) for end in ends), *map(encode, self.unreadable)])
        return Pruning([*losses, *self.unreadable], digest(b"".join(found))[-2 * ID_DIGITS :])


def _ends(candidates: Iterable[Candidate]) -> list[Candidate]:
    """The furthest of each history."""
    ends: list[Candidate] = []
    for other in candidates:
        if not any(other.seen.is_in(end.view) for end in ends):
            ends = [*(end for end in ends if not end.seen.is_in(other.view)), other]
    return ends


def _needed_blobs(view: View) -> Iterator[str]:
    for model in view.models.values():
        yield from (str(model.blob(receipt.upload)) for receipt in model.counted)
        for blob, copies in view.blobs.items():
            if blob.model_id == model.round.model_id and copies.kind == "version" and blob.round in model.versions:
                yield str(blob)


def _lacking(view: View, other: View) -> Iterator[str]:
    for name, theirs in other.models.items():
        own = view.models.get(name)
        if own is None or own.round.model_id != theirs.round.model_id:
            yield f"model {name}"
        else:
            yield from _lacking_of_model(own, theirs)
    known = set(map(identity, view.log.values()))
    first = next(iter(view.log.values()), None)
    since = first.time if first and first.number > 1 else -math.inf  # Earlier lines have left its ledger.
    lines = [line for line in other.log.values() if identity(line) not in known and line.time >= since]
    unseen = min((line.number for line in other.log.values()), default=0) - 1 - view.trail.lines
    named = [line for line in lines if line.action not in UNNAMED][:MOST_ACTIONS]
    yield from (f"the admin's {line.action} ({line.detail[:200]})" for line in named)
    if others := len(lines) - len(named) + max(0, unseen) * bool(view.trail.lines):
        yield f"{others:,}{' more' * bool(named)} of the admin's actions"


def _lacking_of_model(own: Model, theirs: Model) -> Iterator[str]:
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
    if sites := [receipt.site for receipt in theirs.accepted if own.receipt(receipt.site) != receipt]:
        yield f"the uploads of {listed(sites, MOST_NAMED)} to round {theirs.round.number} of {own.name}"
