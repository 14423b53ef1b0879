"""The checker passes a faultless record, and names each way in which one can be spoilt."""

from dataclasses import replace

import numpy as np
import pytest

from exactmerge.formats.manifest import Manifest, Piece, Receipt, Result
from tests.faults.checker import Traffic, check
from tests.faults.record import (
    NEWCOMER,
    Backup,
    Call,
    Change,
    Download,
    Healed,
    Newest,
    Pulled,
    Push,
    Reading,
    Record,
    Restore,
    Saved,
    Span,
    Standing,
    Start,
    Upload,
    Version,
)

LEAST = Traffic(versions=3, acknowledged=6, starts=3, downloads=3)


def version_of(number, counted, weights):
    result = Result("blob", *(Piece(1, f"{kind}{number}") for kind in ("head", "patch", "base", "residual")), 1.0)
    parent = f"digest{number - 1}" if number else None
    manifest = Manifest("m", number, "origin", parent, (result,), len(counted), sum(r.examples for r in counted))
    return Version(f"digest{number}", manifest, tuple(counted), (), {"w": weights}, frozenset([f"base{number}"]))


@pytest.fixture
def record():
    """Round r runs from time 10r. Sites a and b count in each, and c is refused."""
    rng = np.random.default_rng(0)
    weights = rng.standard_normal((6, 5))
    record = Record({"w": weights}, min_sites=2, keep_versions=2, versions=[version_of(0, [], weights)])
    for number in (1, 2, 3):
        now, receipts, total = 10.0 * number, [], 0.0
        for site, examples in (("a", 10 + number), ("b", 20 + number), ("c", 30 + number)):
            left, right = rng.standard_normal((6, 2)), rng.standard_normal((2, 5))
            record.uploads.append(Upload(site, examples, number, now, {"w": (left, right)}))
            if site == "c":
                record.pushes.append(Push(site, examples, now + 1, "refused"))
                continue
            receipts.append(Receipt("m", site, number, "upload", examples))
            record.pushes.append(Push(site, examples, now + 1, "done", receipts[-1]))
            total += examples * left @ right
        weights = weights + total / sum(receipt.examples for receipt in receipts)
        record.versions.append(version_of(number, receipts, weights))
        record.newest.append(Newest("a", now + 2, now + 3, number, f"digest{number}"))
        record.starts.append(Start("a", number, "rank 4", "bytes", {"w": f"base{number}"}, {"w": weights * 1.001}))
        record.downloads.append(Download("reader", number, f"digest{number}", "patch", (f"patch{number}",)))
    record.healed.append(Healed(14.0, 40.0))
    record.outages.append(Span(14.0, 19.0))
    return record


def recount(record, number, counted):
    record.versions[number] = version_of(number, counted, record.versions[number].weights["w"])


def change(items, index, **fields):
    items[index] = replace(items[index], **fields)


def scaled(record, factor):
    return {"w": record.versions[3].weights["w"] * factor}


def download_by_the_other_manifest(kind):
    def flaw(record):
        change(record.versions, 2, folded=("exact2", record.versions[2].manifest))
        change(record.downloads, 1, kind=kind, manifest="digest2" if kind == "residual" else "exact2")

    return flaw


def pull_in_a_fold(record, again=None):
    change(record.starts, 1, end=23.5)
    record.newest.append(Newest("b", 24.0, 24.1, 2, "digest2", None))
    if again:
        record.starts.append(replace(record.starts[1], client=NEWCOMER, digest=again, end=25.0))


def shrink_a_delta(record):
    left, right = record.uploads[0].delta["w"]
    change(record.uploads, 0, delta={"w": (1e-6 * left, right)})


def done(record, subject, value, at, outcome="done"):
    record.changes.append(Change(subject, value, at, at + 0.1, outcome))


def drop_b(record):
    a, b = record.versions[3].counted
    change(record.versions, 3, counted=(a,), dropped=(b,))


def saved(version, *sites):
    return Saved("m", version, f"digest{version}", frozenset((site, "upload") for site in sites))


def back_up(record, at, model, **snapshots):
    record.backups.append(Backup("folder", at, at + 0.1, "done", {"id": model} if model else {}, snapshots))


def replay_a_cap(record, outcome):
    done(record, ("cap", "c"), 5, 1.0, outcome)
    done(record, ("cap", "c"), None, record.changes[0].end)
    record.readings.append(Reading(("cap", "c"), 5, 3.0, 3.1))


def refuse_c(record, code, made_at=10.0):
    """In round 1, which a and b join at 10.0 and 10.5."""
    change(record.uploads, 1, time=10.5)
    change(record.uploads, 2, time=made_at)
    change(record.pushes, 2, code=code, end=made_at + 0.1)


def refuse_c_unasked(record):
    refuse_c(record, "round_closed", 11.0)
    record.closes = {1: 11.5, 2: 21.5, 3: 31.5}


def refuse_c_for_an_exclusion_that_failed(record):
    done(record, ("exclude", 1), {"c"}, 5.0, "unknown")
    refuse_c(record, "set_aside")


