"""A node that missed what a rollback of the ledger lost gets no help from those that saw it."""

import os
import shutil
import signal
import sqlite3
import time
from contextlib import closing, contextmanager

import psutil
import pytest

from exactmerge import Refused, Site, Unavailable
from exactmerge.formats.api import WITNESS_HEADER
from exactmerge.recovery import sqlite
from exactmerge.rounds.cluster.retention import has_left
from exactmerge.server.files import Files
from exactmerge.server.node.config import load_config
from exactmerge.server.replica.mirror import AWAY_S
from exactmerge.server.store.witness.folder import Folder
from tests.ops.tools import request, until
from tests.recovery.scenes import copy_database, recover, running

# Runs a node that uses another file as its ledger, so that the other nodes have nothing to notice.
ELSEWHERE = """
import sys
from pathlib import Path
from exactmerge.server.ledger.sqlite import SqliteLedger
file, init = Path(sys.argv.pop(1)), SqliteLedger.__init__
SqliteLedger.__init__ = lambda self, _, *rest, **named: init(self, file, *rest, **named)
"""
# Runs a node that takes no notice of what the others say that they have seen.
UNWARNED = """
import asyncio
from exactmerge.cli.main import main
from exactmerge.server.store.witness.rollback_detection import Hearing
Hearing.heed = lambda *_, **__: asyncio.sleep(0)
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
            forget_all_seen(scene, 0)
            witness.start()
            scene.wait_for('"ready"', scene.urls[2:])
            assert not request(scene.urls[2], "GET", "/peer/history", secret).json["is_stuck"]


def test_a_node_that_a_recovery_missed_keeps_nothing_of_that_after_a_prune(missed):
    scene, copy, receipt = missed
    scene.roll_back(copy)
    forget_all_seen(scene, 1)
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
            assert not (scene.data() / "left").exists() and not list(scene.data().glob(f"blobs/*{receipt.upload}"))
        with running(scene.node(0)):
            scene.wait_for('"ready"', scene.urls[:1])
            assert not (scene.data() / "left").exists()
            until(lambda: not has_left(sqlite.read(scene.copy_ledger("now.db")), "node0"), "the prune to be noted")
        until(lambda: "node0" not in sqlite.read(scene.copy_ledger("now.db")).live, "its lease to end")
        scene.admin.forget_node("node0")


def test_nodes_that_refuse_the_ledger_let_their_leases_in_it_end_and_take_no_copy(missed):
    scene, copy, _ = missed
    prolong_leases(copy, 3)
    copy_database(copy, scene.ledger)
    scene.wait_for("rolled back", scene.urls[:2])
    blob, secret = next(scene.data().glob("blobs/*.1.*")), load_config(scene.data().parent / "node.toml").peer_secret
    answer = request(scene.urls[0], "PUT", f"/peer/blobs/{blob.name}?kind=upload", secret, blob.read_bytes())
    assert answer.status == 503 and "refuses the ledger" in answer.json["message"]
    with running(scene.node(2, UNWARNED)):
        scene.wait_for("no storage quorum", scene.urls[2:])


def test_a_copy_at_a_node_that_has_not_noticed_the_rollback_earns_no_receipt(missed, monkeypatch):
    monkeypatch.setattr("exactmerge.client.http.transport.NODES_HEADER", "Unknown")  # The site learns of no other node.
    scene, copy, _ = missed
    prolong_leases(copy, 3600)
    with running(scene.node(2, ELSEWHERE + UNWARNED, copy)):
        scene.wait_for('"ready"', scene.urls[2:])
        site = Site(scene.urls[2], scene.token, scene.folder / "late", patience_s=15)
        adapter = scene.train(site.pull(rank=4))
        with pytest.raises(Unavailable, match=r"behind what node \S+ has seen"):
            site.push(adapter, examples=1)


def status_of(scene, node, headers=None):
    return request(scene.urls[node], "GET", "/v1/me", scene.token, headers=headers).status


def forget_all_seen(scene, node):
    for name in ("witness.json", "note.json", "note.log"):
        (scene.data(node) / name).unlink(missing_ok=True)


@contextmanager
def two_that_missed_it(scene, copy):
    """Only node 0, which is stopped, knows better."""
    scene.roll_back(copy)
    forget_all_seen(scene, 1)
    with running(scene.node(1)), running(last := scene.node(2)):
        scene.wait_for('"ready"', scene.urls[1:])
        yield last


def test_it_serves_nothing_even_if_it_reaches_no_other_node_when_it_starts(missed):
    scene, copy, _ = missed
    scene.roll_back(copy)
    with running(scene.node(2)):
        scene.wait_for("no storage quorum", scene.urls[2:])
        assert status_of(scene, 2) == 503
        path = f"/v1/models/{scene.model}/sites/late/token"
        assert request(scene.urls[2], "DELETE", path, scene.cluster.admin_token).status == 503
        problem = request(scene.urls[2], "GET", "/v1/status", scene.cluster.admin_token).json["problem"]
        assert "no other node has answered" in problem


def test_two_that_serve_stop_once_a_witness_returns_and_stay_so_until_a_recovery(missed):
    scene, copy, _ = missed
    with two_that_missed_it(scene, copy) as last:
        with running(scene.node(0)):
            scene.wait_for("behind what node node0 has seen", scene.urls[1:])
            assert [status_of(scene, node) for node in (1, 2)] == [503, 503]
        for node in (1, 2):
            until(lambda node=node: Folder(Files(), scene.data(node)).witness().heard, "the word to be saved")
    with running(scene.node(1)), running(last):
        scene.wait_for("behind what node node0 has seen", scene.urls[1:])
    configs = ["--config", *(scene.data(node).parent / "node.toml" for node in (1, 2))]
    found = recover(*configs, "--from", recover(*configs, "--list")["candidates"][0]["name"])
    assert "the last writes that node node0 saw" in str(found) and not found["is_lossless"]
    with running(scene.node(1)), running(last):
        scene.wait_for('"ready"', scene.urls[1:])


def test_they_ask_a_witness_that_cannot_read_their_ledger(missed):
    scene, copy, _ = missed
    later = scene.copy_ledger("later.db")
    with two_that_missed_it(scene, copy), running(scene.node(0, ELSEWHERE + UNWARNED, later)):
        scene.wait_for("behind what node node0 has seen", scene.urls[1:])


def test_a_witness_whose_own_joining_was_lost_tells_them(missed):
    scene, copy, _ = missed
    with closing(sqlite3.connect(copy)) as database, database:
        assert database.execute("DELETE FROM entries WHERE CAST(key AS TEXT) LIKE '%/node0'").rowcount
    with two_that_missed_it(scene, copy), running(scene.node(0)):
        scene.wait_for("behind what node node0 has seen", scene.urls[1:])


def test_a_node_that_slept_through_it_asks_before_its_first_answer(one_machine):
    scene = one_machine(nodes=3)
    scene.token, sleeper = scene.admin.add_site(scene.model, "late"), scene.cluster.nodes[2].pid
    assert status_of(scene, 2) == 200
    with closing(sqlite3.connect(scene.ledger, timeout=60, isolation_level=None)) as database:
        database.execute("BEGIN IMMEDIATE")  # or it could fall asleep with the file's lock
        os.kill(sleeper, signal.SIGSTOP)
        until(lambda: psutil.Process(sleeper).status() == psutil.STATUS_STOPPED, "the node to stop")
    try:
        copy, path = scene.copy_ledger(), f"/v1/models/{scene.model}/sites/late/token"
        until(lambda: request(scene.urls[0], "DELETE", path, scene.cluster.admin_token).status == 204, "a revocation")
        time.sleep(AWAY_S)
        copy_database(copy, scene.ledger)
    finally:
        os.kill(sleeper, signal.SIGCONT)
    assert status_of(scene, 2) == 503


def test_a_site_that_has_seen_more_stops_them(missed):
    scene, copy, _ = missed
    token = scene.admin.add_site(scene.model, "b")  # They do not even know it.
    with Site(scene.urls[0], token, scene.folder / "b") as site:
        site.push(scene.train(site.pull(rank=4)), examples=1)
    with two_that_missed_it(scene, copy):
        with pytest.raises(Unavailable):
            Site(scene.urls[1:], token, scene.folder / "b", patience_s=3).whoami()
        scene.wait_for("behind what node node0 has seen", scene.urls[1:])


def test_no_site_stops_them_with_a_word_that_is_forged_or_that_its_node_has_taken_back(missed):
    scene, copy, _ = missed
    first, second = (request(url, "GET", "/v1/me", scene.token).headers[WITNESS_HEADER] for url in scene.urls[:2])
    with two_that_missed_it(scene, copy):
        for word in (second, second.replace("node1", "node0"), "é", ","):
            assert status_of(scene, 2, {WITNESS_HEADER: word}) == 200
        assert status_of(scene, 2, {WITNESS_HEADER: first}) == 503


def test_nor_once_that_node_is_down_or_forgotten(one_machine):
    scene = one_machine(nodes=3)
    scene.token = scene.admin.add_site(scene.model, "late")
    copy = scene.copy_ledger()
    scene.admin.add_site(scene.model, "given-up")
    scene.wait_until_noted(0, lambda model: "given-up" in model.sites)
    word = {WITNESS_HEADER: request(scene.urls[0], "GET", "/v1/me", scene.token).headers[WITNESS_HEADER]}
    scene.roll_back(copy)
    for node in range(3):
        forget_all_seen(scene, node)
    with running(scene.node(1)), running(scene.node(2)):
        with running(scene.node(0)):
            scene.wait_for('"ready"', scene.urls)
        assert status_of(scene, 2, word) == 200
        until(lambda: "node0" not in sqlite.read(scene.copy_ledger("now.db")).live, "its lease to end")
        scene.admin.forget_node("node0")
        assert status_of(scene, 2, word) == 200


@pytest.mark.xfail(strict=True, reason="they cannot tell a rollback from an outage of the nodes that know of it")
def test_two_that_missed_it_serve_nothing_while_nobody_tells_them(missed):
    scene, copy, _ = missed
    with two_that_missed_it(scene, copy):
        assert status_of(scene, 2) == 503
