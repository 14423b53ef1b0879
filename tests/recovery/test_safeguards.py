"""What a recovery must pass on of the safeguards and erasures that it gives up."""

import pytest

from exactmerge import Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.recovery.founding import first_view
from exactmerge.recovery.survey import Candidate
from exactmerge.rounds import admin
from exactmerge.rounds.archive import safeguards
from exactmerge.rounds.archive.safeguards import Limits
from exactmerge.rounds.archive.saved_view import as_view
from tests.client.roles import auditor
from tests.recovery.common.choosing import NEW, survey_of
from tests.rounds.common.restoring import roll_back, snapshot
from tests.rounds.toy import Toy


def test_going_back_to_a_backup_keeps_what_was_made_stricter_until_it_is_lifted(one_machine):
    def go_back(name):
        scene.recover("--backup", folder, "--from", f"snapshot:{name}")
        restore(scene.admin, folder, snapshot=name)
        (now,) = facts_of(scene.admin, look=True).models
        assert now.sites["a"].paused == now.policy.hold
        return now.policy.hold, now.sites["a"].max_examples, now.policy.seal_uploads

    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "a")
    early = back_up(scene.admin, folder).snapshot
    scene.admin.set_policy(model, hold=True), scene.admin.cap_site(model, "a", 5)
    scene.admin.pause_site(model, "a")
    back_up(scene.admin, folder)
    scene.admin.set_policy(model, seal_uploads=True)
    assert go_back(early) == (True, 5, True)
    scene.admin.set_policy(model, hold=False, seal_uploads=False), scene.admin.cap_site(model, "a", None)
    scene.admin.resume_site(model, "a")
    assert go_back(back_up(scene.admin, folder).snapshot) == (False, None, False)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_ledger_from_before_the_snapshot_passes_no_safeguard_on(is_rolled_back):
    toy = Toy(hold=True)
    disks = dict(toy.keys)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": False}, 0))
    taken = snapshot(toy)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": True}, 0))
    if is_rolled_back:
        roll_back(toy, disks)
    survey = survey_of(toy.view())
    survey.add(chosen := Candidate("snapshot:s", as_view(taken.models, []), taken_in=taken.lineage))
    view = first_view(survey, chosen, NEW, 0)
    assert safeguards.as_the_ledger_knows(view, "m1", taken.models[0].policy).hold != is_rolled_back


@pytest.mark.parametrize("way_back", ["copy", "deletion"])
def test_the_second_erasure_of_a_name_stops_a_round_that_comes_back(one_machine, way_back, caplog):
    scene = one_machine(keep_uploads=2)
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "leaver"), scene.admin.erase_site(model, "leaver")
    scene.push("leaver"), scene.push("stayer")
    copy = scene.copy_ledger()
    back_up(auditor(scene.admin), folder)
    scene.close()
    scene.admin.erase_site(model, "leaver")
    if way_back == "copy":
        scene.choose_copy(copy)
    else:
        scene.admin.delete_model(model, scene.admin.model_status(model).id)
        restore(scene.admin, folder)
        assert "brought back 'leaver'" in caplog.text
    scene.admin.confirm_sites(model)
    assert scene.close().held and scene.admin.model_status(model).excluded == ("leaver",)


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_recovery_from_too_old_a_copy_on_the_way_to_a_backup_drops_no_safeguard(one_machine, when):
    def tighten():
        scene.admin.set_policy(model, hold=True, seal_uploads=True), scene.admin.cap_site(model, "a", 5)

    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "a")
    copy = scene.copy_ledger()
    scene.advance()
    name = back_up(scene.admin, folder).snapshot
    if when == "before":
        tighten()
    scene.choose_copy(copy)
    if when == "after":
        tighten()
    scene.recover("--backup", folder, "--from", f"snapshot:{name}")
    restore(scene.admin, folder, snapshot=name)
    (now,) = facts_of(scene.admin, look=True).models
    assert (now.policy.hold, now.policy.seal_uploads, now.sites["a"].max_examples) == (True, True, 5)


