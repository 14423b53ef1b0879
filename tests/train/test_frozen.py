"""A Learner notices state that no upload carries."""

import copy
import functools
import itertools
import shutil

import pytest
import torch
from peft import AutoPeftModelForCausalLM, prepare_model_for_kbit_training
from safetensors.torch import load_file, save_file
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from transformers import (
    AutoModelForCausalLM,
    AutoModelForSequenceClassification,
    BitsAndBytesConfig,
    GemmaForCausalLM,
    LevitConfig,
    LevitForImageClassification,
)
from transformers.pytorch_utils import Conv1D

from exactmerge import Refused
from exactmerge.train.command import steps
from exactmerge.train.model.loading import language_loader
from exactmerge.train.model.watch import CHANGED, ROUNDED, Watch
from examples.clinic_notes import CLINICS, training_notes
from tests.train.federation import TOKENS, Federation, gap, train


def resized(folder):
    model = AutoModelForCausalLM.from_pretrained(folder)
    model.resize_token_embeddings(model.config.vocab_size + 2, mean_resizing=False)
    return model


def another_base(folder):
    return AutoModelForCausalLM.from_config(AutoModelForCausalLM.from_pretrained(folder).config)


def with_other_frequencies(folder):
    (model := AutoModelForCausalLM.from_pretrained(folder)).model.rotary_emb.inv_freq.div_(4)
    return model


def with_fewer_layers(folder):
    del (model := AutoModelForCausalLM.from_pretrained(folder)).model.layers[1]
    return model


def test_a_model_that_is_not_the_checkpoint_is_refused_before_any_training(federation):
    for load, cause in [
        (resized, "embed_tokens.*another shape"),
        (with_other_frequencies, "inv_freq has changed"),
        (with_fewer_layers, "layers.1.* was removed"),
        (GemmaForCausalLM.from_pretrained, "not a class for a model of type llama"),
        (another_base, "embed_tokens.*has changed"),
        (AutoModelForSequenceClassification.from_pretrained, "score.weight is not in the checkpoint"),
    ]:
        with pytest.raises(Refused, match=cause):
            federation.learner("site", load=load)
    for dtype in (torch.bfloat16, torch.float16):
        federation.learner("site", load=lambda folder, to=dtype: AutoModelForCausalLM.from_pretrained(folder, dtype=to))


def test_the_usual_qlora_recipe_trains_round_after_round(federation):
    def load(folder):
        config = BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4")
        model = AutoModelForCausalLM.from_pretrained(folder, quantization_config=config, dtype=torch.bfloat16)
        return prepare_model_for_kbit_training(model, use_gradient_checkpointing=False)

    learner = federation.learner("site", load=load)
    for round in learner.rounds(2):
        train(learner, round, count=1)
        assert round.push(5)
        federation.close()


def test_a_change_during_a_round_is_refused_at_the_push(federation):
    changes = {
        "another shape": lambda body, _: body.resize_token_embeddings(4000, mean_resizing=False),
        "embed_tokens.weight has changed": lambda body, _: body.model.embed_tokens.weight.data[7].mul_(2),
        "norm.weight has changed": lambda body, _: body.model.norm.weight.data.add_(1e-4),
        "up_proj.weight has changed": lambda body, _: body.model.layers[0].mlp.up_proj.weight.data.mul_(1.01),
        "inv_freq has changed": lambda body, _: body.model.rotary_emb.inv_freq.div_(4),
        "probe.weight.* is not in": lambda body, _: body.add_module("probe", torch.nn.Linear(2, 2)),
        "vocabulary": lambda _, tokenizer: tokenizer.add_tokens(["tachycardic"]),
        "chat template": lambda _, tokenizer: setattr(tokenizer, "chat_template", "{{ messages }}"),
    }
    for cause, change in changes.items():
        learner = federation.learner("site")
        round = next(learner.rounds())
        train(learner, round, count=1)
        change(round.model.get_base_model(), learner.tokenizer)
        with pytest.raises(Refused, match=cause):
            round.push(5)


def test_harmless_changes_pass(federation):
    learner = federation.learner("site")
    round = next(learner.rounds())
    learner.tokenizer.pad_token = learner.tokenizer.eos_token
    train(learner, round)
    round.model.merge_adapter()
    round.model.unmerge_adapter()
    round.model.bfloat16()
    assert round.push(5)


