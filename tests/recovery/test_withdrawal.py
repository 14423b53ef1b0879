"""A withdrawal holds against every route of a push, and through whatever becomes of its model or site."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from exactmerge import Admin, Refused, Site, Unavailable
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from tests.client.roles import auditor
from tests.recovery.scenes import EXACTMERGE, recover, running


def elsewhere(scene):
    """The site, in a folder that knows nothing."""
    shutil.rmtree(scene.folder / "elsewhere", ignore_errors=True)
    return Site(scene.urls, scene.tokens["site"], scene.folder / "elsewhere")


def check_it_sits_out(scene, version=0):
    site = elsewhere(scene)
    assert (site.latest().withdrawn, site.latest().drawn) == (version, False)
    with pytest.raises(Refused) as refusal:
        site.push(scene.train(site.pull(rank=4)), examples=1)
    assert refusal.value.code == ("set_aside" if site.latest().receipt else "withdrawn")
    assert all(row.excluded for row in scene.admin.round_report(scene.model).sites if row.site == "site")


def delete(scene):
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)


def test_the_command_takes_the_upload_back_and_the_site_counts_again_in_the_next_round(one_machine):
    scene = one_machine()
    scene.push("site"), scene.push("stayer")
    site = scene.site("site")
    access = "--url", scene.urls[0], "--token", scene.tokens["site"], "--from", site.workspace.folder
    for _ in range(2):
        done = json.loads(subprocess.check_output([*EXACTMERGE, "withdraw", "--json", *access]))
        assert (done["version"], done["set_aside"], done["receipt"]["round"]) == (0, True, 1)
    assert not site.workspace.outbox.names(1)
    assert sum(line.action == "withdraw" for line in scene.admin.log()) == 1
    check_it_sits_out(scene)
    assert scene.close().sites == 1 and scene.push("site").round == 2
    scene.admin.erase_site(scene.model, "site")
    assert not any("'site'" in line.detail for line in scene.admin.log())


def test_late_work_is_not_carried_past_one_that_another_folder_declared(one_machine):
    scene = one_machine()
    site = scene.site("site")
    late = scene.train(site.pull(rank=4))
    elsewhere(scene).withdraw()
    scene.advance()
    assert "withdrawn records" in site.pull(rank=4, carry=late).carried.reason


@pytest.mark.parametrize("way", ["rotation", "copy", "snapshot", "deletion", "new cluster", "take-over"])
def test_it_outlasts(one_machine, start_cluster, way):
    scene = one_machine()
    scene.push("site")
    folder, model = scene.folder / "backup", scene.model
    copy, snapshot = scene.copy_ledger(), back_up(auditor(scene.admin), folder).snapshot
    if way == "take-over":
        scene.admin.create_model("heir", scene.base, min_sites=1), scene.admin.take_over_sites("heir", model)
    elsewhere(scene).withdraw()
    if way == "rotation":
        scene.tokens["site"] = scene.admin.rotate_token(model, "site")
    elif way == "take-over":
        scene.admin.take_over_sites(model, "heir")
    elif way == "copy":
        scene.choose_copy(copy)
    else:
        if way == "snapshot":
            scene.recover("--backup", folder, "--from", f"snapshot:{snapshot}")
        elif way == "deletion":
            delete(scene)
        else:
            back_up(scene.admin, folder)
            scene.cluster = start_cluster(nodes=1)
            scene.urls, scene.admin = [scene.cluster.url], Admin(scene.cluster.url, scene.cluster.admin_token)
        restore(scene.admin, folder, snapshot=snapshot)
    scene.admin.confirm_sites(model)
    check_it_sits_out(scene)


def test_one_at_the_heir_holds_at_the_deleted_model_when_that_is_restored(one_machine):
    scene = one_machine()
    scene.push("site")
    back_up(auditor(scene.admin), scene.folder / "backup")
    scene.admin.create_model("heir", scene.base, min_sites=1), scene.admin.take_over_sites("heir", scene.model)
    delete(scene)
    elsewhere(scene).withdraw()
    restore(scene.admin, scene.folder / "backup", [scene.model])
    scene.admin.confirm_sites(scene.model), scene.admin.take_over_sites(scene.model, "heir")
    check_it_sits_out(scene)


def test_one_that_the_snapshot_has_seen_costs_no_second_round(one_machine):
    scene = one_machine()
    scene.site("site").withdraw()
    scene.advance(), scene.push("site")
    back_up(auditor(scene.admin), scene.folder / "backup")
    delete(scene)
    restore(scene.admin, scene.folder / "backup", accept_exposure=True)
    assert scene.close().sites == 1


def test_the_folder_tells_a_cluster_that_has_no_record_of_it(one_machine, start_cluster):
    scene = one_machine()
    scene.push("site")
    back_up(auditor(scene.admin), scene.folder / "backup")
    (site := scene.site("site")).withdraw()
    cluster = start_cluster(nodes=1)
    scene.urls, scene.admin = [cluster.url], Admin(cluster.url, cluster.admin_token)
    restore(scene.admin, scene.folder / "backup"), scene.admin.confirm_sites(scene.model)
    assert Site(scene.urls, scene.tokens["site"], site.workspace.folder).latest().set_aside
    check_it_sits_out(scene)


def test_and_one_that_was_down_at_the_time(one_machine):
    scene = one_machine()
    scene.push("site")
    site = Site(scene.urls, scene.tokens["site"], scene.site("site").workspace.folder, patience_s=0.1)
    down(scene.cluster.dir)
    with pytest.raises(Unavailable):
        site.withdraw()
    assert not site.workspace.outbox.names(1)
    up(scene.cluster.dir)
    assert scene.site("site").latest().set_aside


def test_and_a_node_that_a_recovery_has_missed(one_machine):
    scene = one_machine(nodes=3)
    scene.push("site"), scene.push("stayer")
    down(scene.cluster.dir)
    copy = scene.copy_ledger()
    for number in range(2):
        shutil.copytree(scene.data(number), scene.folder / f"disk{number}")
    up(scene.cluster.dir)
    elsewhere(scene).withdraw()
    scene.wait_until_noted(2, lambda model: model.sits_out("site"))
    scene.roll_back(copy)
    for number in range(2):
        shutil.rmtree(scene.data(number))
        shutil.move(scene.folder / f"disk{number}", scene.data(number))
    two = ["--config", *(Path(node.dir, "node.toml") for node in scene.cluster.nodes[:2])]
    recover(*two, "--from", recover(*two, "--list")["candidates"][0]["name"])
    with running(scene.node(0)), running(scene.node(1)):
        scene.wait_for('"ready"', scene.urls[:2])
        admin = Admin(scene.urls[:2], scene.cluster.admin_token)
        assert not admin.model_status(scene.model).excluded
        with running(scene.node(2)):
            scene.wait_for("lacks writes that this node has seen", scene.urls[2:])
            assert admin.model_status(scene.model).excluded == ("site",)
            assert "without the withdrawn uploads of 'site'" in admin.log()[-1].detail


def test_the_command_says_if_the_round_cannot_go_on_without_the_site(one_machine):
    scene = one_machine(min_sites=3)
    for site in "abc":
        scene.push(site)
    access = "--url", scene.urls[0], "--token", scene.tokens["a"], "--from", scene.folder / "a"
    assert "waits for the admin to discard it" in subprocess.check_output([*EXACTMERGE, "withdraw", *access], text=True)
    assert "'a', who withdrew records" in scene.admin.model_status(scene.model).waiting_for
    scene.admin.discard_round(scene.model)
    for site in "abc":
        scene.push(site)
    assert scene.close().sites == 3
