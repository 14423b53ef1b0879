"""What a backup holds, and the rules for putting it back.

A restore begins by creating the model as unfinished, under its old id. So its blobs are copied and never swept while
no site can use it. The write that ends the restore moves the model to its old round, as a publish would.

No stored snapshot has a fold under way, since that needs uploads which a backup may not read. A fold only works out
what its version had fixed, so it is added to the snapshot once it has ended, and the snapshot still holds one moment.
"""

from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from functools import partial
from typing import ClassVar, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.api import Action, Digest, Policy
from exactmerge.formats.chain import RESTORED, identity, lost
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.names import check_name
from exactmerge.formats.pack import digest
from exactmerge.formats.people import ROOT, AdminStatus
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds import admin, folding, participation, rules
from exactmerge.rounds.archive import going_back, safeguards
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import erasure, expiry, identities, people, tokens, withdrawal
from exactmerge.rounds.reports import history
from exactmerge.rounds.reports.history import Point
from exactmerge.rounds.review import returning
from exactmerge.rounds.state import audit_log, books, key_of, receipts
from exactmerge.rounds.state.facts import (
    LOG_ID,
    Asked,
    BlobId,
    BlobKind,
    Cluster,
    Enrolment,
    Entry,
    Placed,
    Ranking,
    Round,
    Version,
    Volume,
)
from exactmerge.rounds.state.fencing import Decide
from exactmerge.rounds.state.lasting import PREFIXES, Lasting
from exactmerge.rounds.state.ledger import Is, NotWritten, Put, Transaction, joined
from exactmerge.rounds.state.lineage import Lineage, Position, forked
from exactmerge.rounds.state.view import Model, Roster, View
from exactmerge.rounds.state.write_batches import cut, write_bytes

Withheld = Literal["role", "sealed"]

STORED = "backed_up"  # the key of the time of the newest snapshot that a backup is known to hold
LAST_SNAPSHOTS = "last_snapshots"  # the id of the last one that was stored in each place
PLACES = 100  # of which the ledger keeps that
FIRST_WITH_RECORDS = 8  # of the formats: the first in which each site has an Identity
PAST_LIVES = 4  # of a model, that the ledger keeps. A snapshot from before those counts as a rival history.


class SavedBlob(Struct, frozen=True, omit_defaults=True):
    round: int
    hash: Digest
    kind: BlobKind
    size: int
    rows: int | None = None  # that count, of a volume of the log. After a recovery it may hold more.


class SavedFold(Struct, frozen=True):
    """How a version's fold stands."""

    version: Version
    blobs: list[SavedBlob]  # all of the version's pieces
    left: int  # shards
    lacks: str  # in words, the inputs that no live node holds


class Life(Struct, frozen=True):
    """How far a model came from its creation, or from a restore, without being deleted."""

    deletions: int  # of the model, before this life
    lineage: Lineage
    unrecorded_until: int = 0  # the last version whose record of who counted was not restored with it
    lost_a_volume: bool = False  # Its snapshot lacked one, so the next life may have another in that one's place.


