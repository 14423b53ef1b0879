"""From the records of a round to its figures. bench/README.md says what each one means."""

import math
import statistics
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from exactmerge.bench.breakdown import Breakdown, breakdown, percentile
from exactmerge.bench.checks import Verdict
from exactmerge.bench.floors import Floors
from exactmerge.bench.load.workload import Workload
from exactmerge.bench.plan import Plan
from exactmerge.bench.ready import held_at, ready_at
from exactmerge.bench.records import RoundRecord, SiteRun
from exactmerge.bench.waiting import NodeFigures, Queueing, last_to_end, nodes_by_phase, queueing
from exactmerge.formats.manifest import KINDS, Kind, Manifest
from exactmerge.formats.pack import digest

ROUND_S = 1200.0  # from one version to the next, in use
ROUNDED_COST, LOSSLESS_COST = 1 / 4, 2  # of a product beside float32's: a register holds int8 or float64
LOAD_LIMIT_SHARE = 0.05  # of the turnaround. A load process that was behind for longer may have set the pace.


class PullFigures(Struct, frozen=True):
    rank: int
    down_mbit: float | None
    pull_s: float
    after_last_byte_s: float
    publish_to_ready_s: float
    turnaround_s: float
    cpu_s: float
    peak_memory_bytes: int


class FloorTimes(Struct, frozen=True):
    wire_s: float
    disk_s: float
    products_s: float
    to_publish_s: float
    download_s: float
    turnaround_s: float
    dense_turnaround_s: float


class LinkTimes(Struct, frozen=True):
    """What the sites' own links need for the bytes that they carried, if all else took no time."""

    to_publish_s: float
    download_p99_s: float

    @property
    def turnaround_s(self) -> float:
        return self.to_publish_s + self.download_p99_s


class Ready(Struct, frozen=True):
    p50_s: float
    p99_s: float
    gpu_idle_share: float  # of a round of ROUND_S, on average over the sites
    over_floor: float | None


class RoundFigures(Struct, frozen=True, kw_only=True):
    round: int
    warm_up: bool
    settled: bool
    started_at: float
    closed_at: float
    published_at: float
    ended_at: float
    ready: Ready | None  # None without real sites
    floor_s: float | None  # of the servers and the links together
    phases_s: dict[str, float]  # which add up to ready p99, or else to the turnaround's
    turnaround_p50_s: float
    turnaround_p99_s: float
    acknowledgement_p50_s: float
    acknowledgement_p99_s: float
    first_upload_to_publish_s: float
    trained_to_publish_s: float
    close_to_publish_s: float
    last_byte_to_publish_s: float | None
    publish_to_held_p99_s: float
    dense_scaled_turnaround_s: float | None
    upload_bytes: int
    download_bytes: int
    result_bytes: dict[Kind, int]
    upload_bits_a_value: float
    update_bytes: int  # that a site fetches if it holds the version before
    patch_bits_a_weight: float
    calls: dict[str, int]
    pulls: list[PullFigures]
    nodes: list[NodeFigures]
    busiest_over_mean: float
    ledger_revisions: int
    load_cpu_s: float
    busiest_load_cpu_s: float
    load_longest_stall_s: float
    load_queueing: Queueing
    load_behind_s: float
    load_was_a_limit: bool
    upload_cpu_ms: float  # of all nodes until the close, for each upload
    cut_uploads: int
    repeated_uploads: int
    lost_nodes: list[str]
    lost_after_s: float | None
    digest: str
    floor: FloorTimes | None
    links: LinkTimes | None
    breakdown: Breakdown | None
    checks: Verdict


class Report(Struct, frozen=True, kw_only=True):
    system: str
    model: str
    seed: int
    plan: Plan
    floors: Floors | None
    rounds: list[RoundFigures]

    @property
    def failures(self) -> list[str]:
        return [f"round {one.round}: {failure}" for one in self.rounds for failure in one.checks.failures]


