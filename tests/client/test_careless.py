"""Old checkpoints and repeated commands."""

import json
import shutil
import subprocess

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Refused
from tests.client.federation import CONFIG, WEIGHTS


def curl(federation, folder, query=""):
    url = f"{federation.urls[0]}/v1/models/{federation.model}/adapters?examples=1{query}"
    form = ["-F", f"config=@{folder / CONFIG}", "-F", f"weights=@{folder / WEIGHTS}"]
    command = ["curl", "-sS", "-H", f"Authorization: Bearer {federation.tokens['a']}", *form, url]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def moved(folder, name, kept, step):
    """The same A, and a B that holds so much of the folder's."""
    out, random = shutil.copytree(folder, folder.with_name(name)), np.random.default_rng(2)
    factors = load_file(out / WEIGHTS)
    for key, values in factors.items():
        if "lora_B" in key:
            factors[key] = (kept * values + random.normal(0, step, values.shape)).astype(np.float32)
    save_file(factors, out / WEIGHTS)
    return out


@pytest.mark.parametrize("kept, step, vouched", [(0.94, 4e-4, False), (0, 1e-2, False), (1.8, 1e-3, True)])
def test_at_rank_0_a_resumed_adapter_is_refused_and_a_fresh_one_of_the_same_seed_is_not(
    federation, kept, step, vouched
):
    site = federation.site()
    site.push(first := federation.train(site.pull(rank=0), fresh_rank=4), examples=1)
    federation.close()
    site.pull(rank=0)
    resumed = moved(first, "resumed", 1, 1e-3)
    with pytest.raises(Refused, match="upload of round 1 and more"):
        site.push(resumed, examples=1)
    assert "upload of round 1 and more" in str(curl(federation, resumed, "&version=1&rank=0"))
    assert site.push(moved(first, "fresh", kept, step), examples=1, assume_start=vouched).round == 2


def test_curl_cannot_push_an_old_checkpoint_after_a_quiet_round(federation):
    federation.advance()
    checkpoint = federation.train(federation.site().pull(rank=4), 1e-5)
    federation.advance(step=1e-4)
    federation.admin.discard_round(federation.model)
    start = federation.site().pull(rank=4)
    shutil.copy(start.adapter / CONFIG, checkpoint)
    assert "descend from version 1" in str(curl(federation, checkpoint))
    assert curl(federation, federation.train(start))["round"] == 4


def test_at_rank_1_training_may_retrace_an_undone_round_or_be_vouched_for(federation):
    site = federation.site()
    starts = []
    for step in (1e-3, 1e-4):
        federation.advance(step=step)
        starts.append(federation.train(site.pull(rank=1), 1e-5))
    shutil.copy(starts[1] / CONFIG, starts[0])
    with pytest.raises(Refused, match="So low a rank can mislead"):
        site.push(starts[0], examples=1)
    assert site.push(starts[0], examples=1, assume_start=True).round == 3
    federation.admin.rollback(federation.model, 1, discard_uploads=True)
    shutil.copy(site.pull(rank=1).adapter / CONFIG, starts[1])
    assert site.push(starts[1], examples=1).round == 4
    assert sorted(path.suffix for path in site.workspace.folder.glob("*/earlier/*")) == [".1", ".3"]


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
    assert [row.site for row in admin.round_report(model, 3).sites if row.excluded][:1] == ["a"]
