"""The facts in the ledger. tables.py has their keys."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import ClassVar, Literal, NamedTuple

from msgspec import Struct

from exactmerge.flow.capacity import Capacity
from exactmerge.formats.api import Role
from exactmerge.formats.charges import Charge
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.manifest import Fixed, Piece, Result
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Measures, Refusal, Setting, Settings

BlobKind = Literal["upload", "version", "records"]
LOG_ID = "log"  # in the place of a model's id, in the names of the log's blobs
COPIES = 3
MISSES = 3  # of the close, with no accepted upload between them, after which `status` names a site
TAG_BYTES = 16
MOST_TAGS = 50_000  # in a Round, which is one value of the ledger and so must stay under etcd's 1.5 MiB


@lru_cache(MOST_TAGS)
def tag(site: str) -> str:
    """Stands for a site in a Round: its name or, if that is long, a digest, with a "/" that no name has."""
    name = encode(site)
    return site if len(name) <= TAG_BYTES + len('""') else f"/{digest(name)}"[:TAG_BYTES]


class Cluster(Document, frozen=True):
    """Its format is that of the whole ledger. A node raises an older one as it starts."""

    NEWEST: ClassVar[int] = 11  # Raise it with each new field: a node rewrites only those that it knows.
    id: str
    copies: int  # the fewest that it keeps; with more nodes than that it keeps more, up to COPIES


class Founding(Struct, frozen=True):
    """Of a ledger that a recovery has founded. A cluster's first ledger goes by the cluster's id."""

    id: str
    replaces: tuple[str, ...] = ()  # the ids of all earlier ledgers. A node that has used one moves on to this.
    continues: tuple[str, ...] = ()  # those of them of which it is known to lack nothing
    source: str = ""  # the candidate that it was made from
    is_open: bool = True  # False while its facts are being copied in
    # By stretch, the last write that it or an earlier recovery knew of, beside its own lineage. 0.7.0 did not say.
    known: dict[str, int] | None = None
    # The ids of deleted models that no history has which was given up since, so no undo needs their files.
    deleted_for_good: tuple[str, ...] = ()


class Member(Struct, frozen=True):
    url: str
    zone: str
    memory_bytes: int | None = None  # None if it last ran a release that did not say
    joined_at: float = 0.0  # by the node's own clock, only to order its own runs


class Presence(Struct, frozen=True):
    incarnation: int
    slow: bool = False
    capacity: Capacity = Capacity()
    full: bool = False  # its disk has lately had no room for a blob
    tight: bool = False  # or none for a copy beyond a quorum
    failed: bool = False  # its disk cannot be written, so its copies can be read at best and do not count
    volume: str = ""  # the same for nodes whose folders share a file system
    cut_off: bool = False  # it is slow because most of its peers do not answer it
    unreached: tuple[str, ...] = ()  # while it is drained: the live peers that do not answer it
    troubles: dict[str, str] = {}  # by the keys of `status`: why its work on a round has last failed, or waits
    hangs: bool = False  # some call on its disk does not return


class Claims(Struct, frozen=True):
    """Of examples, in one round."""

    total: int
    median: int  # the most that it could be with one more claim, or with any one raised


class Usual(Struct, frozen=True):
    median: float
    times: float  # the factor from the median beyond which a value stands apart


class UsualNorm(Struct, frozen=True):
    rank: int
    plain: Usual
    scaled: Usual  # of the norms over the square roots of their ranks


class Precedent(Struct, frozen=True):
    """The last round that counted any upload. The first uploads of the next have nothing else to be judged by."""

    round: int
    claims: Claims
    norms: tuple[UsualNorm, ...]


class Exposure(Struct, frozen=True):
    """That a version gives a site's update away; see exposure.py."""

    version: int
    cause: str


class Shown(Struct, frozen=True):
    """A merge that sites have fetched, and that was then withdrawn or given up; see exposure.py."""

    round: int
    start: int
    members: str  # as in Version, but of the sites' numbers, which an erasure leaves as they are
    private: str
    was_published: bool = False


class Draw(Struct, frozen=True):
    """The sites that a round asks to train, by name hash, and how far the turns have come. See sampling.py."""

    sites: frozenset[int] | None = None  # None if it asks them all
    lap: int = 0
    place: int = 0  # in that lap's order, of the last turn that was taken
    owed: tuple[int, ...] = ()  # the sites that go first in the next draw
    widened_at: float = 0.0  # the round's `opened_at`, plus its age when it last drew more
    opened_at: float | None = None  # the round's at that time. Once the round has been opened anew, that age is void.


