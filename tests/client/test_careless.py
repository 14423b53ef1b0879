"""Old checkpoints and repeated commands."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge import Refused
from tests.client.common.careless import curl
from tests.client.federation import CONFIG


def test_curl_cannot_push_an_old_checkpoint_after_a_quiet_round(federation):
    federation.advance()
    checkpoint = federation.train(federation.site().pull(rank=4), 1e-5)
    federation.advance(step=1e-4)
    federation.admin.discard_round(federation.model)
    start = federation.site().pull(rank=4)
    shutil.copy(start.adapter / CONFIG, checkpoint)
    assert "descend from version 1" in str(curl(federation, checkpoint))
    assert curl(federation, federation.train(start))["round"] == 4


@pytest.mark.parametrize("action", ["discard", "rollback", "exclude"])
def test_a_repeat_does_not_reach_the_next_round_unless_it_is_named(federation, action):
    admin, model = federation.admin, federation.model
    act = {
        "discard": lambda **named: admin.discard_round(model, **named),
        "rollback": lambda **named: admin.rollback(model, 0, discard_uploads=True, **named),
        "exclude": lambda **named: (admin.exclude(model, ["a"], **named), federation.close()),
    }[action]

    def upload():
        for site in map(federation.site, "ab"):
            site.push(federation.train(site.pull(rank=4)), examples=1)

    federation.advance()
    upload()
    act()
    upload()
    with pytest.raises(Refused, match="--round 3"):
        act()
    assert [row.excluded for row in admin.round_report(model, 3).sites] == [False, False]
    act(round=3)
    set_aside = {row.site for row in admin.round_report(model, 3).sites if row.excluded}
    assert set_aside == ({"a"} if action == "exclude" else {"a", "b"})


def test_an_mlx_config_that_shows_a_wrong_start_is_refused(federation):
    def saved(name, **config):
        (folder := federation.folder / name).mkdir()
        module, draw = "model.layers.0.self_attn.q_proj", np.random.default_rng(len(name)).normal
        factors = {f"{module}.lora_a": draw(0, 0.1, (96, 4)), f"{module}.lora_b": draw(0, 1e-4, (4, 96))}
        save_file({key: value.astype(np.float32) for key, value in factors.items()}, folder / "adapters.safetensors")
        plain = {"model": str(start.base), "resume_adapter_file": None, "lora_parameters": {"rank": 4, "scale": 20.0}}
        (folder / CONFIG).write_text(json.dumps(plain | config))
        return folder

    federation.advance()
    site = federation.site()
    start = site.pull(rank=0)
    federation.admin.set_policy(federation.model, allow_unverified=False)
    with pytest.raises(Refused, match="cannot see into MLX"):
        site.push(saved("hub", model="mlx-community/tiny-4bit"), examples=1)
    federation.admin.set_policy(federation.model, allow_unverified=True)
    with pytest.raises(Refused, match="is not the pulled one"):
        site.push(saved("original", model=str(federation.base)), examples=1)
    with pytest.raises(Refused, match="resumed"):
        site.push(resumed := saved("resumed", resume_adapter_file="last/adapters.safetensors"), examples=1)
    assert site.push(saved("fresh"), examples=1).round == 2
    assert federation.site("b").push(resumed, examples=1, start=start, assume_start=True).round == 2


def test_a_folder_does_not_send_one_adapter_as_two_sites(federation):
    first, second, third = (federation.site(name, folder="one") for name in "abc")
    trained = federation.train(first.pull(rank=4))
    federation.admin.revoke_token(federation.model, "c")
    with pytest.raises(Refused):
        third.push(trained, examples=1)
    receipt = first.push(trained, examples=1)
    with pytest.raises(Refused, match="already"):
        first.push(trained, examples=2)
    for examples in (1, 2):
        with pytest.raises(Refused, match="already sent this adapter as site 'a'"):
            second.push(trained, examples=examples)
    assert first.push(trained, examples=1) == receipt
    assert second.push(trained, examples=1, assume_start=True).site == "b"
