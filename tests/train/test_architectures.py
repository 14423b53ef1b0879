"""A round with plain PEFT and with a Learner, for each way in which transformers departs from a checkpoint's keys."""

import subprocess
import sys

import pytest
import transformers
from msgspec.structs import replace
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import load_file, save_file

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.starting import target_modules
from exactmerge.cli.main import run
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import apart, nudge, outputs, tiny
from tests.train.common.architectures import CASES, QWEN35, assert_same_weights
from tests.train.federation import Federation

pytestmark = pytest.mark.made_up_adapters
TOLERANCE = 1e-4


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("saved", "config", "loaded", "keys", "targets"), CASES)
def test_every_way_to_train_gets_the_merged_model(cluster, tmp_path_factory, saved, config, loaded, keys, targets):
    def load(folder):
        model, report = getattr(transformers, loaded).from_pretrained(folder, output_loading_info=True)
        assert not report["missing_keys"]
        return model

    def pull(rank):
        start = site.pull(rank=rank)
        return PeftModel.from_pretrained(load(start.base), start.adapter, is_trainable=True)

    folder = tmp_path_factory.mktemp("architecture")
    tiny(saved, **config).save_pretrained(folder / "base")
    if keys:
        weights = folder / "base/model.safetensors"
        save_file({keys(key): values.clone() for key, values in load_file(weights).items()}, weights, {"format": "pt"})
    federation = Federation(cluster, folder, folder / "base", targets, max_rank=4)
    site = Site(federation.url, federation.token("plain"), folder / "plain")
    original, trained = outputs(load(folder / "base")), nudge(pull(4))
    trained.save_pretrained(folder / "trained")
    site.push(folder / "trained", examples=1)
    federation.close()
    exported = load(federation.admin.export(federation.model, folder / "export").folder)
    expected = outputs(exported)
    assert apart(original, expected) > 30 * TOLERANCE
    # Outputs show a layer that PEFT runs in another way, and weights one that these inputs do not reach.
    for model in (trained, pull(2)):
        assert apart(outputs(model), expected) < TOLERANCE
        assert_same_weights(model.merge_and_unload(), exported)
    learner = federation.learner("learner", rank=2, **({} if loaded == saved else {"load": load}))
    assert apart(outputs(learner.model), expected) < TOLERANCE


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("saved", "config"), [("Gemma3ForConditionalGeneration", {}), ("Qwen3_5ForConditionalGeneration", QWEN35)]
)
def test_the_train_command_teaches_text_to_a_model_that_also_sees(cluster, tmp_path_factory, tiny_model, saved, config):
    folder, tokenizer = tmp_path_factory.mktemp("sees"), transformers.AutoTokenizer.from_pretrained(tiny_model())
    model = tiny(saved, text_config=config.get("text_config", {}) | {"vocab_size": len(tokenizer)})
    model.save_pretrained(folder / "base"), tokenizer.save_pretrained(folder / "base")
    (folder / "notes.txt").write_text("\n".join(notes := training_notes(CLINICS[0])[:16]))
    federation = Federation(cluster, folder, folder / "base", close_at=1)
    site = ["--url", federation.url, "--token", federation.token("a"), "--dir", folder / "a"]
    command = ["train", folder / "notes.txt", "--rounds", 2, "--steps", 4, "--learning-rate", 1e-3, *site]
    subprocess.run([sys.executable, "-m", "exactmerge", *map(str, command)], check=True)
    federation.admin.close_round(federation.model, round=2, wait=True)
    merged = type(model).from_pretrained(federation.admin.export(federation.model, folder / "export").folder)
    tokens = transformers.AutoTokenizer.from_pretrained(folder / "export")(notes[0], return_tensors="pt").input_ids
    assert merged(input_ids=tokens, labels=tokens).loss < model(input_ids=tokens, labels=tokens).loss - 0.02


@pytest.mark.parametrize(
    ("saved", "target", "cause"),
    [
        ("OPTForCausalLM", "embed_positions", "not a linear layer or an embedding"),
        ("MixtralForCausalLM", "w1", "packed experts"),
        ("BambaForCausalLM", "out_proj", "reads its weight"),
        ("MambaForCausalLM", "out_proj", "PEFT cannot adapt"),
    ],
)
def test_a_layer_that_an_adapter_would_not_reach_is_skipped_with_the_cause(tmp_path, saved, target, cause):
    tiny(saved).save_pretrained(tmp_path)
    checkpoint = Checkpoint(tmp_path)
    assert not any(matrix.module.endswith(target) for matrix in checkpoint.layout(["all-linear", target]).matrices)
    assert cause in checkpoint.skipped([target])[0]


