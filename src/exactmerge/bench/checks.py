"""Whether a round kept the promises, judged from the load side's own records."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct

from exactmerge.bench.load.workload import Workload, site_name
from exactmerge.bench.plan import Plan
from exactmerge.bench.records import CallKind, RoundRecord, Rows, SiteRun, VersionId

TOLERANCE = 1e-6


class Verdict(Struct, frozen=True):
    failures: list[str]
    probed_matrices: int
    probed_error: float  # the largest, relative to the norm of the matrix's exact mean update
    full_matrices: int
    full_error: float | None
    residual_rms: float | None  # of what this round added, in the matrices checked in full


def judge(record: RoundRecord, plan: Plan, workload: Workload, tolerance: float = TOLERANCE) -> Verdict:
    probed = {
        matrix: math.dist(seen, record.expected[matrix]) / math.hypot(*record.expected[matrix])
        for findings in record.findings
        for matrix, seen in findings.probed.items()
    }
    rows = [block for findings in record.findings for block in findings.rows]
    full = {matrix: _error([own for own in rows if own.matrix == matrix]) for matrix in {own.matrix for own in rows}}
    failures = [*_counting(record, workload), *_holding(record), *_as_planned(record, plan)]
    if len(probed) != workload.matrices:
        failures.append(f"only {len(probed)} of {workload.matrices} matrices were probed")
    for how, errors in (("by probes", probed), ("in full", full)):
        # Written so that NaN fails.
        wrong = [f"{matrix} ({error:.1e})" for matrix, error in errors.items() if not error <= tolerance]
        failures += _listed(f"matrices that are off by more than {tolerance:g}, {how}", wrong)
    return Verdict(
        failures=failures,
        probed_matrices=len(probed),
        probed_error=float(np.max(list(probed.values()), initial=0.0)),
        full_matrices=len(full),
        full_error=float(np.max(list(full.values()))) if full else None,
        residual_rms=math.sqrt(sum(own.residual for own in rows) / sum(own.entries for own in rows)) if rows else None,
    )


def _error(blocks: Sequence[Rows]) -> float:
    return math.sqrt(sum(block.error for block in blocks) / sum(block.update for block in blocks))


def _listed(what: str, items: Sequence[str]) -> list[str]:
    return [f"{len(items)} {what}: {', '.join(items[:5])}{', ...' * (len(items) > 5)}"] if items else []


def _with_problem(run: SiteRun, *kinds: CallKind) -> str:
    problems = [call.problem for call in run.calls if call.kind in kinds and call.problem]
    return site_name(run.site) + (f" ({problems[-1]})" if problems else "")


def _counting(record: RoundRecord, workload: Workload) -> Iterator[str]:
    sites, round = record.sites, record.version.version
    unheard = [_with_problem(run, "upload") for run in sites if run.receipt is None]
    yield from _listed("uploads were not acknowledged", unheard)
    untrue = [
        site_name(run.site)
        for run in sites
        if run.receipt
        and (run.receipt.site, run.receipt.round, run.receipt.upload, run.receipt.examples)
        != (site_name(run.site), round, run.upload, workload.examples[run.site])
    ]
    yield from _listed("receipts do not match what was sent", untrue)
    changed = [site_name(run.site) for run in sites if run.sent_twice and run.second_receipt != run.receipt]
    yield from _listed("uploads that were sent twice did not get the same receipt again", changed)
    acknowledged, counted = Counter(run.receipt for run in sites if run.receipt), Counter(record.receipts.counted)
    yield from _listed("acknowledged uploads did not count", [receipt.site for receipt in acknowledged - counted])
    yield from _listed("uploads counted twice or without a receipt", [extra.site for extra in counted - acknowledged])
    if (record.manifest.sites, record.manifest.examples) != (workload.sites, workload.examples.sum()):
        yield f"the manifest counts {record.manifest.sites} sites and {record.manifest.examples} examples"


def _as_planned(record: RoundRecord, plan: Plan) -> Iterator[str]:
    """A figure from an easier round than was asked for must not pass for the real one."""
    if moment := plan.loss_in(record.version.version):
        latest_at = record.version.closed_at if moment == "uploads" else record.version.published_at
        if not record.lost_nodes:
            yield "no node was lost; with --url, end one yourself or give --lose-node never"
        elif (record.lost_at or math.inf) > latest_at:
            yield "the round was too quick to lose its node in time"
    if plan.scores and not plan.real:
        yield from _listed(
            "scores were refused", [site_name(run.site) for run in record.sites if not run.done("score")]
        )
    if plan.node_gib:
        peaks = {node.name: node.usage.peak_memory_bytes / 2**30 for node in record.after.nodes if node.usage}
        over = [f"{node} ({gib:.1f})" for node, gib in peaks.items() if gib > plan.node_gib]
        yield from _listed(f"nodes took more than their {plan.node_gib:g} GiB", over)


def _holding(record: RoundRecord) -> Iterator[str]:
    published = VersionId(record.version.version, record.version.manifest)
    astray = [_with_problem(run, "wait", "download") for run in record.sites if run.holds != published]
    astray += [f"the real site of rank {pull.rank}" for pull in record.pulls if pull.holds != published]
    yield from _listed(f"sites do not hold version {published.number} as published", astray)
