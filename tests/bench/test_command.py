import json
import os
import re
import signal
import time
from pathlib import Path

import pytest

from exactmerge import Admin
from exactmerge.cli.main import run
from exactmerge.deploy.ports import take_ports
from tests.bench.commands import SMALL, finish, report, start

BASES = Path(__file__).parents[1] / "fixtures" / "adapters" / "bases"


def test_it_starts_measures_and_removes_a_cluster_of_its_own(tmp_path):
    text = finish(start(*SMALL, "--tls", "--dir", tmp_path))
    assert re.match(r"checks passed; turnaround p99 [0-9.]+ s", text.splitlines()[-1])
    for expected in ("round 1 (warm-up)", "round 2", "real pull, rank 64", "its floor", "peak memory a node"):
        assert expected in text
    assert not list(tmp_path.iterdir())


def test_the_baseline_merges_the_same_data_and_sends_a_dense_base():
    # A few seeds give one of the 20 sites most of the weight, and the head then takes up more of its noise.
    last = report("--baseline", "--seed", 1)["rounds"][-1]
    assert last["download_bytes"] == 20 * (last["result_bytes"]["head"] + 3 * 128 * 128 * 2)
    assert last["checks"]["full_error"] < 1e-5
    assert last["checks"]["residual_rms"] == pytest.approx(1e-5, rel=0.1)


def test_an_ordered_run_gives_the_same_bytes_on_other_numbers_of_nodes_and_processes(cluster, start_cluster):
    def digests(where, *options):
        return [one["digest"] for one in report("--ordered", "--pulls", 0, *options, cluster=where)["rounds"]]

    on_three = digests(cluster, "--seed", 7)
    assert digests(start_cluster(nodes=1), "--seed", 7, "--processes", 3) == on_three
    assert len({*on_three, *digests(cluster, "--rounds", 1)}) == 3


def test_rounds_without_a_pause_are_all_checked_at_the_end(cluster, tmp_path):
    rounds = report("--no-pause", "--rounds", 3, "--pulls", 1, "--out", tmp_path, cluster=cluster)["rounds"]
    assert [(one["round"], one["checks"]["probed_matrices"]) for one in rounds] == [(1, 3), (2, 3), (3, 3)]
    assert (tmp_path / "round-1.json").stat().st_mtime > rounds[-1]["published_at"]
    assert not any(
        one["unverified"] for one in json.loads((tmp_path / "round-3.json").read_text())["receipts"]["counted"]
    )


def test_each_synthetic_site_can_score_each_version(cluster):
    report("--scores", "--pulls", 0, "--model", "scored", cluster=cluster)
    scores = Admin(cluster.url, cluster.admin_token).scores("scored")
    assert [row.version for row in scores] == [0] * 20 + [1] * 20


def test_parts_merge_their_records_and_a_later_command_continues_the_model(cluster, tmp_path):
    (port,) = take_ports(1)
    shared = ("--processes", 1, "--rounds", 1, "--pulls", 1, "--model", "parts", "--coordinator", f"127.0.0.1:{port}")
    parts = [
        start(*SMALL, *shared, "--json", "--pull-parts", 1, "--part", f"{part}/2", cluster=cluster) for part in (1, 0)
    ]
    other, first = map(finish, parts)
    (one,) = json.loads(first)["rounds"]
    assert (other, one["round"], one["calls"], len(one["pulls"])) == ("", 1, {"done": 60}, 1)

    start_at = time.time() + 2
    spread = ("--arrivals", "spread", "--spread", "1s", "--dense", 4, "--start-at", start_at, "--out", tmp_path)
    (two,) = report("--rounds", 1, "--pulls", 0, "--model", "parts", *spread, cluster=cluster)["rounds"]
    sizes = two["result_bytes"]
    assert (two["round"], two["warm_up"]) == (2, False)
    assert start_at + 1 <= two["started_at"] + 1 <= two["closed_at"] <= two["published_at"]
    assert two["download_bytes"] == 16 * (sizes["head_patch"] + sizes["patch"]) + 4 * sum(
        sizes[kind] for kind in ("head", "base", "grid")
    )
    assert json.loads((tmp_path / "report.json").read_text())["rounds"] == [two]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_round_is_finished_and_checked_without_one_of_the_nodes(start_cluster, fault):
    cluster = start_cluster(nodes=3)
    options = ("--json", "--rounds", 1, "--pulls", 1, "--arrivals", "spread", "--spread", "2s")
    process = start(*SMALL, *options, cluster=cluster)
    next(line for line in process.stderr if "starts at" in line)
    os.kill(cluster.nodes[1].pid, fault)
    try:
        (one,) = json.loads(finish(process))["rounds"]
    finally:
        if fault == signal.SIGSTOP:
            os.kill(cluster.nodes[1].pid, signal.SIGKILL)
    assert (one["checks"]["probed_matrices"], one["calls"]["done"] >= 60, len(one["nodes"])) == (3, True, 2)