class SavedModel(Document, Roster, frozen=True):
    NEWEST: ClassVar[int] = Cluster.NEWEST  # A client, too, stores only the fields that it knows.
    name: str
    revision: int  # of the ledger that it was read from
    round: Round
    policy: Policy
    sites: dict[str, Enrolment]
    entries: dict[str, Entry]  # in ledger order, which decides the bytes of the next version
    versions: dict[int, Version]
    pins: list[int]
    history: list[Point]
    blobs: list[SavedBlob]
    lost: list[str]  # sites whose accepted upload had no reachable copy, and will be asked for again
    metrics: tuple[RoundMetrics, ...] = ()
    lives: tuple[Life, ...] = ()  # those that it was restored from, and last its own
    ended: frozenset[str] = frozenset()  # see tokens.py
    locked: bool = False
    withheld: Withheld | None = None  # why it was given no uploads. Their sites are among the `lost`.
    expiry: dict[str, str] = msgspec.field(default_factory=dict)  # up to format 7; see expiry.py
    books: dict[str, str] = {}  # noqa: RUF012 - their facts by key; msgspec copies the default
    asked: Asked = Asked()
    ranking: Ranking = Ranking()
    lasting: dict[str, str] = msgspec.field(default_factory=dict)  # of all its backup's snapshots; only for a restore

    def with_fold(self, fold: SavedFold) -> "SavedModel":
        """Refuses if anything else of the version has changed, as by an erasure or a restore."""
        if replace(self.versions[self.version], unfolded=fold.version.unfolded, fold=fold.version.fold) != fold.version:
            raise Refused(f"version {self.version} of model {self.name} is no longer that one", "not_found")
        if fold.version.unfolded:
            return self
        others = (blob for blob in self.blobs if (blob.round, blob.kind) != (self.version, "version"))
        return replace(self, versions=self.versions | {self.version: fold.version}, blobs=[*others, *fold.blobs])

    @property
    def uploads(self) -> dict[str, Entry]:
        """Of the round under way, in ledger order."""
        return {site: entry for site, entry in self.entries.items() if entry.round == self.round.number}

    @property
    def volumes(self) -> dict[str, Volume]:
        keys = (key for key in self.books if key.startswith("volume/"))
        return {key: decode(self.books[key].encode(), Volume, "a volume in the backup") for key in keys}

    @property
    def lacking_volumes(self) -> dict[str, Volume]:
        listed = {(blob.round, blob.hash) for blob in self.blobs}
        return {key: each for key, each in self.volumes.items() if (each.round, each.hash) not in listed}

    def version_facts(self) -> Iterator[Put]:
        """Its versions, with their figures and pins."""
        yield Put(key_of.history(self.name), encode(self.history))
        yield from (Put(key_of.version(self.name, number), encode(item)) for number, item in self.versions.items())
        yield from (Put(key_of.pin(self.name, number), b"1") for number in self.pins)
        yield from (Put(key_of.means(self.name, item.round), encode(item)) for item in self.metrics)

    def as_strict_as(self, later: "SavedModel") -> "SavedModel":
        return replace(self, policy=safeguards.tightened(self.policy, later.policy))

    def id_of(self, blob: SavedBlob) -> BlobId:
        return BlobId(self.id, blob.round, blob.hash)

    def check(self) -> None:
        check_name(self.name, "model")
        for site in (*self.sites, *self.entries):
            if not site or "/" in site:  # What else a name may hold was settled by the node that enrolled it.
                raise Refused(f"the backup of model {self.name} has a site {quote(site)}, which is no valid name")
        listed = {(blob.round, blob.hash) for blob in self.blobs}
        needed = {
            (0, self.round.layout),
            *((version.moved_to or number, version.blob) for number, version in self.versions.items()),
            *((number, version.fold.blob) for number, version in self.versions.items() if version.fold),
        }
        named = self.id.isascii() and self.id.isalnum()
        named &= all(key.startswith(books.tables_of(self.name)) for key in self.books)
        named &= all(key.rpartition("/")[2].isdecimal() for key in self.volumes)
        if not (named and needed <= listed and {0, self.version} <= self.versions.keys()) or self.is_folding:
            raise Refused(f"the backup of model {self.name} is not complete")


class Backup(Document, frozen=True):
    time: float
    models: list[SavedModel]
    log: list[Action]  # its last lines
    deleted: tuple[str, ...] = ()  # ids of the models that were deleted on purpose
    deleted_models: tuple[SavedModel, ...] = ()  # which the one snapshot of a release before 0.7.0 carried along
    lineage: Lineage = msgspec.field(default_factory=Lineage)  # of the ledger, from 0.7.0
    gaps: tuple[str, ...] = ()  # in words, the versions that could not be read
    admins: tuple[AdminStatus, ...] = ()
    log_volumes: tuple[SavedBlob, ...] = ()  # with the lines before those
    sources: dict[str, Position] = msgspec.field(default_factory=dict)  # of those `deleted` that had been restored
    series: str = ""  # the same in all snapshots of one backup
    last_snapshots: dict[str, str] = msgspec.field(default_factory=dict)  # by `place_key`; only in a cluster's answer
    ended: dict[str, frozenset[str]] = msgspec.field(default_factory=dict)  # in format 7, of the models that it lacks
    lasting: dict[str, str] = msgspec.field(default_factory=dict)  # by their keys; see lasting.py

    @property
    def log_sizes(self) -> dict[BlobId, int]:
        return {BlobId(LOG_ID, blob.round, blob.hash): blob.size for blob in self.log_volumes}

    @property
    def sizes(self) -> dict[BlobId, int]:
        """Of all the blobs that it needs."""
        return sizes_of(self.every_model) | self.log_sizes

    @property
    def every_model(self) -> list[SavedModel]:
        return [*self.models, *self.deleted_models]

    def model(self, model_id: str) -> SavedModel | None:
        return next((model for model in self.every_model if model.id == model_id), None)


