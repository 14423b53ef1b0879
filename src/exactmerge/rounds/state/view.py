"""The ledger as of one revision, in typed form."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import Any, TypeVar

from msgspec import json
from msgspec.json import Decoder

from exactmerge.errors import Refused, quote
from exactmerge.flow import capacity
from exactmerge.formats.api import Action, Policy
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Obstacle, RoundMetrics
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.checksums import DamagedFact, opened
from exactmerge.rounds.state.facts import (
    COPIES,
    Asked,
    BlobId,
    Cluster,
    Copies,
    Enrolment,
    Entry,
    Founding,
    Generation,
    Identity,
    Member,
    Outcome,
    Person,
    Presence,
    Ranking,
    Recorded,
    Refusals,
    Round,
    Trail,
    UsualNorm,
    Version,
    Volume,
    tag,
)
from exactmerge.rounds.state.ledger import Change, Is, Put, Snapshot, Transaction, Write
from exactmerge.rounds.state.lineage import INHERITED, STRETCH, Lineage, Position
from exactmerge.rounds.state.site_sets import Roll, Turnout, last_number
from exactmerge.rounds.state.tables import MODEL, TABLES, Table
from exactmerge.rounds.state.totals import Sizes, Split, Tally

T = TypeVar("T")

WEIGHTS_DIGITS = 16
_NO_ROUND = Round("", "", 0, 0, False, 0.0)


def _put(table: dict[Any, Any], key: object, value: object) -> None:
    if value is None:
        table.pop(key, None)
    else:
        table[key] = value


def _put_under(groups: dict[str, dict[Any, Any]], group: str, key: object, value: object) -> None:
    _put(table := groups.setdefault(group, {}), key, value)
    if not table:
        del groups[group]


class _Field:
    """Where a table's facts are held: one by itself, the keys in a set, or the values in a dict."""

    def __init__(self, table: Table, holder: "View | Model") -> None:
        self.name, self.is_of_model = table.field, table.owner is MODEL
        self._absent, self._item = getattr(holder, table.field), int if table.key.endswith("/NUMBER") else str
        self._decode = Decoder(object if isinstance(self._absent, set) else table.kind).decode

    def update(self, holder: "View | Model", item: str, value: bytes | None) -> None:
        held = getattr(holder, self.name)
        if isinstance(held, set):
            (held.discard if value is None else held.add)(self._item(item))
        elif isinstance(held, dict):
            _put(held, self._item(item), None if value is None else self._decode(value))
        else:
            setattr(holder, self.name, self._absent if value is None else self._decode(value))


class Roster:
    """What a model has both in a ledger and in a snapshot."""

    __slots__ = ()
    name: str
    round: Round
    sites: dict[str, Enrolment]
    versions: dict[int, Version]
    asked: Asked

    @property
    def id(self) -> str:
        return self.round.model_id

    @property
    def version(self) -> int:
        """The newest published version, or -1 while the base is being uploaded."""
        return self.round.number - 1

    @property
    def is_folding(self) -> bool:
        """Whether the newest version's fold is under way. No other version's can be."""
        return self.version in self.versions and bool(self.versions[self.version].unfolded)


