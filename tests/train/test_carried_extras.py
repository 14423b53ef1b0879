"""A fresh adapter may leave some of the model's extras alone, and a pulled one trains them all."""

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM

from tests.train.federation import TOKENS, Federation, gap
from tests.train.test_experts import site_of
from tests.train.test_overlap import push_for

pytestmark = [pytest.mark.usefixtures("real_default"), pytest.mark.filterwarnings("ignore")]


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
