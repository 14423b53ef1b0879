"""A new model takes over another's sites and tokens."""

import json

import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.roster import enrol
from exactmerge.formats.names import token_hash
from tests.client.federation import Federation
from tests.ops.common.expiry import Programme
from tests.ops.tools import request


def test_sites_follow_with_their_tokens_and_folders_through_a_deletion_and_back_again(cluster, tmp_path):
    old, new, newer = (Federation(cluster, tmp_path, width) for width in (96, 128, 96))
    admin, running = old.admin, old.site("a")
    old.tokens |= admin.add_sites(old.model, ["revoked", "pilot", *map(str, range(60))])
    admin.revoke_token(old.model, "revoked")
    admin.cap_site(old.model, "a", 7)
    new.site("pilot")
    old.advance()
    trained = old.train(running.pull(rank=4))

    for _ in range(2):
        taken = admin.take_over_sites(new.model, old.model)
        assert (taken.moved, taken.stayed) == (62, ["pilot"])
    listed = {site.name: site.max_examples for site in admin.sites(new.model)}
    assert listed["a"] == 7 and "revoked" not in listed and old.site("pilot").latest().version == 1
    for mistake in (running.latest, running.pull, lambda: old.site("a").push(trained, examples=1)):
        with pytest.raises(Refused, match=f"{new.model} has taken this site over"):
            mistake()
    with pytest.raises(Refused, match="end it there"):
        admin.revoke_token(old.model, "a")

    admin.delete_model(old.model, admin.model_status(old.model).id)
    trained = new.train(old.site("a").pull(rank=4, wait=True, timeout=120))
    assert old.site("a").push(trained, examples=1).model == new.model
    assert running.follow() and running.latest().receipt.round == 1 and not running.follow()
    new.close()
    counted = [site for site in listed if admin.site_history(new.model, site).versions]
    assert counted == ["a"]
    for source, target in ((new, newer), (newer, new)):
        admin.take_over_sites(target.model, source.model)
        assert old.site("a").latest().model_id == admin.model_status(target.model).id
    admin.revoke_token(new.model, "a")
    with pytest.raises(Refused, match="revoked"):
        running.latest()


def test_no_token_is_revived_by_a_takeover_or_by_a_restore_of_the_old_model(start_cluster, tmp_path):
    old = Programme(start_cluster, tmp_path, token_lifetime="30d")
    new, admin = Federation(old.cluster, tmp_path), old.admin
    active, leaked, _ = map(old.site, ["active", "leaked", "off"])
    assert old.command("backup", "--out", tmp_path / "before") == 0
    old.go_to(20)
    assert active.latest() and leaked.latest()
    old.go_to(40)
    assert old.command("site", "take-over", new.model, "--from", old.model) == 3
    admin.set_policy(new.model, token_lifetime="30d")
    assert old.command("site", "take-over", new.model, "--from", old.model) == 0
    admin.revoke_token(new.model, "leaked")
    assert old.command("backup", "--out", tmp_path / "after") == 0

    for model, backup in ((old.model, "before"), (new.model, "after")):
        admin.delete_model(model, admin.model_status(model).id)
        assert old.command("restore", "--from", tmp_path / backup, "--model", model) == 0
    for day in (45, 65):
        old.go_to(day)
        site = Site(old.urls, old.tokens["active"], tmp_path / "active")
        assert site.latest() and site.model == new.model
    assert [old.me(old.tokens[name]).json["code"] for name in ("off", "leaked")] == ["unauthorized", "unauthorized"]


def test_a_lifetime_that_begins_for_the_new_models_own_sites_revives_no_token_that_comes_later(start_cluster, tmp_path):
    old = Programme(start_cluster, tmp_path, token_lifetime="30d")
    new, admin = Federation(old.cluster, tmp_path), old.admin
    old.site("off"), new.site("pilot")
    old.go_to(40)
    admin.set_policy(new.model, token_lifetime="30d")
    admin.take_over_sites(new.model, old.model)
    assert old.ends(new.model) == {"off": 30, "pilot": 70} and old.me(old.tokens["off"]).status == 401
    for lifetime in (None, "10d"):
        admin.set_policy(new.model, token_lifetime=lifetime)
    assert old.ends(new.model) == {"off": 50, "pilot": 50}


def test_sites_whose_uploads_are_sealed_move_only_to_a_model_that_seals_them(cluster, tmp_path):
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    old.site("a")
    old.admin.set_policy(old.model, seal_uploads=True)
    with pytest.raises(Refused, match=f"{new.model} --seal-uploads"):
        old.admin.take_over_sites(new.model, old.model)
    old.admin.set_policy(new.model, seal_uploads=True)
    assert old.admin.take_over_sites(new.model, old.model).moved == 1


def delete(federation):
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)


def test_a_revocation_at_a_model_that_the_site_has_left_names_its_model_and_no_namesakes(cluster, tmp_path):
    first, second, third, other, others_heir = (Federation(cluster, tmp_path, width=16) for _ in range(5))
    admin = first.admin
    first.site("a"), other.site("a")
    for source, target in ((first, second), (second, third), (other, others_heir)):
        admin.take_over_sites(target.model, source.model)
    admin.rotate_token(third.model, "a")
    for step in (lambda: None, lambda: delete(second)):
        step()
        with pytest.raises(Refused, match=f"{third.model} has taken over"):
            admin.revoke_token(first.model, "a")
    admin.erase_site(third.model, "a")
    admin.add_site(third.model, "a")
    admin.erase_site(first.model, "a")
    assert other.site("a").whoami().model == others_heir.model