def cap_c_for_a_while(record):
    done(record, ("cap", "c"), 5, 1.0)
    done(record, ("cap", "c"), None, 2.0)
    refuse_c(record, "refused_before")


def forget_c(record, at):
    record.pushes.append(Push("c", 31, at, "unknown", code="forgotten"))


def obstruct(record, code, at=21.5):
    record.standings.append(Standing(2, at, at + 0.1, (code,)))


def approve_in_an_outage(record):
    done(record, ("hold",), True, 21.0)
    done(record, ("approve", 3), None, 31.6)
    record.outages.append(Span(31.5, 31.8))


def close_in_an_outage(record):
    record.closes = {1: 11.5, 2: 21.6, 3: 31.5}
    record.outages.append(Span(21.5, 24.0))


def back_up_without_b(record, **excuse):
    back_up(record, 21.5, replace(saved(1, "a"), **{name: frozenset(sites) for name, sites in excuse.items()}))


SPOILT = [
    ("unfair refusal", lambda r: refuse_c(r, "round_closed")),
    ("unfair refusal", refuse_c_unasked),
    (
        "unfair refusal",
        lambda r: (refuse_c(r, "round_closed", 11), r.standings.append(Standing(1, 11.5, 12, open=True))),
    ),
    ("unfair refusal", lambda r: refuse_c(r, "duplicate")),
    ("unfair refusal", refuse_c_for_an_exclusion_that_failed),
    ("unfair refusal", cap_c_for_a_while),
    ("acknowledged but lost", lambda r: (done(r, ("restores", 3), (2, True), 31.5, "unknown"), drop_b(r))),
    ("false obstacle", lambda r: obstruct(r, "too_few_sites")),
    ("false obstacle", lambda r: obstruct(r, "exposed_update")),
    ("false obstacle", lambda r: obstruct(r, "over_cap")),
    ("false obstacle", lambda r: obstruct(r, "dominant_site")),
    ("false obstacle", lambda r: obstruct(r, "conflict")),
    ("false obstacle", lambda r: (done(r, ("restores", 2), (1, True), 21.0, "unknown"), obstruct(r, "set_aside"))),
    ("forgotten too soon", lambda r: forget_c(r, 15.0)),
    (
        "unavailable without a fault",
        lambda r: (r.calls.append(Call("a", "push", 1, 2, "unknown")), vars(r).update(calm_until=3)),
    ),
    ("shut out", lambda r: r.healed.append(Healed(14.0, 40.0, frozenset("abc")))),
    ("published without a quorum", approve_in_an_outage),
    ("published without a quorum", close_in_an_outage),
    ("backup gave up", lambda r: back_up_without_b(r, lost="b")),
    ("backup gave up", lambda r: (r.storms.append(Span(1.0, 2.0)), back_up_without_b(r, lost="b"))),
    ("backup gave up", lambda r: back_up_without_b(r, set_aside="b")),
    ("not restored", lambda r: r.restores.append(Restore(saved(1, "a"), saved(2)))),
    ("change out of its time", lambda r: replay_a_cap(r, "done")),
    ("change out of its time", lambda r: replay_a_cap(r, "unknown")),
    ("change out of its time", lambda r: done(r, ("restores", 2), (0, True), 25.0)),
    ("set aside but accepted", lambda r: (done(r, ("exclude", 1), {"a"}, 5.0), change(r.pushes, 0, start=6.0))),
    ("set aside but counted", lambda r: done(r, ("exclude", 2), {"a"}, 21.5)),
    ("half excluded", lambda r: (done(r, ("exclude", 3), {"a", "b"}, 31.5, "unknown"), drop_b(r))),
    ("acknowledged but lost", lambda r: (done(r, ("exclude", 3), {"b"}, 31.5, "refused"), drop_b(r))),
    ("over its cap", lambda r: done(r, ("cap", "a"), 12, 21.5)),
    ("unfair refusal", lambda r: change(r.pushes, 2, code="invalid")),
    ("unfair refusal", lambda r: change(r.pushes, 2, code="set_aside")),
    ("too few sites", lambda r: done(r, ("min_sites",), 3, 5.0)),
    ("held but seen", lambda r: done(r, ("hold",), True, 15.0)),
    ("held but seen", lambda r: (done(r, ("hold",), True, 21.0), done(r, ("approve", 3), None, 34.0))),
    ("another merge approved", lambda r: done(r, ("approve", 3), "other", 32.0)),
    ("backup went back", lambda r: (back_up(r, 21.5, saved(1, "a", "b")), back_up(r, 21.6, saved(1, "a")))),
    ("backup went back", lambda r: (back_up(r, 24.0, saved(2)), back_up(r, 25.0, None))),
    ("backup went back", lambda r: (back_up(r, 24.0, saved(2), old={"id": saved(1)}), back_up(r, 25.0, saved(2)))),
    ("backup incomplete", lambda r: back_up(r, 21.5, saved(1, "a"))),
    ("backup incomplete", lambda r: back_up(r, 24.0, saved(1, "a", "b"))),
    ("not restored", lambda r: r.restores.append(Restore(saved(1, "a"), None))),
    ("not restored", lambda r: r.restores.append(Restore(saved(1, "a"), saved(1)))),
    ("version reused", lambda r: r.pulled.extend(Pulled("a", "id", 1, manifest) for manifest in "xy")),
    ("acknowledged but lost", lambda r: recount(r, 2, r.versions[2].counted[:1])),
    ("acknowledged but lost", lambda r: change(r.versions, 2, dropped=(Receipt("m", "d", 2, "upload", 5),))),
    ("counted twice", lambda r: recount(r, 2, r.versions[2].counted * 2)),
    ("counted twice", lambda r: recount(r, 3, r.versions[2].counted)),
    ("wrong round", lambda r: change(r.uploads, 0, round=2)),
    ("never sent", lambda r: recount(r, 1, [*r.versions[1].counted, Receipt("m", "d", 1, "upload", 5)])),
    ("refused but counted", lambda r: r.pushes.append(Push("a", 11, 12.0, "refused"))),
    ("too few sites", lambda r: setattr(r, "min_sites", 3)),
    ("wrong manifest", lambda r: change(r.versions, 1, manifest=version_of(1, [], None).manifest)),
    ("two histories", lambda r: change(r.newest, 1, manifest="other")),
    ("two histories", lambda r: change(r.versions, 0, digest="other")),
    ("two histories", lambda r: change(r.downloads, 1, manifest="other")),
    ("two histories", download_by_the_other_manifest("patch")),
    ("two histories", download_by_the_other_manifest("residual")),
    ("two folds", lambda r: change(r.newest, 1, fold="other")),
    ("fold undone", lambda r: r.newest.extend(Newest("b", t, t, 3, None, f) for t, f in ((40, "digest3"), (41, None)))),
    ("start not compared", pull_in_a_fold),
    ("sites differ", lambda r: pull_in_a_fold(r, again="other")),
    ("stale version", lambda r: r.newest.append(Newest("b", 23.5, 24.0, 1, "digest1"))),
    ("wrong download", lambda r: change(r.downloads, 1, hashes=("patch1",))),
    ("wrong download", lambda r: change(r.starts, 1, shared={"w": "base1"})),
    ("inexact", lambda r: change(r.versions, 3, weights=scaled(r, 1 + 1e-5))),
    ("inexact", lambda r: change(r.versions, 3, weights=scaled(r, np.nan))),
    ("wrong start", lambda r: change(r.starts, 2, weights=scaled(r, 1.01))),
    ("wrong start", lambda r: change(r.starts, 2, weights=r.versions[2].weights)),
    ("sites differ", lambda r: r.starts.append(replace(r.starts[0], client="b", digest="other"))),
    ("acknowledged without a quorum", lambda r: r.outages.append(Span(19.0, 22.0))),
    ("stalled", lambda r: r.healed.append(Healed(14.0, 30.0))),
    ("stalled", lambda r: r.healed.append(Healed(35.0, 99.0))),
    ("too little traffic", lambda r: r.downloads.pop()),
    ("too little traffic", shrink_a_delta),
    ("unfinished", lambda r: r.newest.append(Newest("b", 50.0, 51.0, 4, "digest4"))),
    ("unexpected error", lambda r: r.calls.append(Call("a", "pull", 1.0, 2.0, "unknown", "500", unexpected=True))),
]


