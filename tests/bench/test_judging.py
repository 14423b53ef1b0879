"""The checks can fail, and the figures mean what the manual says. Each test bends the record of a real round."""

import math

import msgspec
import pytest
from msgspec.structs import replace

from exactmerge.bench.breakdown import Ends, breakdown, lines
from exactmerge.bench.checks import judge
from exactmerge.bench.figures import FloorTimes, LinkTimes, floor_times, percentile, round_figures, whole_floor_s
from exactmerge.bench.floors import Floors, Rates
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.plan import Plan
from exactmerge.bench.ready import ready_at
from exactmerge.bench.records import Ahead, Call, Reading, RoundRecord, SiteRun, VersionId
from exactmerge.bench.waiting import node_figures
from tests.bench.commands import report

PLAN = Plan(sites=20, shapes=squares(3, 128))
WORK = PLAN.workload(seed=5)


@pytest.fixture(scope="module")
def saved(cluster, tmp_path_factory):
    out = tmp_path_factory.mktemp("records")
    report("--seed", 5, "--pulls", 1, "--out", out, cluster=cluster)
    return (out / "round-2.json").read_bytes()


@pytest.fixture
def record(saved):
    return msgspec.json.decode(saved, type=RoundRecord)


def counting(record, counted):
    return replace(record, receipts=replace(record.receipts, counted=counted))


def lose_a_receipt(record):
    return counting(record, record.receipts.counted[1:])


def count_twice(record):
    return counting(record, (*record.receipts.counted, record.receipts.counted[0]))


def acknowledge_other_bytes(record):
    record.sites[3].upload = "0" * 64


def answer_a_repeat_otherwise(record):
    record.sites[3].sent_twice, record.sites[3].second_receipt = True, record.sites[4].receipt


def hold_another_manifest(record):
    record.sites[3].holds = VersionId(2, "0" * 64)


def pull_an_old_version(record):
    record.pulls[0] = replace(record.pulls[0], holds=replace(record.pulls[0].holds, number=1))


def merge_slightly_wrong(record):
    record.expected[2] = [value * (1 + 2e-6) for value in record.expected[2]]


def merge_to_nan(record):
    record.findings[0].probed[0][0] = math.nan


def skip_a_matrix(record):
    del record.findings[0].probed[0]


def spoil_what_the_probes_miss(record):
    rows = record.findings[0].rows
    rows[0] = replace(rows[0], error=rows[0].update * 1e-10)


@pytest.mark.parametrize(
    ("bend", "finding"),
    [
        (lose_a_receipt, "did not count"),
        (count_twice, "counted twice"),
        (acknowledge_other_bytes, "do not match what was sent: site-3"),
        (answer_a_repeat_otherwise, "the same receipt again: site-3"),
        (hold_another_manifest, "do not hold version 2"),
        (pull_an_old_version, "real site of rank 4"),
        (merge_slightly_wrong, "by probes: 2 "),
        (merge_to_nan, "by probes: 0 (nan)"),
        (skip_a_matrix, "only 2 of 3"),
        (spoil_what_the_probes_miss, "in full"),
    ],
)
def test_a_planted_fault_is_named(record, bend, finding):
    assert judge(record, PLAN, WORK).failures == []
    (failure,) = judge(bend(record) or record, PLAN, WORK).failures
    assert finding in failure


def test_turnaround_runs_from_the_last_site_trained_to_the_downloads(record):
    for number, run in enumerate(record.sites):
        run.trained_at = 100.0 + number
        run.calls = [replace(call, ended=run.trained_at + (30 if call.kind == "download" else 2)) for call in run.calls]
    figures = round_figures(record, judge(record, PLAN, WORK), PLAN, WORK, None)
    assert (figures.turnaround_p50_s, figures.turnaround_p99_s, figures.acknowledgement_p99_s) == (20, 30, 2)
    assert percentile(range(1, 2001), 99) == 1980


@pytest.mark.parametrize(
    ("asked", "finding"), [({"lose_node": "close"}, "no node was lost"), ({"node_gib": 0.01}, "GiB")]
)
def test_a_round_that_was_easier_than_asked_fails(record, asked, finding):
    (failure,) = judge(record, replace(PLAN, **asked), WORK).failures
    assert finding in failure


def test_a_synthetic_site_is_charged_what_real_ones_on_its_link_needed(record):
    slow, fast, rare = SiteLink(100, 20, 0), SiteLink(1000, 1000, 0), SiteLink(25, 5, 0, rare=True)
    pulls = [
        replace(record.pulls[0], link=link, last_byte_at=last_byte_at, ended=ended)
        for link, last_byte_at, ended in ((slow, 50, 52), (slow, 50, 53), (fast, 5, 30))
    ]

    def ready(link, held_at, size=0):
        return ready_at(
            SiteRun(0, False, link, received_bytes=size, calls=[Call("download", "done", 0, held_at)]), pulls
        )

    assert (ready(slow, 60), ready(fast, 10), ready(slow, 40)) == (63, 35, 52)
    assert ready(rare, 60, size=200 * rare.down_bytes_per_s) == pytest.approx(203)


