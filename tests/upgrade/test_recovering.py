"""A cluster whose ledger fails just as it is upgraded has only what the earlier release has noted."""

import shutil
import subprocess
import sys

import pytest

from exactmerge import Admin, Unavailable
from tests.client.federation import distance, weights
from tests.recovery.scenes import recover
from tests.upgrade.test_upgrade import ROOT, UNSHARDED, built

# Node 2 sees an upload. All else is rolled back to before it, and publishes that round while node 2 is away.
ROLLED_BACK = """
import shutil, subprocess, sys
from pathlib import Path
from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from tests.upgrade.earlier import make_base, train
folder, nodes = Path(sys.argv[1]), []
home = folder / "cluster"
try:
    cluster = up(home, nodes=3)
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("m", base=make_base(folder / "base", layers=1), min_sites=1, keep_uploads=0)
    a, b = (Site(cluster.url, admin.add_site("m", name), folder / name) for name in "ab")
    lost, kept = (train(site.pull(rank=4), folder / f"trained{n}", n) for n, site in enumerate((a, b)))
    down(home)
    shutil.copytree(home, folder / "copy")
    up(home)
    a.push(lost, 1)
    down(home), up(home), down(home)
    shutil.rmtree(folder / "copy/node2")
    shutil.move(home / "node2", folder / "copy")
    shutil.rmtree(home)
    shutil.move(folder / "copy", home)
    node = [sys.executable, "-m", "exactmerge", "node", "--config"]
    nodes = [subprocess.Popen([*node, home / f"node{n}/node.toml"]) for n in (0, 1)]
    b.push(kept, 1)
    admin.close_round("m", wait=True, timeout=120)
finally:
    for each in nodes:
        each.terminate(), each.wait()
    down(home)
"""


def test_a_node_that_last_ran_0_6_0_refuses_a_ledger_that_has_published_a_round_without_its_upload(
    start_cluster, tmp_path
):
    subprocess.run(
        [sys.executable, "-c", ROLLED_BACK, tmp_path], env=built(UNSHARDED), cwd=ROOT, check=True, timeout=300
    )
    with pytest.raises(Unavailable, match="rolled back"):
        start_cluster(dir=tmp_path / "cluster")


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
