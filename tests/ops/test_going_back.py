"""Backups, restores and older ledgers never lose or revive anything without a word."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from exactmerge import Admin, ExactMergeError, Refused, Unavailable
from exactmerge.client.admin.backup import back_up, prune, restore, snapshots
from exactmerge.client.admin.backup.archive import Archive
from exactmerge.client.admin.backup.store import Folder
from exactmerge.deploy.local import down, up
from tests.client.federation import Federation, contents
from tests.client.roles import auditor
from tests.ops.common.backup import admin_of, replace_with_backup
from tests.ops.tools import request, until


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16, min_sites=1)


def test_a_site_is_never_given_other_weights_under_a_number_that_it_has_seen(federation, caplog):
    folder, sites = federation.folder / "backup", [federation.site(name) for name in "abc"]
    federation.advance()
    back_up(auditor(federation.admin), folder)
    federation.advance()
    held = [contents(site.pull(rank=4).adapter) for site in sites]
    replace_with_backup(federation, folder)
    federation.advance()
    for attempt in (sites[0].latest, sites[0].pull, sites[0].fetch):
        with pytest.raises(Refused) as refusal:
            attempt()
        assert refusal.value.code == "restored"
    assert contents(sites[0].workspace.adapter) == held[0]
    for site in sites[1:]:
        federation.advance()
        caplog.clear()
        start, fresh = site.pull(rank=4), federation.site(site.name, folder=f"new-{site.name}").pull(rank=4)
        assert "does not build on the version 2" in caplog.text
        assert contents(start.base) == contents(fresh.base)


def test_a_site_is_told_of_a_restore_that_undid_its_version_however_long_ago(federation, caplog):
    admin, folder = federation.admin, federation.folder / "backup"
    admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    before, undone, after = (federation.site(name) for name in "abc")
    federation.advance()
    back_up(auditor(admin), folder)
    before.latest()
    federation.advance()
    undone.latest()
    replace_with_backup(federation, folder)
    federation.advance()
    after.latest()
    federation.advance(3)
    until(lambda: not {1, 2} & set(federation.admin.latest(federation.model).kept), "versions to expire")
    for site in (before, undone, after, undone):
        site.latest()
    assert caplog.text.count("does not build on") == 1 and "does not build on the version 2" in caplog.text
    caplog.clear()
    federation.advance(3)
    for site in (before, undone, after):
        site.latest()
    assert "does not build on" not in caplog.text


def test_status_gives_the_way_out_when_no_disk_has_the_newest_version(federation):
    federation.advance()
    back_up(auditor(federation.admin), federation.folder / "backup")
    down(federation.cluster.dir)
    for blob in Path(federation.cluster.dir).glob("node*/data/blobs/*.1.*"):
        blob.unlink()
    up(federation.cluster.dir)
    assert "restore --model" in federation.admin.model_status(federation.model).waiting_for
    replace_with_backup(federation, federation.folder / "backup")
    federation.advance()


def sites_after_the_decision(admin, model):
    """Such an erasure does not show whether the round was published before it."""
    assert "leaver" in admin.model_status(model).missing and admin.close_round(model, wait=True).held
    return admin.approve(model, accept_exposure=True).sites


def test_a_site_that_is_erased_while_its_model_is_deleted_stays_out_after_a_restore(start_cluster, tmp_path, command):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, width=16)
    admin, model = federation.admin, federation.model
    for site in map(federation.site, ("leaver", "stayer")):
        site.push(federation.train(site.pull(rank=2)), examples=1)
    command(cluster, "backup", "--out", tmp_path / "backup", "--token", admin.add_admin("office", "auditor"))
    admin.delete_model(model, admin.model_status(model).id)
    admin.erase_site(model, "leaver")
    said = command(cluster, "restore", "--from", tmp_path / "backup")
    assert [site.revoked for site in admin.sites(model)] == [True, False]
    assert sites_after_the_decision(admin, model) == 1 and "site erase" in said


@pytest.mark.parametrize("deleted_on", ["old", "new", "neither"])
def test_so_does_one_that_is_erased_on_a_rebuilt_cluster_without_its_model(start_cluster, tmp_path, deleted_on):
    federation, folder = Federation(start_cluster(nodes=1), tmp_path, width=16), tmp_path / "backup"
    old, new, model = federation.admin, admin_of(start_cluster(nodes=1)), federation.model
    model_id, other = old.model_status(model).id, old.create_model("other", federation.base).name
    for site in map(federation.site, ("leaver", "stayer")):
        site.push(federation.train(site.pull(rank=2)), examples=1)
    old.add_site(other, "stayer")
    back_up(auditor(old), folder)
    if deleted_on == "old":
        old.delete_model(model, model_id)
        back_up(old, folder)
    restore(new, folder, [other, model] if deleted_on == "new" else [other])
    if deleted_on == "new":
        new.delete_model(model, model_id)
    new.erase_site(model, "leaver"), new.erase_site(other, "stayer")
    restore(new, folder, [model])
    new.confirm_sites(model)
    assert [site.revoked for site in new.sites(model)] == [True, False]
    assert sites_after_the_decision(new, model) == 1


def test_a_revocation_at_the_old_model_reaches_a_deleted_one_on_a_rebuilt_cluster(federation, start_cluster):
    old, new, model = federation.admin, admin_of(cluster := start_cluster(nodes=1)), federation.model
    tokens = old.add_sites(model, ["erased", "forgiven", "namesake", "revoked", "rotated"])
    old.revoke_token(model, "forgiven")
    tokens["forgiven"] = old.rotate_token(model, "forgiven")
    heir = old.create_model("heir", federation.base)
    old.take_over_sites("heir", model)
    back_up(old, folder := federation.folder / "backup")
    old.delete_model("heir", heir.id)
    back_up(old, folder)
    restore(new, folder)
    new.revoke_token(model, "revoked"), new.erase_site(model, "erased")
    tokens["its new one"] = new.rotate_token(model, "rotated")
    new.delete_model(model, new.model_status(model).id)
    new.create_model(model, federation.base), new.add_site(model, "namesake"), new.revoke_token(model, "namesake")
    restore(new, folder, ["heir"])
    new.confirm_sites("heir")
    assert [site for site in tokens if status_of(cluster, tokens[site]) != 200] == ["erased", "revoked", "rotated"]


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_rotation_there_leaves_the_site_only_its_new_token(federation, start_cluster, is_rebuilt):
    admin, cluster, model = federation.admin, federation.cluster, federation.model
    tokens = admin.add_sites(model, ["rotated", "untouched"])
    heir = admin.create_model("heir", federation.base)
    admin.take_over_sites("heir", model)
    back_up(admin, folder := federation.folder / "backup")
    admin.delete_model("heir", heir.id)
    new = admin.rotate_token(model, "rotated")
    back_up(admin, folder)
    if is_rebuilt:
        restore(admin := admin_of(cluster := start_cluster(nodes=1)), folder)
    restore(admin, folder, ["heir"])
    admin.confirm_sites(model), admin.confirm_sites("heir")
    answers = (request(cluster.url, "GET", "/v1/me", token) for token in (*tokens.values(), new))
    assert [each.json["model"] if each.status == 200 else each.status for each in answers] == [401, "heir", model]


@pytest.mark.parametrize("new_one", ["site", "model"])
def test_but_it_spares_a_namesake_that_never_came_from_there(federation, new_one):
    admin, model = federation.admin, federation.model
    admin.add_site(model, "a")
    heir = admin.create_model("heir", federation.base)
    admin.take_over_sites("heir", model)
    if new_one == "site":
        admin.erase_site("heir", "a")
    else:
        admin.delete_model("heir", heir.id)
        heir = admin.create_model("heir", federation.base)
    admin.add_site("heir", "a")
    back_up(admin, folder := federation.folder / "backup")
    admin.revoke_token(model, "a")
    admin.delete_model("heir", heir.id)
    restore(admin, folder, ["heir"])
    assert [site.name for site in admin.sites("heir") if not site.revoked] == ["a"]


def test_a_backup_that_has_lost_every_snapshot_does_not_pass_for_a_new_one(federation):
    lost = back_up(federation.admin, folder := federation.folder / "backup").snapshot
    (folder / f"snapshots/{lost}.json").unlink()
    with pytest.raises(ExactMergeError, match=f"lacks snapshot {lost}"):
        back_up(federation.admin, folder)
    assert back_up(federation.admin, folder)


def test_a_restore_names_what_it_has_changed_of_a_model_that_was_there(federation, start_cluster, caplog):
    admin, drill, model = federation.admin, admin_of(start_cluster(nodes=1)), federation.model
    admin.add_sites(model, ["capped", "revoked", "untouched"]), admin.cap_site(model, "capped", 10)
    admin.set_policy(model, token_lifetime_s=86400)
    other = admin.create_model("other", federation.base)
    first = back_up(admin, folder := federation.folder / "backup").snapshot
    restore(drill, folder)
    drill.cap_site(model, "capped", None), drill.revoke_token(model, "revoked")
    drill.set_policy(model, token_lifetime_s=None)
    back_up(drill, folder)
    admin.delete_model("other", other.id)
    restore(admin, folder, ["other"], first)
    assert [site.revoked for site in admin.sites(model)] == [False, True, False]
    (said,) = (line for line in caplog.messages if "was here already" in line)
    assert model in said and "token_lifetime_s=None, the token, cap or epsilon of 'capped', 'revoked'" in said


def status_of(cluster, token):
    return request(cluster.url, "GET", "/v1/me", token).status


@pytest.mark.parametrize("earlier", ["kept", "dropped", "kept, and 0.7.0 took the last"])
def test_a_snapshot_that_has_a_model_from_an_earlier_one_revives_no_token(federation, start_cluster, earlier):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    stayer, _, erased = (federation.site(name) for name in ("stayer", "revoked", "erased"))
    erased.push(federation.train(erased.pull(rank=4)), examples=1)
    first = back_up(auditor(admin), folder).snapshot
    stayer.push(federation.train(stayer.pull(rank=4)), examples=1)
    federation.close()
    admin.revoke_token(model, "revoked"), admin.erase_site(model, "erased")
    admin.set_policy(model, seal_uploads=True)
    for path in Path(federation.cluster.dir).glob("node0/data/blobs/*.1.*"):
        path.unlink(missing_ok=True)  # The node is deleting the erased site's upload too.
    reader = Admin(federation.urls, admin.add_admin("impatient", "auditor"), patience_s=2)
    with pytest.raises(Unavailable, match="all else that is new"):
        back_up(reader, folder)
    (_, was), (name, last) = snapshots(folder)
    if earlier == "dropped":
        prune(folder, drop=[first])
    elif "0.7.0" in earlier:
        Archive(Folder(folder)).add(replace(last, models=was.models), name)
    other = admin_of(cluster := start_cluster(nodes=1))
    restore(other, folder)
    other.confirm_sites(model)
    assert [status_of(cluster, federation.tokens[site]) for site in ("stayer", "revoked", "erased")] == [200, 401, 401]
    assert other.round_report(model).missing == ("erased", "revoked", "stayer")
    assert [(row.site, row.excluded) for row in other.round_report(model).sites] == [("erased", True)]
    assert other.model_status(model).policy.seal_uploads or "0.7.0" in earlier


def test_a_name_that_reads_like_a_line_of_the_log_hides_no_other_sites_erasure(federation, start_cluster):
    admin, model, folder = federation.admin, federation.model, federation.folder / "backup"
    token = admin.add_sites(model, ["Sisters of Mercy (North)", "erased"])["erased"]
    back_up(admin, folder)
    admin.delete_model(model, admin.model_status(model).id)
    admin.erase_site(model, "erased")
    back_up(admin, folder)
    other = admin_of(cluster := start_cluster(nodes=1))
    restore(other, folder, [model])
    other.confirm_sites(model)
    assert status_of(cluster, token) == 401
