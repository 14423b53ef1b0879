"""The log on real clusters."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from exactmerge import Admin, ExactMergeError
from exactmerge.client.admin import oversight
from exactmerge.client.admin.backup import back_up, prune, restore, restoring_log, snapshots, verify
from exactmerge.deploy.local import down
from exactmerge.flow.rationing import BURST, EVERY_S
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.people import NO_CHANGES
from exactmerge.rounds.state import books
from exactmerge.server.gateway.audit_writer import UNLOGGED
from tests.client.federation import Federation
from tests.ops.tools import logs_of, request, until


def kill_with_children(pid):
    doomed = [process := psutil.Process(pid), *process.children(recursive=True)]
    for each in doomed:
        with suppress(psutil.NoSuchProcess):
            each.kill()
            until(
                lambda each=each: each.status() == psutil.STATUS_ZOMBIE and each.num_threads() == 1, "a process to end"
            )


def test_the_log_leaves_the_ledger_and_outlives_its_model_and_its_cluster(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin, model, folder = federation.admin, federation.model, tmp_path / "backup"
    older = [{"time": n, "action": "pin", "detail": f"old: version {n}"} for n in range(5000)]
    assert request(cluster.url, "POST", "/v1/restore/log", cluster.admin_token, json.dumps(older)).status == 204
    admin.delete_model(model, admin.model_status(model).id)
    until(lambda: admin.status().ledger_keys < books.LOOSE_ROWS + 30, "the lines to leave the ledger")
    (copy := tmp_path / "log.jsonl").write_text(text := command(cluster, "log", "--jsonl"))
    assert request(cluster.url, "GET", "/v1/log.jsonl", cluster.admin_token).body.decode().startswith(text)
    assert [line["time"] for line in map(json.loads, text.splitlines()) if line["action"] == "pin"] == [*range(5000)]
    assert command(cluster, "log", "--jsonl", "--after", 4000).startswith("".join(text.splitlines(True)[4000:]))
    head = command(cluster, "log", "--verify", "--json")["head"]
    assert head in command(None, "log", "--file", copy, "--head", head)
    copy.write_text(text.replace("version 77", "version 78", 1))
    assert "does not match its hash" in command(None, "log", "--file", copy, code=1)

    back_up(admin, folder)
    prune(folder, keep=1)
    assert verify(folder).blobs == len(snapshots(folder)[0].backup.log_volumes) == 2
    other = Admin((fresh := start_cluster(nodes=1)).url, fresh.admin_token)
    other.add_admin("first", "viewer")
    own = other.verify_log().head
    restore(other, folder)
    restore(other, folder)
    with pytest.raises(ExactMergeError, match=f"all hashes hold.*--head {other.verify_log(own).head}"):
        other.verify_log(head)
    assert sum(line.action == "pin" for line in other.log()) == 5000
    assert "Traceback" not in logs_of(cluster) + logs_of(fresh)


def test_a_follower_gets_each_line_once_and_is_told_of_another_log(federation, start_cluster):
    admin = federation.admin
    lines = admin.log_lines(len(admin.log()), follow=True)
    for action in ("pin", "unpin"):
        getattr(admin, action)(federation.model, 0)
        assert next(line for line in lines if line.action not in NO_CHANGES).action == action
    other = Admin((fresh := start_cluster(nodes=1)).url, fresh.admin_token)
    admin._transports = other._transports
    with pytest.raises(ExactMergeError, match="has changed"):
        list(lines)


def test_so_is_one_that_begins_past_the_end(federation, monkeypatch):
    monkeypatch.setattr(oversight, "FOLLOW_S", None)  # It must not wait.
    with pytest.raises(ExactMergeError, match="has no line 1000000"):
        next(federation.admin.log_lines(1_000_000, follow=True))


def test_a_flood_of_refused_calls_adds_few_lines(cluster, federation):
    began = time.monotonic()
    for _ in range(5 * BURST):
        assert request(cluster.url, "GET", "/v1/status", "wrong").status == 401
    lines = until(lambda: [line for line in federation.admin.log() if line.actor == "(unknown)"], "the refusals")
    assert len(lines) <= BURST + 1 + (time.monotonic() - began) / EVERY_S


def test_a_restart_loses_no_count_of_refused_calls(start_cluster):
    cluster = start_cluster(nodes=1)
    for _ in range(BURST + 20):
        request(cluster.url, "GET", "/v1/status", "wrong")
    down(cluster.dir)
    admin = Admin(start_cluster(dir=cluster.dir).url, cluster.admin_token)

    def refused():
        details = [line.detail for line in admin.log() if line.actor == "(unknown)"]
        return sum(int(detail.split()[0]) if "more calls" in detail else 1 for detail in details)

    until(lambda: refused() == BURST + 20, "the count")


def test_without_a_quorum_no_upload_is_read_and_the_first_token_is_logged_later(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1, ledger="etcd"), tmp_path, width=16)
    site, token = federation.site(), federation.admin.add_admin("ann", "auditor")
    upload = site.push(federation.train(site.pull(rank=4)), examples=1).upload
    for member in cluster.ledger:
        kill_with_children(psutil.Process(member.pid).ppid())  # Its supervisor would start it again.
    assert (
        request(cluster.url, "GET", f"/v1/models/{federation.model}/rounds/1/uploads/{upload}/pack", token).status
        == 503
    )
    waiting = Path(cluster.nodes[0].dir, "data", UNLOGGED)

    def is_noted():
        assert request(cluster.url, "GET", "/v1/status", cluster.admin_token).json["problem"]
        return waiting.exists() and b"/v1/status" in waiting.read_bytes()

    until(is_noted, "the line to reach the node's disk")
    kill_with_children(cluster.nodes[0].pid)
    start_cluster(dir=cluster.dir)
    line = until(lambda: [line for line in federation.admin.log() if "/v1/status" in line.detail], "the line")[0]
    assert (line.actor, line.address, line.action) == ("root", "127.0.0.1", "without_quorum")
    assert federation.admin.verify_log() and "read_uploads" not in {line.action for line in federation.admin.log()}


def test_one_line_stands_for_a_read_through_every_node(start_cluster, tmp_path):
    """Lines are written one at a time, so one for each of 96 nodes made an export's requests time out."""
    federation = Federation(cluster := start_cluster(nodes=3), tmp_path, width=16)
    for node in cluster.nodes:
        path = f"/v1/models/{federation.model}/versions/0/base"
        assert request(node.url, "GET", path, cluster.admin_token).status == 200
    assert [line.action for line in federation.admin.log()].count("export") == 1