class Round(Struct, frozen=True):
    """The round under way. Round 0 uploads the base, and is never open to sites."""

    model_id: str
    layout: str  # the blob that holds it
    version_bytes: int  # about what one version takes, which uploads must leave free
    number: int
    open: bool
    opened_at: float
    closed_at: float = 0.0
    dropped: frozenset[str] = frozenset()  # tags of the sites whose accepted uploads an admin set aside one by one
    restores: int | None = None  # the version whose weights it publishes again, which sets every upload aside
    min_sites: int | None = None  # that was in force at the close
    precedent: Precedent | None = None
    # By a site's tag, the earlier round in which its latest upload was set aside.
    dropped_earlier: dict[str, int] = {}
    # Of the nodes whose share of the matrices is not 1. They are fixed for the round, so that no sum has to move.
    weights: dict[str, float] = {}
    # Earlier rounds that were set aside whole, for as long as some site's latest upload is in them.
    discarded: frozenset[int] = frozenset()
    exposed: dict[str, Exposure] = {}  # by site, until its next upload is published
    also_exposed: bytes = b""  # a bit for each further such site, by its number, since `exposed` has a bound
    shown: tuple[Shown, ...] = ()  # the last few
    # Each version that a restore or a recovery has put the model back to, with the time of that. Sites are told.
    forks: tuple[tuple[int, float], ...] = ()
    draw: Draw | None = None
    sealed_until: int = 0  # the round in which the policy seal_uploads was last lifted, whose uploads stay sealed
    erased: tuple[str, ...] = ()  # hashes of its blobs that went with a site, and that no write may name again
    returned: int | None = None  # the last round that is held since the model was put back, or 0; see lineage.forked
    released: int = 0  # the last round whose hold an admin has ended ahead of its merge
    open_ended: bool = False  # A lost history may have gone past `returned`, so every later round is held.
    gives_up_fold: bool = False  # It is a rollback that does not wait for the fold, by the word of an admin.
    withdrawn: frozenset[str] = frozenset()  # as `dropped`, by the sites' own withdrawals. New work may replace these.
    replacements: int = 0  # how often it has

    @property
    def selection(self) -> object:
        """While this stays the same, the uploads that count are only added to."""
        return self.number, self.dropped, self.withdrawn, self.replacements, self.restores

    @property
    def has_returned(self) -> bool:
        """Whether sites may have another version of this round, so that only an admin may publish it."""
        return self.restores is None and self.released < self.number and self.may_be_out(self.number)

    def may_be_out(self, number: int) -> bool:
        """Whether a history that was given up may have come as far as that round."""
        return self.open_ended or number <= self.last_returned

    @property
    def last_returned(self) -> int:
        last_fork = self.forks[-1][0] + 1 if self.forks else 0  # Releases before 0.8.0 recorded only that.
        return last_fork if self.returned is None else self.returned

    def sets_aside(self, site: str, number: int) -> bool:
        """Of the site's latest upload, which was to round `number`. Up to format 3, long names stood for themselves."""
        if number == self.number:
            own = tag(site)
            return self.restores is not None or site in self.dropped or own in self.dropped or own in self.withdrawn
        earlier = self.dropped_earlier
        return number in self.discarded or number in (earlier.get(site), earlier.get(tag(site)))


class Moved(Struct, frozen=True):
    """Of a token that was taken over from another model; see takeover.py."""

    made_for: str  # the model that it names
    times: int
    renewal_key: str | None  # that has signed its renewals so far, and so goes on doing that
    graces: int = 0  # that this model gave before the token came, and that are not for it; see expiry.py


EventKind = Literal["issued", "moved", "barred", "ended", "cap", "epsilon", "pause", "erased"]


class Event(Struct, frozen=True, order=True, array_like=True, gc=False):
    """A change of an Identity. By these, two histories can tell which of them has missed what."""

    at: float
    number: int  # of the events before it
    kind: EventKind
    model_id: str


class Paid(Struct, frozen=True, order=True, array_like=True, gc=False):
    """The last word on a site's private rounds; see charges.py."""

    number: int  # of such words so far
    rounds: int  # that its records have paid for; 0 if it last pushed without noise
    id: str  # the Charge's, or a random one if a take-over has read this from the site's last upload


class Identity(Struct, frozen=True, omit_defaults=True, gc=False):
    """A site's lasting record, which has no name; see identities.py."""

    token_hash: str | None
    home: str  # the id of the model that the token is for
    models: dict[str, str]  # the names of all that have had the site, by their ids
    expires_at: float = 0.0
    moved: Moved | None = None
    max_examples: int | None = None
    epsilon: Setting | None = None
    barred: frozenset[str] = frozenset()  # the ids of the models whose last word on it is a revocation or an erasure
    events: tuple[Event, ...] = ()  # none if nothing has changed since a release before 0.8.0
    withdrawals: int = 0  # that it made before 0.11.0, which have no ids
    withdrawal_ids: tuple[str, ...] = ()  # see withdrawal.py
    withdrawn: dict[str, int] = {}  # by model id, the newest version at its last withdrawal
    paused: bool = False  # see pausing.py
    last_paid: Paid | None = None
    budgets: dict[str, int] = {}  # the rounds that each of its privacy budgets has paid for, at any model

    @property
    def heeded(self) -> str:
        """Names all its withdrawals, for a pull to show that it came after them."""
        return digest(encode([self.withdrawals, *sorted(self.withdrawal_ids)]))[:16] if self.withdrawal_ids else ""


