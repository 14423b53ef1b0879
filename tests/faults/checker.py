"""Holds a finished run's record against the promises. It does no I/O and uses none of the product's arithmetic."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from tests.faults import admin_checker, excuse_checker
from tests.faults.record import NEWCOMER, Record, Start, Violation, Weights

TOLERANCE = 1e-6
BFLOAT16_FRACTION_BITS = 7
# A lost or doubled delta must move the weights by this many tolerances, or the run could not have noticed.
VISIBLE = 10


@dataclass(frozen=True)
class Traffic:
    """The least that a run must have done for its silence to mean something."""

    versions: int = 3
    acknowledged: int = 6
    starts: int = 6
    downloads: int = 3


@dataclass(frozen=True)
class Exact:
    """One version, as float64 gives it from the uploads that the version says it counted."""

    weights: Weights
    tolerance: dict[str, float]
    faintest: float  # the least that any one upload moved the weights, in tolerances


def check(record: Record, least: Traffic) -> list[Violation]:
    exact = exact_versions(record)
    return [
        *_answers(record),
        *_exactly_once(record),
        *_chain(record),
        *_forward(record),
        *_folds(record),
        *_downloads(record),
        *_weights(record, exact),
        *_starts(record, exact),
        *_outages(record),
        *_deadlines(record),
        *admin_checker.check(record),
        *excuse_checker.check(record),
        *_traffic(record, least),
    ]


def exact_versions(record: Record) -> list[Exact]:
    uploads = {(upload.site, upload.examples): upload for upload in record.uploads}
    versions = [Exact(record.base, dict.fromkeys(record.base, 0.0), np.inf)]
    for version in record.versions[1:]:
        if (restored := version.manifest.restores) is not None:
            versions.append(Exact(versions[restored].weights, versions[restored].tolerance, np.inf))
            continue
        counted = [uploads[key] for entry in version.counted if (key := (entry.site, entry.examples)) in uploads]
        total = sum(upload.examples for upload in counted)
        weights, tolerance, moved = {}, {}, np.zeros(len(counted))
        for module, before in versions[-1].weights.items():
            shares = [np.zeros_like(before) for _ in counted]
            for share, upload in zip(shares, counted, strict=True):
                if module in upload.delta:
                    left, right = (factor.astype(np.float64) for factor in upload.delta[module])
                    share += upload.examples / total * (left @ right)
            mean = sum(shares, np.zeros_like(before))
            weights[module] = before + mean
            tolerance[module] = versions[-1].tolerance[module] + TOLERANCE * float(np.linalg.norm(mean))
            if tolerance[module]:
                moved = np.maximum(moved, [np.linalg.norm(share) / tolerance[module] for share in shares])
        versions.append(Exact(weights, tolerance, float(moved.min(initial=np.inf))))
    return versions


def merge_error(weights: Weights, exact: Exact) -> float:
    """The worst matrix's error, as a share of what promise 4 allows. NaN stays NaN."""
    errors = [(np.linalg.norm(weights[module] - exact.weights[module]), exact.tolerance[module]) for module in weights]
    return float(np.max([error / allowed if allowed else (np.inf if error else 0.0) for error, allowed in errors]))


def start_error(weights: Weights, exact: Exact) -> float:
    """The worst matrix's error, in bfloat16 units in the last place, in norm."""
    errors = []
    for module, merged in exact.weights.items():
        unit = np.ldexp(1.0, np.frexp(merged)[1] - 1 - BFLOAT16_FRACTION_BITS) * (merged != 0)
        errors.append(np.linalg.norm(weights[module] - merged) / np.linalg.norm(unit))
    return float(np.max(errors))


def recovery_times(record: Record) -> list[float]:
    """From each healing until a client saw a round that began after it. Infinite if none did."""
    times = []
    for healed in record.healed:
        before = max((seen.version for seen in record.newest if seen.end <= healed.time), default=0)
        after = min((seen.end for seen in record.newest if seen.version >= before + 2), default=np.inf)
        times.append(after - healed.time)
    return times


def _answers(record: Record) -> Iterator[Violation]:
    for call in record.calls:
        if call.unexpected:
            yield Violation("unexpected error", f"{call.client} {call.action} at {call.end:.1f}: {call.detail}")


