"""`exactmerge recover` on the folders of `up`."""

import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from exactmerge import Admin, ExactMergeError, Refused, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from exactmerge.recovery import command
from exactmerge.recovery.settings import Settings
from tests.client.roles import auditor
from tests.drivers import programs
from tests.ops.tools import logs_of, request, until
from tests.recovery.scenes import EXACTMERGE, copy_database, recover

# Runs a node whose watch brings no upload until the node has been told to stop, and has ended its other work.
LAGGING = """
import asyncio
from exactmerge.cli.main import main
from exactmerge.server.ledger.sqlite import SqliteLedger
from exactmerge.server.node import node
watch, cancel, ended = SqliteLedger.watch, node.cancel_spawned, asyncio.Event()
async def lagging(*arguments):
    async for changes in watch(*arguments):
        if any(change.key.startswith("entry/") for change in changes):
            await ended.wait()
        yield changes
async def ending():
    await cancel()
    ended.set()
SqliteLedger.watch, node.cancel_spawned = lagging, ending
main()
"""

# Runs a node that serves though no other answers, as it would beside one that has missed as much.
NEVER_ALONE = """
from exactmerge.cli.main import main
from exactmerge.server.replica.mirror import Mirror
Mirror.is_alone = property(lambda _: False, lambda *_: None)
main()
"""


def test_a_ledger_older_than_the_kept_versions_is_refused_and_recovered_with_no_loss(one_machine):
    scene = one_machine(nodes=3)
    revoked = scene.admin.add_site(scene.model, "Lakeside")
    scene.advance()
    copy = scene.copy_ledger()
    scene.advance()
    scene.admin.pin(scene.model, 2)
    scene.advance(3)
    until(lambda: not scene.blobs(1) and not scene.blobs(3), "versions to be erased")
    scene.admin.revoke_token(scene.model, "Lakeside")
    scene.admin.set_policy(scene.model, keep_uploads=1)
    receipt, before = scene.push("a"), scene.state()
    scene.roll_back(copy)
    with pytest.raises(Unavailable, match=r"rolled back.*exactmerge recover"):
        up(scene.cluster.dir)
    for path in ("/ready", "/v1/me"):
        answer = request(scene.urls[0], "GET", path, revoked)
        assert answer.status == 503 and b"Lakeside" not in answer.body and scene.model not in answer.json["message"]

    done = scene.recover()
    assert done["is_lossless"] and done["founded_from"].startswith("note:")
    (losses,) = ("\n".join(each["gives_up"]) for each in done["candidates"] if each["name"].startswith("ledger:"))
    assert all(loss in losses for loss in ("versions 2 to 5", "uploads of 'a'", "revoke_token", "its own files"))
    assert scene.state() == before and before[1] == [0, 2, 4, 5]
    assert scene.site("a").latest().receipt == receipt and not scene.works(revoked)
    scene.advance()
    assert audit(auditor(scene.admin), scene.model).verdict == "passed"
    assert scene.recover()["founded_from"] is None
    assert not list(Path(scene.cluster.dir).glob("node*/data/left")) and "Traceback" not in logs_of(scene.cluster)


@pytest.mark.parametrize("damage", ["deleted", "overwritten", "one flipped bit", "its history"])
def test_a_lost_file_costs_nothing(one_machine, damage):
    scene = one_machine()
    scene.advance()
    scene.push("a")
    before = scene.state()
    down(scene.cluster.dir)
    copy_database(scene.ledger, whole := scene.folder / "whole.db")
    shutil.rmtree(scene.ledger.parent)
    if damage != "deleted":
        scene.ledger.parent.mkdir()
        flipped = whole.read_bytes().replace(b'"keep_versions":2', b'"keep_versions":3')
        scene.ledger.write_bytes(b"x" * 9000 if damage == "overwritten" else flipped)
    if damage == "its history":  # All the facts can still be read.
        with closing(sqlite3.connect(shutil.copy(whole, scene.ledger))) as database:
            place = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'history'"
            [offset] = database.execute(place).fetchone()
        with scene.ledger.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(512), offset)
    done = scene.recover()
    assert done["is_lossless"] and done["unreadable"] and scene.state() == before


def test_a_node_that_stops_notes_its_last_receipt_though_its_watch_lags(one_machine):
    scene = one_machine()
    scene.site("a")
    down(scene.cluster.dir)
    config = Path(scene.cluster.nodes[0].dir, "node.toml")
    (
        node := programs.Program([sys.executable, "-c", LAGGING, "node", "--config", config], scene.folder / "log")
    ).start()
    try:
        receipt = scene.push("a")
    finally:
        node.process.terminate()
        node.process.wait()
    shutil.rmtree(scene.ledger.parent)
    assert scene.recover()["is_lossless"] and scene.admin.model_status(scene.model).accepted == 1
    assert scene.site("a").latest().receipt == receipt


