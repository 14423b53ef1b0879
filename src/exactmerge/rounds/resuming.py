"""What a node puts back when an operator accepts a ledger that was restored from an older copy.

The node remembers each model as a backup would list it. A ledger at one of the recent versions is taken as it is. An
older one lists versions that the disks have let go, so its model resumes from the newest version that the node saw.
So does one from a history that was given up, by a restore or an earlier acceptance, once the disks have let that go.
An operator may try several copies in turn, so a note keeps what an accepted ledger lacks until its model moves on.
The node's disk keeps that model's files for as long. Once the model has a newer history, what was kept is a rival to
it, and mends only a ledger of its own.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec.structs import asdict, replace

from exactmerge.errors import Unavailable
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin, backup, retention, starts, stretches, tokens
from exactmerge.rounds.backup import Backup, SavedModel
from exactmerge.rounds.descent import builds_on
from exactmerge.rounds.facts import Copies, Enrolment, Entry, Reach, Round, blob_prefix
from exactmerge.rounds.going_back import ACCEPTANCE, ACTIONS
from exactmerge.rounds.history import Point
from exactmerge.rounds.ledger import Delete, Guard, NotWritten, Put, Transaction
from exactmerge.rounds.starts import Runs
from exactmerge.rounds.tokens import Trace
from exactmerge.rounds.view import Model, View
from exactmerge.rounds.witness import Witness

TRACES_OF_DELETED = 20_000  # A restore in place begins with a deletion, so the newest stay.
GUARDED_VERSIONS = 100  # in one transaction, to stay within etcd's limit
NO_VERSION = -1  # in `Round.resumed_from`, for a copy whose history was given up; in a `Moment`, for a model with none

Rule = Callable[[View], Transaction | None]


class Ended(NamedTuple):
    """A token that was revoked or rotated."""

    model_id: str
    site: str
    token_hash: str


class Home(NamedTuple):
    """Where a model was seen. Once restored it has the same id, and other versions by the same numbers."""

    cluster: str | None
    deletions: int

    @classmethod
    def of(cls, view: View, model_id: str) -> "Home":
        return cls(view.cluster.id if view.cluster else None, view.deletions.get(model_id, 0))


class Moment(NamedTuple):
    """A model's newest version, and the ledger's revision."""

    version: int
    revision: int


class Rival(NamedTuple):
    """A model as it was in another history than the one that the node has seen since."""

    saved: SavedModel
    home: Home


class Note(Backup, frozen=True):
    left: tuple[SavedModel, ...] = ()  # as they were before a ledger was accepted that lacks them or their versions
    ended: tuple[tuple[Ended, bool], ...] = ()  # each with whether its site may have used a token
    traces: tuple[Trace, ...] = ()  # of tokens that a deletion or an older ledger took away
    homes: dict[str, Home] = {}  # noqa: RUF012 - of the furthest, by id; msgspec copies the default
    marks: dict[str, bytes] = {}  # noqa: RUF012 - by key; see tokens.py
    starts: dict[str, int] = {}  # noqa: RUF012 - each node's highest incarnation, in any ledger
    runs: Runs = {}  # noqa: RUF012
    found_at: dict[str, Moment] = {}  # noqa: RUF012 - by id, in the ledger of another cluster than their home
    rivals: tuple[Rival, ...] = ()

    @property
    def furthest(self) -> list[SavedModel]:
        return list({saved.round.model_id: saved for saved in (*self.models, *self.left)}.values())

    @property
    def spared(self) -> frozenset[str]:
        """The ids of the models of which no file is deleted."""
        return frozenset(saved.round.model_id for saved in (*self.left, *(rival.saved for rival in self.rivals)))


def completed(noted: Note, witness: Witness) -> Note:
    """A note from before 0.6.0 does not say where its models were, but the witness beside it does."""
    ids = (saved.round.model_id for saved in noted.models)
    homes = {model_id: Home(witness.cluster, witness.deletions.get(model_id, 0)) for model_id in ids}
    return replace(noted, homes=homes | noted.homes)


def _accepted_at(view: View, name: str) -> Moment | None:
    """If the last that put the model anywhere was an acceptance."""
    for key, line in reversed(view.log.items()):  # They are in the order of their revisions.
        if line.action in ACTIONS and (versions := backup.went_back_to([line], name)):
            return Moment(versions[0], view.revision_of(f"log/{key}")) if line.action == ACCEPTANCE else None
    return None


def _has_moved_on(view: View, model: Model, at: Moment) -> bool:
    """One version does not count by itself, since a copy may have had all the uploads for it."""
    if model.version != at.version + 1:
        return model.version != at.version
    sites = (site for site, entry in model.entries.items() if entry.round > at.version)
    return any(view.revision_of(f"entry/{model.name}/{site}") > at.revision for site in sites)


def _found_at(view: View, before: Note) -> dict[str, Moment]:
    """No node logs the acceptance of another cluster's ledger, so each notes where it found the models."""
    now = {model.round.model_id: Moment(model.version, view.revision) for model in view.models.values()}
    homes = (*before.homes.items(), *((saved.round.model_id, home) for saved, home in before.rivals))
    strange = (model_id for model_id, home in homes if home.cluster != Home.of(view, model_id).cluster)
    now |= before.found_at
    return {model_id: now.get(model_id, Moment(NO_VERSION, view.revision)) for model_id in strange}