def sizes_of(models: Iterable[SavedModel]) -> dict[BlobId, int]:
    return {model.id_of(blob): blob.size for model in models for blob in model.blobs}


def _lasting(facts: Mapping[str, str], models: Sequence[SavedModel]) -> Lasting:
    dates = dict[str, bytes]()
    for model in models:
        dates |= expiry.from_format_7(
            model.round, model.policy, {key: each.encode() for key, each in model.expiry.items()}
        )
    found = Lasting.read(dates | {key: value.encode() for key, value in facts.items()}, models)
    for model in models:
        found.ended.setdefault(model.id, set()).update(model.ended)
    return found


def lasting_of(backup: Backup) -> Lasting:
    found = _lasting(backup.lasting, backup.every_model)
    found.ended |= {model_id: set(marks) for model_id, marks in backup.ended.items()}
    return found


def with_all_that_lasts(models: Sequence[SavedModel], home: Lasting, others: Sequence[Lasting]) -> list[SavedModel]:
    """For a restore: with all that is known of sites, and an id for each of theirs. `home` is of their snapshot."""
    home.restored = frozenset(model.id for model in models)
    known, (*_, ids) = going_back.united([*others, home])
    facts = {key: value.decode() for key, value in known.facts()}

    def sites_of(model: SavedModel) -> dict[str, Enrolment]:
        return {site: replace(each, id=ids.get((model.id, site), each.id)) for site, each in model.sites.items()}

    return [replace(model, sites=sites_of(model), lasting=facts) for model in models]


def with_lives(backup: Backup, name: str) -> Backup:
    """A model that an earlier release has saved gets a history of its own, which only a restore of it descends from."""

    def named(model: SavedModel) -> SavedModel:
        return replace(model, lives=model.lives or (Life(0, Lineage(Position(name, 1), {name: 1})),))

    return replace(
        backup, models=list(map(named, backup.models)), deleted_models=tuple(map(named, backup.deleted_models))
    )


def _lineage(view: View) -> Lineage:
    return Lineage(view.position, dict(view.lineage.ends))


def lives_of(view: View, model: Model) -> tuple[Life, ...]:
    past = view.read(key_of.restored(model.name), tuple[Life, ...]) or ()
    return (*past, Life(view.generation(model).deletions, _lineage(view)))


def _saved(view: View, model: Model, with_uploads: bool) -> SavedModel:
    withheld: Withheld | None = "sealed" if model.seals(model.round.number) else None if with_uploads else "role"
    readable = () if withheld else (model.blob(receipt.upload) for receipt in model.counted)
    uploads = set(filter(view.live_holders, readable))
    lost = [receipt.site for receipt in model.counted if model.blob(receipt.upload) not in uploads]
    # A version that is about to expire could not be copied in time.
    going = [number for number in retention.kept_only_for_the_fold(model) if number <= receipts.last_filed(view, model)]
    versions = {number: version for number, version in model.versions.items() if number not in going}
    left_out = {model.blob(each.blob, model.version) for each in model.folds.values()}
    left_out.update(map(model.version_blob, going))
    # Results of the round under way are left out, since they are recomputed from its uploads.
    blobs = [
        SavedBlob(blob.round, blob.hash, copies.kind, copies.size)
        for blob, copies in view.blobs_of(model).items()
        if blob in uploads or copies.kind == "records" or (copies.kind == "version" and blob.round in versions)
        if blob not in left_out
    ]
    order = sorted(model.entries, key=lambda site: (view.revision_of(key_of.entry(model.name, site)), site))
    # A site that was asked to score the held version may fetch it after the backup.
    may_be_shown = any(ask.version == model.round.number for ask in model.asked.requests.values())
    return SavedModel(
        format=SavedModel.NEWEST,
        name=model.name,
        revision=view.revision,
        round=model.round,
        policy=model.policy,
        # A valid token may be used after the backup, and a restore cannot tell.
        sites={site: replace(item, unused=False) if item.token_hash else item for site, item in model.sites.items()},
        entries={site: model.entries[site] for site in order},
        versions=versions,
        pins=sorted(model.pins),
        history=list(history.points(view, model.name).values()),
        blobs=blobs,
        lost=lost,
        withheld=withheld,
        metrics=tuple(item for _, item in sorted(model.means.items())),
        lives=lives_of(view, model),
        ended=tokens.all_ended(view, model.id),
        locked=model.id in view.locked,
        books=books.saved(view, model.name),
        asked=replace(model.asked, shown=model.round.number) if may_be_shown else model.asked,
        ranking=model.ranking,
    )