def test_an_operators_slow_clock_closes_no_round(one_machine, monkeypatch):
    scene = one_machine(round_every="20m")
    scene.push("a")
    down(scene.cluster.dir)
    shutil.rmtree(scene.ledger.parent)
    monkeypatch.setattr(command, "time", SimpleNamespace(time=lambda: time.time() - 1800, monotonic=time.monotonic))
    command.recover(Settings.of_folder(scene.cluster.dir), command.Request())
    assert scene.push("b").round == 1


def test_a_file_that_is_rolled_back_under_running_nodes_is_refused_though_another_node_has_moved_it_on(one_machine):
    scene = one_machine(nodes=3)
    scene.site("a"), scene.site("b")
    os.kill(scene.cluster.nodes[2].pid, signal.SIGKILL)
    copy = scene.copy_ledger()
    receipt = scene.push("a")
    revision = scene.admin.status().ledger_revision
    for number, node in enumerate(scene.cluster.nodes[:2]):
        scene.wait_until_noted(number, lambda model: model.accepted)
        os.kill(node.pid, signal.SIGSTOP)
    copy_database(copy, scene.ledger)
    (unaware := scene.node(2, NEVER_ALONE)).start()
    try:
        scene.wait_for("no storage quorum", scene.urls[2:])
        for _ in range(revision + 50):  # Each is a write.
            assert request(scene.urls[2], "GET", "/v1/me", scene.cluster.admin_token).status == 200
        Admin(scene.urls[2], scene.cluster.admin_token).add_site(scene.model, "rival")
        for node in scene.cluster.nodes[:2]:
            os.kill(node.pid, signal.SIGCONT)
        scene.wait_for("rolled back", scene.urls[:2])
    finally:
        unaware.kill()
    assert scene.recover(code=3)["code"] == "undecided"
    scene.recover("--from", scene.candidate(0, uploads=1))
    scene.unlock()
    assert scene.site("a").latest().receipt == receipt


def test_a_wrong_choice_can_be_undone_however_far_it_has_gone_until_it_is_pruned(one_machine, caplog):
    scene = one_machine(nodes=3)
    leaver, watcher = scene.admin.add_site(scene.model, "leaver"), scene.site("watcher")
    scene.site("b"), scene.site("other"), scene.push("a")
    wrong = scene.copy_ledger()
    scene.admin.set_policy(scene.model, keep_uploads=1)
    scene.push("b")
    scene.close()
    rotated = scene.admin.rotate_token(scene.model, "leaver")
    receipt, right = scene.push("b"), scene.state()
    watcher.latest()

    assert not scene.choose_copy(wrong)["is_lossless"]
    with pytest.raises(ExactMergeError, match="confirm"):
        scene.site("a", patience_s=1).whoami()
    scene.unlock()
    assert not scene.works(leaver) and scene.works(rotated)
    scene.close()
    assert scene.admin.latest(scene.model).manifest != right[0]
    with pytest.raises(Refused) as refusal:
        watcher.latest()
    assert refusal.value.code == "restored"
    scene.advance(3)
    scene.admin.revoke_token(scene.model, "a")
    until(lambda: not scene.blobs(1) and not scene.blobs(2), "the rounds of the first history to be swept")
    watcher.latest()
    assert "does not build on the version 1" in caplog.text

    scene.recover("--from", scene.candidate(1, uploads=1))
    scene.unlock()
    assert scene.state()[:4] == right[:4] and scene.site("b").latest().receipt == receipt
    assert scene.works(rotated) and not scene.works(leaver) and not scene.works(scene.tokens["a"])
    scene.close()
    assert audit(auditor(scene.admin), scene.model).verdict == "passed"

    assert scene.candidate(4)
    refusal = scene.recover("--prune", code=3)["message"]
    assert f"to 4 of {scene.model}" in refusal and scene.candidate(4)
    scene.recover("--prune", "--id", refusal.split()[-1])
    assert len(scene.candidates()) == 1 and not list(Path(scene.cluster.dir).rglob("*left"))
    scene.advance()


def test_a_choice_that_is_repeated_gives_up_nothing_that_came_after_it(one_machine):
    scene = one_machine()
    copy = scene.copy_ledger()
    scene.advance()
    scene.choose_copy(copy)
    scene.unlock()
    receipt = scene.push("a")
    assert scene.choose_copy(copy)["founded_from"] is None and scene.site("a").latest().receipt == receipt