def _manifests(model: Model | SavedModel) -> dict[int, str]:
    return {number: version.manifest for number, version in model.versions.items()}


def _is_elsewhere(view: View, saved: SavedModel, was: Home) -> bool:
    return was.cluster not in (None, Home.of(view, saved.round.model_id).cluster)


def _is_left_behind(view: View, saved: SavedModel, was: Home, found: Mapping[str, Moment]) -> bool:
    """Whether the ledger lacks the model, or lacks versions of it and has not moved on since it was accepted."""
    model, model_id = view.models.get(saved.name), saved.round.model_id
    found_at = found[model_id] if _is_elsewhere(view, saved, was) else None
    if model is None or model.round.model_id != model_id:
        return model_id not in view.deletions or (found_at is not None and found_at.version == NO_VERSION)
    if model.version < 0:
        return found_at is not None or Home.of(view, model_id).deletions <= was.deletions
    if found_at is None and builds_on(saved, model.version, _manifests(model), model.round.forks):
        return False
    at = found_at or _accepted_at(view, saved.name)
    return at is not None and not _has_moved_on(view, model, at)


def _is_ahead(view: View, saved: SavedModel, was: Home) -> bool:
    """Of one that is left behind: whether the ledger has published nothing that came after it."""
    model = view.models.get(saved.name)
    if model is None or model.round.model_id != saved.round.model_id or model.version < 0:
        return True
    at = _accepted_at(view, saved.name)
    if _is_elsewhere(view, saved, was) or at is None or at.version != model.version:
        return False
    own, others = set(saved.round.forks), set(model.round.forks)
    return saved.version > model.version if own == others else not own < others


def _sides_with(view: View, rival: Rival, other: Rival) -> bool:
    """Whether the ledger is from the rival's history, and from after the other one parted from that."""
    saved, model = rival.saved, view.models.get(rival.saved.name)
    if _is_elsewhere(view, *rival) or _is_elsewhere(view, *other):
        return not _is_elsewhere(view, *rival)
    if model is None or model.round.model_id != saved.round.model_id:
        return False
    shared, others = _manifests(model).items() & _manifests(saved).items(), _manifests(other.saved)
    if any(number > other.saved.version or others.get(number, own) != own for number, own in shared):
        return True
    return not set(model.round.forks).intersection(saved.round.forks) <= set(other.saved.round.forks)


