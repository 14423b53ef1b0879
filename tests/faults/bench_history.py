"""Holds the records of `exactmerge bench --out DIR` against the history checker. It ignores the benchmark's verdict.

    python -m tests.faults.bench_history DIR/round-*.json

Exits with 1 if a promise was broken, and with 2 if the files are not consecutive rounds of one model.
"""

import argparse
import sys
from itertools import zip_longest
from pathlib import Path

import numpy as np
from msgspec import DecodeError, json
from msgspec.structs import replace

from exactmerge.bench.load.workload import site_name
from exactmerge.bench.records import RoundRecord
from exactmerge.formats.manifest import Manifest
from tests.faults import checker
from tests.faults.checker import Exact, Traffic, Violation
from tests.faults.record import Call, Newest, Push, Record, Upload, Version

SCOPE = """\
rules run: unexpected error, counted twice, never sent, wrong round, acknowledged but lost, refused but counted,
  two histories, wrong manifest, stale version, too little traffic, unfinished
run in part:
  inexact: on each round's probes against the benchmark's float64 oracle, since no delta or export is recorded
not run:
  wrong download: sites check each piece against the manifest, and record only which manifest that was
  wrong start, sites differ: no site's weights are recorded
  acknowledged without a quorum, stalled: the records do not say when faults began and ended
  too few sites: the policy is not recorded, so every site must have been acknowledged instead
  a delta too small to be missed: no delta is recorded"""
SHOWN = 20


def label(site, upload):
    """The checker tells a site's uploads apart by `examples`, which a benchmark repeats in every round."""
    return f"{site}/{upload}"


def labelled(receipt):
    return replace(receipt, site=label(receipt.site, receipt.upload))


def add_site(history, run, round):
    site, number = site_name(run.site), round.version.version
    name, receipt = label(site, run.upload), run.receipt and labelled(run.receipt)
    # Only receipts say what the site claimed. An upload may count without its site having heard so.
    told = receipt or next((other for other in round.receipts.counted if other.upload == run.upload), None)
    examples = told.examples if told else 0
    history.uploads.append(Upload(name, examples, number, run.trained_at, {}))
    for call, following in zip_longest(run.calls, run.calls[1:]):
        # A site repeats a call for as long as a fault could explain its failure.
        repeated = call.outcome == "unknown" and following and following.kind == call.kind
        unexpected = call.outcome != "done" and not repeated
        history.calls.append(Call(site, call.kind, call.began, call.ended, call.outcome, call.problem, unexpected))
        if call.kind == "upload" and (receipt or call.outcome != "done"):
            history.pushes.append(Push(name, examples, call.ended, call.outcome, receipt))
    waits = [call for call in run.calls if (call.kind, call.outcome) == ("wait", "done")]
    if run.holds and waits:  # A site fetches the version that its last wait named.
        history.newest.append(Newest(site, waits[-1].began, waits[-1].ended, run.holds.number, run.holds.manifest))
    if not (run.holds and waits and run.holds.number >= number):
        history.complain(site, f"does not hold version {number}")


def history_of(rounds):
    """The checker's record, and what each version's probes should have shown."""
    history, exact, first = Record(base={}, min_sites=0), [], rounds[0].manifest
    # The checker counts from version 0. Of the versions before the first round, only the last one's hash is known.
    for number in range(rounds[0].version.version):
        manifest = Manifest(first.model, number, first.origin, first.parent if number else None, ())
        history.versions.append(Version(first.parent, manifest, (), (), {"": np.zeros(1)}))
        exact.append(Exact({"": np.zeros(1)}, {"": 0.0}, np.inf))
    for round in rounds:
        for run in round.sites:
            add_site(history, run, round)
        for pull in round.pulls:
            history.newest.append(Newest("a real site", pull.began, pull.ended, pull.holds.number, pull.holds.manifest))
        expected = dict(enumerate(np.array(round.expected)))
        probed = {matrix: seen for findings in round.findings for matrix, seen in findings.probed.items()}
        weights = {matrix: np.array(probed.get(matrix, np.nan)) for matrix in expected}
        counted, dropped = (tuple(map(labelled, each)) for each in (round.receipts.counted, round.receipts.dropped))
        history.versions.append(Version(round.version.manifest, round.manifest, counted, dropped, weights))
        tolerance = {matrix: checker.TOLERANCE * np.linalg.norm(update) for matrix, update in expected.items()}
        exact.append(Exact(expected, tolerance, np.inf))
    return history, exact


def check(rounds) -> list[Violation]:
    """`rounds` are consecutive and in order."""
    history, exact = history_of(rounds)
    least = Traffic(versions=1, acknowledged=max(1, len(history.uploads)), starts=0, downloads=0)
    return [
        *checker._answers(history),
        *checker._exactly_once(history),
        *checker._chain(history),
        *checker._forward(history),
        *checker._weights(history, exact),
        *checker._traffic(history, least),
    ]


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+", type=Path, metavar="round-N.json")
    rounds = []
    for path in parser.parse_args(arguments).files:
        try:
            rounds.append(json.decode(path.read_bytes(), type=RoundRecord))
        except (OSError, DecodeError) as error:
            parser.error(f"{path} is not a round's record: {error}")
    rounds.sort(key=lambda round: round.version.version)
    numbers = [round.version.version for round in rounds]
    if numbers != list(range(numbers[0], numbers[-1] + 1)) or len({round.manifest.origin for round in rounds}) > 1:
        parser.error(f"give consecutive rounds of one model; these are {numbers}")
    violations, calls = check(rounds), [call for round in rounds for run in round.sites for call in run.calls]
    print(SCOPE)
    for violation in violations[:SHOWN]:
        print(f"{violation.rule}: {violation.detail}")
    print(
        f"{'FAILED' if violations else 'passed'}: rounds {numbers[0]} to {numbers[-1]}, {len(calls)} calls, "
        f"{sum(call.outcome != 'done' for call in calls)} not done, {len(violations)} violations"
    )
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