@dataclass
class Model(Roster):
    name: str
    round: Round = _NO_ROUND
    policy: Policy = field(default_factory=Policy)
    locks: set[str] = field(default_factory=set, compare=False)  # its view's `locked`
    sites: dict[str, Enrolment] = field(default_factory=dict)
    entries: dict[str, Entry] = field(default_factory=dict)
    results: dict[int, Recorded] = field(default_factory=dict)
    folds: dict[int, Recorded] = field(default_factory=dict)
    versions: dict[int, Version] = field(default_factory=dict)
    pins: set[int] = field(default_factory=set)
    held: Version | None = None
    refusals: dict[str, Refusals] = field(default_factory=dict)
    means: dict[int, RoundMetrics] = field(default_factory=dict)
    asked: Asked = field(default_factory=Asked)
    ranking: Ranking = field(default_factory=Ranking)
    joined: set[str] = field(default_factory=set)  # sites that may have pulled, whether or not they are revoked
    have_withdrawn: set[str] = field(default_factory=set)  # sites that ever did, likewise
    trainings: dict[str, set[str]] = field(default_factory=dict)  # the sites whose entries name each
    obstacles: list[Obstacle] | None = None  # kept by obstacles.of, until something changes
    exposed: dict[str, str] | None = None  # likewise, by exposure.under_way
    memo: dict[str, Any] = field(default_factory=dict, compare=False)  # likewise, by reports; shared with still copies
    usual_norms: tuple[Round, int, tuple[UsualNorm, ...]] | None = None  # of so many of its uploads, kept by outliers
    # As of so many of the view's `losses`: the results that do not count, and the inputs that no live node holds.
    spoilt: tuple[int, set[int]] | None = field(default=None, compare=False)  # kept by gaps.py
    unreachable: tuple[int, list[BlobId]] | None = field(default=None, compare=False)  # kept by placement.py
    unreachable_for_fold: tuple[int, list[BlobId]] | None = field(default=None, compare=False)  # kept by folding.py
    stored_bytes: tuple[int, int] | None = field(default=None, compare=False)  # a version and its size, by disk_room.py
    # Each site's latest receipt, in the order of the entries' revisions, whether they were watched or read at once.
    _by_round: defaultdict[int, list[Receipt]] = field(default_factory=lambda: defaultdict(list))
    _inputs: tuple[Round, str] | None = None
    _last_number: int | None = field(default=None, compare=False)  # of its sites, until one is deleted
    _split: Split = field(default_factory=Split, compare=False)
    tally: Tally = field(default_factory=Tally, compare=False)  # brought up to date by obstacles.py
    roll: Roll = field(default_factory=Roll, compare=False)
    turnout: Turnout = field(default_factory=Turnout, compare=False)  # brought up to date by sampling.py
    earlier_uploads: Sizes | None = field(default=None, compare=False)  # those that entries name; made by disk_room.py

    @property
    def awaits_fold(self) -> bool:
        """Whether the round under way can record nothing yet."""
        return self.is_folding and not self.round.gives_up_fold

    @property
    def is_fetched(self) -> bool:
        """Whether a site has the held version of the round under way, so that another merge would give an update away.

        A snapshot only supposes that. Its round is held for the same danger anyway, and no site can fetch it then.
        """
        return self.asked.shown == self.round.number and not self.round.has_returned

    @property
    def deferred_shards(self) -> int:
        """How many the fold under way has to make in all."""
        return sum(map(len, self.versions[self.version].unfolded.values())) if self.is_folding else 0

    @property
    def accepted(self) -> list[Receipt]:
        """The uploads of the round under way, in ledger order."""
        return self._by_round[self.round.number]

    @property
    def counted(self) -> list[Receipt]:
        if not (self.round.dropped or self.round.withdrawn) and self.round.restores is None:
            return self.accepted
        self._split.catch_up(self.round, self.accepted)
        return self._split.counted

    @property
    def excluded(self) -> list[Receipt]:
        """Those of the accepted that an admin, or their site's withdrawal, has set aside."""
        self._split.catch_up(self.round, self.accepted)
        return self._split.excluded

    @property
    def receipts(self) -> Receipts:
        """Of the round under way, as it stands."""
        measures = {receipt.site: self.entries[receipt.site].measures for receipt in self.accepted}
        withdrawn = (*self.withdrawn_but_counted, *(each.site for each in self.excluded if self.took_back(each.site)))
        uploads = tuple(sorted(self.entries[site].upload for site in withdrawn))
        return Receipts(tuple(self.counted), tuple(self.excluded), measures, uploads)

    @property
    def withdrawn_but_counted(self) -> list[str]:
        """The sites whose uploads stay in the round under way although they have withdrawn records since."""
        uploaded = filter(self.has_upload_of, self.have_withdrawn)
        return sorted(site for site in uploaded if self.is_withdrawn(site) and not self.is_set_aside(site))

    @property
    def next_number(self) -> int:
        """The number that its next site gets."""
        if self._last_number is None:
            self._last_number = last_number(self.sites)
        return self._last_number + 1

    @property
    def valid_tokens(self) -> int:
        return len(self.roll.names)

    @property
    def awaited(self) -> int:
        """How many more uploads the round under way can get."""
        if not self.round.open:
            return 0
        uploaded = sum(self.sites[receipt.site].token_hash is not None for receipt in self.accepted)
        return self.valid_tokens - uploaded - self.sitting_out

    @property
    def sitting_out(self) -> int:
        """How many sites without an upload the round under way does not wait for."""
        sites = self.roll.paused.union(self.roll.withdrawn)
        return sum(self.sits_out(site) and not self.has_upload_of(site) for site in sites)

    def sits_out(self, site: str) -> bool:
        """It is paused, or has withdrawn records in this round, and may have no way to show that its work is later."""
        return site in self.roll.paused or self.roll.withdrawn.get(site, -2) >= self.version

    @property
    def drawn(self) -> frozenset[int] | None:
        """The marks of the sites that the round under way asks to train. None if it asks them all."""
        return self.round.draw.sites if self.round.draw and self.policy.sample else None

    @property
    def round_s(self) -> float | None:
        """A round's time does not run while its sites are locked, or the model is paused."""
        return None if self.policy.paused or self.round.model_id in self.locks else self.policy.round_every_s

    @property
    def deadline(self) -> float | None:
        return self.round.opened_at + self.round_s if self.round_s and self.round.open and not self.has_ended else None

    @property
    def has_ended(self) -> bool:
        """An accepted upload must count, so its round is finished first."""
        return self.policy.ended and self.round.open and not self.accepted

    @property
    def best(self) -> int | None:
        return self.ranking.best if self.ranking.by == self.policy.best and self.ranking.best in self.versions else None

    def ranked(self, ranking: Ranking) -> "Model":
        """A shallow copy, only to be read."""
        return replace(self, ranking=ranking)

    @property
    def versions_kept(self) -> int:
        """An upload is coded against the head of the version before its round."""
        return max(self.policy.keep_versions, self.policy.keep_uploads + 1)

    @property
    def metrics(self) -> list[RoundMetrics]:
        return [item for _, item in sorted(self.means.items()) if item.means]

    @property
    def restored(self) -> dict[int, int]:
        """By version, the one whose weights it has. Before 0.5.0 only the version itself said so, while it was kept."""
        restored = {number: item.restores for table in (self.means, self.versions) for number, item in table.items()}
        return {number: to for number, to in sorted(restored.items()) if to is not None}

    @property
    def rollbacks(self) -> dict[int, int]:
        """Those of `restored` that undid a published version."""
        return {number: to for number, to in self.restored.items() if to < number - 1}

    def seals(self, number: int) -> bool:
        """Whether nobody may read the uploads to this round."""
        return self.policy.seal_uploads or number <= self.round.sealed_until

    def version_blob(self, number: int) -> BlobId:
        """The one with its manifest and receipts."""
        return self.blob(self.stored(number).blob, self.stored(number).moved_to or number)

    def has_upload_of(self, site: str) -> bool:
        """In the round under way."""
        entry = self.entries.get(site)
        return entry is not None and entry.round == self.round.number

    def is_set_aside(self, site: str) -> bool:
        """Of the site's latest upload."""
        entry = self.entries.get(site)
        return entry is not None and self.round.sets_aside(site, entry.round)

    def is_withdrawn(self, site: str) -> bool:
        """Whether the site has withdrawn records since its latest upload."""
        entry, enrolment = self.entries.get(site), self.sites.get(site)
        if entry is None or enrolment is None or enrolment.withdrawn is None:
            return False
        return entry.heeded != enrolment.heeded if enrolment.heeded else entry.round <= enrolment.withdrawn + 1

    def took_back(self, site: str) -> bool:
        """Whether its own withdrawal, and no admin, has set the site's latest upload aside."""
        if self.has_upload_of(site):
            return tag(site) in self.round.withdrawn
        return self.is_set_aside(site) and self.is_withdrawn(site)

    def may_replace(self, site: str) -> bool:
        return self.round.open and self.has_upload_of(site) and self.took_back(site)

    def is_left_out(self, site: str) -> bool:
        """Whether the site's latest upload was set aside, or the kept versions show that a rollback undid it."""
        number, version = self.entries[site].round, self.version
        while version > number and version in self.versions:
            restores = self.versions[version].restores
            version = version - 1 if restores is None else restores
        return self.is_set_aside(site) or version < number <= self.version

    def receipt(self, site: str) -> Receipt | None:
        if (entry := self.entries.get(site)) is None:
            return None
        error, unverified = entry.measures.rounding_error, entry.measures.unverified
        return Receipt(self.name, site, entry.round, entry.upload, entry.examples, error, unverified)

    def blob(self, name: str, number: int | None = None) -> BlobId:
        return BlobId(self.round.model_id, self.round.number if number is None else number, name)

    def kept(self, number: int) -> Version:
        if number not in self.versions:
            kept = ", ".join(map(str, sorted(self.versions)[-20:]))
            raise Refused(f"model {self.name} has no version {number}; it keeps {kept}", "not_found")
        return self.versions[number]

    def stored(self, number: int) -> Version:
        """A version that is kept or held. A site is shown the second kind only on request."""
        return self.held if self.held and number == self.round.number else self.kept(number)

    def inputs_of(self, uploads: Sequence[Receipt]) -> str:
        """Names what a result is made from: the parent version and these uploads, in this order, and their weights."""
        parent = self.versions[self.version].manifest if self.round.number else self.round.model_id
        named = digest(f"{parent} {self.round.restores} {' '.join(item.upload for item in uploads)}".encode())
        return f"{named} {digest(encode([item.examples for item in uploads]))[:WEIGHTS_DIGITS]}"

    @property
    def inputs(self) -> str:
        """The same for the accepted set, once closing has frozen it."""
        if self._inputs is None or self._inputs[0] is not self.round:
            self._inputs = (self.round, self.inputs_of(self.counted))
        return self._inputs[1]

    def is_made_of_its_inputs(self, recorded: Recorded) -> bool:
        """A result from before 0.6.0 does not name its weights."""
        return recorded.inputs in (self.inputs, self.inputs.partition(" ")[0])

    def note_loss(self) -> None:
        """Of a change to this model alone, after which its round may lack an input or a result."""
        self.spoilt = self.unreachable = self.unreachable_for_fold = None

    def drop_totals(self) -> None:
        self._split, self.tally, self.earlier_uploads = Split(), Tally(), None
        self.turnout, self.roll.awaited = Turnout(), None

    def _apply_entry(self, site: str, value: bytes | None) -> None:
        earlier = self.receipt(site)
        if earlier and earlier in self._by_round.get(earlier.round, ()):
            self._by_round[earlier.round].remove(earlier)
            self.drop_totals()
        if earlier and self.earlier_uploads:
            self.earlier_uploads.drop(self.blob(earlier.upload, earlier.round))
        self._inputs = None
        if site in self.entries and (training := self.entries[site].training):
            self.trainings[training].remove(site)
            if not self.trainings[training]:
                del self.trainings[training]
        _FIELDS["entry"].update(self, site, value)
        if site in self.entries and (training := self.entries[site].training):
            self.trainings.setdefault(training, set()).add(site)
        if receipt := self.receipt(site):
            self._by_round[receipt.round].append(receipt)
            if receipt.round < self.round.number:
                self.earlier_uploads = None

    def apply(self, table: str, item: str, value: bytes | None) -> None:
        if table in ("entry", "site", "policy", "model", "version"):
            self.obstacles, self.exposed, self.memo = None, None, {}
        if table == "model":
            self.drop_totals()
        elif table in ("site", "policy") and self.tally.claims:  # Either may hold a cap.
            self.tally = Tally()
        if table == "entry":
            self._apply_entry(item, value)
        else:
            _FIELDS[table].update(self, item, value)
        if table == "site":
            (self.joined.discard if value is None or self.sites[item].unused else self.joined.add)(item)
            has_withdrawn = value is not None and self.sites[item].withdrawn is not None
            (self.have_withdrawn.add if has_withdrawn else self.have_withdrawn.discard)(item)
            self.roll.note_enrolment(item, self.sites.get(item), self.drawn)
            if self._last_number is not None:
                self._last_number = None if value is None else max(self._last_number, self.sites[item].number)
        elif table == "policy":
            self.roll.awaited = None
        elif table == "model":
            if not self.round.number:  # A creation or a restore begins, perhaps over one that was interrupted.
                self._by_round.clear()
            for number in [number for number in self._by_round if number < self.round.number]:
                del self._by_round[number]
        if table in ("site", "entry", "refusal"):
            self.roll.note_pushes(item, self.round.number, self.entries.get(item), self.refusals.get(item))