def test_batch_norm_trains_with_the_statistics_that_the_export_has(cluster, tmp_path):
    sizes = {"hidden_sizes": [16, 32, 48], "num_attention_heads": [2] * 3, "depths": [1] * 3, "key_dim": [8] * 3}
    base, images = LevitForImageClassification(LevitConfig(image_size=64, **sizes)), torch.randn(8, 3, 64, 64)
    with torch.no_grad():
        for _ in range(30):
            base.train()(images)
    base.save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", ["queries_keys_values.linear"])
    round = next(federation.learner("site", rank=4, load=LevitForImageClassification.from_pretrained).rounds())
    round.model.train()(pixel_values=images + 1, labels=torch.arange(8) % 2).loss.backward()
    torch.optim.Adam(round.model.parameters()).step()
    round.push(8)
    federation.close()
    federation.admin.export(federation.model, tmp_path / "merged")
    exported = LevitForImageClassification.from_pretrained(tmp_path / "merged")
    torch.testing.assert_close(round.model.eval()(pixel_values=images).logits, exported(images).logits)


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_merge_and_unload_gives_the_whole_model_and_the_learner_goes_on(kind, cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(kind), ["all-linear", "embed_tokens"])
    large, small = (
        federation.learner("large", rank=32),
        federation.learner("small", rank=2, targets=["up_proj", "c_fc"]),
    )
    for round in large.rounds(1):
        train(large, round)
        round.push(5)
    federation.close()
    merged = federation.merged()
    small.load_newest()
    for model in (copy.deepcopy(small.model), small.model):
        model.merge_and_unload().save_pretrained(tmp_path / "saved")
        assert gap(AutoModelForCausalLM.from_pretrained(tmp_path / "saved"), merged) < 1e-5
    round = next(small.rounds())
    assert gap(round.model, merged) < 1e-5
    train(small, round)
    assert round.push(5)


def rounds_of_small_steps(federation, learner, count, after_push=lambda round: None):
    for round in learner.rounds(count):
        pieces = steps.tokenize(training_notes(CLINICS[round.number])[:8], learner.tokenizer, 64)
        steps.train(round.model, [pieces], 1, 2e-5)
        assert round.push(5)
        after_push(round)
        federation.close()
    learner.load_newest()


def same_tensors(model, other):
    one, two = ({**dict(each.named_parameters()), **dict(each.named_buffers())} for each in (model, other))
    return one.keys() == two.keys() and all(
        one[name].dtype == two[name].dtype and torch.equal(one[name], two[name]) for name in one
    )