def results_digest(manifest: Manifest) -> str:
    """Equal for two versions with the same bytes, whatever their models are called."""
    return digest(*(result.piece(kind).hash.encode() for result in manifest.shards for kind in KINDS))


def floor_times(
    floors: Floors, copies: int, uploads: float, results: float, products: float, downloads: float, dense: float
) -> FloorTimes:
    """An upload is taken in, copied once and handed to its mergers. A cluster of one copy does only the first."""
    rates, durable = floors.total, min(copies, 2)
    wire_s = (3 * uploads + 2 * results if copies > 1 else uploads) / rates.exchange_bytes
    disk_s = durable * (uploads + results) / rates.disk_bytes
    products_s, download_s = products / rates.flops, downloads / rates.download_bytes
    # The wire, the disks and the cores can all work at once.
    to_publish_s = max(wire_s, disk_s, products_s)
    dense_s = to_publish_s + dense / rates.download_bytes
    return FloorTimes(wire_s, disk_s, products_s, to_publish_s, download_s, to_publish_s + download_s, dense_s)


def link_times(sites: Sequence[SiteRun], timed: Sequence[SiteRun]) -> LinkTimes | None:
    uploaded_at = [run.trained_at + run.link.upload_s(run.sent_bytes) for run in sites if run.link]
    downloads_s = [run.link.download_s(run.received_bytes) for run in timed if run.link]
    if not uploaded_at:
        return None
    return LinkTimes(max(uploaded_at) - max(run.trained_at for run in sites), percentile(downloads_s, 99))


def whole_floor_s(servers: FloorTimes, links: LinkTimes | None) -> float:
    """Upload, then download, each at the pace of whichever is slower: the servers or the sites' links."""
    if links is None:
        return servers.turnaround_s
    return max(servers.to_publish_s, links.to_publish_s) + max(servers.download_s, links.download_p99_s)


def _ready(record: RoundRecord, timed: Sequence[SiteRun], trained_at: float, floor_s: float | None) -> Ready | None:
    if not record.pulls:
        return None
    times = [ready_at(run, record.pulls) for run in timed]
    idle_s = statistics.fmean(at - run.trained_at for at, run in zip(times, timed, strict=True))
    p50_s, p99_s = (percentile(times, percent) - trained_at for percent in (50, 99))
    return Ready(p50_s, p99_s, min(1.0, idle_s / ROUND_S), p99_s / floor_s if floor_s else None)


