"""A recovery from a snapshot must mark the ledger that the snapshot was of."""

import subprocess

import pytest

from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import read_log
from tests.ledger.members import Scene


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it marks the id that `snapshot restore` made up")
def test_a_recovery_from_a_snapshot_supersedes_the_ledger_that_it_was_of(tmp_path):
    with Scene(tmp_path, count=1) as scene:
        scene.start(0)
        scene.write()
        live, peer, snapshot = scene.data(0) / "etcd", scene.config(0).seat.peer_url, str(tmp_path / "snapshot")
        old = read_log(live).ledger_id
        scene.etcdctl(0, "snapshot", "save", snapshot)
        scene.wipe(0)
        options = [f"--data-dir={live}", "--name=ledger0", f"--initial-cluster=ledger0={peer}"]
        options.append(f"--initial-advertise-peer-urls={peer}")
        subprocess.run(["etcdctl", "snapshot", "restore", snapshot, *options], check=True, capture_output=True)
        scene.start(0, options=["--recover"])
        scene.wait(0)
        assert old in Data(scene.data(0)).replaced()
