"""A restore revives no token that has ended without its digest at hand."""

import pytest

from exactmerge import Refused
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import Federation
from tests.ops.common.backup import admin_of
from tests.ops.common.ended_tokens import delete, valid
from tests.ops.common.expiry import Programme
from tests.ops.tools import until


@pytest.fixture
def federation(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path, max_rank=16)
    federation.admin.add_sites(federation.model, ["leaver", "stayer"])
    return federation


@pytest.mark.parametrize("knows_heir", [False, True])
def test_an_erasure_at_a_deleted_heir_holds_when_the_old_model_is_restored(federation, knows_heir):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    admin.create_model("heir", federation.base)
    if knows_heir:
        admin.take_over_sites("heir", model), admin.take_over_sites(model, "heir", accept_differences=True)
    back_up(admin, folder)
    admin.take_over_sites("heir", model)
    delete(admin, model, "heir")
    admin.erase_site("heir", "leaver")
    restore(admin, folder, [model])
    assert valid(admin, model) == ["stayer"]

    admin.rotate_token(model, "leaver")
    back_up(admin, folder)
    delete(admin, model)
    restore(admin, folder, [model])
    assert valid(admin, model) == ["leaver", "stayer"]


@pytest.mark.parametrize("is_backed_up", [False, True])
def test_a_revocation_after_the_restore_of_an_older_snapshot_holds_for_a_later(federation, start_cluster, is_backed_up):
    old, new = federation.admin, admin_of(start_cluster(nodes=1))
    model, folder = federation.model, federation.folder / "backup"
    older = back_up(old, folder).snapshot
    old.rotate_token(model, "leaver"), old.rotate_token(model, "stayer")
    later = back_up(old, folder).snapshot
    restore(new, folder, snapshot=older)
    new.revoke_token(model, "leaver")
    if is_backed_up:
        back_up(new, folder)
    delete(new, model)
    restore(new, folder, snapshot=later)
    assert valid(new, model) == ["stayer"]

    new.rotate_token(model, "leaver")
    last = back_up(new, folder).snapshot
    delete(new, model)
    restore(new, folder, snapshot=last)
    assert valid(new, model) == ["leaver", "stayer"]


def test_a_snapshot_from_before_a_lifetime_comes_back_with_it(federation, caplog):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    before = back_up(admin, folder).snapshot
    admin.set_policy(model, token_lifetime="1d")
    after, ends = back_up(admin, folder).snapshot, [site.expires_at for site in admin.sites(model)]
    for snapshot in (after, before):
        delete(admin, model)
        assert restore(admin, folder, snapshot=snapshot).locked == ()
        assert ("token_lifetime_s=86400" in caplog.text) == (snapshot == before)
        assert all(ends) and [site.expires_at for site in admin.sites(model)] == ends


def test_a_revocation_at_a_later_heir_reaches_a_rebuilt_cluster(federation, start_cluster):
    old, model, folder = federation.admin, federation.model, federation.folder / "backup"
    first = back_up(old, folder).snapshot
    old.create_model("heir", federation.base), old.take_over_sites("heir", model)
    old.revoke_token("heir", "leaver"), old.take_over_sites(model, "heir", accept_differences=True)
    delete(old, "heir")
    old.create_model("heir", federation.base), old.add_site("heir", "stayer"), old.revoke_token("heir", "stayer")
    delete(old, "heir")
    back_up(old, folder)
    restore(new := admin_of(start_cluster(nodes=1)), folder, snapshot=first)
    assert valid(new, model) == ["stayer"]


@pytest.mark.parametrize("goes_on", [True, False])
def test_an_erasure_at_the_deleted_old_model_spares_a_site_that_goes_on_at_the_heir(federation, goes_on):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    admin.create_model("heir", federation.base), admin.take_over_sites("heir", model)
    back_up(admin, folder)
    delete(admin, model, *["heir"] * (not goes_on))
    admin.erase_site(model, "leaver")
    delete(admin, *["heir"] * goes_on)
    restore(admin, folder, ["heir"])
    assert valid(admin, "heir") == ["leaver"] * goes_on + ["stayer"]


def test_an_erasure_at_a_later_heir_reaches_a_rebuilt_cluster(federation, start_cluster):
    old, model, folder = federation.admin, federation.model, federation.folder / "backup"
    first = back_up(old, folder).snapshot
    old.create_model("heir", federation.base), old.take_over_sites("heir", model)
    old.erase_site("heir", "leaver")
    delete(old, "heir")
    back_up(old, folder)
    restore(new := admin_of(start_cluster(nodes=1)), folder, snapshot=first)
    assert valid(new, model) == ["stayer"]


def test_a_token_that_expired_under_a_later_lifetime_stays_dead_though_the_list_is_confirmed(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path)
    admin, model, _ = programme.admin, programme.model, programme.site("a")
    back_up(admin, folder := tmp_path / "backup")
    admin.set_policy(model, token_lifetime="30d")
    programme.go_to(40)
    until(lambda: programme.me(programme.tokens["a"]).status == 401, "the token to expire")
    delete(admin, model)
    restore(admin, folder), admin.confirm_sites(model)
    assert programme.me(programme.tokens["a"]).status == 401