def test_a_refused_upload_is_recorded_and_fails_the_command(cluster, tmp_path):
    options = ("--rounds", 1, "--pulls", 0, "--model", "capped", "--start-after", "0s", "--out", tmp_path)
    report(*options, cluster=cluster)
    Admin(cluster.url, cluster.admin_token).cap_site("capped", "site-5", 1)
    finish(start(*SMALL, *options, cluster=cluster), code=1)
    (one,) = json.loads((tmp_path / "report.json").read_text())["rounds"]
    assert one["calls"]["refused"] == 1
    assert "1 uploads were not acknowledged: site-5" in one["checks"]["failures"][0]
    assert (tmp_path / "report.txt").read_text().splitlines()[-1].startswith("CHECKS FAILED")


def test_a_round_that_an_interrupted_run_left_half_full_is_closed_by_the_next(cluster):
    options, admin = ("--rounds", 1, "--pulls", 0, "--model", "cut"), Admin(cluster.url, cluster.admin_token)
    process = start(*SMALL, *options, "--arrivals", "spread", "--spread", "8s", cluster=cluster)
    next(line for line in process.stderr if "starts at" in line)
    while not admin.model_status("cut").accepted:
        time.sleep(0.05)
    process.terminate()
    finish(process, code=130)
    assert [one["round"] for one in report(*options, cluster=cluster)["rounds"]] == [2]


def test_a_real_model_is_left_alone(cluster):
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("notes", base=BASES / "llama")
    before = admin.model_status("notes")
    assert "left alone" in finish(start(*SMALL, "--model", "notes", cluster=cluster), code=3)
    assert admin.model_status("notes") == before


def test_every_machine_gets_the_floors_of_the_servers(tmp_path):
    coordinator, *ports = (f"127.0.0.1:{port}" for port in take_ports(4))
    parts = [
        start(
            *("floors", "--part", f"{part}/3", "--coordinator", coordinator, "--listen", ports[part], "--role", role),
            *("--seconds", 0.2, "--dir", tmp_path, "--out", tmp_path / f"{part}.json"),
        )
        for part, role in enumerate(("server", "load", "server"))
    ]
    assert ["mean of 2 server machines" in finish(part) for part in parts] == [True, False, False]
    (saved,) = {path.read_text() for path in tmp_path.iterdir()}
    assert all(rate > 0 for machine in json.loads(saved)["machines"] for rate in machine.values())


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--sites 0", "--sites"),
        ("--width 64", "--width"),
        ("--residual nan", "--residual"),
        ("--seed -1", "--seed"),
        ("--dense 21", "--dense"),
        ("--pull-parts 1", "--pull-parts"),
        ("--pulls-alone", "no part"),
        ("--part 1/2", "--coordinator"),
        ("--baseline --tls", "one process"),
        ("--ordered --arrivals spread", "--ordered"),
        ("--preset national --layers 63", "--layers"),
        ("--preset national --node-cores 4096", "--layers"),
        ("--shapes 128x128 --width 256", "only one"),
        ("--config missing.json", "there is no"),
        ("--lose-node close", "fewer than three"),
        ("--preset pilot --cut 0.1", "--real"),
        ("floors --part 0/2", "--listen"),
    ],
)
def test_options_that_cannot_work_are_refused_before_anything_starts(options, cause, capsys):
    assert run(["bench", *options.split()]) == 3
    assert cause in capsys.readouterr().err


def test_work_that_a_round_leaves_for_later_is_reported_apart():
    options = "--shapes 2048x1152 --age 100 --upload-tolerance 0.3 --sites 24 --pulls 0 --rank 8 --json"
    last = json.loads(finish(start(*options.split())))["rounds"][-1]
    ends, on_the_clock, in_all = (last["breakdown"][name] for name in ("ends", "on_the_clock", "in_all"))
    assert ends["merge"]["last_s"] < min(ends["fold"]["last_s"], ends["fetch ahead"]["half_s"])
    assert on_the_clock["site_bytes"] == last["update_bytes"] - last["result_bytes"]["grid"] < in_all["site_bytes"]