def pieces_of(view: View, model: Model, number: int) -> list[SavedBlob]:
    pieces = folding.pieces(view, model, number)
    return [SavedBlob(number, blob.hash, "version", view.blobs[blob].size) for blob in pieces]


def last_stored(view: View) -> float:
    return view.read(STORED, float) or 0.0


def note_stored(view: View, taken_at: float, now: float) -> Transaction | None:
    """No snapshot carries this, so a cluster that is restored on empty disks asks for a backup of its own."""
    if taken_at <= last_stored(view) <= now:  # A time that is yet to come is from a wrong clock.
        return None
    return view.guarded(Put(STORED, encode(taken_at)))


def place_key(place: object, series: str) -> str:
    return digest(encode([ascii(str(place)), series]))[:32]


def _last_snapshots(view: View) -> dict[str, str]:
    return view.read(LAST_SNAPSHOTS, dict[str, str]) or {}


def note_last(
    view: View, place: str, snapshot: str, lost: str | None, now: float, follows: str | None = None
) -> Transaction | None:
    """Nothing inside a storage can show that it was put back as a whole, so the cluster is its witness."""
    known = _last_snapshots(view)
    last, present = known.pop(place, ""), stamp(now)
    is_late = snapshot[: len(present)] < last[: len(present)] <= present and last not in (lost, follows)
    if last == snapshot or is_late:
        return None
    newest = dict([*known.items(), (place, snapshot)][-PLACES:])
    noting = view.guarded(Put(LAST_SNAPSHOTS, encode(newest)))
    return admin.logged(noting, now, "backup_lost", f"snapshot {lost}") if lost else noting


def stamp(at: float) -> str:
    """The start of the id of a snapshot of that time."""
    return f"{datetime.fromtimestamp(at, UTC):%Y%m%d-%H%M%S}"


def snapshot(view: View, now: float, with_uploads: bool = True) -> Backup:
    models = [_saved(view, model, with_uploads) for _, model in sorted(view.models.items()) if model.version >= 0]
    log = sorted(view.log.values(), key=lambda line: line.number)
    volumes = tuple(
        SavedBlob(each.round, each.hash, "records", each.size, each.rows) for each in books.volumes(view, books.LOG)
    )
    lasting, of_log = view.values_under(*PREFIXES), key_of.token(LOG_ID, "")
    sources = {model_id: view.read(key_of.source(model_id), Position) for model_id in sorted(view.gone)}
    return Backup(
        now,
        models,
        log,
        tuple(sorted(view.gone)),
        lineage=_lineage(view),
        admins=tuple(people.statuses(view)),
        log_volumes=volumes,
        last_snapshots=_last_snapshots(view),
        lasting={key: value.decode() for key, value in lasting.items() if not key.startswith(of_log)},
        sources={model_id: source for model_id, source in sources.items() if source},
    )


def _placeholder(saved: SavedModel) -> Round:
    # Its time tells an interrupted restore of these very facts from one of another backup, or by another release.
    facts = msgspec.to_builtins(replace(saved, lasting={}), str_keys=True, order="deterministic")
    mark = int(digest(encode(facts))[:12], 16)
    return Round(saved.id, saved.round.layout, saved.round.version_bytes, 0, False, float(mark))


def is_restored(view: View, saved: SavedModel) -> bool:
    """Refuses if the name or the id belongs to anything else."""
    admin.is_created(view, saved.name, saved.id)
    model = view.models.get(saved.name)
    if model is None or model.version < 0:
        return False
    same = model.versions.get(saved.version)
    if same is None or same.manifest != saved.versions[saved.version].manifest:
        raise Refused(
            f"model {saved.name} exists here at version {model.version}; restore on a new cluster", "conflict"
        )
    return True


def begin(view: View, saved: SavedModel) -> Transaction | None:
    model, key = view.models.get(saved.name), key_of.model(saved.name)
    if is_restored(view, saved) or (model and model.round == _placeholder(saved)):
        return None
    writes = (Put(key, encode(_placeholder(saved))), *(admin.leftovers(model) if model else ()))
    return Transaction((view.unchanged(key),), writes)


