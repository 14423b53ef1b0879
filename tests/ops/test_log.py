"""The log on real clusters."""

import json

import pytest

from exactmerge import Admin, ExactMergeError
from exactmerge.client.admin.backup import back_up, prune, restore, snapshots, verify
from exactmerge.rounds import books
from tests.client.federation import Federation
from tests.ops.tools import logs_of, request, until


def test_the_log_leaves_the_ledger_and_outlives_its_model_and_its_cluster(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path)
    admin, model, folder = federation.admin, federation.model, tmp_path / "backup"
    older = [{"time": n, "action": "pin", "detail": f"old: version {n}"} for n in range(5000)]
    assert request(cluster.url, "POST", "/v1/restore/log", cluster.admin_token, json.dumps(older)).status == 204
    admin.delete_model(model, admin.model_status(model).id)
    until(lambda: admin.status().ledger_keys < books.LOOSE_ROWS + 30, "the lines to leave the ledger")
    (copy := tmp_path / "log.jsonl").write_text(text := command(cluster, "log", "--jsonl"))
    assert request(cluster.url, "GET", "/v1/log.jsonl", cluster.admin_token).body.decode() == text
    assert [line["time"] for line in map(json.loads, text.splitlines()) if line["action"] == "pin"] == [*range(5000)]
    assert command(cluster, "log", "--jsonl", "--after", 4000).splitlines() == text.splitlines()[4000:]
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
    assert other.verify_log(head) == other.verify_log(own)
    assert sum(line.action == "pin" for line in other.log()) == 5000
    assert "Traceback" not in logs_of(cluster) + logs_of(fresh)


def test_a_follower_gets_each_line_once_and_is_told_of_another_log(federation, start_cluster):
    admin = federation.admin
    lines = admin.log_lines(len(admin.log()), follow=True)
    for action in ("pin", "unpin"):
        getattr(admin, action)(federation.model, 0)
        assert next(line for line in lines if line.action != "refused").action == action
    other = Admin((fresh := start_cluster(nodes=1)).url, fresh.admin_token)
    admin._transports = other._transports
    with pytest.raises(ExactMergeError, match="has changed"):
        list(lines)