def test_copies_from_around_a_deletion_and_from_another_cluster_erase_nothing(one_machine):
    scene, elsewhere = one_machine(), one_machine()
    admin, backup = scene.admin, scene.folder / "backup"
    scene.site("other")
    back_up(admin, backup)
    restore(elsewhere.admin, backup)
    copies = [elsewhere.copy_ledger("elsewhere.db")]
    elsewhere.admin.delete_model(scene.model, admin.model_status(scene.model).id)
    copies.append(elsewhere.copy_ledger("deleted-elsewhere.db"))
    scene.advance(3)
    copies.append(scene.copy_ledger("before.db"))
    admin.delete_model(scene.model, admin.model_status(scene.model).id)
    copies.append(scene.copy_ledger("between.db"))
    until(lambda: not scene.blobs(3), "the model to be erased")
    restore(admin, backup)
    scene.recover("--list")
    scene.unlock()
    scene.advance()
    right = scene.state()
    assert "its own files" in scene.candidates("--copy", copies[2])["copy:before.db"]["gives_up"][-1]
    for copy in copies:
        scene.choose_copy(copy)
    until(lambda: not scene.blobs(0), "the model to be erased again")
    scene.recover("--from", scene.candidate(1))
    scene.unlock()
    assert scene.state() == right
    scene.advance()


def test_a_node_that_was_away_keeps_what_only_it_knows_and_undoes_nothing(one_machine):
    scene = one_machine(nodes=3)
    leaver = scene.admin.add_site(scene.model, "leaver")
    scene.site("other"), scene.site("a")
    down(scene.cluster.dir)
    copy = scene.copy_ledger()
    for number in range(2):
        shutil.copytree(scene.data(number), scene.folder / f"disk{number}")
    up(scene.cluster.dir)
    scene.advance(3)
    scene.admin.revoke_token(scene.model, "leaver")
    until(lambda: not scene.admin.status().blobs_short_of_copies and not scene.blobs(1), "the disks to settle")
    lost = scene.state()
    scene.wait_until_noted(2, lambda model: "leaver" in model.sites and not model.sites["leaver"].token_hash)
    scene.roll_back(copy)
    for number in range(2):
        shutil.rmtree(scene.data(number))
        shutil.move(scene.folder / f"disk{number}", scene.data(number))

    two = ["--config", *(Path(node.dir, "node.toml") for node in scene.cluster.nodes[:2])]
    (only,) = recover(*two, "--list")["candidates"]
    recover(*two, "--from", only["name"])
    nodes = list(map(scene.node, range(3)))
    try:
        nodes[0].start(), nodes[1].start()
        scene.wait_for('"ready"', scene.urls[:2])
        assert "running" in recover(*two, "--copy", copy, "--from", "copy:copy.db", code=3)["message"]
        receipt, fresh = scene.push("a"), scene.admin.rotate_token(scene.model, "other")
        nodes[2].start()
        scene.wait_for("lacks writes that this node has seen", scene.urls[2:])
        assert (scene.site("a").latest().version, scene.site("a").latest().receipt) == (0, receipt)
        assert scene.works(fresh) and not scene.works(leaver)
        with pytest.raises(Refused, match="left/"):
            scene.admin.forget_node("node2")
    finally:
        programs.kill([node for node in nodes if node.running])
    assert scene.recover(code=3)["code"] == "undecided"
    assert f"versions 1 to 3 of {scene.model}" in scene.candidates()[scene.candidate(0, uploads=1)]["gives_up"]
    for confirmation in ([], ["--id", "another"]):
        refusal = scene.recover("--prune", *confirmation, code=3)["message"]
        assert f"versions 1 to 3 of {scene.model}" in refusal and "note:node2" in refusal
    scene.recover("--from", scene.candidate(0, uploads=1))
    scene.wait_for('"ready"')
    scene.recover("--from", scene.candidate(3, kind="note:node2"))
    assert scene.state()[:4] == lost[:4]


def test_a_node_that_cannot_make_out_its_notes_still_keeps_the_files_of_a_history_that_is_left(one_machine):
    scene = one_machine()
    scene.site("other")
    wrong = scene.copy_ledger()
    scene.advance(2)
    right = scene.state()
    down(scene.cluster.dir)
    for name in ("note.json", "witness.json"):
        (scene.data() / name).write_bytes(b"damaged")
    scene.choose_copy(wrong)
    scene.unlock()
    scene.advance()
    down(scene.cluster.dir)
    (left,) = (scene.data() / "left").iterdir()
    (left / "note.json").unlink()
    (left / "note.json").mkdir()  # Every read of it fails.
    up(scene.cluster.dir)
    scene.advance(3)
    (left / "note.json").rmdir()
    until(lambda: not scene.blobs(2), "the sweep")
    scene.recover("--from", scene.candidate(2))
    assert scene.state()[:4] == right[:4]


