"""A withdrawal holds against every route of a push, and through whatever becomes of its model or site."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest

from exactmerge import Admin, Refused, Site, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy.local import down, up
from tests.client.common.carry import step
from tests.client.federation import CONFIG
from tests.client.roles import auditor
from tests.ops.tools import fresh_factors, layout_of, until
from tests.recovery.scenes import EXACTMERGE, recover, running


def elsewhere(scene):
    """The site, in a folder that knows nothing."""
    shutil.rmtree(scene.folder / "elsewhere", ignore_errors=True)
    return Site(scene.urls, scene.tokens["site"], scene.folder / "elsewhere")


def earlier_work(scene):
    """An adapter that is never pushed before the withdrawal, with its start."""
    return scene.train(start := Site(scene.urls, scene.tokens["site"], scene.folder / "earlier").pull(rank=4)), start


def check_only_later_work_counts(scene, adapter, start):
    assert all(row.excluded for row in scene.admin.round_report(scene.model).sites if row.site == "site")
    site = elsewhere(scene)
    later = site.pull(rank=4)
    for named in (start, later):
        with pytest.raises(Refused) as refusal:
            site.push(adapter, 1, named, assume_start=True)
        assert refusal.value.code == "withdrawn"
    for query in ("", "&version=0&rank=4&assume_start=true"):
        assert send_form(scene, adapter, query)["code"] == "withdrawn"
    check_the_bar_by_version(scene, site, later)
    receipt = site.push(step(site, 0), examples=1)
    rows = [row for row in scene.admin.round_report(scene.model).sites if row.site == "site"]
    assert [(row.upload, row.excluded) for row in rows] == [(receipt.upload, False)]


def check_the_bar_by_version(scene, site, later):
    """It alone stops work without proof, and keeps a client before 0.11.0 from training."""
    url = f"{scene.urls[0]}/v1/models/{scene.model}/latest"
    told = json.loads(subprocess.check_output(["curl", "-s", "--oauth2-bearer", scene.tokens["site"], url]))
    assert (told["withdrawn"], told["drawn"]) == (0, False)
    assert (site.latest().withdrawn, site.latest().drawn) == (0, True)
    stamped, unstamped = scene.train(later), scene.train(later)
    config = json.loads((unstamped / CONFIG).read_text())
    (unstamped / CONFIG).write_text(json.dumps(config | {"revision": None}))
    for adapter in (stamped, unstamped):
        with pytest.raises(Refused, match="nothing shows"):
            site.push(adapter, 1, assume_start=True)
        assert "nothing shows" in send_form(scene, adapter, "&version=0&rank=4&assume_start=true")["message"]


def send_form(scene, adapter, query):
    files = f"-Fconfig=@{adapter}/adapter_config.json", f"-Fweights=@{adapter}/adapter_model.safetensors"
    url = f"{scene.urls[0]}/v1/models/{scene.model}/adapters?examples=2{query}"
    return json.loads(subprocess.check_output(["curl", "-s", "--oauth2-bearer", scene.tokens["site"], *files, url]))


def delete(scene):
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)


def test_the_command_takes_the_upload_back_and_new_work_takes_its_place(one_machine):
    scene = one_machine()
    scene.push("site"), scene.push("stayer")
    earlier = earlier_work(scene)
    site = scene.site("site")
    access = "--url", scene.urls[0], "--token", scene.tokens["site"], "--from", site.workspace.folder
    for _ in range(2):
        done = json.loads(subprocess.check_output([*EXACTMERGE, "withdraw", "--json", *access]))
        assert (done["version"], done["set_aside"], done["receipt"]["round"]) == (0, True, 1)
    assert not site.workspace.outbox.names(1)
    assert sum(line.action == "withdraw" for line in scene.admin.log()) == 2
    assert not any(line.address for line in scene.admin.log() if line.action == "withdraw")
    check_only_later_work_counts(scene, *earlier)
    assert scene.close().sites == 2 and scene.push("site").round == 2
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
    folder, model, earlier = scene.folder / "backup", scene.model, earlier_work(scene)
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
    check_only_later_work_counts(scene, *earlier)


def test_one_at_the_heir_holds_at_the_deleted_model_when_that_is_restored(one_machine):
    scene = one_machine()
    scene.push("site")
    earlier = earlier_work(scene)
    back_up(auditor(scene.admin), scene.folder / "backup")
    scene.admin.create_model("heir", scene.base, min_sites=1), scene.admin.take_over_sites("heir", scene.model)
    delete(scene)
    elsewhere(scene).withdraw()
    restore(scene.admin, scene.folder / "backup", [scene.model])
    scene.admin.confirm_sites(scene.model), scene.admin.take_over_sites(scene.model, "heir")
    check_only_later_work_counts(scene, *earlier)


def test_one_that_the_snapshot_has_seen_costs_no_second_round(one_machine):
    scene = one_machine()
    scene.site("site").withdraw()
    scene.advance(), scene.push("site")
    back_up(auditor(scene.admin), scene.folder / "backup")
    delete(scene)
    restore(scene.admin, scene.folder / "backup", accept_exposure=True)
    assert scene.close().sites == 1


@pytest.mark.parametrize("is_ahead", [False, True])
def test_the_folder_tells_a_cluster_that_has_no_record_of_it(one_machine, start_cluster, is_ahead):
    scene = one_machine()
    scene.push("site")
    earlier = earlier_work(scene)
    back_up(auditor(scene.admin), scene.folder / "backup")
    (site := scene.site("site")).withdraw()
    if is_ahead:
        scene.advance(), site.pull(rank=4)
    cluster = start_cluster(nodes=1)
    scene.urls, scene.admin = [cluster.url], Admin(cluster.url, cluster.admin_token)
    restore(scene.admin, scene.folder / "backup"), scene.admin.confirm_sites(scene.model)
    with pytest.raises(Unavailable, match="has seen 1") if is_ahead else nullcontext():
        Site(scene.urls, scene.tokens["site"], site.workspace.folder, patience_s=1).latest()
    check_only_later_work_counts(scene, *earlier)


@pytest.mark.parametrize("has_moved", [False, True])
def test_and_one_that_was_down_at_the_time(one_machine, has_moved):
    scene = one_machine()
    scene.push("site")
    if has_moved:
        scene.admin.create_model("heir", scene.base, min_sites=1), scene.admin.take_over_sites("heir", scene.model)
    site = Site(scene.urls, scene.tokens["site"], scene.site("site").workspace.folder, patience_s=0.1)
    down(scene.cluster.dir)
    with pytest.raises(Unavailable):
        site.withdraw()
    assert not site.workspace.outbox.names(1)
    up(scene.cluster.dir)
    Site(scene.urls, scene.tokens["site"], site.workspace.folder).latest()
    assert scene.admin.model_status(scene.model).excluded == ("site",)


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


@pytest.mark.parametrize("is_held", [False, True])
def test_a_federation_of_three_goes_on_by_itself_with_the_sites_new_work(one_machine, is_held):
    """The audit repeats the merge, so no node may have kept the withdrawn upload in its sums."""
    scene = one_machine(nodes=3, min_sites=3, close_at=3, hold=is_held, keep_uploads=1)
    site = scene.site("a")
    site.push(step(site, 0, scene.train(site.pull(rank=4))), examples=1)
    for name in "bc" if is_held else "b":
        scene.push(name)
    until(lambda: not is_held or scene.admin.model_status(scene.model).held, "the version to be held")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(site.pull, rank=4, wait=True, timeout=60)
        Site(scene.urls, scene.tokens["a"], scene.folder / "office").withdraw()
        receipt = site.push(step(site, 0, scene.train(waiting.result())), examples=1)
    if is_held:
        until(lambda: scene.admin.model_status(scene.model).held, "the version to be held again")
        scene.admin.approve(scene.model)
    else:
        scene.push("c")
    assert site.wait(timeout=60) == 1
    assert (found := audit(auditor(scene.admin), scene.model, 1)).verdict == "passed", found.not_recomputed
    rows = scene.admin.round_report(scene.model, 1).sites
    assert [row.excluded for row in rows] == [False] * 3 and receipt.upload in [row.upload for row in rows]


def test_one_whose_site_has_no_proof_says_so_and_goes_on_after_a_discard(one_machine):
    scene = one_machine(min_sites=3)
    for name in "abc":
        scene.push(name)
    (site := scene.site("a")).withdraw()
    assert "'a', who withdrew records" in scene.admin.model_status(scene.model).waiting_for
    with pytest.raises(Unavailable, match="version 1 was not published"):
        site.pull(rank=4, wait=True, timeout=0.2)
    scene.admin.discard_round(scene.model)
    assert site.push(scene.train(site.pull(rank=4, wait=True, timeout=60)), examples=1).round == 2


def test_a_held_version_that_was_fetched_takes_the_approvers_word(one_machine):
    scene = one_machine(hold=True)
    scene.push("site"), scene.push("scorer"), scene.admin.close_round(scene.model)
    scene.admin.request_scores(scene.model, "held", ["scorer"])
    scene.site("scorer").pull(rank=4, version="held")
    assert not scene.site("site").withdraw().set_aside
    assert "'site' withdrew" in scene.admin.model_status(scene.model).waiting_for
    approve = [*EXACTMERGE, "round", "approve", scene.model, "--url", scene.urls[0]]
    approve += ["--token", scene.cluster.admin_token]
    assert subprocess.run([*approve, "--accept-exposure"]).returncode == 3
    subprocess.run([*approve, "--keep-withdrawn"], check=True)
    assert [row.site for row in scene.admin.round_report(scene.model, 1).sites if row.withdrawn] == ["site"]


def test_an_old_folder_leaves_the_upload_of_a_site_that_was_enrolled_anew(one_machine):
    scene = one_machine()
    (old := scene.site("site")).withdraw()
    scene.advance(), scene.admin.erase_site(scene.model, "site")
    scene.tokens["site"] = scene.admin.add_site(scene.model, "site")
    (new := elsewhere(scene)).push(scene.train(new.pull(rank=4)), examples=1)
    assert not Site(scene.urls, scene.tokens["site"], old.workspace.folder).latest().set_aside


def test_a_paused_site_keeps_an_upload_that_a_restore_has_lost_until_it_is_resumed(one_machine):
    scene = one_machine()
    site = scene.site("site")
    back_up(auditor(scene.admin), scene.folder / "backup")
    receipt = scene.push("site")
    scene.admin.pause_site(scene.model, "site"), delete(scene), restore(scene.admin, scene.folder / "backup")
    assert site.latest().receipt is None
    scene.admin.resume_site(scene.model, "site")
    assert site.latest().receipt == receipt


def test_a_restore_heeds_a_last_snapshot_without_models_that_a_new_clusters_follows(one_machine, start_cluster):
    scene = one_machine()
    folder = scene.folder / "backup"
    scene.push("site")
    back_up(auditor(scene.admin), folder)
    elsewhere(scene).withdraw()
    delete(scene), back_up(scene.admin, folder)
    cluster = start_cluster(nodes=1)
    admin = Admin(cluster.url, cluster.admin_token)
    back_up(admin, folder), restore(admin, folder, [scene.model])
    assert admin.model_status(scene.model).excluded == ("site",)


def test_a_restore_brings_news_of_one_to_a_model_that_is_running(one_machine, start_cluster):
    scene = one_machine()
    early, late = scene.folder / "early", scene.folder / "late"
    scene.push("site")
    scene.admin.create_model("other", scene.base)
    back_up(auditor(scene.admin), early), elsewhere(scene).withdraw(), back_up(scene.admin, late)
    cluster = start_cluster(nodes=1)
    restore(admin := Admin(cluster.url, cluster.admin_token), early, [scene.model])
    restore(admin, late, ["other"])
    assert admin.model_status(scene.model).excluded == ("site",)


def test_a_site_of_fresh_adapters_without_proof_waits_for_the_next_version(one_machine):
    scene = one_machine()
    (site := scene.site("site")).pull(rank=0)
    site.push_factors(fresh_factors(layout_of(scene)), 1, site.workspace.stamp(), assume_start=True)
    site.withdraw()
    with pytest.raises(Unavailable, match="version 1 was not published"):
        site.pull(rank=0, wait=True, timeout=0.5)


def test_a_repeat_of_the_withdrawn_push_is_refused_for_good(one_machine):
    scene = one_machine()
    adapter = scene.train((site := scene.site("site")).pull(rank=4))
    site.push(adapter, 1), site.withdraw()
    for _ in range(2):
        with pytest.raises(Refused, match="withdrawn"):
            site.push(adapter, 1)
        site.pull(rank=4)


def test_a_take_over_does_not_lower_the_default_minimum(one_machine):
    scene = one_machine(min_sites=None)
    for site in "abc":
        scene.site(site).pull(rank=4)
    for heir in ("heir", "next"):
        scene.admin.create_model(heir, scene.base, allow_unverified=True)
    scene.admin.take_over_sites("heir", scene.model), scene.admin.revoke_token("heir", "c")
    assert scene.admin.model_status("heir").min_sites == 3
    with pytest.raises(Refused, match="the default min_sites from 3 to 2"):
        scene.admin.take_over_sites("next", "heir")
