"""The report as people read it."""

import math
import statistics
from collections.abc import Iterator

from exactmerge.bench import breakdown, waiting
from exactmerge.bench.figures import ROUND_S, Report, RoundFigures
from exactmerge.bench.floors import Floors
from exactmerge.bench.plan import Plan
from exactmerge.client.units import size_text as size

FORMULA = (
    "floor to publish = max(wire, disk, products), where wire = (3 x uploads + 2 x results) / exchange rate and "
    "disk = 2 x (uploads + results) / disk rate; floor of the turnaround = that + downloads / download rate"
)


def floors_text(floors: Floors) -> str:
    rates, count = floors.total, len(floors.machines)
    return (
        f"floors, mean of {count} server machine{'s' * (count > 1)}: exchange {size(rates.exchange_bytes / count)}/s, "
        f"download {size(rates.download_bytes / count)}/s, synced writes {size(rates.disk_bytes / count)}/s, "
        f"float32 {rates.flops / count / 1e9:.0f} GFLOPS"
    )


def _against(seconds: float, floor_s: float | None) -> str:
    return f"{seconds:.2f} s" + (f" ({seconds / floor_s:.2f}x its floor of {floor_s:.3g} s)" if floor_s else "")


def _times(one: RoundFigures) -> Iterator[tuple[str, str]]:
    floor = one.floor
    yield "unix times", f"start {one.started_at:.2f}, close {one.closed_at:.2f}, publish {one.published_at:.2f}"
    if not one.settled:
        yield "unsettled", "the cluster was still copying or collecting at the start"
    if ready := one.ready:
        yield "ready", f"p50 {ready.p50_s:.2f} s, p99 {_against(ready.p99_s, one.floor_s)}"
        yield "a site's GPU idles", f"{ready.gpu_idle_share:.1%} of a round of {ROUND_S / 60:.0f} minutes, on average"
    yield "phases", ", ".join(f"{phase} {seconds:.2f} s" for phase, seconds in one.phases_s.items())
    p99 = _against(one.turnaround_p99_s, floor.turnaround_s if floor else None)
    yield "turnaround", f"p50 {one.turnaround_p50_s:.2f} s, p99 {p99}"
    queued = one.load_queueing
    yield "load's own queueing", f"up to {queued.longest_s:.2f} s; {queued.of_the_last_s:.2f} s for the last upload"
    if links := one.links:
        yield (
            "against the sites' links",
            f"{_against(one.turnaround_p99_s, links.turnaround_s)}: "
            f"{links.to_publish_s:.3g} s up and {links.download_p99_s:.3g} s down",
        )
    yield "acknowledgement", f"p50 {one.acknowledgement_p50_s:.2f} s, p99 {one.acknowledgement_p99_s:.2f} s"
    yield "first upload to publish", f"{one.first_upload_to_publish_s:.2f} s"
    yield "last trained to publish", _against(one.trained_to_publish_s, floor.to_publish_s if floor else None)
    yield "close to publish", f"{one.close_to_publish_s:.2f} s"
    if one.last_byte_to_publish_s is not None:
        yield "last byte to publish", f"{one.last_byte_to_publish_s:.2f} s"
    yield "publish to 99% held", _against(one.publish_to_held_p99_s, floor.download_s if floor else None)
    if floor:
        yield "dense base, at best", f"turnaround {floor.dense_turnaround_s:.3g} s at the floors"
    if one.dense_scaled_turnaround_s:
        yield "dense base, scaled up", f"turnaround {one.dense_scaled_turnaround_s:.3g} s, from a sample of the sites"
    for pull in one.pulls:
        yield (
            f"real pull, rank {pull.rank}",
            f"{pull.pull_s:.2f} s{f' at {pull.down_mbit:.4g} Mbit/s' if pull.down_mbit else ''}, "
            f"ready {pull.publish_to_ready_s:.2f} s after the publish and {pull.after_last_byte_s:.2f} s after its "
            "last byte, "
            f"{pull.cpu_s:.1f} CPU s, peak memory {size(pull.peak_memory_bytes)}",
        )


def _where_the_time_went(one: RoundFigures) -> Iterator[tuple[str, str]]:
    if floor := one.floor:
        up_s, down_s = (one.links.to_publish_s, one.links.download_p99_s) if one.links else (0.0, 0.0)
        yield (
            "the limit",
            f"{one.floor_s:.1f} s = max(sites' links {up_s:.1f}, wire {floor.wire_s:.1f}, disk {floor.disk_s:.1f}, "
            f"products {floor.products_s:.1f}) + max(sites' links {down_s:.1f}, nodes' links {floor.download_s:.1f})",
        )
    if one.breakdown:
        yield from breakdown.lines(one.breakdown)