def test_a_rotation_at_a_later_heir_from_before_the_snapshot_ends_none_of_its_tokens(federation):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    back_up(admin, folder)
    delete(admin, model)
    restore(admin, folder, [model])
    admin.rotate_token(model, "leaver"), admin.rotate_token(model, "stayer")
    admin.create_model("new", federation.base)
    admin.take_over_sites("new", model)
    back_up(admin, folder)
    admin.take_over_sites(model, "new", accept_differences=True)
    delete(admin, "new", model)
    admin.erase_site(model, "leaver")
    restore(admin, folder, ["new"])
    assert valid(admin, "new") == ["stayer"]


@pytest.mark.parametrize("rotated", [["before"], ["after"], ["before", "after"]], ids=str)
def test_a_restored_model_knows_where_a_site_with_a_rotated_token_has_gone(federation, rotated):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    back_up(admin, folder)
    admin.create_model("heir", federation.base)
    if "before" in rotated:
        admin.rotate_token(model, "leaver")
    admin.take_over_sites("heir", model)
    if "after" in rotated:
        admin.rotate_token("heir", "leaver")
    delete(admin, model)
    restore(admin, folder), admin.confirm_sites(model)
    assert [site.moved_to for site in admin.sites(model)] == ["heir", "heir"]
    with pytest.raises(Refused, match="end it there"):
        admin.rotate_token(model, "leaver")
    admin.take_over_sites(model, "heir", accept_differences=True)
    assert (valid(admin, model), valid(admin, "heir")) == (["leaver", "stayer"], [])


def test_also_on_a_new_cluster_that_has_the_heir(federation, start_cluster):
    old, model, folder = federation.admin, federation.model, federation.folder / "backup"
    first = back_up(old, folder).snapshot
    old.rotate_token(model, "leaver")
    old.create_model("heir", federation.base), old.take_over_sites("heir", model)
    back_up(old, folder)
    restore(new := admin_of(start_cluster(nodes=1)), folder, ["heir"])
    restore(new, folder, snapshot=first)
    assert [site.moved_to for site in new.sites(model)] == ["heir", "heir"]


def test_a_new_cluster_heeds_a_later_revocation_at_a_deleted_heir_that_it_has_restored(federation, start_cluster):
    old, model, folder = federation.admin, federation.model, federation.folder / "backup"
    first = back_up(old, folder).snapshot
    old.create_model("heir", federation.base), old.take_over_sites("heir", model)
    back_up(old, folder)
    restore(new := admin_of(start_cluster(nodes=1)), folder, ["heir"])
    delete(new, "heir")
    new.erase_site("heir", "leaver")
    restore(new, folder, snapshot=first)
    assert valid(new, model) == ["stayer"]


@pytest.mark.parametrize("namesake", ["the heir's own", "enrolled before the move", "enrolled after it"])
def test_but_it_takes_no_namesake_for_that_site(federation, namesake):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    back_up(admin, folder)
    admin.create_model("heir", federation.base)
    if namesake == "the heir's own":
        admin.add_site("heir", "leaver"), admin.revoke_token(model, "leaver")
    if namesake == "enrolled before the move":
        admin.erase_site(model, "leaver"), admin.add_site(model, "leaver")
    admin.take_over_sites("heir", model)
    if namesake == "enrolled after it":
        admin.erase_site("heir", "leaver"), admin.add_site("heir", "leaver")
    delete(admin, model)
    restore(admin, folder), admin.confirm_sites(model)
    assert admin.take_over_sites(model, "heir", accept_differences=True).stayed == ["leaver"]


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_restore_turns_no_revocation_into_a_move(federation, has_moved):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    back_up(admin, folder)
    admin.create_model("heir", federation.base), admin.take_over_sites("heir", model)
    if has_moved:
        back_up(admin, folder)
    admin.revoke_token("heir", "leaver"), admin.revoke_token(model, "leaver")
    admin.rotate_token("heir", "leaver")
    delete(admin, model)
    restore(admin, folder), admin.confirm_sites(model)
    admin.take_over_sites(model, "heir", accept_differences=True)
    assert (valid(admin, model), valid(admin, "heir")) == (["stayer"], ["leaver"])


def test_nor_one_of_a_site_that_reached_the_heir_from_the_model_before(federation):
    admin, first, folder = federation.admin, federation.model, federation.folder / "backup"
    admin.create_model("second", federation.base), admin.take_over_sites("second", first)
    back_up(admin, folder)
    admin.revoke_token("second", "leaver"), admin.rotate_token(first, "leaver")
    admin.create_model("heir", federation.base)
    admin.take_over_sites("heir", first), admin.take_over_sites("heir", "second")
    delete(admin, "second")
    restore(admin, folder, ["second"]), admin.confirm_sites("second")
    admin.take_over_sites("second", "heir")
    assert (valid(admin, "second"), valid(admin, "heir")) == (["stayer"], ["leaver"])
