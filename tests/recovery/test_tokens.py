"""A token that any candidate has ended stays ended, whichever model it had there."""

import pytest

from exactmerge import Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import make_base
from tests.ops.common.backup import admin_of
from tests.ops.tools import request


@pytest.mark.parametrize("between", ["take-over", "restore"])
def test_a_recovery_from_an_earlier_copy_revives_no_revoked_token(one_machine, tmp_path, between):
    scene = one_machine()
    admin, model = scene.admin, scene.model
    tokens = admin.add_sites(model, ["leaver", "stayer"])
    back_up(admin, tmp_path / "saved")
    tokens["leaver"] = admin.rotate_token(model, "leaver")
    copy = scene.copy_ledger("before.db")
    if between == "restore":
        admin.delete_model(model, admin.model_status(model).id)
        restore(admin, tmp_path / "saved")
    else:
        admin.create_model(model := "heir", base=make_base(tmp_path / "heir", 16))
        admin.take_over_sites(model, scene.model)
    admin.revoke_token(model, "leaver")
    scene.choose_copy(copy)
    scene.unlock()
    assert [request(scene.urls[0], "GET", "/v1/me", token).status for token in tokens.values()] == [401, 200]


@pytest.mark.parametrize("again", [False, True])
def test_a_revocation_that_a_recovery_has_heeded_ends_no_later_token_but_a_new_one_does(one_machine, tmp_path, again):
    def go_back_to(name):
        scene.admin.delete_model(scene.model, scene.admin.model_status(scene.model).id)
        restore(scene.admin, tmp_path / name)
        scene.unlock()

    def status_of(token):
        return request(scene.urls[0], "GET", "/v1/me", token).status

    scene = one_machine()
    first = scene.admin.add_site(scene.model, "a")
    back_up(scene.admin, tmp_path / "before")
    copy = scene.copy_ledger()
    go_back_to("before")
    scene.admin.revoke_token(scene.model, "a")
    scene.choose_copy(copy)
    second = scene.admin.rotate_token(scene.model, "a")
    back_up(scene.admin, tmp_path / "after")
    if again:
        go_back_to("before")
        scene.admin.revoke_token(scene.model, "a")
    go_back_to("after")
    assert (status_of(first), status_of(second)) == (401, 401 if again else 200)


def test_a_recovery_to_when_the_model_was_deleted_lets_no_restore_revive_a_token(one_machine, tmp_path):
    scene = one_machine()
    admin, model, model_id = scene.admin, scene.model, scene.admin.model_status(scene.model).id
    admin.add_site(model, "a")
    back_up(admin, tmp_path / "older")
    token = admin.rotate_token(model, "a")
    back_up(admin, tmp_path / "newer")
    admin.delete_model(model, model_id)
    copy = scene.copy_ledger()
    restore(admin, tmp_path / "older")
    admin.delete_model(model, model_id)
    restore(admin, tmp_path / "older")
    admin.revoke_token(model, "a")
    scene.choose_copy(copy)
    restore(scene.admin, tmp_path / "newer")
    scene.unlock()
    assert request(scene.urls[0], "GET", "/v1/me", token).status == 401


def test_a_recovery_ends_no_token_for_a_namesakes_revocation_at_another_model(one_machine, tmp_path):
    scene = one_machine()
    admin, models = scene.admin, (scene.model, scene.admin.create_model("other", scene.base).name)
    tokens = [admin.add_site(model, "a") for model in models]
    admin.add_site(scene.model, "b"), admin.revoke_token(scene.model, "b")
    back_up(admin, tmp_path / "saved")
    copy = scene.copy_ledger()
    for model in models:
        admin.delete_model(model, admin.model_status(model).id)
    restore(admin, tmp_path / "saved")
    admin.revoke_token("other", "a")
    scene.choose_copy(copy)
    scene.unlock(), scene.admin.confirm_sites("other")
    assert [request(scene.urls[0], "GET", "/v1/me", token).status for token in tokens] == [200, 401]


def test_but_it_does_for_one_at_the_model_that_the_site_came_from(one_machine, tmp_path):
    scene = one_machine()
    admin, model = scene.admin, scene.model
    admin.add_site(model, "a")
    back_up(admin, tmp_path / "saved")
    admin.create_model("heir", scene.base), admin.take_over_sites("heir", model)
    token, copy = admin.rotate_token("heir", "a"), scene.copy_ledger()
    for each in (model, "heir"):
        admin.delete_model(each, admin.model_status(each).id)
    restore(admin, tmp_path / "saved")
    admin.revoke_token(model, "a")
    scene.choose_copy(copy)
    scene.unlock(), scene.admin.confirm_sites("heir")
    assert request(scene.urls[0], "GET", "/v1/me", token).status == 401


def delete(admin, *models):
    for model in models:
        admin.delete_model(model, admin.model_status(model).id)


def go_back(scene, folder, snapshot):
    scene.recover("--backup", folder, "--from", f"snapshot:{snapshot}")
    restore(scene.admin, folder, snapshot=snapshot)
    for model in scene.admin.status().models:
        scene.admin.confirm_sites(model.name)


def statuses(scene, tokens):
    return [request(scene.urls[0], "GET", "/v1/me", token).status for token in tokens]


