"""Recoveries and restores across an upgrade have only what the earlier release has noted."""

import shutil
import subprocess
import sys

import pytest

from exactmerge import Admin, Refused, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import restore
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.deploy.local import down, up
from tests.client.federation import distance, weights
from tests.client.roles import auditor
from tests.ops.tools import until
from tests.recovery.scenes import recover
from tests.upgrade.releases import ROOT, SHARDED, UNSHARDED, built, needs_history

pytestmark = needs_history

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


RESTORED = """
import subprocess, sys
from pathlib import Path
from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from tests.upgrade.earlier import make_base, train
folder = Path(sys.argv[1])

def run(cluster, *words):
    options = ["--url", cluster.url, "--token", cluster.admin_token]
    subprocess.run([sys.executable, "-m", "exactmerge", *words, *options], check=True)

try:
    first = up(folder / "first", nodes=1)
    admin = Admin(first.url, first.admin_token)
    admin.create_model("m", base=make_base(folder / "base", layers=1), min_sites=1)
    for name, token in {name: admin.add_site("m", name) for name in "ab"}.items():
        site = Site(first.url, token, folder / name)
        site.push(train(site.pull(rank=4), folder / "trained", ord(name)), 1)
        run(first, "backup", "--out", folder / f"with-{name}")
    run(up(folder / "cluster", nodes=1), "restore", "--from", folder / "with-a")
finally:
    down(folder / "first")
    down(folder / "cluster")
"""


@pytest.mark.parametrize("commit", ["b617721", UNSHARDED])
def test_a_restore_that_an_earlier_release_has_finished_can_be_repeated(start_cluster, tmp_path, commit):
    subprocess.run([sys.executable, "-c", RESTORED, tmp_path], env=built(commit), cwd=ROOT, check=True, timeout=300)
    cluster = start_cluster(dir=tmp_path / "cluster")
    admin = Admin(cluster.url, cluster.admin_token)
    for version in range(2):
        assert not restore(admin, tmp_path / "with-a").restored and admin.latest("m").version == version
        with pytest.raises(Refused, match="does not descend"):
            restore(admin, tmp_path / "with-b")
        assert admin.close_round("m", round=1, wait=True, timeout=120).sites == 1
        if not version:  # The round has come back, whichever release restored it.
            admin.approve("m", accept_exposure=True)


# The erasure rewrites the receipts of version 1, and the recovery takes those over but lists the upload again.
PAST_AN_ERASURE = """
import sqlite3, subprocess, sys
from pathlib import Path
from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from tests.upgrade.earlier import make_base, train
folder = Path(sys.argv[1])
home = folder / "cluster"
try:
    cluster = up(home, nodes=1)
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("m", base=make_base(folder / "base", layers=1), min_sites=1)
    for name in ("stayer", "leaver"):
        site = Site(cluster.url, admin.add_site("m", name), folder / name)
        upload = site.push(train(site.pull(rank=4), folder / "trained", ord(name[0])), 1).upload
    admin.close_round("m", wait=True, timeout=120)
    (path,) = home.glob(f"node0/data/blobs/*{upload}")
    data = path.read_bytes()
    sqlite3.connect(home / "ledger/ledger.db").backup(sqlite3.connect(folder / "copy.db"))
    admin.erase_site("m", "leaver")
    down(home)
    path.write_bytes(data)  # as on a node that was away meanwhile
    words = ["recover", "--dir", home, "--copy", folder / "copy.db", "--from", "copy:copy.db"]
    subprocess.run([sys.executable, "-m", "exactmerge", *words], check=True)
    (folder / "upload").write_text(upload)
finally:
    down(home)
"""


def test_an_erasure_that_is_repeated_takes_an_upload_which_a_recovery_by_0_7_0_has_listed_again(
    start_cluster, tmp_path
):
    subprocess.run(
        [sys.executable, "-c", PAST_AN_ERASURE, tmp_path], env=built(SHARDED), cwd=ROOT, check=True, timeout=300
    )
    cluster = start_cluster(dir=tmp_path / "cluster")
    (path,) = tmp_path.glob(f"cluster/node0/data/blobs/*{(tmp_path / 'upload').read_text()}")
    admin = Admin(cluster.url, cluster.admin_token)
    admin.erase_site("m", "leaver")
    until(lambda: not path.exists(), "the upload to go")
    found = audit(auditor(admin), "m", 1)
    assert "erased" in found.not_recomputed and not found.problems


ERASED_TWICE = """
import sqlite3, sys
from pathlib import Path
from exactmerge import Admin
from exactmerge.deploy.local import up
from tests.upgrade.earlier import make_base
folder = Path(sys.argv[1])
cluster = up(folder / "cluster", nodes=1)
admin = Admin(cluster.url, cluster.admin_token)
admin.create_model("m", base=make_base(folder / "base", layers=1), min_sites=1)
admin.add_sites("m", ["first", "second"])
admin.erase_site("m", "first")
sqlite3.connect(folder / "cluster/ledger/ledger.db").backup(sqlite3.connect(folder / "copy.db"))
admin.set_policy("m", seal_uploads=True)
admin.erase_site("m", "second")
"""


@pytest.mark.parametrize(
    "is_stopped",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.7.0 has no route for them")
        ),
    ],
)
def test_changes_that_only_the_files_of_a_node_of_0_7_0_hold_are_named_as_given_up(tmp_path, is_stopped):
    try:
        subprocess.run([sys.executable, "-c", ERASED_TWICE, tmp_path], env=built(SHARDED), cwd=ROOT, check=True)
        if is_stopped:
            down(tmp_path / "cluster")
        found = recover("--dir", tmp_path / "cluster", "--copy", tmp_path / "copy.db", "--list")["candidates"]
    finally:
        down(tmp_path / "cluster")
    assert "seal_uploads" in str(next(each["gives_up"] for each in found if each["name"] == "copy:copy.db"))


CAPPED = """
import sys
from pathlib import Path
from exactmerge import Admin
from exactmerge.client.admin.backup import back_up
from exactmerge.deploy.local import up
from tests.upgrade.earlier import make_base
folder = Path(sys.argv[1])
cluster = up(folder / "cluster", nodes=1)
admin = Admin(cluster.url, cluster.admin_token)
admin.create_model("m", base=make_base(folder / "base", layers=1), min_sites=1)
admin.add_site("m", "a")
back_up(admin, folder / "backup")
admin.cap_site("m", "a", 5)
"""


def test_a_restore_keeps_a_later_cap_that_0_7_0_has_set(tmp_path):
    try:
        subprocess.run([sys.executable, "-c", CAPPED, tmp_path], env=built(SHARDED), cwd=ROOT, check=True)
        down(tmp_path / "cluster")
        admin = Admin((cluster := up(tmp_path / "cluster")).url, cluster.admin_token)
        admin.delete_model("m", admin.model_status("m").id)
        restore(admin, tmp_path / "backup")
        assert facts_of(admin, look=True).models[0].sites["a"].max_examples == 5
    finally:
        down(tmp_path / "cluster")
