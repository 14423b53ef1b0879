"""The JSON bodies of the HTTP API. Times are Unix seconds."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import ExactMergeError
from exactmerge.formats.layout import Chunk, Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.own_code import ANY, Patterns
from exactmerge.formats.review import Metrics, Obstacle, RoundMetrics, Settings
from exactmerge.formats.scores import GoalText, ScoreRequest

# Sent empty, it asks a node for its own URL and then those of a few others, with commas between.
NODES_HEADER = "Exactmerge-Nodes"
REPLACED_HEADER = "Exactmerge-Replaced"  # of a request: the `replaced_ledgers` that the caller has seen, with commas
WITNESS_HEADER = "Exactmerge-Witness"  # how far the answering node has seen the ledger. A request repeats the last.
REQUEST_HEADER = "Idempotency-Key"  # the same in every attempt of one call
# In `Connection`, it says that the caller understands `102 Processing`. A proxy does not pass that header on.
WAITS_IN_LINE = "wait-in-line"

Positive = Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
ModelId = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}\Z")]
Role = Literal["viewer", "approver", "auditor", "owner", "metrics"]


class Request(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A misspelt field is refused, never ignored."""


class Problem(Struct, frozen=True, omit_defaults=True):
    """The body of every error. `outcome` picks the Python exception."""

    outcome: Literal["refused", "unavailable", "error"]
    code: str
    message: str
    down: tuple[str, ...] = ()  # for a site that is sent elsewhere: the URLs of the nodes that are not worth trying


class Identity(Struct, frozen=True):
    role: Literal["admin", "site"]
    model: str | None
    site: str | None
    time: float
    revision: int = 0  # of the ledger; an admin's change names it, and so cannot take effect after a later one
    layout_format: int = 1  # the newest that the cluster reads
    admin: str | None = None  # its name
    admin_role: Role | None = None
    expires_at: float | None = None  # a site's token, as it was sent


class Policy(Struct, frozen=True):
    """As it is stored and answered. A client passes over the fields of later releases."""

    min_sites: Positive | None = None  # behind each matrix that a round changes; by default 3, or all if fewer
    close_at: Positive | Literal["all"] | None = None  # close once so many sites have uploaded, or all that it asks
    round_every_s: Annotated[float, Meta(gt=0, le=1e9)] | None = None  # close this long after the round opened
    max_update: Annotated[float, Meta(gt=0, le=1e9)] = 1.0  # times the norm of the base matrix
    max_examples: Positive | None = None  # the most weight that a site may claim
    keep_versions: Positive = 8
    keep_uploads: Annotated[int, Meta(ge=0, le=10**6)] = 2  # published rounds whose uploads stay, for audits
    # A merged version waits for approval, so that a bad update never reaches a site. Off, since every site idles until
    # someone approves. Turn it on where each version is evaluated first. See journal/reviewing-rounds.md.
    hold: bool = False
    # Refuses an update that the round's report would flag as too large. Off, since a site that rightly trains harder
    # looks the same. Turn it on where all train alike and nobody reads the reports. See journal/reviewing-rounds.md.
    refuse_outliers: bool = False
    settings: Settings = {}
    # How far a site may round its update, relative to its norm. At 0.1 a float32 upload is about an eighth of the
    # lossless one. Off, since the merge is then exact only for what was sent. Turn it on where the sites' uplinks set
    # the turnaround. See journal/upload-coding.md.
    upload_tolerance: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    # Takes pushes that have no proof of their start, so that synthetic adapters and trainers such as MLX need no
    # --assume-start. Off, since an adapter from a wrong start is then merged. Turn it on for such fleets.
    # See journal/one-rule-for-starts.md.
    allow_unverified: bool | None = False  # Releases before 0.8.0 could store None, which is off.
    # Each round asks only so many sites to train, in turns, so that none has to race for the close. Off, since a round
    # then learns from fewer records. Turn it on where a round cannot take every site. See journal/sampling.md.
    sample: Annotated[int, Meta(ge=1, le=limits.SAMPLE)] | None = None
    # A site's token expires this long after it was given out or last renewed, so a forgotten copy stops working. Off,
    # since a site that is away that long needs a new token. Turn it on where credentials must expire.
    # See journal/expiring-tokens.md.
    token_lifetime_s: Annotated[float, Meta(ge=3600, le=1e9)] | None = None
    best: GoalText | None = None  # the metric by whose scores the best version is chosen and kept, such as f1:max
    # With `best`: the programme ends once so many scored versions in a row are no better than the best.
    plateau: Annotated[int, Meta(ge=1, le=limits.PLATEAU)] | None = None
    ended: bool = False  # No further round takes uploads. One that has some is finished first.
    paused: bool = False  # Sites wait, and no round closes by itself. Uploads are still taken, so no work is lost.
    # Not even an auditor may read an upload. Off, since no audit can then recompute a version, and no backup holds the
    # open round. Turn it on where the sites' contracts ask for it. See journal/people.md.
    seal_uploads: bool = False
    own_code: Patterns = ANY  # what sites may allow on their models, besides the libraries' code. See docs/starts.md.
    # Publishes a version from which other sites can work out one site's update. Off, since that site's records are then
    # at risk. Turn it on where the sites have agreed to that, as among a few of mixed rank. See journal/exposure.md.
    accept_exposure: bool = False


