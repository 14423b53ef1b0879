"""Where a round's time went: when each step ended, what sites and nodes did meanwhile, and why the last were last."""

import math
from collections.abc import Iterator, Mapping, Sequence
from statistics import fmean, median

import numpy as np
from msgspec import Struct

from exactmerge.bench.plan import Plan
from exactmerge.bench.ready import held_at, ready_at
from exactmerge.bench.records import Reading, RoundRecord, SiteRun
from exactmerge.bench.waiting import node_figures
from exactmerge.client.units import size_text

Amounts = dict[str, float]


class Ends(Struct, frozen=True):
    """When so many of the machines had finished a step, from the end of training."""

    half_s: float
    p90_s: float
    last_s: float


class Tail(Struct, frozen=True):
    """Means over the last tenth of the machines to finish a step, and over the others."""

    last: Amounts
    others: Amounts


class NodeTime(Struct, frozen=True):
    """The mean node, from the start of a phase until 90% had finished it."""

    core_shares: Amounts
    received_bytes_per_s: float
    sent_bytes_per_s: float
    written_bytes_per_s: float


class Work(Struct, frozen=True):
    node_cpu_s: float  # of all nodes
    written_bytes: int  # likewise
    site_bytes: float  # that a site downloads, on average
    site_cpu_s: float | None  # that a real site spends on that
    egress_bytes: int = 0  # to all sites, as the nodes count it
    cross_zone_bytes: int = 0


class Breakdown(Struct, frozen=True):
    ends: dict[str, Ends]
    requests_s: dict[str, tuple[float, float]]  # by kind, the median and the 99th percentile
    downloads_s: dict[
        int, float
    ]  # by the load machine's part, its sites' median time from the publish to the last byte
    site_shares: Amounts  # of the wait of the first 90% to be ready
    nodes: dict[str, NodeTime]  # by phase
    tails: dict[str, Tail]
    on_the_clock: Work
    in_all: Work | None  # with the fold and the fetch ahead; None if the next round did not wait for them


def percentile(values: Sequence[float], percent: float) -> float:
    """The least value that this share of the values do not exceed."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def _means(rows: Sequence[Amounts]) -> Amounts:
    return {name: fmean(row.get(name, 0.0) for row in rows) for name in (rows[0] if rows else ())}


def _shares(amounts: Amounts) -> Amounts:
    return {name: amount / (sum(amounts.values()) or 1.0) for name, amount in amounts.items()}


def _tail(rows: Sequence[Amounts], ended_at: Sequence[float]) -> Tail:
    ordered, count = [rows[at] for at in np.argsort(ended_at)], max(1, len(rows) // 10)
    return Tail(_means(ordered[-count:]), _means(ordered[:-count]))


def _until_receipt(run: SiteRun, receipt_at: float) -> Amounts:
    coding_s = run.coding_s or run.calls[0].began - run.trained_at
    link_s = run.link.upload_s(run.sent_bytes) if run.link else 0.0
    rest_s = max(0.0, receipt_at - run.trained_at - coding_s - link_s)
    return {"coding": coding_s, "sending": link_s, "waiting for receipts": rest_s}


def _after_publish(run: SiteRun, published_at: float, ready: float) -> Amounts:
    link_s = run.link.download_s(run.received_bytes) if run.link else 0.0
    rest_s = max(0.0, held_at(run) - published_at - link_s)
    return {"receiving": link_s, "waiting for bytes": rest_s, "decoding": ready - held_at(run)}


def _counters(readings: Sequence[Reading], node: str, began: float, ended: float) -> Amounts:
    """By how much the node's counters grew between two times. Between readings they are taken to grow evenly."""
    seen = sorted(
        ((one.usage.time or reading.at, one.usage) for reading in readings for one in reading.status.nodes
        if one.name == node and one.usage),
        key=lambda pair: pair[0],
    )  # fmt: skip
    names = ("received_bytes", "sent_bytes", "written_bytes", "cpu_s")
    rows = [{name: getattr(usage, name) for name in names} | usage.core_s for _, usage in seen]
    grown = {name: np.interp([began, ended], [at for at, _ in seen], [row[name] for row in rows]) for name in rows[0]}
    return {name: max(0.0, float(after - before)) for name, (before, after) in grown.items()}


