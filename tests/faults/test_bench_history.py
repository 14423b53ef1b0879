import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.bench.commands import report
from tests.drivers.programs import ROOT
from tests.faults.bench_history import main


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bench")
    report("--rounds", 2, "--pulls", 1, "--out", folder)
    return sorted(map(str, folder.glob("round-*.json")))


@pytest.fixture
def judge(files, tmp_path, capsys):
    """Lets `change` edit the two rounds' JSON, and returns the exit code and the words that begin each line."""

    def run(change):
        rounds = [json.loads(Path(file).read_text()) for file in files]
        change(*rounds)
        for number, round in enumerate(rounds):
            (tmp_path / f"{number}.json").write_text(json.dumps(round))
        code = main([str(tmp_path / f"{number}.json") for number in range(len(rounds))])
        return code, {line.partition(":")[0] for line in capsys.readouterr().out.splitlines()}

    return run


def site(round):
    return round["loads"][0]["sites"][0]


def counted(round):
    return round["receipts"]["counted"]


def stumble(round, outcome):
    site(round)["calls"].insert(0, site(round)["calls"][0] | {"outcome": outcome})


def skew(round):
    probed = next(iter(round["findings"][0]["probed"].values()))
    probed[:] = [value * (1 + 1e-5) for value in probed]


FAULTS = {
    "an acknowledged upload is missing": ("acknowledged but lost", lambda _, two: counted(two).pop()),
    "it is dropped": ("acknowledged but lost", lambda _, two: two["receipts"].update(dropped=[counted(two).pop()])),
    "it counts twice": ("counted twice", lambda _, two: counted(two).append(counted(two)[0])),
    "it counts again a round later": ("counted twice", lambda one, two: counted(two).append(counted(one)[0])),
    "it counts a round late": ("wrong round", lambda one, two: counted(two).append(counted(one).pop())),
    "it counts with another weight": ("acknowledged but lost", lambda _, two: counted(two)[0].update(examples=10**9)),
    "other bytes count": ("never sent", lambda _, two: site(two).update(upload="0" * 64)),
    "a refused upload counts": ("refused but counted", lambda _, two: stumble(two, "refused")),
    "a site has no receipt": ("too little traffic", lambda _, two: site(two).update(receipt=None)),
    "a site holds another manifest": ("two histories", lambda _, two: site(two)["holds"].update(manifest="0" * 64)),
    "so does a real site": ("two histories", lambda _, two: two["pulls"][0]["holds"].update(manifest="0" * 64)),
    "a version has another parent": ("two histories", lambda _, two: two["manifest"].update(parent="0" * 64)),
    "a site holds nothing": ("unexpected error", lambda _, two: site(two).update(holds=None)),
    "a site gives up": ("unexpected error", lambda _, two: site(two)["calls"][-1].update(outcome="unknown")),
    "a site goes back": ("stale version", lambda _, two: site(two)["holds"].update(number=0)),
    "a site runs ahead": ("unfinished", lambda _, two: site(two)["holds"].update(number=3)),
    "the totals are wrong": ("wrong manifest", lambda _, two: two["manifest"].update(examples=1)),
    "a matrix is off": ("inexact", lambda _, two: skew(two)),
    "no matrix was probed": ("inexact", lambda _, two: two["findings"].clear()),
}


def test_a_true_record_passes_in_any_order_and_says_what_was_not_checked(files):
    command = [sys.executable, "-m", "tests.faults.bench_history", *reversed(files)]
    out = subprocess.run(command, cwd=ROOT, check=True, capture_output=True, text=True).stdout
    assert "not run:" in out
    assert out.splitlines()[-1].startswith("passed: rounds 1 to 2")


def test_a_record_may_begin_at_a_later_round(files):
    assert main(files[1:]) == 0


def test_a_call_that_a_fault_cut_and_the_site_repeated_passes(judge):
    assert judge(lambda _, two: stumble(two, "unknown"))[0] == 0


@pytest.mark.parametrize("fault", FAULTS)
def test_a_planted_fault_is_caught(judge, fault):
    rule, change = FAULTS[fault]
    code, rules = judge(change)
    assert code == 1
    assert rule in rules


def test_rounds_with_a_gap_are_refused(judge):
    with pytest.raises(SystemExit, match="2"):
        judge(lambda _, two: two["version"].update(version=3))
