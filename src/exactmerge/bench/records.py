"""What the processes of a benchmark tell each other. Times are Unix seconds."""

from typing import Literal

from msgspec import Struct

from exactmerge.bench.load.links import SiteLink
from exactmerge.formats.api import ClusterStatus, VersionStatus
from exactmerge.formats.manifest import Manifest, Receipt, Receipts

CallKind = Literal["upload", "wait", "download", "score"]
Outcome = Literal["done", "refused", "unknown"]


class Setup(Struct, frozen=True):
    model: str
    seed: int
    draft: str | None  # set if the model is being created


class VersionId(Struct, frozen=True):
    number: int
    manifest: str


class Call(Struct, frozen=True):
    """One call of the client, with the retries that the client makes by itself."""

    kind: CallKind
    outcome: Outcome
    began: float
    ended: float
    problem: str = ""


class SiteRun(Struct):
    """One site in one round."""

    site: int
    dense: bool
    link: SiteLink | None = None
    trained_at: float = 0.0
    queued_s: float = 0.0  # behind other sites of its load process, before its upload was coded
    coding_s: float = 0.0  # of a real site, or that it was charged for an upload which was coded ahead
    upload: str = ""
    sent_bytes: int = 0
    received_bytes: int = 0
    receipt: Receipt | None = None
    was_cut: bool = False
    sent_twice: bool = False
    second_receipt: Receipt | None = None
    holds: VersionId | None = None
    calls: list[Call] = []

    def done(self, kind: CallKind) -> Call | None:
        return next((call for call in self.calls if (call.kind, call.outcome) == (kind, "done")), None)

    def done_at(self, kind: CallKind) -> float | None:
        return call.ended if (call := self.done(kind)) else None


class Load(Struct, frozen=True):
    """One load process in one round."""

    sites: list[SiteRun]
    cpu_s: float
    longest_stall_s: float  # of its event loop
    behind_s: float  # for which that loop had more to do than it could


class Pull(Struct, frozen=True):
    """A real site's pull of the round's version."""

    rank: int
    began: float
    ended: float
    holds: VersionId
    cpu_s: float
    peak_memory_bytes: int
    last_byte_at: float
    link: SiteLink | None
    run: SiteRun | None  # if it pushed too, and so is one of the round's sites


class Ahead(Struct, frozen=True):
    """What a site fetched once it was ready, for the next version."""

    site: int
    received_bytes: int
    cpu_s: float | None  # None for a synthetic site
    ended: float


class Rows(Struct, frozen=True):
    """Sums of squares over some rows of one matrix."""

    matrix: int
    entries: int
    error: float
    update: float
    residual: float


class Findings(Struct, frozen=True):
    """What one load process read back from the cluster."""

    probed: dict[int, list[float]]  # by matrix, the change in the merged weights
    rows: list[Rows]


class Reading(Struct, frozen=True):
    at: float
    status: ClusterStatus


class RoundRecord(Struct, frozen=True, kw_only=True):
    """All that is known of one round, before any judgement."""

    started_at: float
    version: VersionStatus
    manifest: Manifest
    receipts: Receipts
    before: ClusterStatus
    readings: dict[str, Reading]  # by phase, at its end; and at "rest", after the fold and the fetch ahead
    samples: list[Reading]  # from time to time
    folded_at: float | None  # None if nothing was deferred, or the next round did not wait
    ahead: list[Ahead]
    settled: bool  # whether copying and collecting had ended before the start
    lost_at: float | None  # when it was time to lose a node
    loads: list[Load]
    pulls: list[Pull]
    expected: list[list[float]]  # by matrix, the exact mean update, probed
    findings: list[Findings]

    @property
    def after(self) -> ClusterStatus:
        return self.readings["downloads"].status

    @property
    def timeline(self) -> list[Reading]:
        return [Reading(self.started_at, self.before), *self.samples, *self.readings.values()]

    @property
    def lost_nodes(self) -> list[str]:
        """Those that answered before the round, and not after it."""
        answering = {node.name for node in self.after.nodes if node.usage}
        return [node.name for node in self.before.nodes if node.usage and node.name not in answering]

    @property
    def sites(self) -> list[SiteRun]:
        return [site for load in self.loads for site in load.sites] + [pull.run for pull in self.pulls if pull.run]
