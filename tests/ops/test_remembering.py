"""What a node remembers of the ledger, what it tells of that, and how it ends."""

import resource
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest

from exactmerge import Unavailable
from exactmerge.deploy.local import down
from exactmerge.durable import write_reserved
from exactmerge.server.files import Files
from exactmerge.server.store.witness.folder import Folder
from tests.client.federation import Federation
from tests.ops.tools import fresh_factors, layout_of, packed_upload, request, until
from tests.recovery.scenes import noted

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
def only_node(cluster, *program):
    command = [sys.executable, *program, "node", "--config", Path(cluster.nodes[0].dir, "node.toml")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        try:
            yield node
        finally:
            node.kill()


def test_what_a_node_has_seen_is_saved_with_no_write_to_the_ledger(start_cluster, tmp_path):
    def heartbeats():
        with closing(sqlite3.connect(Path(cluster.dir, "ledger/ledger.db"), timeout=60)) as ledger:
            return ledger.execute("SELECT revision FROM entries WHERE key = ?", (b"beat/node2",)).fetchall()

    federation = Federation(cluster := start_cluster(nodes=3), tmp_path)
    folder = Folder(Files(), Path(cluster.nodes[2].dir, "data"))
    records = fresh_factors(layout_of(federation))
    uploads = [
        (federation.admin.add_site(federation.model, site), *packed_upload(federation, site, records)) for site in "abc"
    ]
    until(lambda: (view := noted(folder.path)) and federation.model in view.models, "the first note")
    before = heartbeats()
    for count, (token, path, body) in enumerate(uploads, 1):
        assert request(cluster.url, "PUT", path, token, body).status == 200
        until(lambda count=count: len(noted(folder.path).models[federation.model].accepted) == count, "the note")
    until(lambda: folder.witness().position == noted(folder.path).position, "the witness")
    assert heartbeats() == before


def test_the_overview_is_never_out_of_date_unless_that_is_asked_for(federation):
    cluster, path = federation.cluster, f"/v1/models/{federation.model}/overview"
    with closing(sqlite3.connect(Path(cluster.dir, "ledger/ledger.db"), timeout=60)) as ledger:
        ledger.execute("BEGIN IMMEDIATE")  # No node can write, so none can tell whether its view is current.
        assert request(cluster.url, "GET", path, cluster.admin_token).status == 503
        assert request(cluster.url, "GET", f"{path}?stale=true", cluster.admin_token).json["model"]["version"] == 0


def block_witness(cluster):
    """Returns the folder that is in its way."""
    data = Path(cluster.nodes[0].dir, "data")
    until((data / ".witness.json.spare").exists, "the first note")
    obstacle = data / ".witness.json.old"

    def is_placed():
        with suppress(FileExistsError):  # The node uses that name for a moment during each note.
            obstacle.mkdir()
        return obstacle.is_dir()

    until(is_placed, "the obstacle")
    return obstacle


def test_no_repeat_of_a_push_gets_its_receipt_before_the_witness_has_it(federation):
    trained = federation.train(federation.site("a").pull(rank=4))
    obstacle = block_witness(federation.cluster)

    def is_accepted():
        with pytest.raises(Unavailable):
            federation.site("a", patience_s=2).push(trained, examples=1)
        return federation.admin.model_status(federation.model).accepted

    until(is_accepted, "the upload to arrive")
    obstacle.rmdir()
    assert federation.site("a").push(trained, examples=1).round == 1


def test_a_node_that_cannot_save_what_it_has_seen_is_not_ready(federation):
    obstacle = block_witness(cluster := federation.cluster)
    federation.site("new")
    until(lambda: b"cannot save witness.json" in ready(cluster).body, "the node to say so")
    path = f"/v1/models/{federation.model}/sites/new/token"
    unnoted = request(cluster.url, "DELETE", path, cluster.admin_token)
    obstacle.rmdir()
    until(lambda: ready(cluster).status == 200, "the node to be ready again")
    assert unnoted.status == 503 and request(cluster.url, "GET", "/v1/me", federation.tokens["new"]).status == 401
    assert request(cluster.url, "DELETE", path, cluster.admin_token).status == 204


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


@pytest.mark.parametrize(
    ("number", "cause"),
    [(signal.SIGTERM, "stopping on SIGTERM"), (signal.SIGBUS, "Bus error"), (signal.SIGABRT, "Aborted")],
)
def test_a_node_logs_why_it_ends(start_cluster, capfd, number, cause):
    cluster = start_cluster(nodes=1)
    down(cluster.dir)
    with only_node(cluster, "-m", "exactmerge") as node:
        until(lambda: (answer := ready(cluster)) and answer.status == 200, "the node to be ready")
        resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
        node.send_signal(number)
        node.wait(60)
    logged = capfd.readouterr().err
    assert cause in logged and ("has stopped in order" in logged) == (number == signal.SIGTERM)