class NewPolicy(Policy, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """In a request. Defaults are not sent, so an older cluster refuses only what it cannot do."""


class NewModel(Request, frozen=True):
    name: str
    layout: Layout
    policy: NewPolicy = NewPolicy()
    # Chosen by the caller. A repeat with the same id is the same request. Another id starts an unfinished model over.
    id: ModelId | None = None


class Draft(Struct, frozen=True):
    """A model that is being created. Each chunk is sent by its position in `chunks`."""

    id: str
    chunks: list[Chunk]
    together: int = 1  # how many consecutive chunks one request may carry


class NewSite(Request, frozen=True):
    name: str
    max_examples: Positive | None = None
    # A caller that makes the token itself can repeat the request safely. Otherwise the node makes one.
    token_hash: Digest | None = None


class NewSites(Request, frozen=True):
    sites: Annotated[list[NewSite], Meta(min_length=1, max_length=limits.SITES_PER_REQUEST)]


class NewToken(Request, frozen=True):
    token_hash: Digest | None = None


class TakeOver(Request, frozen=True):
    source: str  # the model whose sites move
    accept_differences: bool = False  # between the two models' settings and safeguards


class TakenOver(Struct, frozen=True):
    moved: int  # by this request or an earlier one
    stayed: list[str]  # sites that the new model has enrolled or revoked itself


class SiteCap(Request, frozen=True):
    max_examples: Positive | None


class Enrolled(Struct, frozen=True):
    name: str
    token: str | None  # None if the caller made it


class SiteStatus(Struct, frozen=True):
    name: str
    revoked: bool
    max_examples: int | None
    receipt: Receipt | None  # its latest accepted upload, of any round
    accepted_at: float | None
    first_round: int = 0  # that it could take part in; 0 if a release before 0.5.0 enrolled it
    drawn: bool = True  # False if the round under way asks only other sites to train
    expires_at: float | None = None  # its token, with the last renewal that the site was seen to have
    expired: bool = False  # by the nodes' clocks
    moved_to: str | None = None  # the model that has taken its token over
    settings: Settings = {}  # that it gets in place of the model's
    state: str = "unseen"  # as it last said, or "silent" after five minutes without a request; see presence.py
    last_seen: float | None = None
    last_error: str | None = None  # even if it is over
    last_error_at: float | None = None
    counted: int = 0  # in how many of the `recent_rounds`
    recent_rounds: int = 0  # the last 20 that were published, or those since its enrolment
    unconfirmed: bool = False  # its token is locked, since the cluster cannot know whether that was revoked
    paused: bool = False
    awaited: bool = False  # The round under way asks it, and has no upload of it yet.


class Latest(Struct, frozen=True):
    """The newest version. The round after it, `version + 1`, is either open or being merged."""

    version: int
    manifest: str
    open: bool
    deadline: float | None
    kept: list[int]  # the versions that can still be fetched
    receipt: Receipt | None = None  # the calling site's latest accepted upload, of any round
    resend: bool = False  # no copy of that upload can be reached, so the site should send the same bytes again
    model_id: str = ""
    down: tuple[str, ...] = ()  # the URLs of nodes that are not worth asking just now
    set_aside: bool = False  # an admin or a withdrawal has set that upload aside, so it does not count
    waiting_for: str = ""  # in words, why the next version is not published yet
    stalled: bool = False  # the round is past its time or held, and waits for more sites or for the admin
    settings: Settings = {}
    now: float = 0.0  # by the cluster's clock, which `deadline` is on
    round_s: float | None = None  # from a round's opening to its deadline
    upload_tolerance: float = 0.0
    max_update: float | None = None  # which a site's rounding must not take its update over
    metrics: Metrics = {}  # that the calling site sent with its receipt's upload
    exposed: str = ""  # in words, how a version gives the calling site's update away, if one does
    poll_s: float = 0.0  # the least `wait` that the node would like, for the number of sites that wait there
    # Each version that a restore put the model back to, and when. If those below a version change, it was made anew.
    forks: tuple[tuple[int, float], ...] = ()
    allow_unverified: bool = False
    factors: str = ""  # the digest of the adapter that `receipt` is for, however it was coded
    restored_to: int | None = None  # the version that the last restore put the model back to, even if it is the newest
    restored_at: float | None = None  # which tells that restore from another to the same version
    sampled: bool = False  # this round or the next asks only some of the sites to train
    drawn: bool = True  # this round asks the calling site. Any other need not pull, though its upload would count.
    ended: bool = False  # this version is the programme's last, so the round after it is not `open`
    best: int | None = None  # by the model's policy. Without `ranked`, the last seconds' scores may not count yet.
    uncompared: tuple[int, ...] = ()  # newer ones that too few of its sites have scored
    best_by: str = ""  # the name of the metric by which the policy chooses the best
    score_turn: int | None = None  # for the query of a score that is sent now
    asked: tuple[ScoreRequest, ...] = ()  # the versions that the admin wants the calling site to score
    why_private: str = ""  # in words, if the calling site may send no score of its own records
    paused: bool = False  # the admin asks the sites, or the calling one, not to train for now
    refuse_outliers: bool = False
    # A site of the caller's name was erased, with its receipts. So `receipt` says nothing of the rounds before this.
    receipts_from: int = 0
    sealed: bool = False  # nobody may read the uploads to this round
    replaced_ledgers: tuple[str, ...] = ()  # Hosts that are rolled back can serve one of these again.
    withdrawn: int | None = None  # the newest version at the calling site's last withdrawal of records
    heeded: str = ""  # names all its withdrawals. Work counts only if its pull had the same.
    took_back: bool = False  # it was its own withdrawal that set its upload aside. An open round takes another.
    may_rejoin: bool = False  # it is not `drawn` only for its withdrawal, and work with proof of a later pull counts
    fold: str | None = None  # the digest of this version's exact manifest; None while its fold is under way
    fold_lacks: str = ""  # in words, what that fold cannot reach

    @property
    def last_pushed(self) -> int:
        """The last round that has an upload of the calling site, and so takes no other."""
        number = self.receipt.round if self.receipt else 0
        return self.version if self.took_back and self.open and number > self.version else number


class UploadState(Struct, frozen=True):
    receipt: Receipt | None  # set if the upload is accepted and need not be sent
    offset: int  # the bytes that the cluster already has, after which sending may resume
    again: int = 0  # to send with the next attempt: the number of the site's last refusal


class Trial(Struct, frozen=True):
    hash: str  # the BLAKE3 of the bytes that arrived
    max_update: float  # of the model's policy, by which a real upload would be judged


def how_set_aside(round: int, restores: int) -> str:
    """Of a round that repeats the weights of an earlier version."""
    return f"round {round} was " + ("discarded" if restores == round - 1 else f"rolled back to version {restores}")


class Closed(Struct, frozen=True):
    round: int
    sites: int | None  # None if the round's version is no longer kept
    published: bool
    held: str | None = None  # the manifest of its version, if that waits for approval
    restores: int | None = None  # the version whose weights it repeats; None of an expired discard from before 0.7.0
    model_id: str = ""

    def merging(self) -> "Closed":
        """For a close that may have taken effect. Until the publish, a discard or a rollback can replace it."""
        if self.restores is not None:
            ended = how_set_aside(self.round, self.restores)
            raise ExactMergeError(f"{ended} meanwhile, so none of its uploads is merged; look again", "conflict")
        return self

    def restoring(self, version: int) -> "Closed":
        """For a rollback that has taken effect. Until the publish, a discard or another rollback can replace it."""
        found = self.round - 1 if self.restores is None else self.restores
        if found != version:
            raise ExactMergeError(
                f"a later rollback or discard took this one's place: round {self.round} has the weights of version "
                f"{found}, not {version}; look again",
                "conflict",
            )
        return self


class Drop(Request, frozen=True, omit_defaults=True):
    sites: Annotated[list[str], Meta(min_length=1, max_length=limits.SITES_PER_REQUEST)]
    accept_exposure: bool = False  # of these sites' updates, to sites that have fetched the held version


MANIFEST_START = r"^[0-9a-f]{12,64}\Z"


class Approval(Request, frozen=True, omit_defaults=True):
    manifest: Annotated[str, Meta(pattern=MANIFEST_START)] | None = None  # or its start, as the dashboard shows it
    accept_exposure: bool = False  # of an update, to sites that have another version of a round that has come back
    keep_withdrawn: bool = False  # The version has an upload that its site has withdrawn since.


class Rollback(Request, frozen=True, omit_defaults=True):
    version: Annotated[int, Meta(ge=0)]
    discard_uploads: bool = False
    give_up: Annotated[int, Meta(ge=1)] | None = None  # the newest version, to delete it if its fold has not ended


class VersionStatus(Struct, frozen=True):
    version: int
    manifest: str
    sites: int
    closed_at: float
    published_at: float
    error: float  # the largest over the matrices, relative to the update
    download_bytes: int  # head and patch
    pinned: bool
    uploads_kept: bool
    restores: int | None
    rounding_error: float = 0.0  # of the uploads together, relative to the mean update
    unfolded: int = 0  # shards whose fold is under way. Exports and the next merge wait for them.
    site_bytes: int = 0  # sent to sites while it was the newest. Like the next, it lags by up to five minutes.
    cross_zone_bytes: int = 0  # of its round's uploads and results


class ModelStatus(Struct, frozen=True):
    name: str
    version: int | None  # None until the base is uploaded
    round: int
    open: bool
    deadline: float | None
    policy: Policy
    sites: int  # enrolled and not revoked
    accepted: int
    matrices: int
    merged: int  # matrices with a recorded result
    lost: list[str]  # sites whose accepted upload has no reachable copy
    waiting_for: str  # in words, why the round is not yet published
    versions: list[VersionStatus]
    id: str = ""  # No other model has it, even under the same name. It takes this to delete the model.
    min_sites: int = 1  # in force
    excluded: tuple[str, ...] = ()  # sites among the accepted whose uploads an admin has set aside
    obstacles: tuple[Obstacle, ...] = ()  # to closing or publishing the round as it stands
    held: VersionStatus | None = None  # the round's version, if it is merged and waits for approval
    metrics: tuple[RoundMetrics, ...] = ()  # of every published round that had any
    rollbacks: dict[int, int] = {}  # by version, the earlier one whose weights it went back to
    awaited: int = 0  # sites with a valid token that can still upload to the round under way
    locked: bool = False  # after a restore or a recovery: no site's token works until the admin confirms the list
    drawn: int | None = None  # how many sites the round asks to train, unless it asks them all
    drawn_awaited: tuple[str, ...] = ()  # those of them that can still upload
    late: tuple[str, ...] = ()  # sites that have missed the close three times since their last accepted upload
    ended: bool = False  # `version` is the programme's last
    best: int | None = None  # the best version so far, by the policy
    unimproved: int = 0  # scored versions since then, which count towards the policy's `plateau`
    uncompared: tuple[int, ...] = ()  # kept versions since then that too few of its sites have scored
    best_doubts: tuple[str, ...] = ()  # in words, why an older version may be better than `best`
    unranked: bool = False  # The scores could not be read in time, so `best` names no version.
    returned: bool = False  # The round has come back with a restore or a recovery, and only an admin can publish it.
    missing: tuple[str, ...] = ()  # if so, the enrolled sites that do not count in it
    paused_sites: tuple[str, ...] = ()
    discarded: tuple[int, ...] = ()  # the versions that have the weights of the one before, and so are no `rollbacks`
    exposed: tuple[str, ...] = ()  # the sites whose updates its version would give away, if it is held for that


class Usage(Struct, frozen=True):
    """One node's counters since it started."""

    memory_bytes: int
    peak_memory_bytes: int
    cpu_s: float
    disk_bytes: int
    disk_free_bytes: int
    received_bytes: int  # bodies, from sites and peers
    sent_bytes: int
    written_bytes: int
    idle_s: float = 0.0  # of its machine's cores together, since that started
    stolen_s: float = 0.0  # likewise, by the machine's host
    ended_at: dict[
        str, float
    ] = {}  # when it last took in a `byte` of an upload, and ended an `upload`, `sum` or `result`
    time: float | None = None  # by its clock; 0.7.0 does not say
    core_s: dict[str, float] = {}  # how the cores that it may use have spent their time, whatever ran on them
    site_bytes: int = 0  # of the models' files, among those sent
    cross_zone_bytes: int = 0  # in its own calls, both ways


class NodeStatus(Struct, frozen=True):
    name: str
    url: str
    zone: str
    state: Literal["up", "slow", "draining", "drained", "down"]
    blobs: int
    usage: Usage | None  # None if the node did not answer
    problem: str | None = None  # that its state does not tell, such as a failed disk


MemberState = Literal["voting", "joining", "waiting", "unreachable"]


class LedgerMember(Struct, frozen=True):
    """One seat of an etcd ledger, as the answering node finds it."""

    name: str
    url: str
    zone: str
    state: MemberState
    problem: str | None = None  # what it waits for, and what ends the wait
    fingerprint: str = ""  # of the certificates that it was started with
    is_standby: bool = False  # It has no seat, and waits to take that of a member that is lost.


class Running(Struct, frozen=True):
    """What a node tells `exactmerge cluster rotate`."""

    fingerprint: str  # of the certificates and peer secrets that it was started with
    problem: str | None
    nodes: list[str]
    ledger: list[LedgerMember]


class ClusterStatus(Struct, frozen=True):
    answered_by: str
    problem: str | None  # why the answering node cannot vouch for this being current
    copies: int
    nodes: list[NodeStatus]
    models: list[ModelStatus]
    blobs: int
    blobs_short_of_copies: int
    blobs_unreachable: int
    ledger_revision: int
    ledger_keys: int
    ledger_bytes: int  # of keys and values
    ledger_members: list[LedgerMember] = []  # none with SQLite
    ledger_standbys: list[LedgerMember] = []
    ledger_warning: str | None = None
    models_to_restore: list[str] = []  # after a recovery from a snapshot


class CopyCheck(Struct, frozen=True):
    """The outcome of reading one copy of one blob in full. A blob that no node holds is `lost`, and names no node."""

    blob: str
    node: str
    state: Literal["good", "damaged", "unreachable", "lost"]


class Action(Struct, frozen=True):
    """One line of the log. See formats/chain.py for the last three fields."""

    time: float
    action: str
    detail: str
    actor: str = ""  # an admin's name, or in brackets what else it was
    address: str = ""  # that the connection came from
    forwarded_for: str = ""  # as the request's X-Forwarded-For claims
    number: int = 0  # its place in this cluster's log, from 1
    previous: tuple[str, ...] = ()
    salts: tuple[str, ...] = ()
    hash: str = ""