def test_a_faultless_record_passes(record):
    assert check(record, LEAST) == []


def test_an_upload_with_an_unknown_outcome_may_count_or_not(record):
    record.pushes += [Push("a", 11, 10.5, "unknown"), Push("c", 31, 10.5, "unknown")]
    assert check(record, LEAST) == []


def test_a_change_with_an_unknown_outcome_may_land_until_a_later_one_is_done(record):
    done(record, ("cap", "c"), 5, 1.0, "unknown")
    record.readings += [Reading(("cap", "c"), None, 2.0, 2.1), Reading(("cap", "c"), 5, 3.0, 3.1)]
    assert check(record, LEAST) == []


def test_an_approved_version_and_whole_backups_pass(record):
    done(record, ("hold",), True, 21.0)
    done(record, ("approve", 3), "digest3", 32.0)
    back_up(record, 21.5, saved(1, "a", "b"))
    back_up(record, 24.0, saved(2))
    assert check(record, LEAST) == []


def test_true_excuses_pass(record):
    refuse_c(record, "round_closed", 11.0)
    obstruct(record, "too_few_sites", at=20.5)
    forget_c(record, 25.0)
    record.healed.append(Healed(14.0, 40.0, frozenset("ab")))
    record.storms.append(Span(21.0, 21.4))
    back_up_without_b(record, lost="b")
    assert check(record, LEAST) == []


def test_a_start_that_its_fold_leaves_alone_passes(record):
    pull_in_a_fold(record, again="bytes")
    assert check(record, LEAST) == []


def test_calls_that_overlap_may_see_either_version(record):
    record.newest.append(Newest("b", 22.5, 24.0, 1, "digest1"))
    assert check(record, LEAST) == []


@pytest.mark.parametrize(("rule", "spoil"), SPOILT)
def test_a_spoilt_record_fails(record, rule, spoil):
    spoil(record)
    assert rule in {violation.rule for violation in check(record, LEAST)}