class Enrolment(Struct, frozen=True, omit_defaults=True, gc=False):
    """A site at one model. Its token and its limits are copies of what its Identity says."""

    token_hash: str | None  # None once revoked
    max_examples: int | None = None
    # No use of a token of its is on record. Releases before 0.5.0 kept no record, so their sites count as used.
    unused: bool = False
    came_used: bool = False  # it had pulled at a model that it came from, and so counts for the default `min_sites`
    first_round: int = 0  # that it could take part in; 0 if a release before 0.5.0 enrolled it
    expires_at: float = 0.0  # the token without a renewal, while the policy gives tokens a lifetime
    number: int = 0  # from 1, and never another site's; it stands for the site in books. See participation.py
    numbered_in: int = 0  # the round in which it got that, if a release before 0.7.0 enrolled it
    erased: bool = False  # it is all that is left of an erased site, under a made-up name
    moved: Moved | None = None
    moved_to: str | None = None  # the model that has taken its token over
    paid_before: int | None = None  # private rounds at the model that a release before 0.11.0 took it over from
    settings: Settings = {}  # that it gets in place of the model's
    brought: tuple[str, ...] = ()  # digests of its last adapters at the models that it came from; see repeats.py
    withdrawn: int | None = None  # the newest version at its last withdrawal; see withdrawal.py
    withdrawals: int = 0  # with `heeded`, those of its Identity's that this covers
    heeded: str = ""
    id: str = ""  # of its Identity; none for what is left of an erased site
    paused: bool = False


class Earlier(Struct, frozen=True, array_like=True, gc=False):
    """One of a site's last few accepted adapters; see repeats.py."""

    round: int = 0
    values: str = ""  # as in its cover
    is_idle: bool = False  # It changed nothing, so it holds no training.


class Entry(Struct, frozen=True):
    """A site's latest accepted upload."""

    round: int
    upload: str
    examples: int
    accepted_at: float
    recent: tuple[str, ...]  # digests of its last few adapters, to spot one that comes again
    measures: Measures = Measures()
    training: str = ""  # as in its cover
    earlier: tuple[Earlier, ...] = ()  # for `recent[1:]`, from 0.11.0
    heeded: str = ""  # the site's withdrawals as it was accepted
    paid: str = ""  # the id of its `last_paid` then


class Refusals(Struct, frozen=True):
    """Of one site; see refusals.py."""

    recent: tuple[Refusal, ...] = ()  # newest first
    forgotten: int = 0  # the number of the last refusal of an upload that is in neither `recent` nor `named`
    forgotten_round: int = 0  # the highest round of any upload that has left `recent`
    named: dict[str, int] = {}  # such uploads' numbers, by the start of their names
    charge: Charge | None = None  # see charges.py
    earlier: tuple[tuple[str, int], ...] = ()  # its other budgets and their rounds, as releases before 0.11.0 kept them
    missed: tuple[int, ...] = ()  # the last MISSES rounds that had closed when its upload came, oldest first

    @property
    def count(self) -> int:
        return max(self.forgotten, self.recent[0].number if self.recent else 0)


class Recorded(Struct, frozen=True):
    """One shard's result or its fold or, in round 0, one chunk of the base."""

    inputs: str  # names the parent version and the exact uploads that went in. A fold names its version's manifest.
    by: str
    result: Result | None = None
    fixed: Fixed | None = None
    norm: float = 0.0  # of its first tile's base, in round 0
    further_norms: tuple[float, ...] = ()  # of its other tiles'
    further_fixed: tuple[Piece, ...] = ()  # the other parts of the blob that `fixed` begins
    replaces: str = ""  # the hash of a head that a tile has given up

    @property
    def blob(self) -> str:
        stored = self.result or self.fixed
        return stored.blob if stored else ""

    @property
    def all_fixed(self) -> list[Fixed]:
        pieces = (self.fixed.piece, *self.further_fixed) if self.fixed else ()
        return [Fixed(self.blob, piece, part) for part, piece in enumerate(pieces)]


class Fold(Struct, frozen=True):
    """A version's exact manifest, once its fold has ended."""

    manifest: str
    blob: str
    ended_at: float


