"""An admin pauses a site, closes rounds on all the others, and is told who holds a round up."""

import json

import pytest

from exactmerge import Refused
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.train.command.recoverable_refusals import tell
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.tools import request


def push(federation, name):
    site = federation.site(name)
    return site.push(federation.train(site.pull(rank=2)), 5)


def paused(federation):
    return [site.name for site in federation.admin.sites(federation.model) if site.paused]


def test_a_round_for_all_goes_on_without_a_paused_site_until_it_is_resumed(federation, cluster, command):
    admin, model, bad = federation.admin, federation.model, federation.site("bad")
    a, _ = federation.site("a"), federation.site("gone")
    assert "once all sites have uploaded" in command(cluster, "model", "policy", model, "--close-at", "all")
    push(federation, "gone"), admin.revoke_token(model, "gone"), push(federation, "a")
    assert admin.model_status(model).waiting_for == "1 more upload"
    command(cluster, "site", "pause", model, "bad")
    assert a.wait(timeout=120) == 1
    assert (bad.latest().paused, a.latest().paused) == (True, False)
    assert "Paused sites (1): bad" in command(cluster, "status", model)

    trained = federation.train(bad.pull(rank=2))
    with pytest.raises(Refused) as refusal:
        bad.push(trained, 5)
    assert refusal.value.code == "paused"
    command(cluster, "site", "resume", model, "bad")
    push(federation, "a")
    assert admin.model_status(model).open
    assert bad.push(trained, 5).round == a.wait(timeout=120) == 2
    assert [line.action for line in admin.log() if "'bad'" in line.detail][-2:] == ["pause_site", "resume_site"]


def test_a_pause_does_not_lower_the_minimum(federation, cluster, command):
    admin, model = federation.admin, federation.model
    admin.set_policy(model, min_sites=None, close_at="all")
    federation.site("c"), push(federation, "a"), push(federation, "b")
    assert "Rounds now wait" in command(cluster, "site", "pause", model, "c")
    assert "while 'c' stay paused" in admin.model_status(model).waiting_for
    with pytest.raises(Refused, match="needs at least 3"):
        admin.close_round(model)


def test_a_draw_passes_over_paused_sites(federation):
    admin, model = federation.admin, federation.model
    for name in "abcdef":
        federation.site(name)
    for name in "abc":
        admin.pause_site(model, name)
    admin.set_policy(model, sample=2, close_at="all", round_every="1h")
    for number in (1, 2, 3):
        federation.site("d").pull(rank=2)  # The first round draws when a site first comes.
        drawn = admin.model_status(model).drawn_awaited
        assert (len(drawn), set(drawn) < set("def")) == (2, True)
        for name in drawn:
            push(federation, name)
        assert federation.site("d").wait(after=number - 1, timeout=120) == number


def test_a_pause_outlasts_a_restore_a_new_token_and_a_take_over_but_no_erasure(federation, cluster, tmp_path):
    admin, model = federation.admin, federation.model
    admin.add_sites(model, ["bad", "mended"]), admin.pause_site(model, "mended")
    back_up(auditor(admin), tmp_path / "backup")
    admin.pause_site(model, "bad"), admin.resume_site(model, "mended"), admin.rotate_token(model, "bad")
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, tmp_path / "backup", models=[model])
    assert paused(federation) == ["bad"]
    (new := Federation(cluster, tmp_path)).admin.take_over_sites(new.model, model)
    assert new.admin.model_status(new.model).paused_sites == ("bad",)
    with pytest.raises(Refused, match=f"model {new.model} has taken"):
        admin.resume_site(model, "bad")
    admin.erase_site(new.model, "bad"), admin.add_site(new.model, "bad")
    assert paused(new) == []


def test_status_names_the_sites_that_may_not_come(federation, cluster, command, monkeypatch):
    monkeypatch.setattr("exactmerge.cli.awaited.LOOK_S", 120)
    monkeypatch.setattr("exactmerge.train.command.recoverable_refusals.FAREWELL_S", 120)
    federation.site("new"), push(federation, "done")
    tell(federation.site("busy"), "training"), tell(federation.site("done"), "finished")
    tell(federation.site("stuck"), "blocked", "out_of_memory")
    for said in (command(cluster, "status", federation.model), command(cluster, "status")):
        assert "Yet to upload: busy, new, stuck\n  Of those, 2 may not come" in said
        assert "stuck is blocked; its last error: it ran out of memory" in said and "new has never called" in said


@pytest.mark.parametrize("slip", ["learning_rate=5e-4x", "batch-size=0", "rank=512", "decay_to=2", "steps=true"])
def test_a_bad_value_of_a_known_setting_is_refused(federation, cluster, command, slip):
    federation.site("a")
    good = federation.admin.change_settings(model := federation.model, {"learning_rate": 1e-4, "own": "any"})
    for words in (("model", "set", model), ("site", "set", model, "a"), ("model", "policy", model, "--settings")):
        assert f"the setting {slip.partition('=')[0]} cannot be" in command(cluster, *words, slip, code=3)
    name, _, value = slip.partition("=")
    for path, body in (
        ("settings", {name: value}),
        ("sites/a/settings", {name: value}),
        ("policy", {"settings": {name: value}}),
    ):
        answer = request(cluster.url, "PATCH", f"/v1/models/{model}/{path}", cluster.admin_token, json.dumps(body))
        assert (answer.status, f"the setting {name} cannot be" in answer.json["message"]) == (400, True)
    assert federation.site("a").settings() == good