def _exactly_once(record: Record) -> Iterator[Violation]:
    attempted = {(upload.site, upload.examples): upload for upload in record.uploads}
    merged, dropped = {}, {}
    for number, version in enumerate(record.versions):
        for site, times in Counter(receipt.site for receipt in version.counted).items():
            if times > 1:
                yield Violation("counted twice", f"{site} counts {times} times in version {number}")
        for receipt in version.counted:
            key = (receipt.site, receipt.examples)
            if key in merged:
                yield Violation("counted twice", f"{receipt} counts again in version {number}")
            merged[key] = receipt
            if key not in attempted:
                yield Violation("never sent", f"{receipt} counts in version {number}")
            elif not attempted[key].round == receipt.round == number:
                yield Violation("wrong round", f"{receipt}, made for {attempted[key].round}, counts in {number}")
        for receipt in version.dropped:
            dropped[receipt.site, receipt.examples] = receipt
            if not admin_checker.may_be_set_aside(record, receipt.site, number):
                yield Violation("acknowledged but lost", f"{receipt} was dropped, and not by the admin")
    for push in record.pushes:
        key = (push.site, push.examples)
        if push.outcome == "refused" and key in merged:
            yield Violation("refused but counted", f"{merged[key]}, refused at {push.end:.1f}")
        if push.outcome == "done" and push.receipt.round < len(record.versions):
            kept = merged.get(key) or dropped.get(key)
            if kept != push.receipt:
                yield Violation("acknowledged but lost", f"{push.receipt} at {push.end:.1f}; the version has {kept}")


def _chain(record: Record) -> Iterator[Violation]:
    parent = None
    for number, version in enumerate(record.versions):
        manifest = version.manifest
        if (manifest.version, manifest.parent) != (number, parent):
            yield Violation("two histories", f"version {number} does not follow from version {number - 1}")
        if (manifest.sites, manifest.examples) != (len(version.counted), sum(r.examples for r in version.counted)):
            yield Violation("wrong manifest", f"the totals of version {number} are not those of its receipts")
        parent = version.digest
    for seen in record.newest:
        if seen.version < len(record.versions) and seen.manifest not in (None, record.versions[seen.version].digest):
            yield Violation("two histories", f"{seen.client} got another manifest for version {seen.version}")
    for got in record.downloads:
        if got.version < len(record.versions) and got.manifest != record.versions[got.version].naming(got.kind)[0]:
            yield Violation("two histories", f"{got.client} got another manifest for version {got.version}")


def _forward(record: Record) -> Iterator[Violation]:
    """Once anyone has seen a version, no later call may give an older one. That covers each client's own order."""
    ended = sorted(record.newest, key=lambda seen: seen.end)
    ends = [seen.end for seen in ended]
    highest = [0, *accumulate((seen.version for seen in ended), max)]
    for seen in ended:
        known = highest[bisect_left(ends, seen.start)]
        if seen.version < known:
            yield Violation("stale version", f"{seen.client} got {seen.version} at {seen.end:.1f}, after {known}")


def _folds(record: Record) -> Iterator[Violation]:
    """A version has one exact manifest. Once anyone has been told of it, the fold is never under way again."""
    ended: dict[int, float] = {}
    for seen in sorted(record.newest, key=lambda seen: seen.end):
        if seen.fold is None and seen.start > ended.get(seen.version, np.inf):
            yield Violation("fold undone", f"{seen.client} found version {seen.version} unfolded at {seen.end:.1f}")
        if seen.fold and seen.version < len(record.versions):
            ended.setdefault(seen.version, seen.end)
            if seen.fold != record.versions[seen.version].exact[0]:
                yield Violation("two folds", f"{seen.client} got another exact manifest for version {seen.version}")
    again = {start.version for start in record.starts if start.client == NEWCOMER}
    for number in sorted({start.version for start in _early_starts(record)} - again):
        if number < len(record.versions):
            yield Violation("start not compared", f"version {number} was pulled in its fold, and never after it")


def _early_starts(record: Record) -> list[Start]:
    """A start is *early* if a node later said that its fold was still under way."""
    under_way = {seen.version: seen.start for seen in record.newest if seen.fold is None}
    return [start for start in record.starts if start.end < under_way.get(start.version, -np.inf)]


