"""A fresh adapter may leave some of the model's extras alone, and a pulled one trains them all."""

import shutil
import subprocess

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM

from exactmerge import Refused
from exactmerge.formats.proof import PROOF_FILE
from tests.train.common.experts import site_of
from tests.train.common.overlap import push_for
from tests.train.federation import TOKENS, Federation, gap

pytestmark = pytest.mark.filterwarnings("ignore")


def trained(model, out):
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    optimizer.step()
    model.save_pretrained(out)
    return out


@pytest.mark.parametrize(
    ("dtype", "rank", "own", "trains_on"),
    [
        ("float32", 4, {}, False),
        ("float32", 4, {"bias": "lora_only"}, False),
        ("bfloat16", 4, {}, True),
        ("float32", 4, {"modules_to_save": ["wpe"]}, True),
        ("float32", 0, {"modules_to_save": ["wpe"]}, True),
        ("bfloat16", 0, {}, True),
    ],
)
def test_work_without_some_extras_is_carried_whole(cluster, tmp_path, tiny_model, dtype, rank, own, trains_on):
    base = tiny_model("gpt2", dtype)
    federation = Federation(cluster, tmp_path, base, ["c_attn"], max_rank=4, extras=["wpe", "ln_f", "bias"])
    site, other = site_of(federation, "site"), federation.learner("other", rank=4)
    fresh = LoraConfig(r=2, target_modules=["c_attn"], **own)
    late = trained(get_peft_model(AutoModelForCausalLM.from_pretrained(site.pull(0).base), fresh), tmp_path / "late")
    push_for(other)
    federation.close()
    start = site.pull(rank, carry=late)
    model = PeftModel.from_pretrained(
        AutoModelForCausalLM.from_pretrained(start.base), start.adapter, is_trainable=True
    )
    assert not site.push(trained(model, tmp_path / "on") if trains_on else start.adapter, 1).unverified
    federation.close()
    assert gap(model, federation.merged()) < (1e-5 if dtype == "float32" else 2e-2)


def small_step(start, out, dtype, widens):
    """Of the last norm's weights, by far less than bfloat16 holds beside 1 if it `widens` them. Returns the step."""
    base = AutoModelForCausalLM.from_pretrained(start.base, dtype=dtype)
    model = PeftModel.from_pretrained(base, start.adapter, is_trainable=True)
    norm = model.get_parameter("base_model.model.model.norm.modules_to_save.default.weight")
    norm.data = norm.data.float() if widens else norm.data
    before = norm.detach().double()
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, weight_decay=0)
    with torch.autocast("cpu", torch.bfloat16):
        model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    optimizer.step()
    model.save_pretrained(out)
    return norm.detach().double() - before


@pytest.mark.parametrize(
    ("stored", "loaded", "widens"),
    [
        ("bfloat16", "bfloat16", [True, True]),
        ("bfloat16", "bfloat16", [True, False]),
        ("bfloat16", "bfloat16", [True, True, True]),
        ("float32", "bfloat16", [True, False, True]),
        ("bfloat16", "float16", [True, True]),
        ("bfloat16", "float32", [True, True]),
    ],
    ids=str,
)
def test_work_that_loading_rounds_away_still_reaches_the_version(cluster, tmp_path, tiny_model, stored, loaded, widens):
    federation = Federation(cluster, tmp_path, tiny_model("llama", stored), ["q_proj"], max_rank=4, extras=["norm"])
    site, other = site_of(federation, "site"), federation.learner("other", rank=4)
    work, last = 0, None
    for number, is_wide in enumerate(widens):
        if last:
            push_for(other)
            federation.close()
        start = site.pull(4, carry=last)
        work += small_step(start, last := tmp_path / f"out{number}", loaded, is_wide)
    before = federation.merged().model.norm.weight
    assert not site.push(last, 1).unverified
    federation.close()
    assert (federation.merged().model.norm.weight - before - work).norm() < 0.01 * work.norm()


def test_such_work_is_refused_if_the_folder_has_lost_it(cluster, tmp_path, tiny_model):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), ["q_proj"], max_rank=4, extras=["norm"])
    site = site_of(federation, "site")
    small_step(site.pull(4), tmp_path / "late", "bfloat16", True)
    push_for(federation.learner("other", rank=4))
    federation.close()
    small_step(site.pull(4, carry=tmp_path / "late"), tmp_path / "on", "bfloat16", True)
    (kept,) = site.workspace.folder.glob(".exactmerge/proofs/*.npz")
    shutil.copy(tmp_path / "on/adapter_config.json", kept)
    with pytest.raises(Refused, match="only the folder of that pull keeps the work whole"):
        site.push(tmp_path / "on", 1)


@pytest.mark.parametrize("loaded", ["float32", "bfloat16"])
def test_curl_sends_such_work_once_or_is_refused(cluster, tmp_path, tiny_model, loaded):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), ["q_proj"], max_rank=4, extras=["norm"])
    site = site_of(federation, "site")
    work = small_step(site.pull(4), tmp_path / "late", "bfloat16", True)
    push_for(federation.learner("other", rank=4))
    federation.close()
    work += small_step(site.pull(4, carry=tmp_path / "late"), tmp_path / "on", loaded, True)
    before = federation.merged().model.norm.weight
    files = {"config": "adapter_config.json", "weights": "adapter_model.safetensors", "proof": PROOF_FILE}
    curl = ["curl", "-sS", "-H", f"Authorization: Bearer {federation.token('site')}"]
    curl += [f"-F{field}=@{tmp_path / 'on' / name}" for field, name in files.items()]
    answer = subprocess.check_output([*curl, f"{cluster.url}/v1/models/{federation.model}/adapters?examples=1"])
    assert (b"only the folder of that pull" if loaded == "bfloat16" else b'"round":2') in answer
    assert site.push(tmp_path / "on", 1).round == 2
    federation.close()
    assert (federation.merged().model.norm.weight - before - work).norm() < 0.01 * work.norm()
    assert site.pull(4, carry=tmp_path / "on").carried.state == "counted"
