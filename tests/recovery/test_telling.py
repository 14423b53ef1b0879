"""A recovery claims only what it knows, and says all that it gives up."""

import shutil
from pathlib import Path

import pytest

from exactmerge import ExactMergeError, Unavailable
from exactmerge.cli.main import run
from exactmerge.client.admin.backup import restore, snapshots
from exactmerge.client.admin.backup.taking import back_up
from exactmerge.deploy import bundle
from exactmerge.recovery import command
from exactmerge.recovery.settings import Settings
from tests.drivers import programs
from tests.ops.tools import request, until
from tests.recovery.scenes import SeveralHosts


def test_two_members_that_wait_for_the_third_do_not_show_that_nothing_was_lost(hosts):
    leaver = hosts.admin.add_site(hosts.model, "leaver")
    hosts.kill("a", "b", "mb")
    with programs.paused([hosts.programs["ma"]]):
        programs.run("cp", "-a", "--sparse=always", hosts.home("ma") / "data", hosts.folder / "earlier")
    with pytest.raises(Unavailable):  # A last node cannot confirm it.
        hosts.admin.revoke_token(hosts.model, "leaver")
    assert request(hosts.urls[2], "GET", "/v1/me", leaver, ca=hosts.cluster.ca).status == 401
    hosts.lose("c", "mc", "ma")
    shutil.move(hosts.folder / "earlier", hosts.home("ma") / "data")
    hosts.start("a", "b", "ma", "mb")
    hosts.wait_until_reachable(but=2)
    assert not hosts.recover("--from", hosts.furthest())["is_lossless"]
    hosts.tokens["leaver"] = leaver
    hosts.wait_for('"ready"', hosts.urls[:2])
    with pytest.raises(ExactMergeError, match="confirm"):
        hosts.site("leaver", hosts.urls[:2], patience_s=1).whoami()


@pytest.mark.parametrize("change", ["grown", "replaced"])
def test_an_only_member_that_is_unreachable_must_be_named_as_lost(tmp_path, change):
    with SeveralHosts(tmp_path, members=["ma"]) as hosts:
        before = hosts.state()
        hosts.kill("a", "ma")
        if change == "grown":
            bundle.grow_ledger(hosts.cluster.dir, hosts.seats("mb", "mc"))
            hosts.start("mb", "mc")
        else:
            bundle.add(hosts.cluster.dir, *hosts.seats("mb"), replaces="ma")
            hosts.start("mb")
        for name in "bc":  # The note of a node that is killed may lag.
            hosts.programs[name].process.terminate()
        for name in "bc":
            hosts.programs[name].process.wait()
        hosts.start("b", "c")
        hosts.wait_until_reachable(but=2)
        choice = ("--from", hosts.furthest())
        _, lost = hosts.recover(*choice, code=3)["message"].split("--lost ")
        assert not hosts.recover(*choice, "--lost", lost)["nodes_behind"]
        assert hosts.state() == before


def test_what_the_old_ledger_confirms_after_the_listing_is_named_as_given_up(one_machine):
    scene = one_machine()
    asked = command.Request("copy:copy.db", copies=[scene.copy_ledger()])
    scene.site("late")
    founded = command.recover(Settings.of_folder(scene.cluster.dir), asked, lambda _: scene.push("late"))
    assert f"the uploads of 'late' to round 1 of {scene.model}" in founded.losses


def test_uploads_that_a_snapshot_lacks_are_named_by_the_recovery_and_by_the_prune(one_machine):
    scene = one_machine()
    scene.admin.set_policy(scene.model, seal_uploads=True)
    scene.push("a")
    name = back_up(scene.admin, backup := scene.folder / "backup").snapshot
    loss, choice = f"the uploads of 'a' to round 1 of {scene.model}", f"snapshot:{name}"
    assert scene.candidates("--backup", backup)[choice]["models"][scene.model]["uploads"] == 0
    assert loss in scene.recover("--backup", backup, "--from", choice)["gave_up"]
    restore(scene.admin, backup, snapshot=name)
    assert loss in scene.recover("--prune", code=3)["message"]


