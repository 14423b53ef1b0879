"""What a node remembers of the ledger, what it tells of that, and how it ends."""

import asyncio
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from exactmerge.durable import write_reserved
from exactmerge.formats.documents import decode
from exactmerge.rounds.backup import Backup
from exactmerge.rounds.resuming import Note
from exactmerge.server import host
from exactmerge.server.files import Files
from exactmerge.server.node.folder import load_witness
from exactmerge.server.store.upkeep import Upkeep
from tests.client.federation import Federation
from tests.ops.test_backup import push
from tests.ops.test_going_back import copy_ledger, put_ledger_back
from tests.ops.tools import request, until
from tests.rounds.toy import Toy

LIST_THREADS_AT_EXIT = """
import atexit, runpy, threading
atexit.register(lambda: print([thread.name for thread in threading.enumerate()]))
runpy.run_module("exactmerge", run_name="__main__")
"""


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, min_sites=1, keep_versions=2, keep_uploads=0)


def ready(cluster):
    with suppress(OSError):
        return request(cluster.url, "GET", "/ready")


@contextmanager
def only_node(cluster, *program, number=0, options=()):
    command = [sys.executable, *program, "node", "--config", Path(cluster.nodes[number].dir, "node.toml"), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        try:
            yield node
        finally:
            node.kill()


def test_a_node_that_refuses_the_ledger_names_models_and_sites_only_to_the_admin(federation):
    cluster = federation.cluster
    federation.site("Lakeside")
    copy_ledger(federation)
    federation.admin.revoke_token(federation.model, "Lakeside")
    put_ledger_back(federation)
    with only_node(cluster, "-m", "exactmerge"):
        until(lambda: (answer := ready(cluster)) and b"lacks" in answer.body, "the refusal")
        for answer in (ready(cluster), request(cluster.url, "GET", "/v1/me", "ems.eC95.made-up")):
            assert answer.status == 503 and b"Lakeside" not in answer.body
            assert federation.model not in answer.json["message"]
        assert "Lakeside" in request(cluster.url, "GET", "/v1/status", cluster.admin_token).json["problem"]


def test_a_second_copy_is_mended_from_what_the_node_knew_before_it_accepted_the_first(federation):
    cluster, admin, folder = federation.cluster, federation.admin, federation.folder
    site = federation.site("other")
    admin.add_site(federation.model, "leaver")
    copy_ledger(federation)
    shutil.move(folder / "copy.db", folder / "older.db")
    admin.rotate_token(federation.model, "leaver")
    leaver = Site(cluster.url, admin.rotate_token(federation.model, "leaver"), folder / "leaked")
    copy_ledger(federation)
    shutil.move(folder / "copy.db", folder / "newer.db")
    federation.advance(3)
    until(lambda: 1 not in admin.latest(federation.model).kept, "version 1 to expire")
    admin.revoke_token(federation.model, "leaver")
    newest = site.latest().manifest
    for name in ("older.db", "newer.db"):
        shutil.move(folder / name, folder / "copy.db")
        put_ledger_back(federation)
        up(cluster.dir, accept_ledger=True)
    assert site.latest().manifest == newest
    with pytest.raises(Refused):
        leaver.whoami()


def test_a_copy_from_before_a_restore_in_place_leaves_the_versions_that_were_made_since(federation):
    cluster, admin, model = federation.cluster, federation.admin, federation.model
    back_up(admin, federation.folder / "backup")
    federation.advance(3)
    copy_ledger(federation)
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, federation.folder / "backup")
    push(federation, "since")
    federation.close()
    newest = admin.latest(model).manifest
    put_ledger_back(federation)
    up(cluster.dir, accept_ledger=True)
    assert admin.latest(model).manifest == newest
    push(federation, "after")
    federation.close()
    assert admin.latest(model).version == 2