def _downloads(record: Record) -> Iterator[Violation]:
    for download in record.downloads:
        if download.version < len(record.versions):
            results = record.versions[download.version].naming(download.kind)[1].shards
            if download.hashes != tuple(result.piece(download.kind).hash for result in results):
                yield Violation("wrong download", f"{download.kind} of {download.version} by {download.client}")


def _weights(record: Record, exact: list[Exact]) -> Iterator[Violation]:
    for number, version in enumerate(record.versions):
        if not (error := merge_error(version.weights, exact[number])) <= 1:
            yield Violation("inexact", f"version {number} is off by {error:.3g} tolerances")
        if exact[number].faintest < VISIBLE:
            yield Violation("too little traffic", f"a delta of round {number} is too small to be missed")


def _starts(record: Record, exact: list[Exact]) -> Iterator[Violation]:
    digests = defaultdict(set)
    for start in record.starts:
        if start.version >= len(record.versions):
            continue
        digests[start.version, start.settings].add(start.digest)
        if not (error := start_error(start.weights, exact[start.version])) <= 1:
            yield Violation("wrong start", f"{start.client} is {error:.3g} units from version {start.version}")
        published = record.versions[start.version].shared
        for module, digest in start.shared.items():
            if digest not in published:
                yield Violation("wrong download", f"{module} of {start.client} is not in version {start.version}")
    for (version, settings), found in digests.items():
        if len(found) > 1:
            yield Violation("sites differ", f"version {version} at {settings} came in {len(found)} forms")


def _outages(record: Record) -> Iterator[Violation]:
    made = {(upload.site, upload.examples): upload.time for upload in record.uploads}
    for outage in record.outages:
        for push in record.pushes:
            if push.outcome == "done" and outage.start < made[push.site, push.examples] and push.end < outage.end:
                yield Violation("acknowledged without a quorum", f"{push.receipt} at {push.end:.1f}")
    for number in range(1, len(record.versions)) if record.outages else ():
        released = excuse_checker.released_after(record, number)
        approvals = [
            change.end for change in admin_checker.tried(record, "approve", number) if change.outcome == "done"
        ]
        seen = min([admin_checker.published_between(record, number)[1], *approvals])
        if any(outage.start < released and seen < outage.end for outage in record.outages):
            yield Violation("published without a quorum", f"version {number}, from {released:.1f} to {seen:.1f}")


def _deadlines(record: Record) -> Iterator[Violation]:
    for healed, took in zip(record.healed, recovery_times(record), strict=True):
        if healed.time + took > healed.deadline:
            yield Violation("stalled", f"no new round from the healing at {healed.time:.1f} to {healed.deadline:.1f}")
        elif healed.sites and (missing := sorted(healed.sites - record.served(healed))):
            yield Violation("shut out", f"no upload of {missing} from {healed.time:.1f} to {healed.deadline:.1f}")


def _traffic(record: Record, least: Traffic) -> Iterator[Violation]:
    found = traffic(record)
    for name, needed in vars(least).items():
        if getattr(found, name) < needed:
            yield Violation("too little traffic", f"{getattr(found, name)} {name}, of {needed} needed")
    # Otherwise an upload or a download past the last export would go unchecked.
    rounds = [push.receipt.round for push in record.pushes if push.outcome == "done"]
    if (reached := max([*rounds, *(seen.version for seen in record.newest)], default=0)) >= len(record.versions):
        yield Violation("unfinished", f"round {reached} was reached, but its version was never read")


def folds(record: Record) -> dict[str, int]:
    """How much of a run bore on folds."""
    shards = [result for version in record.versions for result in version.manifest.shards]
    return {
        "folds": sum(version.manifest.deferred for version in record.versions),
        "deferred shards": sum(result.deferred for result in shards),
        "spills": sum(result.deferred and result.spill.size > 0 for result in shards),
        "early starts": len(_early_starts(record)),
    }


def traffic(record: Record) -> Traffic:
    acknowledged = {(push.site, push.examples) for push in record.pushes if push.outcome == "done"}
    return Traffic(len(record.versions) - 1, len(acknowledged), len(record.starts), len(record.downloads))
