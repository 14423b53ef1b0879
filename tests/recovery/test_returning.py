"""A node that missed what a rollback of the ledger lost gets no help from those that saw it."""

import os
import shutil
import signal
import sqlite3
import sys
import time
from contextlib import closing, contextmanager

import pytest

from exactmerge import Refused, Site, Unavailable
from exactmerge.recovery import sqlite
from exactmerge.rounds.retention import has_left
from exactmerge.server.node.config import load_config
from tests.drivers.programs import Program
from tests.ops.tools import request, until
from tests.recovery.scenes import copy_database, recover

# Runs a node that uses another file as its ledger, so that the other nodes have nothing to notice.
ELSEWHERE = """
import sys
from pathlib import Path
from exactmerge.server.ledger.sqlite import SqliteLedger
file, init = Path(sys.argv.pop(1)), SqliteLedger.__init__
SqliteLedger.__init__ = lambda self, _, *rest, **named: init(self, file, *rest, **named)
"""
# Runs a node whose question at its start reaches nobody.
UNWARNED = """
import asyncio
from exactmerge.cli.main import main
from exactmerge.server.node.membership import Membership
Membership._heed_witnesses = lambda *_: asyncio.sleep(0)
main()
"""


@pytest.fixture
def missed(one_machine):
    """The scene, a copy of the ledger from when node 2 was killed, and the receipt of a later upload."""
    scene = one_machine(nodes=3)
    scene.site("a")
    scene.token = scene.admin.add_site(scene.model, "late")
    os.kill(scene.cluster.nodes[2].pid, signal.SIGKILL)
    copy, receipt = scene.copy_ledger(), scene.push("a")
    for number in (0, 1):
        scene.wait_until_noted(number, lambda model: model.accepted)
    return scene, copy, receipt


@contextmanager
def running(node):
    node.start()
    try:
        yield
    finally:
        node.kill()


def patched(scene, *code):
    config = scene.data(2).parent / "node.toml"
    return Program([sys.executable, "-c", *code, "node", "--config", config], scene.folder / "node2.log")


def prolong_leases(copy, by_s):
    """As etcd does when it starts."""
    with closing(sqlite3.connect(copy)) as database, database:
        database.execute("UPDATE leases SET ttl_s = ?, renewed_s = ?", (by_s, time.monotonic()))


def test_it_learns_of_the_rollback_from_the_others_and_serves_nothing(missed):
    scene, copy, receipt = missed
    copy_database(copy, scene.ledger)
    scene.wait_for("rolled back", scene.urls[:2])
    with running(scene.node(2)):
        scene.wait_for("rolled back", scene.urls[2:])
        assert request(scene.urls[2], "GET", "/v1/me", scene.token).status == 503
    assert scene.recover()["founded_from"].startswith("note:")
    scene.unlock()
    assert scene.site("a").latest().receipt == receipt


def test_it_heeds_a_node_that_has_moved_on_to_a_later_ledger(missed):
    scene, copy, _ = missed
    shutil.copytree(scene.data(2), scene.folder / "away")
    scene.roll_back(copy)
    scene.recover()
    scene.roll_back(copy)
    shutil.rmtree(scene.data(2))
    shutil.move(scene.folder / "away", scene.data(2))
    with running(scene.node(0)):
        scene.wait_for("exactmerge recover", scene.urls[:1])
        with running(scene.node(2)):
            scene.wait_for("behind what node node0 has seen", scene.urls[2:])
            assert request(scene.urls[2], "GET", "/v1/me", scene.token).status == 503


def test_it_is_stuck_only_until_the_node_that_warned_it_is_put_back_too(missed):
    scene, copy, _ = missed
    scene.roll_back(copy)
    secret = load_config(scene.data().parent / "node.toml").peer_secret
    with running(witness := scene.node(0)):
        scene.wait_for("rolled back", scene.urls[:1])
        with running(scene.node(2)):
            scene.wait_for("rolled back", scene.urls[2:])
            witness.kill()
            assert request(scene.urls[2], "GET", "/peer/history", secret).json["is_stuck"]
            for name in ("witness.json", "note.json", "note.log"):
                (scene.data() / name).unlink(missing_ok=True)
            witness.start()
            scene.wait_for('"ready"', scene.urls[2:])
            assert not request(scene.urls[2], "GET", "/peer/history", secret).json["is_stuck"]


def test_a_node_that_a_recovery_missed_can_be_pruned_and_then_forgotten(missed):
    scene, copy, _ = missed
    scene.roll_back(copy)
    for name in ("witness.json", "note.json", "note.log"):
        (scene.data(1) / name).unlink(missing_ok=True)
    configs = [scene.data(number).parent / "node.toml" for number in range(3)]
    recover("--config", *configs[1:], "--copy", copy, "--from", "copy:copy.db")
    with running(scene.node(1)), running(scene.node(2)):
        scene.wait_for('"ready"', scene.urls[1:])
        with running(scene.node(0)):
            scene.wait_for("lacks writes that this node has seen", scene.urls[:1])
            with pytest.raises(Refused, match="left/"):
                scene.admin.forget_node("node0")
            refusal = recover("--config", *configs, "--prune", code=3)["message"]
            recover("--config", *configs, "--prune", "--id", refusal.split()[-1])
            assert not (scene.data() / "left").exists()
            until(lambda: not has_left(sqlite.read(scene.copy_ledger("now.db")), "node0"), "the prune to be noted")
        scene.admin.forget_node("node0")


def test_nodes_that_refuse_the_ledger_let_their_leases_in_it_end_and_take_no_copy(missed):
    scene, copy, _ = missed
    prolong_leases(copy, 3)
    copy_database(copy, scene.ledger)
    scene.wait_for("rolled back", scene.urls[:2])
    blob, secret = next(scene.data().glob("blobs/*.1.*")), load_config(scene.data().parent / "node.toml").peer_secret
    answer = request(scene.urls[0], "PUT", f"/peer/blobs/{blob.name}?kind=upload", secret, blob.read_bytes())
    assert answer.status == 503 and "refuses the ledger" in answer.json["message"]
    with running(patched(scene, UNWARNED)):
        scene.wait_for("no storage quorum", scene.urls[2:])


def test_a_copy_at_a_node_that_has_not_noticed_the_rollback_earns_no_receipt(missed, monkeypatch):
    monkeypatch.setattr("exactmerge.client.http.transport.NODES_HEADER", "Unknown")  # The site learns of no other node.
    scene, copy, _ = missed
    prolong_leases(copy, 3600)
    with running(patched(scene, ELSEWHERE + UNWARNED, copy)):
        scene.wait_for('"ready"', scene.urls[2:])
        site = Site(scene.urls[2], scene.token, scene.folder / "late", patience_s=15)
        adapter = scene.train(site.pull(rank=4))
        with pytest.raises(Unavailable, match=r"behind what node \S+ has seen"):
            site.push(adapter, examples=1)


@pytest.mark.xfail(strict=True, reason="it cannot tell a rollback from an outage of the nodes that know of it")
def test_it_serves_nothing_even_if_it_reaches_no_other_node_when_it_starts(missed):
    scene, copy, _ = missed
    scene.roll_back(copy)
    with running(scene.node(2)):
        scene.wait_for("no storage quorum", scene.urls[2:])
        assert request(scene.urls[2], "GET", "/v1/me", scene.token).status == 503