def _facing(view: View, noted: Note) -> Note:
    """With each rival that the ledger sides with as the furthest, and the furthest as a rival."""
    chosen = {saved.round.model_id: Rival(saved, noted.homes[saved.round.model_id]) for saved in noted.furthest}
    left, rivals = {saved.round.model_id: saved for saved in noted.left}, []
    for rival in noted.rivals:
        model_id = rival.saved.round.model_id
        if model_id in chosen and _sides_with(view, rival, chosen[model_id]):
            rivals.append(chosen[model_id])
            chosen[model_id], left[model_id] = rival, rival.saved
        else:
            rivals.append(rival)
    homes = {model_id: each.home for model_id, each in chosen.items()}
    return replace(noted, left=tuple(left.values()), rivals=tuple(rivals), homes=homes)


def _valid(model_id: str, sites: Mapping[str, Enrolment]) -> dict[Ended, Enrolment]:
    return {Ended(model_id, site, item.token_hash): item for site, item in sites.items() if item.token_hash}


def _valid_in(models: Iterable[Model | SavedModel]) -> dict[Ended, Enrolment]:
    return {token: item for model in models for token, item in _valid(model.round.model_id, model.sites).items()}


def _mark(token: Ended) -> Put:
    return tokens.ended(token.model_id, token.token_hash)


def _absent(before: Note, valid: Collection[Ended]) -> list[Trace]:
    """Tokens that were once valid, and are not in the ledger, oldest first. Another copy may have them."""
    left = ((token, was) for token, was in _valid_in(before.models).items() if token not in valid)
    traces = dict.fromkeys((*before.traces, *(Trace.of(token.model_id, token.site, was) for token, was in left)))
    present = set(map(_mark, valid)) if traces else ()
    return [trace for trace in traces if tokens.ended(trace.model_id, trace.token) not in present]


def _ended(view: View, before: Note, valid: Collection[Ended]) -> dict[Ended, bool]:
    """A token that the ledger has as valid is left out: a restore, or the admin, has brought it back."""
    ended = dict(before.ended)
    for model in view.models.values():
        for site, enrolment in model.sites.items():
            for token_hash in enrolment.ended:
                ended[Ended(model.round.model_id, site, token_hash)] = not enrolment.unused
    return {token: was_used for token, was_used in ended.items() if token not in valid}


def _with_tokens(noted: Note, view: View, before: Note) -> Note:
    """Of a deleted model, only digests stay."""
    valid = _valid_in(view.models.values())
    ended, absent = _ended(view, before, valid), _absent(before, valid)
    due = [tokens.ended(trace.model_id, trace.token) for trace in absent if trace.is_replaced(view)]
    due += [_mark(token) for token in ended if token.model_id in view.gone]
    marks = before.marks | tokens.marks(view) | {mark.key: mark.value for mark in due}
    unmarked = [trace for trace in absent if tokens.ended(trace.model_id, trace.token).key not in marks]
    oldest = set([trace for trace in unmarked if trace.model_id in view.gone][:-TRACES_OF_DELETED])
    return replace(
        noted,
        ended=tuple((token, was_used) for token, was_used in ended.items() if token.model_id not in view.gone),
        traces=tuple(trace for trace in unmarked if trace not in oldest),
        marks=marks,
    )


def note(view: View, now: float, before: Note | None = None) -> Note:
    """What to remember."""
    whole, before = backup.snapshot(view, now), _facing(view, before or Note(0.0, [], []))
    found_at = _found_at(view, before)
    known = (Rival(saved, before.homes[saved.round.model_id]) for saved in before.furthest)
    behind = [each for each in known if _is_left_behind(view, *each, found_at)]
    left = tuple(each.saved for each in behind if _is_ahead(view, *each))
    rivals = [rival for rival in before.rivals if _is_left_behind(view, *rival, found_at)]
    rivals += [each for each in behind if not _is_ahead(view, *each)]
    homes = {saved.round.model_id: Home.of(view, saved.round.model_id) for saved in whole.models}
    homes |= {saved.round.model_id: before.homes[saved.round.model_id] for saved in left}
    # Also those that this ledger lacks, since the next copy to be tried may have them.
    acceptances = dict.fromkeys(line for line in (*before.log, *whole.log) if line.action == ACCEPTANCE)
    noted = Note(
        **asdict(replace(whole, log=list(acceptances))),
        left=left,
        homes=homes,
        starts=before.starts | {node: max(view.incarnation(node), before.starts.get(node, 0)) for node in view.members},
        runs=starts.runs(view, before.runs),
        found_at=found_at,
        rivals=tuple(rivals),
    )
    return _with_tokens(noted, view, before)


