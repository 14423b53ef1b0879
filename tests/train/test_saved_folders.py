"""What a trainer's folder shows beside its factors: the class that was loaded, the tokenizer, copies, MLX's format."""

import ast
import contextlib
import json
import shutil

import pytest
import torch
import transformers
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import save_file

from exactmerge import Refused, Site
from tests.train.architectures import nudge, tiny
from tests.train.common.saved_folders import save_trained
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.made_up_adapters]


def pull(federation, rank=4):
    site = Site(federation.url, federation.token("a"), federation.folder / "a")
    return site, site.pull(rank=rank)


def test_a_class_that_draws_its_head_at_random_is_refused(cluster, tmp_path):
    tiny("DistilBertForMaskedLM").save_pretrained(tmp_path / "base")
    site, start = pull(Federation(cluster, tmp_path, tmp_path / "base"))
    base = transformers.AutoModelForSequenceClassification.from_pretrained(start.base)
    with pytest.raises(Refused, match=r"DistilBertForSequenceClassification, which drew pre_classifier.* --task"):
        site.push(save_trained(base, start, tmp_path / "trained"), examples=1)


def test_a_saved_tokenizer_must_be_the_models_but_for_its_padding(federation, tmp_path):
    site, start = pull(federation)
    out = save_trained(transformers.AutoModelForCausalLM.from_pretrained(start.base), start, tmp_path / "trained")
    changes = {
        "chat template": lambda tokenizer: setattr(tokenizer, "chat_template", "{{ messages }}"),
        "eos_token is '<unk>'": lambda tokenizer: setattr(tokenizer, "eos_token", "<unk>"),
        "'<dose>', a new one": lambda tokenizer: tokenizer.add_tokens(["<dose>"]),
    }
    for cause, change in changes.items():
        change(tokenizer := transformers.AutoTokenizer.from_pretrained(start.base))
        with pytest.raises(Refused, match=cause):
            site.push(tokenizer.save_pretrained(out) and out, examples=1)
        (out / "chat_template.jinja").unlink(missing_ok=True)
    (out / "tokenizer.json").write_text("[")
    with pytest.raises(Refused, match="cannot be compared"):
        site.push(out, examples=1)
    tokenizer = transformers.AutoTokenizer.from_pretrained(start.base)
    tokenizer.add_special_tokens({"pad_token": "<pad>"})
    tokenizer.save_pretrained(out)
    assert site.push(out, examples=1).round == 1


@pytest.mark.parametrize(("template", "accepted"), [("{{ messages }} <unk>", True), ("{{ eos_token }}", False)])
def test_the_end_token_may_be_another_that_the_model_stops_at(cluster, tmp_path, tiny_model, template, accepted):
    base = shutil.copytree(tiny_model(), tmp_path / "base")
    (tokenizer := transformers.AutoTokenizer.from_pretrained(base, chat_template=template)).save_pretrained(base)
    transformers.GenerationConfig(eos_token_id=[tokenizer.eos_token_id, tokenizer.unk_token_id]).save_pretrained(base)
    site, start = pull(Federation(cluster, tmp_path, base))
    out = save_trained(transformers.AutoModelForCausalLM.from_pretrained(start.base), start, tmp_path / "trained")
    tokenizer.eos_token = "<unk>"
    tokenizer.save_pretrained(out)
    with contextlib.nullcontext() if accepted else pytest.raises(Refused, match="eos_token is '<unk>'"):
        assert site.push(out, examples=1)


def test_the_advice_for_all_linear_on_experts_can_be_followed(cluster, tmp_path):
    tiny("Qwen2MoeForCausalLM", layer_types=None).save_pretrained(tmp_path / "base")
    site, start = pull(Federation(cluster, tmp_path, tmp_path / "base"), rank=0)

    def push(targets):
        base = transformers.AutoModelForCausalLM.from_pretrained(start.base)
        nudge(get_peft_model(base, LoraConfig(r=2, target_modules=targets)), 1e-3).save_pretrained(tmp_path / "trained")
        return site.push(tmp_path / "trained", examples=1)

    with pytest.raises(Refused, match="target_modules is 'all-linear'") as refusal:
        push("all-linear")
    assert push(ast.literal_eval(str(refusal.value).partition("from among ")[2]))


