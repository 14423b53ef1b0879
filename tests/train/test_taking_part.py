"""`exactmerge train` succeeds only if the site has taken part, with its whole file."""

import json
import subprocess
import sys

import pytest

from exactmerge.rounds.recipe import Settings
from exactmerge.train.command.options import follow
from tests.train.common.command import command

__all__ = ["command"]


def test_train_fails_for_a_site_that_has_no_upload(federation, command):
    assert command("--until", 1)[0] == 0
    code, _, said = command("--rounds", 1, site="twin", folder="site")
    assert code == 3
    assert "its own folder" in said
    federation.close()
    assert command("--until", 1)[0] == 0
    code, _, said = command("--until", 1, site="late")
    assert code == 3
    assert "no upload" in said


@pytest.mark.parametrize("slip", [{"learning_rate": "inf"}, {"targets": "v_proj"}])
def test_a_setting_that_would_stop_training_is_passed_over(federation, slip, caplog):
    layout = federation.learner("site").layout
    loaded = [number for number, matrix in enumerate(layout.matrices) if matrix.module.endswith("q_proj")]
    assert follow({}, slip, layout, loaded) == Settings()
    assert "is not used" in caplog.text


def test_several_processes_train_on_all_of_a_pipe(federation, tmp_path):
    launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", "2"]
    words = ["-m", "exactmerge", "train", "/dev/stdin", "--lines", "--json", "--rounds", "1", "--steps", "1"]
    words += ["--rank", "2"]
    words += ["--dir", str(tmp_path / "work"), "--url", federation.url, "--token", federation.token("site")]
    notes = "Triage: arrived by ambulance\n" * 3000
    done = subprocess.run([*launcher, *words], input=notes, capture_output=True, text=True, timeout=600, check=False)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout.splitlines()[-1])["examples"] == 3000