def missing(view: View, saved: SavedModel) -> list[SavedBlob]:
    if is_restored(view, saved):
        return []
    return [blob for blob in saved.blobs if len(view.live_holders(saved.id_of(blob))) < view.quorum]


def restoring(view: View, name: str, model_id: str) -> Is:
    """Names the restore that is under way. All that a request writes is tied to the one that it first saw."""
    model = view.model(name, unfinished=True)
    if model.version >= 0 or model.id != model_id:
        raise Refused(f"model {name} is not being restored from this backup", "conflict")
    return view.unchanged(key_of.model(name))


def _check_same(view: View, name: str, model_id: str, begun: Is) -> None:
    if restoring(view, name, model_id) != begun:
        raise Unavailable(f"the restore of model {name} was begun anew during this request; run the restore again")


def add_blob(view: View, name: str, begun: Is, placed: Placed, kind: BlobKind) -> Transaction:
    _check_same(view, name, placed.blob.model_id, begun)
    guards, copies = rules.register(view, placed, kind)
    return Transaction((begun, *guards), (copies,))


def batches_of_lines(lines: Iterable[Action]) -> Iterator[list[Action]]:
    return cut(lines, lambda line: len(encode(line)))


def _site_steps(view: View, saved: SavedModel, now: float) -> list[Decide]:
    heard = _lasting(saved.lasting, [saved])
    for site, enrolment in saved.sites.items() if saved.format < FIRST_WITH_RECORDS else ():
        record, later = heard.records.get(enrolment.id), safeguards.as_format_7_knew(view, saved.id, site, enrolment)
        if record and later and not record.events:
            heard.records[enrolment.id] = identities.limited(record, saved.id, later, 0.0)
    # The backup may bring news of a withdrawal to a model that is running here.
    has_any = any(each.withdrawn for each in heard.records.values())
    taking_back = [partial(withdrawal.set_aside_overtaken, now=now) for each in view.finished_models if each.accepted]
    return [*going_back.steps(view, [heard], now, saved), *(taking_back if has_any else ())]


def _policy(view: View, saved: SavedModel) -> Put:
    policy = safeguards.as_the_ledger_knows(view, saved.id, saved.policy)
    if terms := expiry.terms_of(view, saved.id):
        policy = replace(policy, token_lifetime_s=terms.lifetime_s)
    return Put(key_of.policy(saved.name), encode(policy))


def _is_in_doubt(view: View, saved: SavedModel) -> bool:
    """Only a ledger that descends from the snapshot knows each revocation since, and only if its sites had records."""
    knows_all = bool(saved.lives) and view.lineage.includes(saved.lives[-1].lineage.position)
    return saved.locked or saved.format < FIRST_WITH_RECORDS or not knows_all


def _book_facts(saved: SavedModel) -> Iterator[Put]:
    """A volume that the snapshot lacks would make its whole book unreadable, so the later ones move up."""
    lacking, counts = saved.lacking_volumes, Counter[str]()
    for key in sorted(saved.books.keys() - lacking.keys(), key=lambda key: (len(key), key)):
        book = key.rpartition("/")[0]
        yield Put(f"{book}/{counts[book]}" if key.startswith("volume/") else key, saved.books[key].encode())
        counts[book] += 1


def _facts(view: View, saved: SavedModel) -> Iterator[Put]:
    """Those that go back, and whose order has no meaning. What is left of an erased site has no record."""
    name = saved.name
    if _is_in_doubt(view, saved):
        yield tokens.still_locked(view, saved.id)
    yield from (Put(key_of.site(name, site), encode(each)) for site, each in saved.sites.items() if each.erased)
    yield from saved.version_facts()
    yield from (Put(key_of.asked(name), encode(saved.asked)), Put(key_of.ranking(name), encode(saved.ranking)))
    yield Put(key_of.restored(name), encode(saved.lives[-PAST_LIVES:]))
    yield from (Put(key_of.source(saved.id), encode(life.lineage.position)) for life in saved.lives[-1:])
    yield from _book_facts(saved)


def _fact_batches(view: View, saved: SavedModel) -> Iterator[Sequence[Put]]:
    """Uploads of the round under way go one by one, as revisions give their order."""
    entries = {site: Put(key_of.entry(saved.name, site), encode(entry)) for site, entry in saved.entries.items()}
    current = [entries.pop(site) for site in saved.uploads]
    yield from cut([*_facts(view, saved), *entries.values()], write_bytes)
    yield from ([entry] for entry in current)