def test_a_load_process_that_fell_behind_is_called_a_limit(record):
    def is_limit(behind_s):
        bent = replace(record, loads=[replace(load, behind_s=behind_s) for load in record.loads])
        return round_figures(bent, judge(bent, PLAN, WORK), PLAN, WORK, None).load_was_a_limit

    for run in record.sites:
        run.queued_s = 0.0
    assert (is_limit(0.0), is_limit(60.0)) == (False, True)


def test_the_breakdown_says_when_sites_finished_what_they_did_and_why_the_last_were_last(record):
    link, start = SiteLink(100, 20, 0), record.started_at
    for number, run in enumerate(record.sites):  # Uploads take 10 s. The last two are cut, and take 30 s more.
        run.link, run.trained_at, run.coding_s, run.was_cut = link, start, 2.0, number >= 18
        run.sent_bytes, run.received_bytes = 10 * link.up_bytes_per_s, 5 * link.down_bytes_per_s
        receipt_at = start + 12 + 30 * run.was_cut
        run.calls = [Call("upload", "done", start + 2, receipt_at), Call("download", "done", start + 45, start + 50)]
    version = replace(record.version, closed_at=start + 42, published_at=start + 45)
    ahead = [Ahead(site, 1000, None, start + 60 + site) for site in range(20)]
    found = breakdown(replace(record, version=version, pulls=[], ahead=ahead), PLAN)
    assert (found.ends["uploads"], found.ends["fetch ahead"]) == (Ends(12, 12, 42), Ends(69, 77, 79))
    assert found.requests_s == {"upload": (10, 40), "download": (5, 5)}
    assert list(found.site_shares.values()) == pytest.approx([0.04, 0.2, 0.06, 0.54, 0.06, 0.1, 0, 0])
    tail = found.tails["uploads"]
    assert tail.last == pytest.approx(tail.others | {"waiting for receipts": 30, "faults": 1})
    assert found.in_all.site_bytes == pytest.approx(found.on_the_clock.site_bytes + 1000)


def test_the_breakdown_names_the_load_machine_whose_downloads_were_slowest(record):
    runs, published_at = record.sites, record.version.published_at
    loads = [replace(record.loads[0], sites=runs[member::6]) for member in range(6)]
    for member, load in enumerate(loads):
        for run in load.sites:
            run.calls[-1] = Call("download", "done", published_at, published_at + (9 if member >= 4 else 5))
    plan = replace(PLAN, parts=4, processes=2, pulls=1, pull_parts=(1,), pulls_alone=True)
    found = breakdown(replace(record, loads=loads), plan)
    assert found.downloads_s == {0: 5, 2: 5, 3: 9}
    assert dict(lines(found))["downloads by load machine"].startswith("typically 5.00 s; part 3 9.00 s")


def test_the_nodes_shares_end_when_nine_tenths_have_finished(record):
    start = record.started_at

    def reading(at_s, computing, idle):
        times = {"time": start + at_s, "core_s": {"computing": computing, "idle": idle}}
        nodes = [replace(node, usage=replace(node.usage, **times)) for node in record.after.nodes]
        return Reading(start + at_s, replace(record.after, nodes=nodes))

    assert min(record.after.nodes[0].usage.core_s[state] for state in ("computing", "in the kernel", "idle")) > 0
    for number, run in enumerate(record.sites):
        run.calls = [replace(call, ended=start + (20 if number < 18 else 50)) for call in run.calls]
    timeline = {"samples": [reading(10, 10, 0)], "readings": {"downloads": reading(50, 10, 40)}}
    found = breakdown(replace(record, before=reading(0, 0, 0).status, **timeline), PLAN)
    assert found.nodes["uploads"].core_shares == pytest.approx({"computing": 0.5, "idle": 0.5})


def test_each_half_of_the_floor_is_set_by_the_slower_of_servers_and_links():
    servers = FloorTimes(25, 0, 19, to_publish_s=25, download_s=67, turnaround_s=92, dense_turnaround_s=0)
    assert (whole_floor_s(servers, LinkTimes(74, 52)), whole_floor_s(servers, None)) == (141, 92)


def test_a_node_that_restarted_counts_from_its_restart_and_a_silent_one_is_left_out(record):
    first, second, third = record.after.nodes
    fresh = replace(first.usage, cpu_s=0.0, received_bytes=7)
    after = replace(record.after, nodes=[replace(first, usage=fresh), second, replace(third, usage=None)])
    assert [node.received_bytes for node in node_figures(record.after, after, 0)] == [7, 0]


def test_the_floor_is_the_slowest_resource_and_then_the_downloads():
    machine = Rates(exchange_bytes=5, download_bytes=10, disk_bytes=50, flops=500)
    work = {"uploads": 100, "results": 10, "products": 1000, "downloads": 200, "dense": 2000}
    floor = floor_times(Floors([machine] * 2), copies=3, **work)
    assert (floor.wire_s, floor.disk_s, floor.products_s) == (32, 2.2, 1)
    assert (floor.turnaround_s, floor.dense_turnaround_s) == (42, 132)
    assert floor_times(Floors([replace(machine, disk_bytes=1)]), copies=1, **work).to_publish_s == 110


def test_an_upload_that_was_refused_is_listed_with_the_cause(record):
    record.sites[3].receipt = None
    record.sites[3].calls = [Call("upload", "refused", 0, 1, "too large"), Call("download", "done", 1, 2)]
    assert "1 uploads were not acknowledged: site-3 (too large)" in judge(record, PLAN, WORK).failures