@pytest.mark.parametrize("is_deleted_there", [False, True])
def test_the_ledger_of_the_cluster_before_a_restore_erases_nothing(federation, start_cluster, is_deleted_there):
    def files():
        return {path.name for path in Path(federation.cluster.nodes[0].dir, "data").rglob(f"{model_id}.1.*")}

    def accept(name):
        shutil.copy(folder / name, folder / "copy.db")
        put_ledger_back(federation)
        up(federation.cluster.dir, accept_ledger=True)

    def wait_for_a_sweep():
        """Of a file of another model, which nothing spares."""
        admin.create_model("other", base=federation.base)
        other = admin.model_status("other").id
        admin.delete_model("other", other)
        until(lambda: not list(Path(federation.cluster.nodes[0].dir, "data").rglob(f"{other}.*")), "a sweep")

    model, folder = federation.model, federation.folder
    model_id = federation.admin.model_status(model).id
    back_up(federation.admin, folder / "backup")
    federation.advance(2)
    if is_deleted_there:
        federation.admin.delete_model(model, model_id)
    copy_ledger(federation)
    shutil.move(folder / "copy.db", folder / "wrong.db")
    down(federation.cluster.dir)
    federation.cluster = cluster = start_cluster(nodes=1)
    federation.urls, federation.tokens = [cluster.url], {}
    federation.admin = admin = Admin(cluster.url, cluster.admin_token)
    restore(admin, folder / "backup")
    push(federation, "since")
    federation.close()
    (saved,) = admin.run(admin.transport.get("/v1/backup", Backup)).models
    newest, before = admin.latest(model).manifest, {str(saved.id_of(blob)) for blob in saved.blobs if blob.round == 1}
    copy_ledger(federation)
    shutil.move(folder / "copy.db", folder / "right.db")
    accept("wrong.db")
    federation.admin = admin = Admin(cluster.url, cluster.admin_token)
    wait_for_a_sweep()
    assert before and before <= files()
    accept("right.db")
    federation.admin = admin = Admin(cluster.url, cluster.admin_token)
    assert admin.latest(model).manifest == newest
    push(federation, "after")
    federation.close()
    assert admin.latest(model).version == 2


def test_a_node_follows_what_it_has_seen_with_a_write_of_its_own(federation):
    def is_marked():
        witness = load_witness(SimpleNamespace(folder=Path(federation.cluster.nodes[0].dir, "data"), files=Files()))
        seen = witness.models.get(federation.model)
        return seen and seen.accepted and witness.mark.revision > seen.last_revision

    push(federation, "a")
    until(is_marked, "the witness")


def test_the_overview_is_never_out_of_date_unless_that_is_asked_for(federation):
    cluster, path = federation.cluster, f"/v1/models/{federation.model}/overview"
    with closing(sqlite3.connect(Path(cluster.dir, "ledger/ledger.db"), timeout=60)) as ledger:
        ledger.execute("BEGIN IMMEDIATE")  # No node can write, so none can tell whether its view is current.
        assert request(cluster.url, "GET", path, cluster.admin_token).status == 503
        assert request(cluster.url, "GET", f"{path}?stale=true", cluster.admin_token).json["model"]["version"] == 0


def test_a_node_that_cannot_save_what_it_has_seen_is_not_ready(federation):
    cluster, data = federation.cluster, Path(federation.cluster.nodes[0].dir, "data")
    until((data / ".witness.json.spare").exists, "the first note")
    obstacle = data / ".witness.json.old"

    def is_placed():
        with suppress(FileExistsError):  # The node uses that name for a moment during each note.
            obstacle.mkdir()
        return obstacle.is_dir()

    until(is_placed, "the obstacle")
    federation.site("new")
    until(lambda: b"cannot save witness.json" in ready(cluster).body, "the node to say so")
    obstacle.rmdir()
    until(lambda: ready(cluster).status == 200, "the node to be ready again")


def test_a_note_needs_no_new_room_on_the_disk(tmp_path):
    def room():
        return sorted((file.stat().st_ino, file.stat().st_size) for file in tmp_path.iterdir())

    path = tmp_path / "note"
    write_reserved(path, b"first")
    before = room()
    for size in (10_000, 3, 16_000):
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (before[0][1], limits[1]))  # As on a full disk, no file can grow.
        try:
            write_reserved(path, b"x" * size)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert path.read_bytes().rstrip() == b"x" * size and room() == before