class Finishing:
    """One request's way through a model's facts."""

    def __init__(self, view: View, saved: SavedModel, now: float) -> None:
        self._saved, self._begun = saved, restoring(view, saved.name, saved.id)
        if view.models[saved.name].round != _placeholder(saved):
            raise Refused(f"model {saved.name} is not being restored from this backup", "conflict")
        saved = replace(saved, sites=saved.sites | dict(participation.numbered(saved.sites, saved.round.number)))
        self._batches = list(_fact_batches(view, saved))
        writing = (partial(View.put_new, facts=facts) for facts in self._batches if view.put_new(facts))
        rules: list[Decide] = [*_site_steps(view, saved, now), *writing]
        self.steps: list[Decide] = [partial(self._step, rule=rule) for rule in rules]

    def _step(self, view: View, rule: Decide) -> Transaction | None:
        if is_restored(view, self._saved):
            return None
        _check_same(view, self._saved.name, self._saved.id, self._begun)
        return joined([Transaction((self._begun,), ()), rule(view)])

    def end(self, view: View, now: float, accepts_exposure: bool = False) -> Transaction | None:
        saved = self._saved
        # An open round gets its whole time again, or the outage would have used it up.
        current = replace(saved.round, opened_at=now) if saved.round.open else saved.round
        current = forked(current, now, accepts_exposure, returning.reached(view, saved.id))
        current, without = erasure.set_aside_again(view, view.model(saved.name, unfinished=True), current, saved.ended)
        last = Transaction(
            (NotWritten("identity/", view.revision),), (Put(self._begun.key, encode(current)), _policy(view, saved))
        )
        if (transaction := self._step(view, lambda _: last)) is None:
            return None
        if short := missing(view, saved):
            raise Unavailable(f"{len(short)} blobs of model {saved.name} are short of copies; run the restore again")
        is_short = any(fact.key not in view.raw for facts in self._batches for fact in facts)
        if is_short or saved.sites.keys() - view.models[saved.name].sites.keys():
            raise Unavailable(f"some facts of model {saved.name} are not written yet; run the restore again")
        detail = f"{saved.name}: version {saved.version}" + (f"; {without}" if without else "")
        return admin.logged(transaction, now, "restore", detail + returning.ACCEPTED * accepts_exposure)


def marks_of(log: Iterable[Action]) -> set[object]:
    return {mark for line in log for mark in (line.hash, identity(line))}


def lacking_lines(lines: Iterable[Action], known: Container[object]) -> Iterator[Action]:
    """Each once. Lines that differ only in a name have one identity, so a hash decides where there is one."""
    given = set[object]()
    for line in lines:
        if (line.hash or identity(line)) not in known and not (line.hash and line.hash in given):
            given.add(line.hash)
            yield line


def in_gaps(lines: Iterable[Action], log: Sequence[Action], earlier: Iterable[Action]) -> list[Action]:
    """Those that the log has lost.

    A number alone could be another ledger's. So each is among this ledger's `earlier` lines, or a later one follows it.
    """
    gaps = {line.number for line in log if line == lost(line.number)}
    certain = {line.number: line.hash for line in earlier if line.number in gaps and line.hash}
    owed = {each for line in log for each in line.previous}
    found, hashes = list[Action](), {line.hash for line in log}
    for line in sorted((line for line in lines if line.number in gaps), key=lambda line: -line.number):
        belongs = certain[line.number] == line.hash if line.number in certain else line.hash in owed
        if belongs and line.hash not in hashes:
            found.append(line)
            hashes.add(line.hash)
            owed.update(line.previous)
    return found


def add_lines(view: View, lines: Sequence[Action], now: float, after: int | None = None) -> Transaction | None:
    """Those of a backup's that the ledger lacks. A last line ties them in, and shows who brought them.

    The caller has looked for them up to the line `after`. Of the later ones, only those in the ledger can be seen here.
    """
    audit_log.check_read(view, after)
    known = marks_of(view.log.values())
    if not (lacking := [audit_log.Actor(ROOT).sign(line) for line in lacking_lines(lines, known)]):
        return None
    if after is None:  # Nothing shows that the caller has heard of the last erasure.
        lacking = [erasure.without_erased(view, line) for line in lacking]
    return audit_log.adding(
        [*lacking, Action(now, RESTORED, f"the {len(lacking)} lines before this are from a backup")]
    )
