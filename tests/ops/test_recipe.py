"""A model's settings and safeguards reach its successor, and no target is dropped in silence."""

from types import SimpleNamespace

import msgspec
import pytest
from safetensors.numpy import save_file

from exactmerge import Refused
from exactmerge.client.admin.creating import policy_like
from exactmerge.formats.api import Policy
from exactmerge.rounds.identity import differences
from exactmerge.train.command.options import follow
from tests.client.federation import Federation, make_base, weights
from tests.ops.tools import request

RECIPE = {"completions_only": True, "learning-rate": 5e-5, "epsilon": 3}
SAFEGUARDS = {
    "max_update": 0.5,
    "max_examples": 100,
    "hold": True,
    "accept_exposure": True,
    "refuse_outliers": True,
    "upload_tolerance": 0.1,
    "allow_unverified": True,
    "token_lifetime_s": 86400.0,
    "best": "loss",
    "plateau": 3,
    "seal_uploads": True,
}


@pytest.mark.parametrize("name", SAFEGUARDS)
def test_each_safeguard_that_differs_is_named_either_way(name):
    policies = Policy(), Policy(**{name: SAFEGUARDS[name]})
    for old, new in (policies, policies[::-1]):
        assert [line.split()[0] for line in differences.between(old, new)] == [name]


@pytest.mark.parametrize(("more", "fewer"), [(None, 2), (3, None), (5, 4)])
def test_only_a_lower_minimum_of_sites_is_a_difference(more, fewer):
    assert len(list(differences.between(Policy(min_sites=more), Policy(min_sites=fewer)))) == 1
    assert not list(differences.between(Policy(min_sites=fewer), Policy(min_sites=more)))


def test_spelling_timing_and_a_pause_are_no_differences():
    old = Policy(close_at=4, round_every_s=60, paused=True, ended=True, settings={"batch-size": 4, "length": 64})
    new = Policy(allow_unverified=False, settings={"length": 64.0, "batch_size": 4})
    assert not list(differences.between(old, new))


def test_a_bad_value_that_an_earlier_release_stored_is_traced_to_the_model_in_like():
    old = SimpleNamespace(name="notes", policy=Policy(settings={"steps": -1}))
    with pytest.raises(Refused, match=r"steps cannot be -1.*--like.*model set notes"):
        policy_like(old, {})
    assert policy_like(old, {"settings": {"steps": 3}}).settings == {"steps": 3}


def test_sites_move_to_other_settings_only_if_the_admin_says_so(cluster, tmp_path, command):
    old, new = Federation(cluster, tmp_path, 16, settings=RECIPE, hold=True), Federation(cluster, tmp_path, 16)
    admin, site = old.admin, old.site("a")
    admin.change_settings(new.model, {"learning_rate": 1e-3, "steps": 5})
    with pytest.raises(Refused) as refusal:
        admin.take_over_sites(new.model, old.model)
    named = ["completions_only from true to none", "learning_rate from 5e-05 to 0.001", "epsilon from 3 to none"]
    assert all(each in str(refusal.value) for each in [*named, "steps from none to 5", "hold from true to false"])
    assert site.settings() == RECIPE and not admin.sites(new.model)

    command(cluster, "site", "take-over", new.model, "--from", old.model, "--accept-differences")
    assert site.follow() and site.settings() == {"learning_rate": 1e-3, "steps": 5}
    assert admin.take_over_sites(new.model, old.model).moved == 1  # A repeat has nothing left to change.


def test_a_model_like_another_has_its_recipe_and_takes_its_sites(cluster, tmp_path, command):
    old = Federation(cluster, tmp_path, 16, max_rank=128, round_every="20m", min_sites=2, settings=RECIPE, **SAFEGUARDS)
    admin, site, policy = old.admin, old.site("a"), old.admin.model_status(old.model).policy
    admin.set_policy(old.model, paused=True, ended=True)
    alike, changed = (f"{old.model}-{number}" for number in (2, 3))

    created = command(cluster, "model", "create", alike, "--base", old.base, "--like", old.model, "--json")
    assert created["policy"] == msgspec.json.decode(msgspec.json.encode(policy))
    assert admin.take_over_sites(alike, old.model).moved == 1
    assert site.follow() and site.settings() == RECIPE and site.fetch().layout.max_rank == 128

    found = admin.create_model(changed, old.base, like=alike, hold=False, settings={"learning_rate": 1e-5}).policy
    settings = {"completions_only": True, "epsilon": 3, "learning_rate": 1e-5}
    assert found == msgspec.structs.replace(policy, hold=False, settings=settings)
    with pytest.raises(Refused, match="no model"):
        admin.create_model(f"{old.model}-4", old.base, like="misspelt")