def first_note(view: View, now: float, before: Note | None) -> Note:
    """Of a ledger that has just been accepted and mended."""
    return note(view, now, before and replace(before, found_at={}))


def _to_end(noted: Note, view: View) -> dict[Ended, bool]:
    """With those that the note knows only by their marks, unless it saw them brought back."""
    marked = (token for token in _valid_in(view.models.values()) if _mark(token).key in noted.marks)
    brought_back = _valid_in(noted.models)
    return {token: True for token in marked if token not in brought_back} | dict(noted.ended)


def steps(noted: Note, view: View, now: float) -> Iterator[Rule]:
    """In order, for the ledger of this view. Each may be repeated, and by several nodes at once.

    After `Unavailable`, begin again with the first.
    """
    noted = _facing(view, noted)
    yield from (
        partial(_end_token, token=token, was_used=used, now=now) for token, used in _to_end(noted, view).items()
    )
    yield from list(tokens.liftings(view, noted.marks))
    marks = {_mark(token) for token, _ in noted.ended} | {Put(*mark) for mark in noted.marks.items()}
    yield from (partial(_put_back, marks=some) for some in backup.batches(sorted(marks, key=lambda mark: mark.key)))
    for seen in noted.furthest:
        yield from _Mending(seen, noted, frozenset(noted.log), now).steps(view)


def _put_back(view: View, marks: Sequence[Put]) -> Transaction | None:
    return backup.put_new(view, [mark for mark in marks if tokens.is_lost(view, mark)])


def _end_token(view: View, token: Ended, was_used: bool, now: float) -> Transaction | None:
    for model in view.models.values():
        enrolment = model.sites.get(token.site) if model.round.model_id == token.model_id else None
        if model.version >= 0 and enrolment and enrolment.token_hash == token.token_hash:
            return admin.end_token_again(view, model.name, token.site, now, was_used)
    return None


def _unlisting(view: View, model: Model, deletes: Sequence[Delete]) -> Transaction:
    """A node with a newer note may have just listed these, and be about to resume the model from them.

    Its guards cannot see a deletion, so the policy, which they do watch, is written again.
    """
    key = f"policy/{model.name}"
    guards = (view.unchanged(f"model/{model.name}"), view.unchanged(key))
    return Transaction(guards, (*deletes, Put(key, encode(model.policy))))