def test_no_event_loop_outlives_a_node_that_is_stopped(start_cluster):
    cluster = start_cluster(nodes=1)
    down(cluster.dir)
    # The loops would end by themselves at their next tick, so that is put off.
    slow_ticks = "from exactmerge.server.node import membership; membership.BEAT_S = 2\n"
    with only_node(cluster, "-c", slow_ticks + LIST_THREADS_AT_EXIT) as node:
        until(lambda: (answer := ready(cluster)) and answer.status == 200, "the node to be ready")
        node.send_signal(signal.SIGTERM)
        threads = node.communicate(timeout=60)[0]
    assert node.returncode == 0 and "MainThread" in threads and "aside" not in threads


def test_a_late_acceptance_leaves_an_upload_whose_nodes_were_put_back_and_started_twice(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=3), tmp_path, min_sites=1, keep_versions=2, keep_uploads=0)
    cluster, admin, model = federation.cluster, federation.admin, federation.model
    federation.site("other")
    down(cluster.dir)
    copy_ledger(federation)
    for node in cluster.nodes[:2]:
        shutil.copytree(node.dir, tmp_path / node.name)
    up(cluster.dir)
    federation.advance(4)
    until(lambda: 1 not in admin.latest(model).kept, "version 1 to expire")
    put_ledger_back(federation)
    for node in cluster.nodes[:2]:
        shutil.rmtree(node.dir)
        shutil.move(tmp_path / node.name, node.dir)
    site, start = federation.site("other", folder="anew"), partial(only_node, cluster, "-m", "exactmerge")

    def is_ready(number):
        with suppress(OSError):
            return request(cluster.nodes[number].url, "GET", "/ready").status == 200

    with start(number=0), start(number=1):
        until(lambda: is_ready(0) and is_ready(1), "two nodes")
        receipt = site.push(federation.train(site.pull(rank=4)), examples=1)
    with start(number=0), start(number=1):
        until(lambda: is_ready(0) and is_ready(1), "two nodes again")
        with start(number=2, options=["--accept-ledger"]):
            until(lambda: is_ready(2), "the late node")
            assert (site.latest().version, site.latest().receipt) == (0, receipt)


def test_an_upload_after_a_version_that_was_made_anew_ends_the_sparing(start_cluster, tmp_path):
    def noted():
        text = Path(federation.cluster.nodes[0].dir, "data", "models.json").read_bytes().partition(b"\n")[0]
        with suppress(Refused):  # It is being written.
            note = decode(text, Note, "the note")
            return [saved.version for saved in note.models], bool(note.spared)

    federation = Federation(start_cluster(nodes=1), tmp_path, min_sites=1, keep_uploads=1)  # The copy needs one.
    push(federation, "first")
    copy_ledger(federation)
    push(federation, "second")
    federation.close()
    until(lambda: noted() == ([1], False), "the note of version 1")
    put_ledger_back(federation)
    up(federation.cluster.dir, accept_ledger=True)
    federation.admin = Admin(federation.cluster.url, federation.cluster.admin_token)
    federation.close()
    until(lambda: noted() == ([1], True), "the note of another version 1")
    push(federation, "first")
    until(lambda: noted() == ([1], False), "the end of the sparing")


@pytest.mark.parametrize(
    ("spared", "age_s", "is_reclaimed"), [(None, 700, False), ({"m1"}, 60, False), ({"m1"}, 700, True), ((), 60, True)]
)
def test_a_full_disk_keeps_a_spared_models_next_version_for_ten_minutes(spared, age_s, is_reclaimed):
    toy, holdings = Toy(), SimpleNamespace(incarnation=1)
    disk = SimpleNamespace(is_full=True, added_at={toy.model().blob("unlisted"): host.now() - age_s})
    upkeep = Upkeep.__new__(Upkeep)
    upkeep._disk, upkeep._mirror = disk, SimpleNamespace(problem=None, view=toy.view())
    upkeep._store = SimpleNamespace(holdings=holdings, spared=spared)

    async def first_step():
        reclaiming = asyncio.create_task(upkeep._reclaim())
        await asyncio.sleep(0)
        reclaiming.cancel()

    asyncio.run(first_step())
    assert (holdings.incarnation == 0) == is_reclaimed  # It joins again before it deletes.