def round_figures(
    record: RoundRecord, verdict: Verdict, plan: Plan, workload: Workload, floors: Floors | None
) -> RoundFigures:
    sites, version = record.sites, record.version
    trained_at = max(run.trained_at for run in sites)
    timed = [run for run in sites if not run.dense] or sites
    held = [held_at(run) for run in timed]
    ended_at = max(run.calls[-1].ended for run in sites)
    acknowledged_s = [(run.done_at("upload") or math.inf) - run.trained_at for run in sites]
    sizes = {kind: sum(result.piece(kind).size for result in record.manifest.shards) for kind in KINDS}
    uploads, downloads = sum(run.sent_bytes for run in sites), sum(run.received_bytes for run in sites)
    dense = len(sites) * (sizes["head"] + sizes["base"] + sizes["grid"])
    weights = workload.weights
    nodes = nodes_by_phase(record, plan.node_cores)
    moved = [node.received_bytes + node.sent_bytes for node in nodes]

    last_fed = last_to_end(nodes, "byte")
    fed_to_publish_s = version.published_at - record.started_at - last_fed.ended_s["byte"] if last_fed else None
    floor = scaled = None
    if floors:
        # In a spread, the uploads and their products are over when the clock starts.
        rush = plan.arrivals == "rush"
        products = (
            2.0 * int(workload.ranks.sum()) * weights * (ROUNDED_COST if plan.upload_tolerance else LOSSLESS_COST)
        )
        stored = sum(result.packed_bytes or result.residual.size for result in record.manifest.shards)
        results = sum(sizes.values()) - sizes["base"] - sizes["residual"] + stored
        floor = floor_times(floors, record.after.copies, uploads * rush, results, products * rush, downloads, dense)
    if 0 < plan.dense < plan.sites and downloads:
        scaled = version.published_at - trained_at + (ended_at - version.published_at) * dense / downloads
    links, queued, turnaround_s = link_times(sites, timed), queueing(sites), percentile(held, 99) - trained_at
    floor_s = whole_floor_s(floor, links) if floor else None
    ready = _ready(record, timed, trained_at, floor_s)
    behind_s = max(load.behind_s for load in record.loads)
    phases_s = {
        "uploads": version.closed_at - trained_at,
        "merge": version.published_at - version.closed_at,
        "downloads": percentile(held, 99) - version.published_at,
    }
    return RoundFigures(
        round=version.version,
        warm_up=version.version == 1,
        settled=record.settled,
        started_at=record.started_at,
        closed_at=version.closed_at,
        published_at=version.published_at,
        ended_at=ended_at,
        ready=ready,
        floor_s=floor_s,
        phases_s=phases_s | ({"decoding": ready.p99_s - turnaround_s} if ready else {}),
        turnaround_p50_s=percentile(held, 50) - trained_at,
        turnaround_p99_s=turnaround_s,
        acknowledgement_p50_s=percentile(acknowledged_s, 50),
        acknowledgement_p99_s=percentile(acknowledged_s, 99),
        first_upload_to_publish_s=version.published_at - min(run.trained_at for run in sites),
        trained_to_publish_s=version.published_at - trained_at,
        close_to_publish_s=version.published_at - version.closed_at,
        last_byte_to_publish_s=fed_to_publish_s,
        publish_to_held_p99_s=percentile(held, 99) - version.published_at,
        dense_scaled_turnaround_s=scaled,
        upload_bytes=uploads,
        download_bytes=downloads,
        result_bytes=sizes,
        update_bytes=sum(result.update_bytes for result in record.manifest.shards),
        upload_bits_a_value=8 * uploads / (workload.values_a_rank * int(workload.ranks.sum())),
        patch_bits_a_weight=8 * (sizes["patch"] or sizes["grid"]) / weights,
        calls=dict(Counter(call.outcome for run in sites for call in run.calls)),
        pulls=[
            PullFigures(
                pull.rank,
                pull.link.down_mbit if pull.link else None,
                pull.ended - pull.began,
                pull.ended - pull.last_byte_at,
                pull.ended - version.published_at,
                pull.ended - trained_at,
                pull.cpu_s,
                pull.peak_memory_bytes,
            )
            for pull in record.pulls
        ],
        nodes=nodes,
        busiest_over_mean=max(moved, default=0) * len(moved) / max(1, sum(moved)),
        ledger_revisions=record.after.ledger_revision - record.before.ledger_revision,
        load_cpu_s=sum(load.cpu_s for load in record.loads),
        busiest_load_cpu_s=max(load.cpu_s for load in record.loads),
        load_longest_stall_s=max(load.longest_stall_s for load in record.loads),
        load_queueing=queued,
        load_behind_s=behind_s,
        load_was_a_limit=max(behind_s, queued.of_the_last_s) > LOAD_LIMIT_SHARE * turnaround_s,
        upload_cpu_ms=1e3 * sum(node.phase_cpu_s.get("uploads", 0.0) for node in nodes) / len(sites),
        cut_uploads=sum(run.was_cut for run in sites),
        repeated_uploads=sum(run.sent_twice for run in sites),
        lost_nodes=record.lost_nodes,
        lost_after_s=record.lost_at and record.lost_at - record.started_at,
        digest=results_digest(record.manifest),
        floor=floor,
        links=links,
        breakdown=breakdown(record, plan),
        checks=verdict,
    )