def _node_time(counters: Sequence[Amounts], seconds: float) -> NodeTime:
    mean = _means(counters)
    rates = [mean.pop(f"{way}_bytes", 0.0) / seconds for way in ("received", "sent", "written")]
    return NodeTime(_shares({name: spent for name, spent in mean.items() if name != "cpu_s"}), *rates)


def _work(record: RoundRecord, reading: Reading, with_ahead: bool) -> Work:
    nodes, ahead = node_figures(record.before, reading.status, record.started_at), record.ahead if with_ahead else []
    synthetic = [one for one in ahead if one.cpu_s is None]
    # A real site that does not push has a synthetic twin, whose bytes are the ones that count.
    fetched = sum(run.received_bytes for run in record.sites) + sum(one.received_bytes for one in synthetic or ahead)
    cpu_s = sum(pull.cpu_s for pull in record.pulls) + sum(one.cpu_s or 0.0 for one in ahead)
    return Work(
        sum(node.cpu_s for node in nodes),
        sum(node.written_bytes for node in nodes),
        fetched / len(record.sites),
        cpu_s / len(record.pulls) if record.pulls else None,
        sum(node.site_bytes for node in nodes),
        sum(node.cross_zone_bytes for node in nodes),
    )


def _downloads_by_part(record: RoundRecord, plan: Plan) -> dict[int, float]:
    by_part: dict[int, list[float]] = {}
    for member, load in enumerate(record.loads):
        for run in load.sites:
            part = plan.load_parts[member // plan.processes]
            by_part.setdefault(part, []).append(held_at(run) - record.version.published_at)
    return {part: percentile(all_s, 50) for part, all_s in by_part.items()}


def breakdown(record: RoundRecord, plan: Plan) -> Breakdown | None:
    """None if a site did not get through the round."""
    sites, version, start = record.sites, record.version, record.started_at
    receipts, held = [run.done_at("upload") or math.inf for run in sites], list(map(held_at, sites))
    if math.inf in receipts or math.inf in held:
        return None
    ready = [ready_at(run, record.pulls) for run in sites] if record.pulls else held
    nodes = node_figures(record.before, record.after, start)
    merged = {node.name: start + node.ended_s["result"] for node in nodes if "result" in node.ended_s}
    steps = {
        "uploads": receipts,
        "sums": [start + node.ended_s["sum"] for node in nodes if "sum" in node.ended_s],
        "merge": list(merged.values()) or [version.published_at],
        "downloads": held,
        "ready": ready,
        "fold": [record.folded_at] if record.folded_at else [],
        "fetch ahead": [one.ended for one in record.ahead],
    }
    trained_at, readings = max(run.trained_at for run in sites), record.timeline
    ends = {
        step: Ends(*(percentile(times, percent) - trained_at for percent in (50, 90, 100)))
        for step, times in steps.items()
        if times
    }

    ups = [_until_receipt(run, at) for run, at in zip(sites, receipts, strict=True)]
    downs = [_after_publish(run, version.published_at, at) for run, at in zip(sites, ready, strict=True)]
    merge = {"waiting for the merge": version.published_at - version.closed_at}
    waits = [
        up | {"waiting for other sites": max(0.0, version.closed_at - receipt_at)} | merge | down
        for up, receipt_at, down, ready_at_ in zip(ups, receipts, downs, ready, strict=True)
        if ready_at_ - trained_at <= ends["ready"].p90_s
    ]
    for run, up in zip(sites, ups, strict=True):
        up["faults"] = run.was_cut + sum((call.kind, call.outcome) == ("upload", "unknown") for call in run.calls)
    tails = {"uploads": _tail(ups, receipts), "ready": _tail(downs, ready)}
    if len(merged) > 1:
        spent = [_counters(readings, node, start, version.published_at) for node in merged]
        tails["merge"] = _tail(spent, list(merged.values()))

    phases = {}
    begun = {"uploads": start, "merge": version.closed_at, "downloads": version.published_at, "ready": start}
    for phase, began in begun.items():
        if (ended := trained_at + ends[phase].p90_s) > began:
            phases[phase] = _node_time([_counters(readings, node.name, began, ended) for node in nodes], ended - began)

    lengths_s: dict[str, list[float]] = {}
    for call in (call for run in sites for call in run.calls if call.kind != "wait"):
        lengths_s.setdefault(call.kind, []).append(call.ended - call.began)
    requests_s = {kind: (percentile(all_s, 50), percentile(all_s, 99)) for kind, all_s in lengths_s.items()}
    on_the_clock, last = _work(record, record.readings["downloads"], False), record.readings.get("rest")
    in_all = _work(record, last, True) if last else None
    downloads_s = _downloads_by_part(record, plan)
    return Breakdown(ends, requests_s, downloads_s, _shares(_means(waits)), phases, tails, on_the_clock, in_all)


def _shares_text(shares: Mapping[str, float]) -> str:
    return ", ".join(f"{name} {share:.0%}" for name, share in shares.items())


def _amount_text(name: str, amount: float) -> str:
    return size_text(amount) if name.endswith("_bytes") else f"{amount:.2f}" if name == "faults" else f"{amount:.1f} s"


def lines(one: Breakdown) -> Iterator[tuple[str, str]]:
    """Of the report."""
    for step, ends in one.ends.items():
        yield (
            f"end of {step}",
            f"half at {ends.half_s:.1f} s, 90% at {ends.p90_s:.1f} s, the last at {ends.last_s:.1f} s",
        )
    for kind, (typical_s, slowest_s) in one.requests_s.items():
        yield f"one {kind}", f"typically {typical_s:.2f} s, the slowest 1% from {slowest_s:.2f} s"
    if len(by_part := one.downloads_s) > 1:
        slowest = (f"part {part} {by_part[part]:.2f} s" for part in sorted(by_part, key=lambda at: -by_part[at])[:3])
        yield "downloads by load machine", f"typically {median(by_part.values()):.2f} s; {', '.join(slowest)}"
    yield "sites until 90% ready", _shares_text(one.site_shares)
    for phase, node in one.nodes.items():
        rates = map(size_text, (node.received_bytes_per_s, node.sent_bytes_per_s, node.written_bytes_per_s))
        moved = "{}/s in, {}/s out, {}/s written".format(*rates)
        yield f"nodes until 90% {phase}", "; ".join(filter(None, (_shares_text(node.core_shares), moved)))
    for step, tail in one.tails.items():
        pairs = (
            f"{name.removesuffix('_bytes').replace('cpu_s', 'CPU')} {_amount_text(name, amount)} "
            f"({_amount_text(name, tail.others[name])})"
            for name, amount in tail.last.items()
        )
        yield f"last tenth of {step}", f"{', '.join(pairs)}; the others' in brackets"
    for name, work in (("on the clock", one.on_the_clock), ("in all", one.in_all)):
        if work:
            cpu = "" if work.site_cpu_s is None else f" with {work.site_cpu_s:.1f} CPU s"
            nodes = f"the nodes take {work.node_cpu_s:.1f} CPU s and write {size_text(work.written_bytes)}"
            yield f"work {name}", f"{nodes}; a site downloads {size_text(work.site_bytes)}{cpu}"
            egress, crossed = size_text(work.egress_bytes), size_text(work.cross_zone_bytes)
            yield f"traffic {name}", f"{egress} to sites, {crossed} between zones"
