"""What may happen while `train` answers the admin's requests for scores."""

import subprocess
import sys
from pathlib import Path

import pytest

from exactmerge.train import metrics
from tests.train.common.command import command
from tests.train.common.scoring import NOTES, filed, held_out, true_loss
from tests.train.federation import Federation

__all__ = ["command", "held_out"]
pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]


def test_a_take_over_meanwhile_is_followed(federation, cluster, command, held_out, tiny_model, monkeypatch):
    def score(*arguments, real=metrics.score):
        new.admin.take_over_sites(new.model, federation.model)
        return real(*arguments)

    new = Federation(cluster, federation.folder / f"next-{federation.model[-20:]}", tiny_model("gpt2"))
    federation.admin.request_scores(federation.model, 0)
    monkeypatch.setattr(metrics, "score", score)
    code, lines, said = command("--held-out", held_out, "--rounds", 1, "--steps", 1)
    assert (code, len(lines), new.admin.model_status(new.model).accepted) == (0, 1, 1), said


@pytest.mark.long
def test_several_processes_go_on_with_the_same_held_out_records(federation, command, held_out, tmp_path):
    held_out.write_text("\n".join(NOTES + [note[::-1] for note in NOTES]))
    (tmp_path / "half.txt").write_text("\n".join(NOTES))
    federation.admin.set_policy(federation.model, close_at=1)
    federation.admin.request_scores(federation.model, 0)
    launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", 2]
    words = ["train", "notes.txt", "--held-out", held_out, "--rounds", 2, "--steps", 1, "--no-overlap"]
    words += ["--dir", "site", "--url", federation.url, "--token", federation.token("site")]
    program = [*launcher, Path(__file__).with_name("two_asked.py"), *words]
    with subprocess.Popen(list(map(str, program)), cwd=tmp_path) as process:
        try:
            assert process.wait(timeout=600) == 0
        finally:
            process.terminate()
    assert filed(federation) == {version: {"loss": true_loss(federation, version)} for version in (0, 1)}
