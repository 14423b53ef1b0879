"""A restore on disks with little room to spare, and a backup beside a fold that cannot end."""

import os
import signal

import pytest

from exactmerge import Admin, ExactMergeError, Unavailable
from exactmerge.client.admin.backup import back_up, restore, restoring
from exactmerge.deploy.local import down
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup import admin_of
from tests.ops.common.backup_faults import copies, hasty


def test_the_files_of_a_cut_restore_make_way_for_an_older_snapshot(start_cluster, tmp_path, monkeypatch):
    """Nothing expires before the first snapshot, so that is always larger than the least `disk_bytes`."""
    federation, folder = Federation(start_cluster(nodes=1), tmp_path, keep_versions=8), tmp_path / "backup"
    taken = []
    for _ in range(2):
        federation.advance(8)
        taken.append(back_up(auditor(federation.admin), folder))
    cluster = start_cluster(nodes=1, settings={"disk_bytes": max(each.bytes for each in taken) * 5 // 4})
    send = restoring._send

    async def cut_at_the_end(*arguments):
        await send(*arguments)
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(ExactMergeError, match="cannot use the folder"):
        patch.setattr(restoring, "_send", cut_at_the_end)
        restore(admin_of(cluster), folder)
    assert restore(Admin(cluster.url, cluster.admin_token), folder, snapshot=taken[0].snapshot).restored


def test_a_backup_beside_a_stuck_fold_does_not_wait_for_each_lost_file(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path, width=1536, max_rank=8, tile_weights=1 << 19)
    federation.advance(2)
    os.kill(cluster.nodes[0].pid, signal.SIGKILL)
    down(cluster.dir)
    lost = [path for path in copies(federation, "*.1.*") if path.stat().st_size > 1 << 19]
    for path in lost:
        path.unlink()
    start_cluster(dir=cluster.dir)
    if not federation.admin.model_status(federation.model).versions[-1].unfolded:
        pytest.skip("the fold ended before its node was killed")
    with pytest.raises(Unavailable, match="lacks version"):
        back_up(auditor(hasty(federation)), tmp_path / "backup")
    assert sum(line.action == "backup" for line in federation.admin.log()) <= len(lost) + 2