def test_a_targets_setting_that_the_model_lacks_in_part_is_refused_on_every_route(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, 16, targets=["q_proj"], settings={"targets": "q_proj"})
    admin, model, asked = federation.admin, federation.model, {"targets": "q_proj,v_proj"}
    site = federation.site("a")
    for attempt in (
        lambda: admin.change_settings(model, asked),
        lambda: admin.change_settings(model, asked, site="a"),
        lambda: admin.set_policy(model, settings=asked),
        lambda: admin.create_model(f"{model}-2", federation.base, ["q_proj"], settings=asked),
    ):
        with pytest.raises(Refused, match="not created to train 'v_proj'; its targets are q_proj"):
            attempt()
    assert site.settings() == {"targets": "q_proj"}
    for fitting in ("all-linear", "self_attn.q_proj", None):
        assert admin.change_settings(model, {"targets": fitting}).get("targets") == fitting


def test_a_site_is_told_of_targets_that_train_nothing(cluster, tmp_path, caplog):
    federation = Federation(cluster, tmp_path, 16, targets=["q_proj"])
    site, slips = federation.site("a"), []
    site.pull(rank=2, targets=["q_proj"])
    assert "not created to train" not in caplog.text
    site.pull(rank=2, targets=["q_proj", "v_proj"])
    assert "not created to train 'v_proj'" in caplog.text

    layout = site.fetch().layout
    assert follow({}, {"targets": "q_proj,v_proj", "steps": 2}, layout, [0, 1], slips.append).targets == "q_proj,v_proj"
    assert len(slips) == 1 and "not created to train 'v_proj'" in slips[0]


def test_an_archive_is_refused_for_targets_that_train_nothing(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, 16, targets=["q_proj"])
    token = federation.admin.add_site(federation.model, "a")
    path = f"/v1/models/{federation.model}/versions/0/pull.tar?rank=2&targets=q_proj"
    assert federation.site("b").latest() and request(federation.urls[0], "GET", path, token).status == 200
    cut = request(federation.urls[0], "GET", path + ",v_proj", token)
    assert cut.status == 400 and "not created to train 'v_proj'" in cut.json["message"]


def test_a_model_like_another_trains_its_extras_or_is_refused(cluster, tmp_path, command):
    old = Federation(cluster, tmp_path, 16, extras=["norm"])
    admin, bare = old.admin, make_base(tmp_path / "bare", 16)
    tensors = {key: value.astype("f4") for key, value in weights(bare).items() if "norm" not in key}
    save_file(tensors, bare / "model.safetensors")

    def extras(number, base, *options):
        command(cluster, "model", "create", f"{old.model}-{number}", "--base", base, "--like", old.model, *options)
        return admin._layout(f"{old.model}-{number}").extras

    assert extras(2, old.base) == ("norm",) and extras(3, old.base, "--extras", "lm_head") == ("lm_head",)
    with pytest.raises(Refused, match="also trains 'norm', which this checkpoint lacks"):
        admin.create_model(f"{old.model}-4", bare, like=old.model)
    assert extras(4, bare, "--extras", "none") == ()


@pytest.mark.parametrize(("before", "after"), [(["norm"], []), ([], ["norm"]), (["norm"], ["lm_head"])])
def test_sites_move_to_other_extras_only_if_the_admin_says_so(cluster, tmp_path, before, after):
    old, new = (Federation(cluster, tmp_path, 16, extras=extras) for extras in (before, after))
    admin, site = old.admin, old.site("a")
    with pytest.raises(Refused, match=r"would change extras from .*norm"):
        admin.take_over_sites(new.model, old.model)
    assert not site.follow()
    assert admin.take_over_sites(new.model, old.model, accept_differences=True).moved == 1
    admin.create_model(alike := f"{new.model}-2", new.base, like=new.model)
    assert admin.take_over_sites(alike, new.model).moved == 1
