"""LoftQ starts an adapter from what quantizing lost, which the merged model never lost."""

import pytest
from peft import replace_lora_weights_loftq
from transformers import AutoModelForCausalLM, BitsAndBytesConfig

from exactmerge import Refused
from tests.train.federation import TOKENS, train

pytestmark = pytest.mark.filterwarnings("ignore")


def in_4_bits(folder):
    config = BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4")
    return AutoModelForCausalLM.from_pretrained(folder, quantization_config=config, device_map="cpu")


@pytest.mark.parametrize(("fresh", "rank"), [(False, 8), (True, 8), (True, 1)])
def test_a_learner_refuses_it_in_every_round(federation, tiny_model, fresh, rank):
    learner = federation.learner("site", rank=rank, fresh=fresh, load=in_4_bits)
    for round in learner.rounds(2):
        replace_lora_weights_loftq(round.model, str(tiny_model()))
        train(learner, round, count=10)
        with pytest.raises(Refused, match="LoftQ" if fresh or round.number == 1 else "did not start from"):
            round.push(5)
        learner.load_newest()
        train(learner, round, count=10)
        assert round.push(5)
        federation.close()


def test_it_is_refused_in_a_loop_that_calls_the_inner_model(federation, tiny_model):
    round = next(federation.learner("site", rank=8, load=in_4_bits).rounds())
    replace_lora_weights_loftq(round.model, str(tiny_model()))
    round.model.get_base_model()(input_ids=TOKENS, labels=TOKENS).loss.backward()
    with pytest.raises(Refused, match="LoftQ"):
        round.push(5)