def test_a_token_that_two_models_list_ends_at_both_and_for_good(start_cluster, tmp_path, command):
    cluster, empty, backup = start_cluster(nodes=1), start_cluster(nodes=1), tmp_path / "backup"
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin = old.admin
    token = admin.add_sites(old.model, ["leaver", "stayer"])["leaver"]
    before = back_up(admin, backup).snapshot
    admin.take_over_sites(new.model, old.model)
    delete(old)
    restore(admin, backup, snapshot=before)
    admin.confirm_sites(old.model)
    admin.revoke_token(new.model, "leaver")
    assert request(cluster.url, "GET", "/v1/me", token).status == 401 and admin.sites(old.model)[0].revoked
    assert [admin.model_status(each.model).sites for each in (old, new)] == [0, 1]
    path = f"/v1/models/{old.model}/sites/leaver/token?revision={admin.whoami().revision}"
    again = request(cluster.url, "POST", path, cluster.admin_token, json.dumps({"token_hash": token_hash(token)}))
    assert again.json["code"] == "conflict"

    back_up(admin, backup)
    restore(Admin(empty.url, empty.admin_token), backup, snapshot=before)
    listed = [line.split()[:2] for line in command(empty, "site", "list", old.model).splitlines()]
    assert ["leaver", "revoked"] in listed and ["stayer", "unconfirmed"] in listed


@pytest.mark.parametrize("first_attempt", ["landed", "is late", "states no revision"])
@pytest.mark.parametrize("since", ["undone", "source made anew"])
def test_a_late_or_repeated_takeover_moves_nothing(cluster, tmp_path, first_attempt, since):
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin = old.admin
    admin.add_sites(old.model, names := sorted(map(str, range(30))))
    query = "" if first_attempt == "states no revision" else f"?revision={admin.whoami().revision}"

    def send():
        path, body = f"/v1/models/{new.model}/takeover{query}", json.dumps({"source": old.model})
        return request(cluster.url, "POST", path, cluster.admin_token, body, {"Idempotency-Key": "k"}).json

    first = send() if first_attempt == "landed" else admin.take_over_sites(new.model, old.model)
    if since == "undone":
        admin.take_over_sites(old.model, new.model)
    else:
        delete(old)
        admin.create_model(old.model, base=old.base)
        admin.add_sites(old.model, names := ["later"])
    if first_attempt == "landed":
        assert send() == first == {"moved": 30, "stayed": []}
    else:
        assert send().get("outcome") == "refused"
    assert [site.name for site in admin.sites(old.model) if not site.revoked] == names


def test_a_restore_takes_no_token_from_a_live_model_and_revives_none_that_ended_there(start_cluster, tmp_path, command):
    cluster, backup = start_cluster(nodes=1), tmp_path / "backup"
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin = old.admin
    tokens = admin.add_sites(old.model, ["leaver", "stayer"])
    before = back_up(admin, backup).snapshot
    admin.take_over_sites(new.model, old.model)
    back_up(admin, backup)
    delete(old), delete(new)
    command(cluster, "restore", "--from", backup, "--snapshot", before, "--model", old.model)
    admin.confirm_sites(old.model)
    admin.revoke_token(old.model, "leaver")

    def models():
        return [request(cluster.url, "GET", "/v1/me", token).json.get("model") for token in tokens.values()]

    said = command(cluster, "restore", "--from", backup, "--model", new.model)
    assert models() == [None, old.model] and f"take-over {new.model} --from {old.model}" in said
    admin.take_over_sites(new.model, old.model)
    assert models() == [None, new.model]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that is left has seen the revocation")
def test_confirming_a_restore_on_empty_disks_revives_no_token_that_was_revoked_after_it(start_cluster, tmp_path):
    lost, empty = Federation(start_cluster(nodes=1), tmp_path, width=16), start_cluster(nodes=1)
    token = lost.admin.add_site(lost.model, "leaver")
    back_up(lost.admin, tmp_path / "backup")
    lost.admin.revoke_token(lost.model, "leaver")
    restore(admin := Admin(empty.url, empty.admin_token), tmp_path / "backup")
    admin.confirm_sites(lost.model)
    assert request(empty.url, "GET", "/v1/me", token).status == 401


@pytest.mark.parametrize("ending", ["revoke_token", "rotate_token", "erase_site"])
def test_a_token_ends_at_the_old_model_while_the_one_that_took_it_is_deleted(start_cluster, tmp_path, ending):
    cluster, backup = start_cluster(nodes=1), tmp_path / "backup"
    old, new = (Federation(cluster, tmp_path, width=16) for _ in range(2))
    admin = old.admin
    tokens = admin.add_sites(old.model, ["leaver", "stayer"])
    admin.take_over_sites(new.model, old.model)
    back_up(admin, backup)
    delete(new)
    getattr(admin, ending)(old.model, "leaver")
    restore(admin, backup)
    assert [request(cluster.url, "GET", "/v1/me", token).status for token in tokens.values()] == [401, 200]


def test_an_import_that_is_repeated_at_the_old_model_keeps_the_tokens_that_have_moved(federation):
    admin, file = federation.admin, federation.folder / "tokens.csv"
    enrol(admin, federation.model, {"a": None}, file)
    tokens, heir = file.read_text(), admin.create_model(f"{federation.model}-2", federation.base).name
    admin.take_over_sites(heir, federation.model)
    enrol(admin, federation.model, {"a": None}, file)
    assert file.read_text() == tokens