@dataclass(frozen=True)
class _Mending:
    seen: SavedModel
    noted: Note
    known: frozenset[Action]  # earlier acceptances
    now: float

    def steps(self, view: View) -> Iterator[Rule]:
        seen = self.seen
        yield from (partial(self._end_older_token, site=site) for site in seen.sites)
        yield self._undelete
        # Listed first, since a node deletes any blob of a past round that the ledger does not list.
        yield from (partial(self._list, facts=facts) for facts in backup.batches(self._kept_facts()))
        yield self._decide
        yield from (partial(self._correct, facts=facts) for facts in backup.batches(self._kept_facts()))
        yield from (partial(self._clear, keys=keys) for keys in backup.batches(self._unknown_keys(view)))
        yield from (partial(self._recall, sites=sites) for sites in backup.batches(list(seen.entries)))
        yield from (partial(self._forget, number=number) for number in range(seen.version + 1))
        # The note may be from just before the last uploads expired.
        expired = range(1, max(seen.uploads_from, seen.round.number - seen.policy.keep_uploads))
        yield from (partial(self._forget_uploads, numbers=numbers) for numbers in backup.batches(expired))
        yield self._count_deletions

    def _model(self, view: View) -> Model | None:
        """None also if it was restored after this node saw it, here or on another cluster."""
        model, model_id = view.models.get(self.seen.name), self.seen.round.model_id
        was, home = self.noted.homes[model_id], Home.of(view, model_id)
        if was.cluster not in (None, home.cluster) or was.deletions < home.deletions:
            return None
        return model if model and model.round.model_id == model_id and model.version >= 0 else None

    def _is_decision(self, line: Action) -> bool:
        return (
            line.action == ACCEPTANCE and line not in self.known and bool(backup.went_back_to([line], self.seen.name))
        )

    def _decided(self, view: View) -> list[int]:
        """The versions that other nodes have taken the model on from."""
        return backup.went_back_to(filter(self._is_decision, view.log.values()), self.seen.name)

    def _untouched(self, view: View) -> Model | None:
        """A node that comes late must not undo the rounds that the others have run since."""
        model = self._model(view)
        if model is None or model.version > max(self._decided(view), default=model.version):
            return None
        if self._has_new_fork(view, model):
            return None
        if model.version >= self.seen.version and not self._is_given_up(view, model):
            return model
        if self._has_new_upload(view, model):
            return None
        return None if self._has_other_upload(model) and not self._was_put_back(view, model) else model

    def _is_given_up(self, view: View, model: Model) -> bool:
        """Whether the model was put back after the ledger's copy was made, and the copy's version is gone since.

        A restore begins with a deletion of all files. After an acceptance, a version goes once its number is made anew.
        """
        if self._is_from_older_history(view, model):
            return True
        if model.version <= self.seen.version:
            return self._was_made_anew(view, model, model.version)
        is_gone = self._lacks_deletion(view) and set(self._decided(view)) <= {model.version}
        return is_gone and not self._is_served(view, model)

    def _is_from_older_history(self, view: View, model: Model) -> bool:
        """Whether a node that was away while the model was put back has resumed it."""
        if model.round.resumed_from is None or not self._decided(view):
            return False
        if model.version in backup.went_back_to(self.known.intersection(view.log.values()), model.name):
            return False  # It was resumed before the copy was made.
        return self._lacks_deletion(view) or set(model.round.forks) < set(self.seen.round.forks)

    def _was_made_anew(self, view: View, model: Model, number: int) -> bool:
        """Of a number that the note has come to. The ledger's version is then gone, unless other nodes have it."""
        if (kept := self.seen.versions.get(number)) and kept.manifest == model.versions[number].manifest:
            return False
        return self._was_put_back(view, model)

    def _was_put_back(self, view: View, model: Model) -> bool:
        """After the ledger's copy was made, and on the disks too."""
        return (self._lacks_deletion(view) or bool(self._lost_acceptances(view))) and not self._is_served(view, model)

    def _lacks_deletion(self, view: View) -> bool:
        model_id = self.seen.round.model_id
        return self.noted.homes[model_id].deletions > Home.of(view, model_id).deletions

    def _lost_acceptances(self, view: View) -> list[int]:
        return backup.went_back_to(self.known.difference(view.log.values()), self.seen.name)

    def _started_since(self, view: View) -> set[str]:
        is_unknown = partial(starts.is_unknown, highest=self.noted.starts, noted=self.noted.runs)
        return {node for node in view.members if is_unknown(node, starts.last(view, node))}

    def _is_served(self, view: View, model: Model) -> bool:
        """Whether nodes that were away, or were put back too, have found the ledger's newest version on their disks."""
        nodes, prefix = self._started_since(view), blob_prefix(model.round.model_id, model.version, "version")
        blobs = (blob for blob, copies in view.blobs.items() if blob.key(copies.kind).startswith(prefix))
        is_held = bool(nodes) and all(nodes.intersection(view.live_holders(blob)) for blob in blobs)
        return is_held and not self._is_from_older_history(view, model)

    def _has_new_fork(self, view: View, model: Model) -> bool:
        """Whether another node has resumed the model in a history that began after this note's was given up."""
        if model.round.resumed_from is None or not self._decided(view) or self._lacks_deletion(view):
            return False
        times = {line.time for line in self.known}
        return any(fork not in self.seen.round.forks and fork[1] not in times for fork in model.round.forks)

    def _has_new_upload(self, view: View, model: Model) -> bool:
        """One from after the recovery: it came after an acceptance, or the history in the note cannot have had it.

        That history has no start of a node that the note rules out, and so nothing that followed one.
        """
        is_unknown = partial(starts.is_unknown, highest=self.noted.starts, noted=self.noted.runs)
        takers = {taker for entry in model.entries.values() for taker in entry.taken_by.items()}
        if any(is_unknown(*taker) for taker in takers) or any(map(self._is_from_strangers, model.entries.values())):
            return True
        lines = [view.revision_of(f"log/{name}") for name, line in view.log.items() if self._is_decision(line)]
        since = min([*lines, *map(view.incarnation, self._started_since(view))], default=view.revision)
        # An acceptance itself writes the entries of past rounds.
        sites = [receipt.site for receipt in model.accepted] if lines else model.entries
        return any(view.revision_of(f"entry/{model.name}/{site}") > since for site in sites)

    def _has_other_upload(self, model: Model) -> bool:
        """That one is new too, unless the model was put back after the ledger's copy was made."""
        noted = self.seen.entries
        return not all(
            site in noted and (entry.round < noted[site].round or entry.upload == noted[site].upload)
            for site, entry in model.entries.items()
        )

    def _is_from_strangers(self, entry: Entry) -> bool:
        """The note can rule out no start from before it saw that node, but it knows the stretches of its history."""
        noted = (start in run for node, start in entry.taken_by.items() for run in self.noted.runs.get(node, ()))
        if not entry.taken_by or any(noted):
            return False
        return stretches.has_reached(self.seen.round, Reach(entry.round, 1, entry.stretch)) is False

    def _copy_version(self, view: View, model: Model) -> int:
        """Where the model was in the ledger's copy, though a node with an older note may have resumed it since."""
        if self._is_given_up(view, model):
            return NO_VERSION
        resumed_from = model.round.resumed_from
        return model.version if resumed_from is None or not self._decided(view) else resumed_from

    def _is_stranded(self, view: View, model: Model) -> bool:
        if self._is_given_up(view, model):
            return True
        needed = {*range(self._copy_version(view, model), self.seen.version + 1), model.round.restores} - {None}
        return model.version < self.seen.version and not needed <= self.seen.versions.keys()

    def _end_older_token(self, view: View, site: str) -> Transaction | None:
        """Releases before 0.6.0 did not list ended tokens, so one that they wrote is compared with the note.

        Never the reverse: a node that was away remembers tokens that have ended since.
        """
        model, name = self._model(view), self.seen.name
        newest = min(self.seen.revision, view.revision_of("cluster"))  # That key is written as the format is raised.
        if not model or site not in model.sites or view.revision_of(f"site/{name}/{site}") > newest:
            return None
        if model.sites[site].token_hash in (None, self.seen.sites[site].token_hash):
            return None
        return admin.end_token_again(view, name, site, self.now, was_used=not self.seen.sites[site].unused)

    def _undelete(self, view: View) -> Transaction | None:
        """For a copy from between a deletion and a restore. The files of a deleted model would go at once."""
        model_id = self.seen.round.model_id
        was, home, key = self.noted.homes[model_id], Home.of(view, model_id), f"deleted/{model_id}"
        if model_id not in view.gone or was.cluster != home.cluster or was.deletions < home.deletions:
            return None
        return Transaction((view.unchanged(key), view.unchanged(f"model/{self.seen.name}")), (Delete(key),))

    def _kept_facts(self) -> list[Put]:
        """Blobs are listed with no holder. Each node that has one on its disk then checks it and says so."""
        seen, blobs = self.seen, (blob for blob in self.seen.blobs if blob.kind == "version")
        return [
            *(Put(seen.id_of(blob).key(blob.kind), encode(Copies(blob.kind, blob.size, ()))) for blob in blobs),
            *(Put(f"version/{seen.name}/{number}", encode(version)) for number, version in seen.versions.items()),
            *(Put(f"pin/{seen.name}/{number}", b"1") for number in seen.pins),
            *(Put(f"means/{seen.name}/{item.round}", encode(item)) for item in seen.metrics),
        ]

    def _list(self, view: View, facts: Sequence[Put]) -> Transaction | None:
        if not (model := self._untouched(view)) or not self._is_stranded(view, model):
            return None
        return backup.put_new(view, [fact for fact in facts if fact.key not in view.raw], f"model/{model.name}")

    def _decide(self, view: View) -> Transaction | None:
        """Its line in the log also tells a backup whether the versions after this one were made anew.

        A node whose note is not ahead writes it too, so that one which comes late can tell what has happened since.
        """
        model, was = self._untouched(view), self.seen.round
        if model is None:
            return None
        key, version, writes = f"model/{model.name}", model.version, list[Put | Delete]()
        guards: list[Guard] = [view.unchanged(key)]
        if self._is_stranded(view, model):
            if any(fact.key not in view.raw for fact in self._kept_facts()):
                raise Unavailable(f"another node has changed the versions of model {model.name} meanwhile", "busy")
            following = Round(was.model_id, was.layout, was.version_bytes, was.number, True, self.now)
            following = replace(following, precedent=was.precedent, exposed=was.exposed, forks=was.forks)
            following = replace(following, dropped_earlier=was.dropped_earlier, discarded=was.discarded)
            following = replace(following, resumed_from=self._copy_version(view, model), eras=was.eras)
            following = replace(following, reached=stretches.before_changes(was), asks_for_proof=was.asks_for_proof)
            version = self.seen.version
            guards += [NotWritten(f"entry/{model.name}/", view.revision), view.unchanged(f"policy/{model.name}")]
            # Nodes that serve a higher number would let these go as expired.
            oldest = sorted(self.seen.versions, key=lambda number: (number in self.seen.pins, number))[
                :GUARDED_VERSIONS
            ]
            guards += [view.unchanged(f"version/{model.name}/{number}") for number in oldest]
            policy = replace(  # Or the resumed versions would expire before an admin could raise it again.
                model.policy,
                keep_versions=max(model.policy.keep_versions, self.seen.policy.keep_versions),
                keep_uploads=max(model.policy.keep_uploads, self.seen.policy.keep_uploads),
            )
            writes += [
                Put(key, encode(following)),
                Put(f"policy/{model.name}", encode(policy)),
                Put(f"history/{model.name}", encode(self._figures(view))),
                Delete(f"held/{model.name}"),
                Delete(f"result/{model.name}/", prefix=True),
                *self._deletions(view),
            ]
            if following.resumed_from == NO_VERSION:
                writes += self._displacing(view)
        elif self._decided(view):
            return None
        elif model.round.open:  # Overdue, it would make a version anew at once.
            writes.append(Put(key, encode(replace(model.round, opened_at=self.now))))
        transaction = Transaction(tuple(guards), tuple(writes))
        return admin.logged(transaction, self.now, ACCEPTANCE, backup.at_version(model.name, version))

    def _displacing(self, view: View) -> list[Put | Delete]:
        """What must go with a history that was given up before a round can open. The rest follows in batches."""
        seen, model_id = self.seen, self.seen.round.model_id
        return [
            Put(f"version/{seen.name}/{seen.version}", encode(seen.versions[seen.version])),
            Delete(f"entry/{seen.name}/", prefix=True),
            Delete(blob_prefix(model_id, seen.round.number), prefix=True),
        ]

    def _deletions(self, view: View) -> list[Put]:
        """Their count tells another copy, or a note, from before the restore."""
        model_id = self.seen.round.model_id
        count = Put(f"deleted/{model_id}", encode(self.noted.homes[model_id].deletions))
        return [count] if self._lacks_deletion(view) else []

    def _count_deletions(self, view: View) -> Transaction | None:
        return backup.put_new(view, self._deletions(view), f"model/{self.seen.name}") if self._untouched(view) else None

    def _figures(self, view: View) -> list[Point]:
        """Those before an acceptance may be another history's, and a backup can tell that only by its line."""
        since = max(self._lost_acceptances(view), default=0)
        return [point for point in self.seen.history if point.version >= since]

    def _resumed(self, view: View) -> Model | None:
        """The model, if it has resumed at this note's version."""
        model, version = self._model(view), self.seen.version
        if not model or model.version != version or model.round.resumed_from is None:
            return None
        return model if model.versions[version].manifest == self.seen.versions[version].manifest else None

    def _correct(self, view: View, facts: Sequence[Put]) -> Transaction | None:
        """A copy from another history has other versions, and other means, by the same numbers."""
        if not (model := self._resumed(view)):
            return None
        numbered = [fact for fact in facts if fact.key.startswith(("version/", "means/")) and fact.key in view.raw]
        return backup.put_new(view, numbered, f"model/{model.name}")

    def _unknown_keys(self, view: View) -> list[str]:
        """Of what the ledger lists and the note does not, such as a merge that was under way."""
        seen, model = self.seen, self._model(view)
        if model is None:
            return []
        own, means = set(map(seen.id_of, seen.blobs)), {item.round for item in seen.metrics}
        blobs = (blob for blob in view.blobs if blob.model_id == seen.round.model_id and blob not in own)
        numbers = sorted(model.versions.keys() - seen.versions.keys())
        return [
            *(f"{table}/{seen.name}/{number}" for number in numbers for table in ("pin", "version")),
            *(f"means/{seen.name}/{number}" for number in sorted(model.means.keys() - means)),
            *(blob.key(view.blobs[blob].kind) for blob in blobs if blob.round != seen.round.number),
        ]

    def _clear(self, view: View, keys: Sequence[str]) -> Transaction | None:
        deletes = tuple(Delete(key) for key in keys if key in view.raw)
        model = self._resumed(view)
        return _unlisting(view, model, deletes) if model and deletes else None

    def _recall(self, view: View, sites: Sequence[str]) -> Transaction | None:
        """The receipts for versions that were resumed, so that no site is told that its upload did not count."""
        if not (model := self._untouched(view)):
            return None
        entries = {site: self.seen.entries[site] for site in sites if site in model.sites}
        facts = [
            Put(f"entry/{model.name}/{site}", encode(entry))
            for site, entry in entries.items()
            if (model.entries[site].round if site in model.entries else 0)
            < entry.round
            <= min(model.version, self.seen.version)
        ]
        return backup.put_new(view, facts, f"model/{model.name}")

    def _forget(self, view: View, number: int) -> Transaction | None:
        """A version that the old ledger lists, and the disks have let go."""
        model = self._model(view)
        if not model or number not in model.versions or number >= model.version:
            return None
        if number in self.seen.versions and not self._was_made_anew(view, model, number):
            return None
        keys = (f"version/{model.name}/{number}", f"pin/{model.name}/{number}")
        blobs = Delete(blob_prefix(model.round.model_id, number, "version"), prefix=True)
        return _unlisting(view, model, (*map(Delete, keys), blobs)) if self._untouched(view) else None

    def _forget_uploads(self, view: View, numbers: Sequence[int]) -> Transaction | None:
        """Likewise. Those of the ledger's own open round stay listed, so that their sites are asked for them again."""
        if not (model := self._model(view)):
            return None
        listed = sorted(retention.rounds_with_uploads(view, model).intersection(numbers))
        prefixes = [blob_prefix(model.round.model_id, number, "upload") for number in listed if number <= model.version]
        if not prefixes or not self._untouched(view):
            return None
        deletes = tuple(Delete(prefix, prefix=True) for prefix in prefixes)
        return Transaction((view.unchanged(f"model/{model.name}"),), deletes)