class Version(Struct, frozen=True):
    manifest: str
    blob: str  # manifest, receipts and, in version 0, the origin
    sites: int
    closed_at: float
    published_at: float
    error: float
    download_bytes: int
    restores: int | None
    rounding_error: float = 0.0
    members: str = ""  # the fingerprint of the sites that counted, if any did and the release noted it
    private: str = ""  # likewise, of those among them that trained privately, from 0.6.0
    start: int | None = None  # the first version with the weights that it was trained from or restores, from 0.6.0
    moved_to: int | None = None  # the round that `blob` is of, as records, if a site was erased from its receipts
    unfolded: dict[str, tuple[int, ...]] = {}  # until its fold ends: the deferred shards, by the node that summed them
    fold: Fold | None = None
    kept_withdrawn: tuple[str, ...] = ()  # the uploads that it was approved with, though they were withdrawn by then

    @property
    def exact_manifest(self) -> str | None:
        """The digest of the one that has every residual. None while the fold is under way."""
        return None if self.unfolded else self.fold.manifest if self.fold else self.manifest


class Ask(Struct, frozen=True):
    version: int
    at: float
    sites: frozenset[int] | None  # their numbers; None for all
    newest: int = 0  # version at the time
    was_scored: bool = False  # by the policy's `best`, so that the answers replace earlier scores


class Asked(Struct, frozen=True):
    """The admin's requests for scores; see scores/asking.py."""

    requests: dict[str, Ask] = {}  # by manifest
    shown: int = 0  # the last round of which some site has fetched a held version
    first_shown: dict[int, str] = {}  # by round, the manifest of the first held merge that a site fetched


class Ranking(Struct, frozen=True):
    """See scores/ranking.py."""

    by: str | None = None  # the policy's `best` at the time
    newest: int = 0  # version at the time
    best: int | None = None
    spared: int | None = None  # the best of the older versions, which late scores may yet prefer
    stale: tuple[int, ...] = ()  # the scored versions since the best
    counts_after: int = 0  # the version at which an admin last reopened the programme
    unbeaten: tuple[int, ...] = ()  # former bests that a new goal or a larger fleet has put out of the running
    first_scored: dict[int, int] = {}  # by kept version, the newest one when its first score was seen
    awaited: tuple[int, ...] = ()  # the versions of which more scores may be on their way
    uncompared: tuple[int, ...] = ()  # the versions since the best that too few of its sites have scored
    beaten: tuple[int, ...] = ()  # the scored versions that may expire
    turnout: dict[int, int] = {}  # how many sites scored each of the newest scored versions, kept or not
    stale_since: dict[int, tuple[int, ...]] = {}  # `stale` for each former best, to go on from if it leads again


class Copies(Struct, frozen=True, omit_defaults=True):
    kind: BlobKind
    size: int
    holders: tuple[str, ...]
    set_aside: bool = False  # of an upload that is no longer its site's latest, from 0.6.0


class Generation(NamedTuple):
    """Tells a model from any other that has had its name, and from itself before a deletion and a restore."""

    model_id: str
    deletions: int


class BlobId(NamedTuple):
    """The round is part of the name, so that a slow collector cannot delete a later round's equal bytes."""

    model_id: str
    round: int
    hash: str

    def __str__(self) -> str:
        return f"{self.model_id}.{self.round}.{self.hash}"

    @classmethod
    def parse(cls, text: str) -> "BlobId":
        model_id, number, name = text.split(".")
        if not (model_id.isalnum() and name.isalnum() and text.isascii()):
            raise ValueError(f"{text!r} is not the name of a blob")
        return cls(model_id, int(number), name)

    def key(self, kind: BlobKind) -> str:
        return blob_prefix(self.model_id, self.round, kind) + self.hash


def blob_prefix(model_id: str, number: int, kind: BlobKind | None = None) -> str:
    return f"blob/{model_id}.{number}/" + (f"{kind}/" if kind else "")


@dataclass(frozen=True)
class Placed:
    """A blob that is synced to these nodes' disks, each as of the given incarnation."""

    blob: BlobId
    size: int
    holders: Mapping[str, int]


class Volume(Struct, frozen=True):
    round: int
    hash: str
    size: int
    rows: int
    first: str  # the least of their keys
    last: str  # and the greatest


class Person(Struct, frozen=True):
    """A named admin."""

    role: Role
    token_hash: str | None  # None once revoked
    issued_by: str
    issued_at: float
    request: str = ""  # a digest of the one by which it replaced its own token, with the old token in it


class Trail(Struct, frozen=True):
    """The end of the log."""

    lines: int = 0
    tips: tuple[str, ...] = ()  # the hashes of the lines that no other follows yet


class Outcome(Struct, frozen=True, omit_defaults=True):
    """How an admin's request ended."""

    refusal: str | None = None
    code: str | None = None
    moved: int | None = None  # sites, by a take-over
