"""Families of models that do something of their own with a weight."""

import json
from unittest import mock

import pytest
import torch
import transformers
from peft import AutoPeftModelForCausalLM, PeftModel
from safetensors.torch import save_file

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.train.model.loading import language_loader
from exactmerge.train.model.weights import quantized_bits
from tests.train.architectures import TOKENS, apart, nudge, outputs, tiny
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.made_up_adapters]


@pytest.mark.parametrize(
    ("kind", "config", "embedding"),
    [
        ("MuseGlimmerForConditionalGeneration", {}, "embed_tokens"),  # It norms what it looks up.
        ("DebertaV2ForMaskedLM", {"legacy": False}, "word_embeddings"),  # The head multiplies by it.
    ],
)
def test_an_embedding_that_is_more_than_a_table_is_no_target(tmp_path, kind, config, embedding):
    tiny(kind, **config).save_pretrained(tmp_path)
    checkpoint, targets = Checkpoint(tmp_path), ["all-linear", embedding]
    assert {spec.kind for spec in checkpoint.layout(targets).matrices} == {"linear"}
    assert embedding in checkpoint.skipped(targets)[-1]


@pytest.mark.parametrize("kind", ["Wav2Vec2Model", "Wav2Vec2ForSequenceClassification"])
def test_a_head_may_have_a_parameter_outside_any_module(tmp_path, kind):
    tiny(kind, use_weighted_layer_sum=True, conv_dim=[16] * 7).save_pretrained(tmp_path)
    checkpoint = Checkpoint(tmp_path, "audio-classification", 3)
    assert checkpoint.layout(None).extras == ("projector", "classifier")
    assert checkpoint.tensor("layer_weights") == pytest.approx([1 / 3] * 3)


def test_a_learner_on_rwkv_may_evaluate_at_any_time(cluster, tmp_path):
    tiny("RwkvForCausalLM", rescale_every=1).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base")
    for round in federation.learner("a", rank=2).rounds(2):
        assert apart(round.model.train()(TOKENS[:1])[0], outputs(federation.merged())) < 1e-3
        evaluated = outputs(nudge(round.model))
        round.push(1)
        federation.close()
        assert apart(evaluated, outputs(federation.merged())) < 1e-3


def test_a_learners_save_loads_with_shared_and_packed_experts(cluster, tmp_path):
    tiny("Glm4MoeForCausalLM", n_routed_experts=4, num_hidden_layers=4).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", ["all-linear", "experts"])
    (model := nudge(federation.learner("a", rank=2).model)).save_pretrained(tmp_path / "saved")
    assert apart(outputs(AutoPeftModelForCausalLM.from_pretrained(tmp_path / "saved")), outputs(model)) < 1e-5


def test_a_learner_refuses_another_padding_token_where_positions_count_from_it(cluster, tmp_path):
    tiny("RobertaForMaskedLM").save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base")
    with pytest.raises(Refused, match="padding_idx has changed"):
        federation.learner("a", load=lambda at: transformers.RobertaForMaskedLM.from_pretrained(at, pad_token_id=0))


def test_a_linear_layer_that_is_trained_whole_is_not_quantized(cluster, tmp_path):
    tiny("LlamaForCausalLM", hidden_size=64, intermediate_size=64).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", extras=["down_proj"])
    load = language_loader("cpu", None, "4bit")
    mlp = federation.learner("a", rank=2, load=load).model.get_base_model().model.layers[0].mlp
    assert quantized_bits(mlp.up_proj.weight) == 4 and mlp.down_proj.weight.dtype == torch.float32


def test_such_an_embedding_is_not_trained_where_an_earlier_release_made_it_a_target(cluster, tmp_path):
    kind = type(model := tiny("DebertaV2ForMaskedLM", legacy=False))
    model.save_pretrained(tmp_path / "base")
    with mock.patch("exactmerge.checkpoints.inspection.is_table_read", return_value=False):
        federation = Federation(cluster, tmp_path, tmp_path / "base", ["query_proj", "word_embeddings"])
    with pytest.raises(Refused, match="more than a table"):
        federation.learner("a", rank=2).load_newest()
    federation.learner("a", rank=2, targets=["query_proj"]).load_newest()
    start = Site(federation.url, federation.token("b"), tmp_path / "b").pull(rank=2)
    model = PeftModel.from_pretrained(kind.from_pretrained(start.base), start.adapter, is_trainable=True)
    with pytest.raises(Refused, match="more than a table"):
        torch.optim.SGD(model.parameters()).step()


@pytest.mark.parametrize("is_index", [False, True])
def test_a_config_may_name_the_file_of_its_weights(cluster, tmp_path, is_index):
    base, ending = tmp_path / "base", ".safetensors" + ".index.json" * is_index
    (model := nudge(tiny("LlamaForCausalLM"))).save_pretrained(base, max_shard_size="50KB" if is_index else "1GB")
    (base / f"model{ending}").rename(base / f"chosen{ending}")
    save_file(tiny("LlamaForCausalLM").state_dict(), base / "model.safetensors")
    config = json.loads((base / "config.json").read_text()) | {"transformers_weights": f"chosen{ending}"}
    (base / "config.json").write_text(json.dumps(config))
    assert apart(outputs(Federation(cluster, tmp_path, base).merged()), outputs(model)) < 1e-5


def test_a_model_with_fused_tensors_can_be_untied(tmp_path):
    tiny("LaraMiniForCausalLM", tie_word_embeddings=True).save_pretrained(tmp_path)
    layout = Checkpoint(tmp_path).layout(None, extras=["embed_tokens", "lm_head"])
    assert not layout.tied and any(tensor.part_of for tensor in layout.tensors)
