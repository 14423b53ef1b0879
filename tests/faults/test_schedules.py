"""A few short schedules. `python -m tests.faults schedules` runs long ones."""

import json
import os
import subprocess

import pytest

from tests.drivers.programs import ROOT
from tests.faults.nemesis import FAULTS
from tests.faults.network import isolated
from tests.faults.schedule import CONDITIONAL
from tests.faults.stories import STORIES

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(os.geteuid() != 0, reason="cutting links and filling disks takes root"),
]


def passed(folder, *options, command="one-schedule"):
    run = subprocess.run(isolated([command, f"--dir={folder}", *options]), cwd=ROOT, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    return json.loads((folder / "summary.json").read_text())


@pytest.mark.parametrize("seed", [1, 2])
def test_every_kind_of_fault_is_survived(tmp_path, seed):
    summary = passed(tmp_path, f"--seed={seed}", f"--faults={len(FAULTS)}")
    assert summary["patches"]
    assert set(summary["faults"]) >= set(FAULTS) - set(CONDITIONAL)


def test_admins_changes_keep_their_promises_under_every_kind_of_fault(tmp_path):
    summary = passed(tmp_path, "--seed=3", f"--faults={len(FAULTS)}", "--admins")
    assert set(summary["changes"]) >= {"cap", "min_sites", "token", "restores", "exclude", "hold", "approve"}
    assert summary["restores"]


def test_tiles_and_groups_survive_every_kind_of_fault_and_admins_changes(tmp_path):
    summary = passed(tmp_path, "--seed=4", f"--faults={len(FAULTS)}", "--admins", "--shards")
    assert summary["patches"]
    assert set(summary["faults"]) >= set(FAULTS) - set(CONDITIONAL)


def test_faults_aimed_at_changes_and_backups_break_no_promise(tmp_path):
    assert passed(tmp_path, command="tell-stories") == {name: [] for name in STORIES}


def test_each_fault_that_another_can_forestall_acts_when_alone(tmp_path):
    assert passed(tmp_path, "--seed=1", "--alone")["faults"] == dict.fromkeys(CONDITIONAL, 1)


def test_rounds_go_on_around_one_failed_machine(tmp_path):
    assert len(passed(tmp_path, "--seed=1", "--lasting")["faults"]) == 11


def test_a_member_rejoins_through_a_second_fault(tmp_path):
    assert len(passed(tmp_path, "--seed=1", "--rejoining")["faults"]) == 5
