"""A Learner with a quantized base, and with modules that are trained whole."""

import functools

import pytest
import torch
import transformers
from transformers import AutoModelForCausalLM, BitsAndBytesConfig

from exactmerge import Refused
from tests.train.federation import TOKENS, Federation, gap, train

QUANTIZED = {
    4: BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4", bnb_4bit_use_double_quant=True),
    8: BitsAndBytesConfig(load_in_8bit=True),
}


@pytest.mark.parametrize(("kind", "bits"), [("llama", 4), ("gpt2", 4), ("llama", 8)])
def test_a_quantized_site_holds_each_version_as_if_it_were_loaded_anew(kind, bits, cluster, tiny_model, tmp_path):
    load = functools.partial(AutoModelForCausalLM.from_pretrained, quantization_config=QUANTIZED[bits])
    federation = Federation(cluster, tmp_path, tiny_model(kind), ["q_proj", "up_proj", "c_fc"], max_rank=4)
    small, plain = federation.learner("small", rank=2, load=load), federation.learner("plain", rank=4)
    for _ in range(2):
        for learner in (small, plain):
            round = next(learner.rounds())
            train(learner, round, count=5)
            assert round.push(5)
        federation.close()
    small.load_newest()
    assert gap(small.model, federation.learner("restarted", rank=2, load=load).model) == 0
    small.site.fetch().write_base(tmp_path / "unquantized")
    first, newest, merged = load(tiny_model(kind)), load(tmp_path / "unquantized"), federation.merged()
    for name in small.live.names.values():
        module = name.removesuffix(".weight")
        held = small.model.get_base_model().get_submodule(module).base_layer.state_dict()  # with the scales
        assert all(torch.equal(held[key], tensor) for key, tensor in newest.get_submodule(module).state_dict().items())
        assert not torch.equal(held["weight"], first.get_parameter(name))
    assert gap(small.model, merged) < gap(AutoModelForCausalLM.from_pretrained(tiny_model(kind)), merged)
    with pytest.raises(Refused, match="export"):
        small.model.merge_and_unload()


@pytest.mark.parametrize(
    ("task", "extras", "labels"),
    [
        ("ForSequenceClassification", ["pre_classifier", "classifier"], torch.tensor([1])),
        ("ForTokenClassification", ["classifier", "bias"], TOKENS % 2),
    ],
)
def test_heads_and_biases_go_through_the_rounds(task, extras, labels, cluster, tmp_path):
    kind = getattr(transformers, f"DistilBert{task}")
    config = transformers.DistilBertConfig(vocab_size=50, dim=32, hidden_dim=48, n_layers=1, n_heads=2)
    kind(config).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", extras=extras)
    learner = federation.learner("site", rank=8)
    for round in learner.rounds(3):
        assert isinstance(round.model.get_base_model(), kind)
        before = round.model.classifier.weight.clone()
        round.model(input_ids=TOKENS, labels=labels).loss.backward()
        torch.optim.Adam(round.model.parameters(), 1e-2).step()
        assert not torch.equal(round.model.classifier.weight, before)
        round.push(5)
        federation.close()
        federation.admin.export(federation.model, tmp_path / "merged")
        merged = kind.from_pretrained(tmp_path / "merged")
        assert gap(round.model, merged) < 1e-5
        learner.rank = 2
        if round.number == 2:
            round.model.merge_and_unload()
        learner.load_newest()
        assert gap(learner.model, merged) < 1e-5
