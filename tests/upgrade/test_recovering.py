"""A cluster whose ledger fails just as it is upgraded has only what the earlier release has noted."""

import shutil
import subprocess
import sys

import pytest

from exactmerge import Admin, Unavailable
from tests.client.federation import distance, weights
from tests.recovery.scenes import recover
from tests.upgrade.test_upgrade import ROOT, UNSHARDED, built


def test_a_lost_ledger_is_refused_by_the_old_witness_and_recovered_from_the_old_note(start_cluster, tmp_path):
    earlier, folder = built(UNSHARDED), tmp_path / "cluster"
    script = [sys.executable, "-m", "tests.upgrade.earlier", tmp_path, "sqlite", "open", "merged"]
    subprocess.run(script, env=earlier, cwd=ROOT, check=True, timeout=300)
    shutil.rmtree(folder / "ledger")
    with pytest.raises(Unavailable, match="exactmerge recover"):
        start_cluster(dir=folder)
    found = recover("--dir", folder, "--list")["candidates"]
    best = max(found, key=lambda candidate: candidate["models"]["open"]["version"])
    recover("--dir", folder, "--from", best["name"])
    cluster, version = start_cluster(dir=folder), best["models"]["open"]["version"]
    Admin(cluster.url, cluster.admin_token).export("open", tmp_path / "export", dtype="float64")
    assert version and distance(weights(tmp_path / "export"), weights(tmp_path / f"open/version-{version}")) == 0
    assert not list(folder.glob("node*/data/models.json"))