@dataclass
class View:
    revision: int = 0
    cluster: Cluster | None = None
    lineage: Lineage = field(default_factory=Lineage)
    stretches: dict[str, None] = field(default_factory=dict)  # the lineage's keys, the longest unwritten first
    saved: dict[str, int] = field(default_factory=dict)  # by node, a revision that its saved witness has reached
    members: dict[str, Member] = field(default_factory=dict)
    presence: dict[str, Presence] = field(default_factory=dict)
    draining: set[str] = field(default_factory=set)
    copies: int = COPIES
    live: frozenset[str] = frozenset()  # nodes that hold a lease and have checked their disks
    cut_off: frozenset[str] = frozenset()  # live, but out of reach of the other nodes, which are more
    fit: frozenset[str] = frozenset()  # live, and neither slow nor draining
    weights: dict[str, float] = field(default_factory=dict)  # of the live nodes, where they are not 1
    models: dict[str, Model] = field(default_factory=dict)
    deletions: dict[str, int] = field(default_factory=dict)  # by model id
    gone: frozenset[str] = frozenset()  # ids of the models that are deleted and not restored
    locked: set[str] = field(default_factory=set)  # ids of the models whose sites the admin has yet to confirm
    ended: set[str] = field(default_factory=set)  # the digests of all models' ended tokens; see tokens.py
    identities: dict[str, Identity] = field(default_factory=dict)
    namesakes: dict[str, frozenset[str]] = field(default_factory=dict)  # their ids, by the digest of the site's name
    blobs: dict[BlobId, Copies] = field(default_factory=dict)
    blobs_by_model: dict[str, dict[BlobId, Copies]] = field(default_factory=dict)  # the same, by its id
    heirs: dict[str, None] = field(default_factory=dict, compare=False)  # models that may have taken sites over
    log: dict[str, Action] = field(default_factory=dict)
    rows: dict[str, bytes] = field(default_factory=dict)  # of all books, the log too, by their whole keys
    volumes: dict[str, Volume] = field(default_factory=dict)  # likewise
    rows_by_book: dict[str, dict[str, bytes]] = field(default_factory=dict)  # the same rows, by their keys' prefix
    book_rows: dict[tuple[str, ...], int] = field(default_factory=dict)  # loose or bound, by model and book
    trail: Trail = field(default_factory=Trail)
    admins: dict[str, Person] = field(default_factory=dict)
    outcomes: dict[str, Outcome] = field(default_factory=dict)
    raw: dict[str, Change] = field(default_factory=dict)
    losses: int = field(default=0, compare=False)  # changes of the nodes, after which any round may lack something
    stated_founding: Founding | None = None
    _names: dict[str, str] = field(default_factory=dict, compare=False)  # the last that each model id has had

    @classmethod
    def of(cls, snapshot: Snapshot) -> "View":
        view = cls()
        # The cluster's key goes first, since it says whether this release can read the others.
        facts = sorted(sorted(snapshot.entries, key=attrgetter("key")), key=attrgetter("revision"))
        view._apply_all(sorted(facts, key=lambda fact: fact.key != "cluster"))
        view.revision = snapshot.revision
        return view

    @property
    def founding(self) -> Founding:
        return self.stated_founding or Founding(self.cluster.id if self.cluster else "")

    @property
    def position(self) -> Position:
        return self.lineage.position

    def copies_with(self, nodes: int) -> int:
        """How many copies of each blob the cluster keeps if it has so many nodes."""
        return max(self.cluster.copies, min(COPIES, nodes)) if self.cluster else COPIES

    @property
    def quorum(self) -> int:
        return self.copies // 2 + 1

    @property
    def log_round(self) -> int:
        """Of the log's next volume."""
        return 1 + max((each.round for key, each in self.volumes.items() if key.startswith("volume//")), default=0)

    def revision_of(self, key: str) -> int:
        return self.raw[key].revision if key in self.raw else 0

    def unchanged(self, key: str) -> Is:
        return Is(key, self.revision_of(key))

    def value(self, key: str) -> bytes | None:
        return self.raw[key].value if key in self.raw else None

    def values_under(self, *prefixes: str) -> dict[str, bytes]:
        return {key: fact.value or b"" for key, fact in self.raw.items() if key.startswith(prefixes)}

    def read(self, key: str, kind: type[T]) -> T | None:
        """Decodes a fact that no field holds."""
        return json.decode(value, type=kind) if (value := self.value(key)) else None

    def guarded(self, *writes: Write) -> Transaction:
        """These writes, each on condition that its key has not changed."""
        return Transaction(tuple(self.unchanged(write.key) for write in writes), writes)

    def put_new(self, facts: Iterable[Put]) -> Transaction | None:
        """Writes those of the facts that the ledger lacks."""
        writes = [fact for fact in facts if self.value(fact.key) != fact.value]
        return self.guarded(*writes) if writes else None

    def incarnation(self, node: str) -> int:
        return self.revision_of(key_of.node(node))

    def is_degraded(self, node: str) -> bool:
        """Whether the node has said that it is slow, and the others can do without it."""
        return node in self.presence and self.presence[node].slow and len(self.fit) >= self.quorum

    def upload_copies(self, blob: BlobId) -> Copies:
        """An accepted upload has none on record if its model was restored from a backup that lacked it."""
        return self.blobs.get(blob) or Copies("upload", 0, ())

    def blobs_of(self, model: Model) -> dict[BlobId, Copies]:
        return self.blobs_by_model.get(model.id, {})

    def live_holders(self, blob: BlobId) -> list[str]:
        """Those that the nodes which merge can read it from."""
        copies = self.blobs.get(blob)
        return [node for node in copies.holders if node in self.live and node not in self.cut_off] if copies else []

    @property
    def finished_models(self) -> list[Model]:
        """All but those that are being created or restored."""
        return [model for model in self.models.values() if model.version >= 0]

    def model(self, name: str, unfinished: bool = False) -> Model:
        model = self.models.get(name)
        if model is None:
            raise Refused(f"there is no model {quote(name)}; create it with `exactmerge model create`", "not_found")
        if model.version < 0 and not unfinished:
            raise Refused(f"the base of model {name} is not uploaded yet; finish or repeat its creation", "conflict")
        return model

    def generation(self, model: Model) -> Generation:
        return Generation(model.round.model_id, self.deletions.get(model.round.model_id, 0))

    def not_deleted(self, model_id: str) -> Is:
        """For a write to a key that may be absent, which would otherwise outlive its model."""
        return self.unchanged(key_of.deleted(model_id))

    def apply(self, changes: Iterable[Change]) -> set[str]:
        """Move on by whole revisions. Returns the tables that changed. If a fact cannot be read, none changes."""
        changes, revision = list(changes), self.revision
        earlier = {change.key: self.raw.get(change.key) for change in changes}
        try:
            return self._apply_all(changes)
        except (DamagedFact, Refused):
            facts = [fact for fact in (self.raw | earlier).values() if fact]
            vars(self).update(vars(View.of(Snapshot(revision, facts))))
            raise

    def _apply_all(self, changes: Iterable[Change]) -> set[str]:
        tables = set()
        for change in list(map(opened, changes)):
            table, _, rest = change.key.partition("/")
            tables.add(table)
            try:
                if table in (STRETCH, INHERITED):
                    self._apply_stretch(change)
                elif table == "blob":
                    self._apply_blob(rest, change.value)
                elif table in ("row", "volume"):
                    self._apply_to_book(change.key, change.value)
                else:
                    self._apply(table, rest, change.value)
            except ValueError as error:
                raise DamagedFact(change.key) from error
            may_lack = table in ("model", "policy") or (table == "result" and change.key in self.raw)
            if may_lack and (model := self.models.get(rest.partition("/")[0])):
                model.note_loss()
            if change.value is None:
                self.raw.pop(change.key, None)
            else:
                self.raw[change.key] = change
            self.revision = max(self.revision, change.revision)
        if tables & {"cluster", "node", "alive", "drain"}:
            reachable = self.live - self.cut_off
            self.copies = self.copies_with(len(self.members.keys() - self.draining))
            present = self.presence.items()
            self.live = frozenset(node for node, presence in present if presence.incarnation == self.incarnation(node))
            self.fit = frozenset(node for node in self.live - self.draining if not self.presence[node].slow)
            apart = frozenset(node for node in self.live if self.presence[node].cut_off)
            self.cut_off = apart if 2 * len(apart) < len(self.live) else frozenset()
            self.losses += reachable != self.live - self.cut_off
            self.weights = capacity.weights({node: self.presence[node].capacity for node in self.live})
        if tables & {"model", "deleted"}:
            self.gone = frozenset(self.deletions).difference(model.round.model_id for model in self.models.values())
        return tables

    def _apply_stretch(self, change: Change) -> None:
        self.lineage.apply(change)
        self.stretches.pop(change.key, None)
        if change.value is not None:
            self.stretches[change.key] = None

    def _rows_under(self, key: str) -> int:
        return self.volumes[key].rows if key in self.volumes else int(key in self.rows)

    def _put_row(self, prefix: str, key: str, value: bytes | None) -> None:
        _put(self.rows, key, value)
        _put_under(self.rows_by_book, prefix, key, value)

    def _apply_to_book(self, key: str, value: bytes | None) -> None:
        book, before = tuple(key.split("/")[1:3]), self._rows_under(key)
        if key.startswith("row/"):
            self._put_row(f"row/{'/'.join(book)}/", key, value)
        else:
            _put(self.volumes, key, None if value is None else _decode_volume(value))
        if rows := self.book_rows.pop(book, 0) + self._rows_under(key) - before:
            self.book_rows[book] = rows

    def _apply_blob(self, rest: str, value: bytes | None) -> None:
        owner, _, name = rest.split("/")
        _put(self.blobs, blob := BlobId.parse(f"{owner}.{name}"), None if value is None else _decode_copies(value))
        _put_under(self.blobs_by_model, blob.model_id, blob, self.blobs.get(blob))
        model = self.models.get(self._names.get(blob.model_id, ""))
        if model and not self.live_holders(blob):
            model.note_loss()
        if model and model.earlier_uploads:
            model.earlier_uploads.resize(blob, self.upload_copies(blob).size)

    def _apply(self, table: str, rest: str, value: bytes | None) -> None:
        held = _FIELDS.get(table)
        if table == "model" and value is None:
            self.models.pop(rest, None)  # Work that still holds the object finds it whole, and fails at its write.
        elif held and held.is_of_model:
            name, _, item = rest.partition("/")
            if name not in self.models and value is not None:
                self.models[name] = Model(name, locks=self.locked)
            if name in self.models:
                self.models[name].apply(table, item, value)
                if table == "site" and value is not None and self.models[name].sites[item].moved:
                    self.heirs[name] = None
                elif table == "model":
                    self._names[self.models[name].id] = name
        elif held:
            held.update(self, rest, value)
            if table == "log":
                self._put_row("log/", f"log/{rest}", value)
            elif table == "identity":
                name = rest.partition("-")[0]
                self.namesakes[name] = self.namesakes.get(name, frozenset()) | {rest}
        elif table == "token" and value and "/ended/" in rest:
            self.ended.add(rest.rpartition("/")[2])
        elif table == "cluster":
            self.cluster = None if value is None else decode(value, Cluster, "the ledger")


_FIELDS = {
    name: _Field(each, Model("") if each.owner is MODEL else View()) for name, each in TABLES.items() if each.field
}
_decode_copies, _decode_volume = (Decoder(TABLES[name].kind).decode for name in ("blob", "volume"))
