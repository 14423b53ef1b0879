"""Short runs of the harness's own commands."""

import json
import subprocess
import sys

from tests.drivers.programs import ROOT, wait_until
from tests.faults.workload import DEADLINE_S

HARNESS = [sys.executable, "-m", "tests.faults"]


def test_30_rounds_with_churn_and_crashes(tmp_path):
    run = subprocess.run(
        [*HARNESS, "rounds", f"--dir={tmp_path}", "--rounds=30"], cwd=ROOT, capture_output=True, text=True
    )
    assert run.returncode == 0, run.stdout + run.stderr
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["versions"], bool(summary["crashes"])) == (30, True)
    assert (tmp_path / "rounds.png").exists()


def test_the_load_runs_against_any_url_and_holds_a_round(tmp_path, start_cluster):
    cluster, folder, log = start_cluster(nodes=3, tls=True), tmp_path / "load", tmp_path / "log"
    urls = ",".join(node.url for node in cluster.nodes)
    options = [f"--dir={folder}", f"--url={urls}", f"--token={cluster.admin_token}", f"--ca={cluster.ca}", "--sites=3"]
    folder.mkdir()
    (folder / "hold").write_text("uploading")
    with log.open("w") as output, subprocess.Popen([*HARNESS, "load", *options], cwd=ROOT, stdout=output) as load:
        try:
            assert wait_until(lambda: "hold=uploading version=0 acknowledged=3" in log.read_text(), DEADLINE_S)
            (folder / "hold").write_text("published")
            assert wait_until(lambda: "hold=published version=1 acknowledged=0" in log.read_text(), DEADLINE_S)
        finally:
            (folder / "stop").touch()
    assert load.returncode == 0, log.read_text()