def test_lines_that_were_lost_with_a_disk_stop_no_restore_backup_or_erasure(start_cluster, tmp_path):
    def add_lines(times):
        lines = [{"time": n, "action": "pin", "detail": f"old: version {n}"} for n in times]
        assert request(cluster.url, "POST", "/v1/restore/log", cluster.admin_token, json.dumps(lines)).status == 204
        until(lambda: admin.status().ledger_keys < books.LOOSE_ROWS + 50, "the lines to leave the ledger")

    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16)
    admin, model, folder = federation.admin, federation.model, tmp_path / "backup"
    federation.site("a")
    add_lines(range(1, 500))
    back_up(admin, folder)
    add_lines(range(500, 900))
    down(cluster.dir)
    shutil.rmtree(Path(cluster.nodes[0].dir, "data"))
    start_cluster(dir=cluster.dir)

    assert admin.log()[0].action == "lost"
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, folder)
    federation.advance()
    assert {*range(1, 500), 899} <= {line.time for line in admin.log() if line.action == "pin"}
    assert not back_up(admin, folder).gaps and admin.erase_site(model, "a")
    first_lost = snapshots(folder)[0].backup.log[-1].number + 1
    with pytest.raises(ExactMergeError, match=f"from line {first_lost} to .* all others match"):
        admin.verify_log()
    *lines, last = admin.log()
    with pytest.raises(ExactMergeError, match="does not match its hash"):
        chain.verify([*lines, replace(last, actor="another")])


def test_an_import_of_sites_is_not_logged_as_a_backup(cluster, federation, command):
    (sites := federation.folder / "sites.csv").write_text("site\na\n")
    start = len(federation.admin.log())
    for _ in range(2):
        command(cluster, "site", "import", federation.model, sites, "--out", federation.folder / "tokens.csv")
    assert "backup" not in {line.action for line in federation.admin.log()[start:]}


def test_a_restore_adds_no_line_again_that_another_has_added_and_that_has_left_the_ledger(
    start_cluster, tmp_path, monkeypatch
):
    old, new = (Admin(each.url, each.admin_token) for each in (start_cluster(nodes=1), start_cluster(nodes=1)))
    send = restoring_log._send
    send(old, [Action(number, "pin", f"old: version {number}") for number in range(3 * books.LOOSE_ROWS)])
    back_up(old, folder := tmp_path / "backup")

    def overtaken(*args, **query):
        monkeypatch.setattr(restoring_log, "_send", send)
        restore(new, folder)
        until(lambda: new.status().ledger_keys < books.LOOSE_ROWS + 30, "the lines to leave the ledger")
        send(*args, **query)

    monkeypatch.setattr(restoring_log, "_send", overtaken)
    restore(new, folder)
    hashes = [line.hash for line in new.log()]
    assert len(hashes) == len(set(hashes)) > 3 * books.LOOSE_ROWS and new.verify_log(new.verify_log().head)