def test_a_merge_that_moves_weights_by_one_rounding_is_taken_out_again(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"))
    learner = federation.learner("site", rank=2)
    rounds_of_small_steps(federation, learner, 2, lambda round: round.model.merge_and_unload())
    assert same_tensors(learner.model, federation.learner("new", rank=2).model)


@pytest.mark.parametrize("cast", [None, torch.float16, torch.float32])
def test_one_unit_in_one_entry_of_a_large_tensor_is_a_change(cast):
    tensor = torch.randn(1100, 1000).bfloat16()
    tensor[1090, 7], tensor[0, 0] = 1, 1e-9  # Float16 rounds the second, and may round no value that was drawn.
    watching = Watch({"weight": tensor})
    assert watching.changes({"weight": tensor.to(cast)}) == ({"weight": ROUNDED} if cast == torch.float16 else {})
    tensor[1090, 7] = 1 + 2**-7
    assert watching.changes({"weight": tensor.to(cast)}) == {"weight": CHANGED}


@pytest.mark.parametrize("own", [torch.float32, torch.bfloat16, torch.float16])
def test_no_chain_of_casts_is_a_change(own):
    tensor = (torch.randn(100, 100) * torch.logspace(-8, 2, 100)).to(own)
    watching = Watch({"weight": tensor})
    for casts in itertools.product([torch.float32, torch.bfloat16, torch.float16], repeat=4):
        assert watching.changes({"weight": functools.reduce(torch.Tensor.to, casts, tensor)}).get("weight") != CHANGED


def test_a_base_that_was_cast_twice_trains(federation):
    def load(folder):
        return AutoModelForCausalLM.from_pretrained(folder, dtype=torch.bfloat16).half()

    learner = federation.learner("site", load=load)
    for round in learner.rounds(1):
        train(learner, round, count=1)
        assert round.push(5)


def test_a_base_that_is_one_unit_off_the_checkpoint_is_refused(cluster, tiny_model, tmp_path):
    def load(folder):
        model = AutoModelForCausalLM.from_pretrained(folder)
        model.model.norm.weight.data[3] += 2**-7
        return model

    with pytest.raises(Refused, match=r"norm.weight has changed"):
        Federation(cluster, tmp_path, tiny_model("llama", "bfloat16")).learner("site", load=load)


def test_a_checkpoint_of_mixed_dtypes_loads_in_any(cluster, tiny_model, tmp_path):
    base = shutil.copytree(tiny_model("llama", "bfloat16"), tmp_path / "base")
    tensors = load_file(base / "model.safetensors") | {"model.norm.weight": torch.rand(96)}
    save_file(tensors, base / "model.safetensors", {"format": "pt"})
    federation = Federation(cluster, tmp_path, base)
    for dtype in (torch.float32, torch.bfloat16, torch.float16):
        federation.learner("site", load=functools.partial(AutoModelForCausalLM.from_pretrained, dtype=dtype))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("quantize", [None, "4bit", "8bit"])
def test_merging_and_unmerging_gives_the_weights_back_and_other_changes_are_seen(
    cluster, tiny_model, tmp_path, quantize
):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"))
    learner = federation.learner("site", rank=2, load=language_loader("cpu", "bfloat16", quantize))
    round = next(learner.rounds())
    train(learner, round)
    with torch.no_grad():
        before = round.model.eval()(input_ids=TOKENS).logits
        for _ in range(2):
            round.model.merge_adapter()
            round.model(input_ids=TOKENS)
            round.model.unmerge_adapter()
        assert torch.equal(round.model(input_ids=TOKENS).logits, before)
    learner.check()
    layer = round.model.get_base_model().model.layers[0].mlp.up_proj
    layer.merge()
    layer.unmerge()
    with pytest.raises(Refused, match=r"up_proj.weight.* has changed"):
        round.push(5)
    learner.load_newest()
    assert gap(learner.model, federation.learner("new", load=language_loader("cpu", "bfloat16", quantize)).model) == 0
    if quantize:
        layer = layer.base_layer
        (layer.weight.quant_state.state2.absmax if quantize == "4bit" else layer.state.SCB)[0] *= 2
        with pytest.raises(Refused, match=r"up_proj.weight's scale has changed"):
            learner.check()


def test_code_that_reads_weights_itself_finds_what_earlier_rounds_taught(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(), ["q_proj", "lm_head"])
    large, small = federation.learner("large", rank=8), federation.learner("small", rank=2, targets=["q_proj"])
    for round in large.rounds(2):
        train(large, round)
        round.push(5)
        federation.close()
        small.load_newest()
        torch.testing.assert_close(small.model.lm_head.weight, federation.merged().lm_head.weight.float())
    merged = federation.merged()
    small.model.merge_adapter()
    held, whole = (model.model.layers[0].self_attn.q_proj.weight for model in (small.model.get_base_model(), merged))
    torch.testing.assert_close(held, whole.float())
    for targets in (None, ["q_proj"]):
        small.targets = targets
        small.load_newest()
        assert gap(small.model, merged) < 1e-5


def test_a_square_conv1d_that_the_cluster_takes_for_a_linear_layer_is_refused(federation):
    def load(folder):
        model = AutoModelForCausalLM.from_pretrained(folder)
        attention = model.model.layers[0].self_attn
        weight, attention.q_proj = attention.q_proj.weight, Conv1D(96, 96)
        attention.q_proj.weight, attention.q_proj.bias = weight, None
        return model

    with pytest.raises(Refused, match="q_proj is a Conv1D here"):
        federation.learner("site", load=load)


@pytest.mark.parametrize("when", ["in load", "in a round"])
@pytest.mark.parametrize("place", ["layers.0", "layers.0.mlp.up_proj", "layers.0.input_layernorm"])
@pytest.mark.parametrize("wrap", [functools.partial(torch.compile, backend="eager"), checkpoint_wrapper])
@torch.compiler.set_stance("force_eager")
def test_a_learners_layer_may_be_wrapped_by_itself(cluster, tiny_model, tmp_path, wrap, place, when):
    def wrapped(model):
        model.model.set_submodule(place, wrap(model.model.get_submodule(place)))
        return model

    federation = Federation(cluster, tmp_path, tiny_model(), extras=["input_layernorm"])
    plain = AutoModelForCausalLM.from_pretrained
    learner = federation.learner("site", rank=4, load=(lambda it: wrapped(plain(it))) if when == "in load" else plain)
    for number, round in enumerate(learner.rounds(3)):
        if (when, number) == ("in a round", 0):
            wrapped(round.model.get_base_model())
        train(learner, round)
        round.model.save_pretrained(tmp_path / "saved")
        round.push(5)
        federation.close()
        assert gap(round.model, merged := federation.merged()) < 1e-4
        assert gap(AutoPeftModelForCausalLM.from_pretrained(tmp_path / "saved"), merged) < 1e-4
        learner.rank = 4 + number
    body = learner.model.get_base_model().model
    assert place != "layers.0" or type(body.layers[0]) is not type(body.layers[1])
    body.layers[0].self_attn.q_proj.base_layer.weight.data.neg_()
    with pytest.raises(Refused, match=r"layers.0.self_attn.q_proj.weight has changed"):
        learner.check()