@pytest.mark.parametrize("step", ["after_retiring_nodes", "before_opening", "before_replacing_file", "after_opening"])
def test_a_recovery_that_is_killed_is_run_again(one_machine, step):
    scene = one_machine()
    copy = scene.copy_ledger()
    scene.advance()
    before = scene.state()
    scene.roll_back(copy)
    scene.recover(killed_at=step)
    scene.recover()
    assert scene.state() == before
    scene.advance()


def test_a_recovery_that_cannot_write_the_new_file_says_so_and_is_run_again(one_machine):
    scene = one_machine()
    scene.advance()
    before = scene.state()
    down(scene.cluster.dir)
    shutil.rmtree(scene.ledger.parent), scene.ledger.parent.mkdir()
    without_room = ["prlimit", "--fsize=20000", *EXACTMERGE, "recover", "--dir", scene.cluster.dir]
    said = subprocess.run(without_room, capture_output=True, text=True).stderr
    assert f"cannot write {scene.ledger}.new" in said and "Traceback" not in said
    assert scene.recover()["is_lossless"] and scene.state() == before


def test_a_snapshot_is_a_candidate_that_is_never_chosen_by_itself(one_machine):
    scene = one_machine()
    scene.advance()
    back_up(scene.admin, backup := scene.folder / "backup")
    before = scene.state()
    down(scene.cluster.dir)
    shutil.rmtree(scene.ledger.parent), shutil.rmtree(scene.data())
    assert scene.recover("--backup", backup, code=3)["code"] == "undecided"
    (name,) = scene.candidates("--backup", backup)
    scene.recover("--backup", backup, "--from", name)
    restore(scene.admin, backup, snapshot=name.removeprefix("snapshot:"))
    assert scene.state()[:4] == before[:4]


def test_sites_are_told_to_wait_between_a_recovery_from_a_snapshot_and_its_restore(one_machine):
    scene = one_machine()
    kept, revoked = (scene.admin.add_site(scene.model, name) for name in "ab")
    back_up(scene.admin, backup := scene.folder / "backup")
    scene.admin.revoke_token(scene.model, "b")

    def codes():
        return [request(scene.urls[0], "GET", "/v1/me", token).json.get("code") for token in (kept, revoked)]

    name = next(name for name in scene.candidates("--backup", backup) if name.startswith("snapshot:"))
    scene.recover("--backup", backup, "--from", name)
    assert codes() == ["locked", "unauthorized"]
    restore(scene.admin, backup, snapshot=name.removeprefix("snapshot:"))
    assert codes() == ["locked", "unauthorized"]
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    assert codes() == ["unauthorized", "unauthorized"]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_so_is_one_whose_token_was_made_for_another_model(one_machine, is_deleted):
    scene = one_machine()
    token = scene.admin.add_site(scene.model, "a")
    scene.admin.create_model("heir", base=scene.base)
    scene.admin.take_over_sites("heir", scene.model)
    if is_deleted:
        scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    name = back_up(scene.admin, backup := scene.folder / "backup").snapshot

    def code(token=token):
        return request(scene.urls[0], "GET", "/v1/me", token).json.get("code")

    scene.recover("--backup", backup, "--from", f"snapshot:{name}")
    if not is_deleted:
        restore(scene.admin, backup, [scene.model], snapshot=name)
    assert code() == "locked"
    restore(scene.admin, backup, snapshot=name)
    scene.admin.confirm_sites("heir")
    assert (code(), code(token[:-4] + "AAAA")) == (None, "unauthorized")


def test_an_etcd_ledger_that_lost_every_disk_comes_back_from_the_notes(one_machine):
    scene = one_machine(nodes=2, ledger="etcd")
    scene.advance()
    scene.push("a")
    before = scene.state()
    down(scene.cluster.dir)
    for member in scene.cluster.ledger:
        shutil.rmtree(Path(member.dir, "data"))
    assert scene.recover("--list")["candidates"] and not down(scene.cluster.dir)
    assert scene.recover()["is_lossless"] and scene.state() == before
    scene.advance()


def test_the_withdrawn_option_and_wrong_arguments_say_what_to_do(one_machine, tmp_path):
    scene = one_machine()
    with pytest.raises(Refused, match="exactmerge recover"):
        up(scene.cluster.dir, accept_ledger=True)
    assert "no cluster" in recover("--dir", tmp_path, code=3)["message"]
    assert "--list" in scene.recover("--from", "node0", code=3)["message"]
    assert "no file" in scene.recover("--copy", tmp_path / "absent", code=3)["message"]
    scene.advance()
