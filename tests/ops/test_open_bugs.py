"""What sites and admins can still run into on a real cluster."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import ExactMergeError, Refused
from exactmerge.client.admin.backup import back_up
from exactmerge.rounds.state import books, receipts
from tests.client.common.vouched_repeats import unstamp
from tests.client.federation import WEIGHTS, Federation
from tests.ops.common.backup_faults import copies
from tests.ops.common.expiry import Programme
from tests.ops.common.private_forms import push as push_with_curl
from tests.ops.tools import until


@pytest.fixture
def federation(start_cluster, tmp_path):
    """With one node, no lag between nodes can hide a bug."""
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="training on the right start can save these files")
def test_a_fresh_adapter_from_an_earlier_version_is_refused_though_its_start_is_assumed(federation):
    site = federation.site()
    stale = federation.train(site.pull(rank=0), fresh_rank=4)
    federation.advance()
    site.pull(rank=0)
    with pytest.raises(Refused):
        site.push(stale, examples=1, assume_start=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise can give any factors at all")
def test_an_upload_without_noise_is_refused_though_it_claims_an_epsilon(federation):
    plain = federation.train(federation.site("a").pull(rank=4))
    federation.admin.set_policy(federation.model, settings={"epsilon": 3})
    assert push_with_curl(federation, "a", plain, epsilon=2.5).get("code") == "not_private"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saved files show no gradients, as a Learner sees them")
def test_momentum_alone_is_no_cover_for_the_one_site_that_trains_a_matrix(federation):
    federation.advance()
    federation.admin.set_policy(federation.model, min_sites=3)
    steps = {}

    def push(name, coasts=False):
        start = federation.site(name).pull(rank=4)
        factors = load_file((trained := federation.train(start, 1e-4)) / WEIGHTS)
        for key, values in load_file(start.adapter / WEIGHTS).items():
            if coasts and "layers.0.self_attn.q_proj" in key:
                factors[key] = values + 0.9 * steps[name, key]
            steps[name, key] = factors[key] - values
        save_file(factors, trained / WEIGHTS)
        federation.site(name).push(trained, examples=1)

    for name in ("a", "b", "rare"):
        push(name)
    federation.close()
    for name in ("a", "b", "rare"):
        push(name, coasts=name != "rare")
    found = federation.admin.model_status(federation.model).obstacles
    assert [(each.code, each.sites) for each in found] == [("exposed_update", ("rare",))]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a push that is refused as late is recorded")
def test_a_site_is_named_that_keeps_giving_up_without_a_push(federation):
    for _ in range(3):
        federation.site("slow").pull(rank=4)
        federation.advance()
    assert federation.admin.model_status(federation.model).late == ("slow",)


@pytest.mark.xfail(strict=True, raises=ExactMergeError, reason="the original is then just like a storage put back")
def test_a_copy_of_a_backup_takes_turns_with_its_original_without_an_alarm(federation, tmp_path):
    back_up(federation.admin, mounted := tmp_path / "backup")
    other_disk = shutil.copytree(mounted, tmp_path / "other disk")
    back_up(federation.admin, mounted)
    mounted.rename(tmp_path / "shelf")
    other_disk.rename(mounted)
    assert not back_up(federation.admin, mounted).gaps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lifetime also runs while no node can renew it")
def test_an_active_site_keeps_its_token_through_an_outage_longer_than_the_lifetime(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    programme.site("a").latest()
    (node := psutil.Process(programme.cluster.nodes[0].pid)).suspend()
    programme.go_to(40)
    node.resume()
    assert programme.me(programme.tokens["a"]).status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd has no call that rewrites its write-ahead log")
def test_an_erased_name_is_in_no_file_of_the_ledger(start_cluster, tmp_path):
    federation = Federation(start_cluster(dir=tmp_path / "cluster", nodes=1, ledger="etcd"), tmp_path)
    federation.site("leaver")
    federation.admin.erase_site(federation.model, "leaver")
    assert not any(b"leaver" in path.read_bytes() for path in (tmp_path / "cluster").rglob("*.wal"))


@pytest.mark.parametrize("is_lost", [False, True])
def test_an_adapter_without_a_stamp_is_refused_though_an_old_version_cannot_be_read(federation, is_lost):
    site = federation.site(patience_s=1)
    for _ in range(3):
        site.push(federation.train(site.pull(rank=4)), 1)
        federation.close()
    federation.admin.pin(federation.model, 1)
    unstamp(unsent := federation.train((site := federation.site(folder="new", patience_s=1)).pull(rank=4)))
    site.push(federation.train(site.pull(rank=4)), 1)
    # Until its receipts are filed, only the version itself can tell whether the adapter has counted.
    page = (books.Title(federation.model, receipts.BOOK).rows + receipts.key(1, 0)).encode()
    with closing(sqlite3.connect(Path(federation.cluster.dir, "ledger/ledger.db"), timeout=60)) as ledger:
        until(lambda: ledger.execute("SELECT 1 FROM entries WHERE key = ?", (page,)).fetchall(), "version 1's receipts")
    for path in copies(federation, "*.1.*") if is_lost else ():
        path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(Refused):
        site.push(unsent, 1)