@pytest.mark.parametrize("taken", ["before the take-over", "after it", "after it was undone"])
@pytest.mark.parametrize("ending", ["erase_site", "revoke_token"])
def test_going_back_to_a_snapshot_revives_no_token_that_ended_at_a_deleted_heir(one_machine, tmp_path, ending, taken):
    scene, folder, snapshots = one_machine(), tmp_path / "saved", {}
    admin, model = scene.admin, scene.model
    tokens = admin.add_sites(model, ["leaver", "stayer"])
    snapshots["before the take-over"] = back_up(admin, folder).snapshot
    admin.create_model("heir", scene.base), admin.take_over_sites("heir", model)
    snapshots["after it"] = back_up(admin, folder).snapshot
    admin.take_over_sites(model, "heir", accept_differences=True)
    snapshots["after it was undone"] = back_up(admin, folder).snapshot
    admin.take_over_sites("heir", model)
    delete(admin, "heir")
    getattr(admin, ending)("heir" if ending == "erase_site" else model, "leaver")
    go_back(scene, folder, snapshots[taken])
    assert statuses(scene, tokens.values()) == [401, 200]


@pytest.mark.parametrize("is_restored", [False, True])
def test_nor_does_it_end_one_that_was_given_after_that(one_machine, tmp_path, is_restored):
    scene, folder = one_machine(), tmp_path / "saved"
    admin, model = scene.admin, scene.model
    first = admin.add_site(model, "a")
    admin.create_model("heir", scene.base), admin.take_over_sites("heir", model)
    back_up(admin, folder)
    delete(admin, "heir")
    second = admin.rotate_token(model, "a")
    if is_restored:
        restore(admin, folder, ["heir"])
    go_back(scene, folder, back_up(admin, folder).snapshot)
    assert statuses(scene, [first, second]) == [401, 200]


def test_after_going_back_a_revocation_still_names_the_model_beyond_a_deleted_one(one_machine, tmp_path):
    scene, folder = one_machine(), tmp_path / "saved"
    admin, model = scene.admin, scene.model
    admin.add_site(model, "a")
    for source, heir in ((model, "second"), ("second", "third")):
        admin.create_model(heir, scene.base), admin.take_over_sites(heir, source)
    delete(admin, "second")
    go_back(scene, folder, back_up(admin, folder).snapshot)
    with pytest.raises(Refused, match="third has taken over"):
        scene.admin.revoke_token(model, "a")


def test_a_recovery_spares_a_namesake_at_a_model_that_a_take_over_links(one_machine, tmp_path):
    scene, folder = one_machine(), tmp_path / "saved"
    admin, models = scene.admin, (scene.model, scene.admin.create_model("heir", scene.base).name)
    tokens = [admin.add_site(model, "a") for model in models]
    admin.add_site(scene.model, "b"), admin.take_over_sites("heir", scene.model)
    back_up(admin, folder)
    copy = scene.copy_ledger()
    delete(admin, "heir")
    restore(admin, folder, ["heir"])
    admin.revoke_token("heir", "a")
    scene.choose_copy(copy)
    scene.unlock(), scene.admin.confirm_sites("heir")
    assert statuses(scene, tokens) == [200, 401]


OLD_OR_ROTATED = pytest.mark.parametrize("is_rotated", [False, True])


@OLD_OR_ROTATED
@pytest.mark.parametrize("is_recovered", [False, True])
def test_a_site_works_at_home_after_its_erasure_at_an_heir_that_it_left(
    one_machine, tmp_path, is_recovered, is_rotated
):
    scene, folder = one_machine(), tmp_path / "saved"
    admin, model = scene.admin, scene.model
    token = admin.add_site(model, "a")
    (
        admin.create_model("heir", scene.base),
        admin.take_over_sites("heir", model),
        admin.take_over_sites(model, "heir", accept_differences=True),
    )
    snapshot = back_up(admin, folder).snapshot
    delete(admin, "heir")
    admin.erase_site("heir", "a")
    if is_recovered:
        scene.recover("--backup", folder, "--from", f"snapshot:{snapshot}")
    else:
        delete(admin, model)
    restore(scene.admin, folder, [model], snapshot=snapshot), scene.unlock()
    assert statuses(scene, [scene.admin.rotate_token(model, "a") if is_rotated else token]) == [200]


@OLD_OR_ROTATED
def test_a_token_from_a_standby_works_after_failing_back(one_machine, start_cluster, tmp_path, is_rotated):
    scene, standby, folder = one_machine(), admin_of(start_cluster(nodes=1)), tmp_path / "saved"
    admin, model = scene.admin, scene.model
    admin.add_site(model, "a")
    admin.create_model("heir", scene.base), admin.take_over_sites("heir", model)
    delete(admin, "heir")
    admin.rotate_token(model, "a")
    back_up(admin, folder)
    restore(standby, folder), standby.confirm_sites(model)
    token = standby.rotate_token(model, "a")
    snapshot = back_up(standby, folder).snapshot
    delete(admin, model)
    restore(admin, folder, snapshot=snapshot), scene.unlock()
    assert statuses(scene, [admin.rotate_token(model, "a") if is_rotated else token]) == [200]