def _costs(one: RoundFigures) -> Iterator[tuple[str, str]]:
    sizes = one.result_bytes
    yield (
        "bytes",
        f"{size(one.upload_bytes)} up ({one.upload_bits_a_value:.1f} bits a value), {size(one.download_bytes)} down",
    )
    yield (
        "a version",
        f"{size(one.update_bytes)} from the last, its grid at {one.patch_bits_a_weight:.2f} bits a weight; "
        f"whole head {size(sizes['head'])}, whole grid {size(sizes['grid'])}, dense base {size(sizes['base'])}",
    )
    if nodes := one.nodes:
        received = statistics.mean(node.received_bytes for node in nodes)
        sent = statistics.mean(node.sent_bytes for node in nodes)
        cpu_s = [node.cpu_s for node in nodes]
        yield "bytes a node", f"{size(received)} in, {size(sent)} out, busiest {one.busiest_over_mean:.2f}x the mean"
        yield "CPU a node", f"mean {statistics.mean(cpu_s):.1f} s, most {max(cpu_s):.1f} s, {len(nodes)} answered"
        yield "CPU an upload", f"{one.upload_cpu_ms:.1f} ms on all nodes together, until the close"
        yield "peak memory a node", size(max(node.peak_memory_bytes for node in nodes))
    yield "ledger", f"{one.ledger_revisions} revisions"
    yield (
        "load processes",
        f"{one.load_cpu_s:.1f} CPU s, busiest {one.busiest_load_cpu_s:.1f} s, "
        f"longest stall {one.load_longest_stall_s:.2f} s, behind for {one.load_behind_s:.1f} s",
    )
    yield "the load was a limit", "YES: add --processes or machines, or --code-ahead" if one.load_was_a_limit else "no"


def _checks(one: RoundFigures) -> Iterator[tuple[str, str]]:
    checks = one.checks
    yield "calls", ", ".join(f"{one.calls.get(outcome, 0)} {outcome}" for outcome in ("done", "refused", "unknown"))
    if one.cut_uploads or one.repeated_uploads or one.lost_nodes:
        lost = ", ".join(one.lost_nodes) or "no node"
        when = f" at {one.lost_after_s:.1f} s" if one.lost_nodes and one.lost_after_s else ""
        yield "faults", f"{one.cut_uploads} uploads cut, {one.repeated_uploads} sent twice, {lost} lost{when}"
    error = f"{checks.probed_error:.1e} in {checks.probed_matrices} matrices by probes"
    if checks.full_error is not None:
        error += f", {checks.full_error:.1e} in {checks.full_matrices} in full"
    yield "largest error", error
    if checks.residual_rms is not None:
        yield "residual RMS", f"{checks.residual_rms:.2e}"
    yield "digest", one.digest
    for failure in checks.failures:
        yield "FAILED", failure


def round_text(one: RoundFigures) -> str:
    sections = (_times, _where_the_time_went, _costs, _checks)
    lines = [f"  {name:<27}{value}" for section in sections for name, value in section(one)]
    if len(one.nodes) > 1:
        lines += [f"    {row}" for row in waiting.table(one.nodes)]
    return "\n".join([f"round {one.round}{' (warm-up)' * one.warm_up}", *lines])


def _matrices_text(plan: Plan) -> str:
    if len(set(plan.shapes)) == 1:
        return f"{plan.matrices} matrices of {plan.shapes[0][0]} x {plan.shapes[0][1]}"
    return f"{plan.matrices} matrices with {sum(map(math.prod, plan.shapes)) / 1e6:,.1f} M weights"


def report_text(report: Report) -> str:
    plan = report.plan
    lines = [
        f"{report.system}: {plan.sites}{' real' * plan.real} sites, {_matrices_text(plan)}, "
        f"{plan.arrivals}{', ordered' * plan.ordered}, links {plan.links}, residual {plan.residual:g}",
        f"scale {plan.scale:.3g}, age {plan.age}, keeps {plan.keep_versions} versions and the uploads of "
        f"{plan.keep_uploads} rounds, a site has {f'{plan.site_cores:.3g}' if plan.site_cores else 'any'} cores",
        f"model {report.model}, seed {report.seed}, {plan.loaders} load processes on {len(plan.load_parts)} of "
        f"{plan.parts} load machine{'s' * (plan.parts > 1)}",
    ]
    lines += [floors_text(report.floors), FORMULA] if report.floors else ["no floors: give --floors FILE"]
    lines += [f"\n{round_text(one)}" for one in report.rounds]
    counted = [one for one in report.rounds if not one.warm_up]
    which = f"median of {len(counted)} after the warm-up" if counted else "warm-up only"
    counted = counted or report.rounds
    clocks = {
        "turnaround": [one.turnaround_p99_s for one in counted],
        "ready": [one.ready.p99_s for one in counted if one.ready],
    }
    summary = ["\nCHECKS FAILED" if report.failures else "\nchecks passed"]
    for clock, times_s in clocks.items():
        if times_s:
            summary.append(f"{clock} p99 {statistics.median(times_s):.3f} s ({which}, worst {max(times_s):.3f} s)")
    return "\n".join([*lines, "; ".join(summary)])
