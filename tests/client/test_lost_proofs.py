"""Late work outlasts a fault of the site's disk that leaves it whole."""

import os
from pathlib import Path

import pytest

from exactmerge import Refused
from exactmerge.verify import proofs
from tests.client.common.carry import step
from tests.client.federation import Federation


def test_a_proof_is_on_the_disk_once_it_is_logged(cluster, tmp_path, monkeypatch):
    (site := Federation(cluster, tmp_path).site()).pull(4)
    synced, fsync = {}, os.fsync

    def noted(descriptor):
        synced[Path(os.readlink(f"/proc/self/fd/{descriptor}"))] = os.fstat(descriptor).st_size
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", noted)
    step(site, 0)
    (log,) = (site.workspace.folder.resolve() / proofs.LOGS).glob("*.jsonl")
    assert synced[log] == log.stat().st_size and {log.parent, log.parent.parent} <= synced.keys()


@pytest.mark.xfail(strict=True, raises=Refused, reason="only the log counts, and a write to it fails on a full disk")
def test_late_work_is_carried_though_the_log_lacks_its_proof(cluster, tmp_path, real_default):
    federation = Federation(cluster, tmp_path, max_rank=16)
    federation.advance()
    site, other = federation.site(), federation.site("other")
    site.pull(4)
    late = step(site, 0)
    for log in (site.workspace.folder / proofs.LOGS).glob("*.jsonl"):
        log.write_bytes(b"")  # as a full disk leaves it
    proofs.recent.clear()
    other.push(other.pull(4).adapter, 1, assume_start=True)
    federation.close()
    assert site.pull(4, carry=late).carried.state == "late"