def test_a_restore_keeps_a_later_cap_that_a_site_has_brought_from_another_model(one_machine):
    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "a")
    back_up(scene.admin, folder)
    scene.admin.create_model("other", scene.base), scene.admin.take_over_sites("other", model)
    scene.admin.cap_site("other", "a", 5), scene.admin.take_over_sites(model, "other", accept_differences=True)
    scene.admin.delete_model(model, scene.admin.model_status(model).id)
    restore(scene.admin, folder, [model])
    assert facts_of(scene.admin, look=True).models[0].sites["a"].max_examples == 5


@pytest.mark.parametrize("is_removed_in", ["the ledger that went on", "the ledger that went back"])
def test_a_recovery_from_too_old_a_copy_brings_back_no_exemption(one_machine, is_removed_in):
    def exempt(epsilon, cap):
        scene.admin.change_settings(model, {"epsilon": epsilon}, site="a"), scene.admin.cap_site(model, "a", cap)

    scene = one_machine(max_examples=50)
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_site(model, "a"), scene.admin.change_settings(model, {"epsilon": 2}), exempt(8, 1000)
    copy = scene.copy_ledger()
    scene.admin.add_site(model, "b")
    name = back_up(scene.admin, folder).snapshot
    if is_removed_in == "the ledger that went on":
        exempt(None, None)
    scene.choose_copy(copy)
    if is_removed_in == "the ledger that went back":
        exempt(None, None)
    scene.recover("--backup", folder, "--from", f"snapshot:{name}")
    restore(scene.admin, folder, snapshot=name)
    (now,) = facts_of(scene.admin, look=True).models
    assert [Limits.of(each) for each in (now.sites["a"], now.policy)] == [Limits(), Limits(50, 2)]


def restore_after_an_erasure(scene):
    back_up(auditor(scene.admin), scene.folder / "backup")
    scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
    scene.admin.erase_site(scene.model, "leaver")
    restore(scene.admin, scene.folder / "backup")


def test_a_new_token_does_not_end_the_wait_for_an_erased_site(one_machine):
    scene = one_machine()
    scene.admin.add_site(scene.model, "leaver"), scene.push("stayer")
    restore_after_an_erasure(scene)
    scene.admin.rotate_token(scene.model, "leaver")
    assert scene.close().held and scene.admin.model_status(scene.model).missing == ("leaver",)


def test_an_ended_programme_is_no_obstacle_to_erasing_a_site_again(one_machine):
    scene = one_machine()
    scene.admin.add_site(scene.model, "leaver"), scene.advance()
    scene.admin.set_policy(scene.model, ended=True)
    restore_after_an_erasure(scene)
    scene.admin.erase_site(scene.model, "leaver")
    assert "leaver" not in [site.name for site in scene.admin.sites(scene.model)]


def test_a_restore_takes_no_token_from_the_heir_after_an_erasure_at_the_deleted_model(one_machine):
    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    token = scene.admin.add_site(model, "north")
    back_up(scene.admin, folder)
    scene.admin.create_model("heir", scene.base), scene.admin.take_over_sites("heir", model)
    scene.admin.delete_model(model, scene.admin.model_status(model).id)
    scene.admin.erase_site(model, "north")
    restore(scene.admin, folder, [model])
    assert Site(scene.urls, token, scene.folder / "north").pull(rank=2).version == 0


def test_a_raised_cap_outlasts_the_restore_of_too_old_a_snapshot(one_machine):
    scene = one_machine()
    model, folder = scene.model, scene.folder / "backup"
    scene.admin.add_sites(model, {"north": 100})
    first = back_up(scene.admin, folder).snapshot
    scene.admin.cap_site(model, "north", 1000)
    for name in (first, back_up(scene.admin, folder).snapshot):
        scene.admin.delete_model(model, scene.admin.model_status(model).id)
        restore(scene.admin, folder, snapshot=name)
    assert facts_of(scene.admin, look=True).models[0].sites["north"].max_examples == 1000


def test_the_decision_on_an_erased_site_can_be_repeated_once_it_has_a_new_token(one_machine):
    scene = one_machine()
    scene.admin.add_site(scene.model, "leaver"), scene.push("stayer")
    restore_after_an_erasure(scene)
    scene.admin.rotate_token(scene.model, "leaver")
    for _ in range(2):
        assert not scene.admin.approve(scene.model, round=1, accept_exposure=True).published
    assert scene.close().published and scene.admin.approve(scene.model, round=1, accept_exposure=True).published