def test_a_model_counts_as_stalled_until_its_restore_has_ended(one_machine):
    def is_stalled():
        scraped = request(scene.urls[0], "GET", "/metrics", scene.cluster.admin_token).body.decode()
        return f'round_stalled{{model="{scene.model}"}} 1' in scraped

    scene = one_machine()
    name = back_up(scene.admin, backup := scene.folder / "backup").snapshot
    scene.recover("--backup", backup, "--from", f"snapshot:{name}")
    assert is_stalled() and scene.admin.status().models_to_restore == [scene.model]
    scene.admin.run(
        scene.admin.transport.ask("POST", "/v1/restore/models", object, snapshots(backup)[0].backup.models[0])
    )
    assert is_stalled() and not scene.admin.status().models_to_restore
    restore(scene.admin, backup, snapshot=name)
    scene.unlock()
    assert not is_stalled()


def test_another_copy_with_the_same_name_is_not_taken_for_the_one_in_use(one_machine):
    scene = one_machine()
    for day in ("monday", "tuesday"):
        (scene.folder / day).mkdir()
        scene.advance()
        scene.copy_ledger(f"{day}/ledger.db")
    for version, day in enumerate(("monday", "tuesday"), 1):
        scene.choose_copy(scene.folder / day / "ledger.db")
        assert scene.admin.latest(scene.model).version == version


def test_a_left_note_that_cannot_be_read_is_named_and_stops_neither_a_recovery_nor_a_prune(one_machine):
    scene = one_machine()
    first, second = scene.copy_ledger("first.db"), scene.copy_ledger("second.db")
    scene.advance()
    scene.choose_copy(first)
    (note,) = scene.data().glob("left/*/note.json")
    note.unlink()
    note.mkdir()  # Every read of it fails.
    found = scene.recover("--list")
    assert not found["unreachable"] and str(note) in found["unreadable"][0]
    assert scene.choose_copy(second)["founded_from"]
    refusal = scene.recover("--prune", code=3)["message"]
    assert str(note) in refusal
    scene.recover("--prune", "--id", refusal.split()[-1])
    assert not list(Path(scene.cluster.dir).rglob("*left"))


def test_a_change_that_was_decided_on_the_old_ledger_undoes_nothing_in_the_new_one(one_machine):
    scene = one_machine()
    url, token = scene.urls[0], scene.cluster.admin_token
    *_, decided = (request(url, "GET", "/v1/me", token).json["revision"] for _ in range(100))  # Each is a write.
    scene.recover("--from", scene.furthest())
    scene.admin.set_policy(scene.model, keep_versions=9)
    while scene.admin.status().ledger_revision < decided:
        request(url, "GET", "/v1/me", token)
    path = f"/v1/models/{scene.model}/policy?revision={decided}"
    late = request(url, "PATCH", path, token, b'{"keep_versions": 1}', {"Content-Type": "application/json"})
    assert late.json.get("code") == "stale" and scene.admin.model_status(scene.model).policy.keep_versions == 9


def test_a_prune_that_loses_nothing_needs_no_confirmation(hosts):
    assert hosts.recover("--from", hosts.furthest())["is_lossless"]
    hosts.advance()
    before = hosts.candidates().keys()
    hosts.recover("--prune")
    assert hosts.candidates().keys() < before


def test_a_rolled_back_ledger_that_an_emptied_node_has_joined_needs_no_choice(one_machine):
    scene = one_machine(nodes=3)
    scene.advance()
    copy = scene.copy_ledger()
    scene.advance()
    right = scene.state()
    scene.roll_back(copy)
    shutil.rmtree(scene.data(2))
    (node := scene.node(2)).start()
    try:
        until((scene.data(2) / "witness.json").exists, "the emptied node to join")
    finally:
        node.process.terminate()
        node.process.wait()
    assert scene.recover()["founded_from"].startswith("note:")
    assert scene.state() == right


def test_what_is_left_to_do_is_said_though_the_cluster_then_fails_to_start(one_machine, monkeypatch, capsys):
    def fail(_):
        raise Unavailable("ledger0 is not ready", "not_ready")

    scene = one_machine()
    copy = scene.copy_ledger()
    scene.advance()
    monkeypatch.setattr(command.local, "up", fail)
    assert run(["recover", "--dir", scene.cluster.dir, "--copy", str(copy), "--from", "copy:copy.db"]) == 4
    said = capsys.readouterr().err
    assert "ledger0 is not ready" in said and "Founded a new ledger" in said and "exactmerge site confirm" in said