def with_draft_head(folder):
    """Qwen3.5's checkpoints hold a layer for speculative decoding, which transformers never loads."""
    tensors = {key: values.clone() for key, values in load_file(folder / "model.safetensors").items()}
    draft = {
        f"mtp.layers.0.{key.split('.layers.1.')[1]}": tensors[key].clone() for key in tensors if ".layers.1." in key
    }
    save_file(tensors | draft, folder / "model.safetensors", {"format": "pt"})


def adapted(model, layout):
    config = LoraConfig(r=1, target_modules=target_modules(layout, layout.matrices))
    body = get_peft_model(model, config).get_base_model()
    return {name for name, module in body.named_modules() if hasattr(module, "lora_A")}


@pytest.mark.filterwarnings("ignore")
def test_keys_that_no_class_loads_change_no_name_in_a_pull(tmp_path):
    tiny("Qwen3_5ForConditionalGeneration", **QWEN35).save_pretrained(tmp_path)
    plain = Checkpoint(tmp_path).layout(None)
    with_draft_head(tmp_path)
    layout = Checkpoint(tmp_path).layout(None)
    assert target_modules(layout, layout.matrices) == target_modules(plain, plain.matrices)
    of_an_earlier_release = replace(layout, tensors=tuple(replace(each, unused=False) for each in layout.tensors))
    for each in (layout, of_an_earlier_release):
        text_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
        assert adapted(text_model, each) == {matrix.alias for matrix in layout.matrices} - {None}


@pytest.mark.filterwarnings("ignore")
def test_targets_reach_the_text_model_where_a_vision_layers_name_ends_in_the_same_way(tmp_path):
    model = tiny("Llama4ForConditionalGeneration")
    model.save_pretrained(tmp_path)
    layout = Checkpoint(tmp_path).layout([f"language_model.model.layers.{at}.self_attn.q_proj" for at in (0, 1)])
    assert adapted(model, layout) == {matrix.module for matrix in layout.matrices}
    text_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    assert adapted(text_model, layout) == {matrix.alias for matrix in layout.matrices}


@pytest.mark.filterwarnings("ignore")
def test_an_embedding_that_a_save_dropped_is_missed_where_the_targets_are_a_pattern(cluster, tmp_path):
    tiny("Llama4ForConditionalGeneration").save_pretrained(tmp_path / "base")
    targets = ["language_model.model.layers.0.self_attn.q_proj", "embed_tokens"]
    federation = Federation(cluster, tmp_path, tmp_path / "base", targets, max_rank=4)
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    start = site.pull(rank=2)
    model = transformers.Llama4ForConditionalGeneration.from_pretrained(start.base)
    nudge(PeftModel.from_pretrained(model, start.adapter, is_trainable=True)).save_pretrained(tmp_path / "trained")
    weights = tmp_path / "trained/adapter_model.safetensors"
    whole = {key: values.clone() for key, values in load_file(weights).items()}
    save_file({key: values for key, values in whole.items() if "embed" not in key}, weights)
    with pytest.raises(Refused, match="embed_tokens was trained"):
        site.push(tmp_path / "trained", examples=1)
    save_file(whole, weights)
    assert site.push(tmp_path / "trained", examples=1).round == 1


@pytest.mark.parametrize(
    ("saved", "targets", "part", "cause"),
    [
        ("Qwen3MoeForCausalLM", None, ".experts.", "packed experts"),  # stored one by one
        ("Llama4ForCausalLM", None, ".experts.", "packed experts"),  # stored packed
        ("NomicBertForMaskedLM", "o_proj,gate_proj,up_proj,down_proj,dense", ".Wqkv.", "not among the targets"),
        ("Qwen2ForCausalLM", "q_proj,k_proj,v_proj,o_proj", ".mlp.", "not among the targets"),
        ("Gemma2ForCausalLM", None, ".embed_tokens.", "tied"),
    ],
)
def test_creating_a_model_says_what_share_is_not_trained_and_why(
    cluster, tmp_path, capsys, saved, targets, part, cause
):
    tiny(saved).save_pretrained(tmp_path)
    sizes = {key: values.numel() for key, values in load_file(tmp_path / "model.safetensors").items()}
    options = ["--url", cluster.url, "--token", cluster.admin_token, *(["--targets", targets] if targets else [])]
    assert not run(["model", "create", f"share-{saved}", "--base", str(tmp_path), *options])
    said, total = capsys.readouterr().err, sum(sizes.values())
    trained = sum(sizes[matrix.key] for matrix in Checkpoint(tmp_path).layout(targets).matrices)
    assert f"{1 - trained / total:.1%} of the checkpoint's {total:,} weights will not be trained" in said
    share = sum(size for key, size in sizes.items() if part in key) / total
    assert any(f" {share:.1%} " in line and cause in line for line in said.splitlines()), said