@pytest.mark.parametrize("saved_as", [torch.bfloat16, torch.float32])
def test_a_copy_that_was_only_cast_is_no_change(cluster, tmp_path, tiny_model, saved_as):
    site, start = pull(Federation(cluster, tmp_path, tiny_model("llama", "float16"), ["q_proj", "lm_head"]))
    base = transformers.AutoModelForCausalLM.from_pretrained(start.base, dtype=torch.bfloat16).to(saved_as)
    assert site.push(save_trained(base, start, tmp_path / "trained"), examples=1).round == 1


def load(folder):
    return transformers.AutoModelForCausalLM.from_pretrained(folder)


@pytest.mark.parametrize("times", [0.5, 2])
def test_another_alpha_is_refused_unless_the_factors_make_up_for_it(federation, tmp_path, times):
    site, start = pull(federation)
    site.push(save_trained(load(start.base), start, tmp_path / "trained"), examples=1)
    federation.close()
    config = LoraConfig.from_pretrained(site.pull(rank=4).adapter)
    config.lora_alpha *= times
    model = nudge(PeftModel.from_pretrained(load(start.base), start.adapter, is_trainable=True, config=config), 1e-4)
    model.save_pretrained(tmp_path / "trained")
    with pytest.raises(Refused, match=f"multiply what earlier rounds taught by {times}"):
        site.push(tmp_path / "trained", examples=1)
    for name, values in model.named_parameters():
        values.data /= times if "lora_B" in name else 1
    model.save_pretrained(tmp_path / "trained")
    assert site.push(tmp_path / "trained", examples=1).round == 2


def test_a_checkpoint_is_refused_long_after_its_version_even_if_the_last_round_moved_nothing(federation, tmp_path):
    federation.admin.set_policy(federation.model, keep_versions=1, keep_uploads=0)
    late, other = pull(federation)[0], Site(federation.url, federation.token("b"), tmp_path / "b")
    for number in range(5):
        if number == 3:
            start = late.pull(rank=4)
            checkpoint = save_trained(load(start.base), start, tmp_path / "checkpoint")
        start = other.pull(rank=4)
        other.push(save_trained(load(start.base), start, tmp_path / "trained"), examples=1)
        federation.close()
    federation.admin.discard_round(federation.model)
    start = late.pull(rank=4, wait=True)
    shutil.copy(start.adapter / "adapter_config.json", checkpoint)  # A Trainer resumes only the weights.
    with pytest.raises(Refused, match="descend from version 3"):
        late.push(checkpoint, examples=1)
    assert late.push(save_trained(load(start.base), start, tmp_path / "trained"), examples=1).round == 7


@pytest.mark.parametrize("wrappers", ["", "language_model."])
def test_an_mlx_folder_is_merged_at_its_own_scale_and_under_its_own_names(federation, tmp_path, wrappers):
    site, _ = pull(federation, rank=0)
    module, a, b = "model.layers.1.mlp.up_proj", torch.randn(96, 4) / 10, torch.randn(4, 112) / 1000
    (out := tmp_path / "adapters").mkdir()
    save_file({f"{wrappers}{module}.lora_a": a, f"{wrappers}{module}.lora_b": b}, out / "adapters.safetensors")
    config = {"fine_tune_type": "dora", "num_layers": 1, "lora_parameters": {"rank": 4, "scale": 20.0, "dropout": 0}}
    (out / "adapter_config.json").write_text(json.dumps(config))
    with pytest.raises(Refused, match="MLX adapter's fine_tune_type is 'dora'"):
        site.push(out, examples=1)
    (out / "adapter_config.json").write_text(json.dumps(config | {"fine_tune_type": "lora"}))
    before = federation.merged().get_submodule(module).weight.clone()
    site.push(out, examples=1)
    federation.close()
    expected = 20 * (a.double() @ b.double()).T
    assert (federation.merged().get_submodule(module).weight - before - expected).norm() < 1e-6 * expected.norm()
