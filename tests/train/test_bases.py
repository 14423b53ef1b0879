"""A Learner with a quantized base, and with modules that are trained whole."""

import functools

import pytest
import torch
from transformers import AutoModelForCausalLM, BitsAndBytesConfig

from exactmerge import Refused
from tests.train.federation import Federation, gap, train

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
        held = small.model.get_base_model().get_submodule(name.removesuffix(".weight")).weight
        assert torch.equal(held, newest.get_parameter(name))
        assert not torch.equal(held, first.get_parameter(name))
    assert gap(small.model, merged) < gap(AutoModelForCausalLM.from_pretrained(tiny_model(kind)), merged)
    with pytest.raises(Refused, match="export"):
        small.model.merge_and_unload()
