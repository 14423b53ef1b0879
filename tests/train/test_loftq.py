"""LoftQ starts an adapter from what quantizing lost, which the merged model never lost."""

import io
from functools import partial

import pytest
import torch
from peft import replace_lora_weights_loftq
from transformers import AutoModelForCausalLM, BitsAndBytesConfig

from exactmerge import Refused
from tests.train.federation import TOKENS, train

pytestmark = pytest.mark.filterwarnings("ignore")

TWO = ("1.mlp.up_proj", "1.mlp.down_proj")
NO_STEP = "something other than a step"


def in_4_bits(folder):
    config = BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4")
    return AutoModelForCausalLM.from_pretrained(folder, quantization_config=config, device_map="cpu")


@pytest.mark.parametrize(("fresh", "rank"), [(False, 8), (True, 8), (True, 1)])
def test_a_learner_refuses_it_in_every_round(federation, tiny_model, fresh, rank):
    learner = federation.learner("site", rank=rank, fresh=fresh, load=in_4_bits)
    for round in learner.rounds(2):
        replace_lora_weights_loftq(round.model, str(tiny_model()))
        with pytest.raises(Refused, match="LoftQ" if fresh or round.number == 1 else "not the pulled ones"):
            train(learner, round, count=10)
        with pytest.raises(Refused):
            round.push(5)
        learner.load_newest()
        train(learner, round, count=10)
        assert round.push(5)
        federation.close()


def test_it_is_refused_in_a_loop_that_calls_the_inner_model(federation, tiny_model):
    round = next(federation.learner("site", rank=8, load=in_4_bits).rounds())
    replace_lora_weights_loftq(round.model, str(tiny_model()))
    round.model.get_base_model()(input_ids=TOKENS, labels=TOKENS).loss.backward()
    with pytest.raises(Refused, match=NO_STEP):
        round.push(5)


@pytest.mark.parametrize("backward", [False, True])
def test_it_is_refused_after_the_model_was_tried_out(federation, tiny_model, backward):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    loss = round.model(input_ids=TOKENS, labels=TOKENS).loss
    if backward:
        loss.backward()
        round.model.zero_grad()
    replace_lora_weights_loftq(round.model, str(tiny_model()))
    with pytest.raises(Refused, match="LoftQ"):
        train(learner, round)


def keeps(layers, model, name):
    model(input_ids=TOKENS)  # as PEFT's notebook does, with gradients on
    return name.endswith(layers)


@pytest.mark.parametrize("layers", [TWO, TWO[:1]], ids=len)
def test_a_learner_refuses_it_where_a_callback_kept_few_layers(federation, tiny_model, layers):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, layers))
    with pytest.raises(Refused, match="LoftQ"):
        train(learner, round)


@pytest.mark.parametrize(("layers", "later_steps"), [(("_proj",), 3), (TWO[:1], 3), (("_proj",), 0)])
def test_a_learner_refuses_it_after_some_steps(federation, tiny_model, layers, later_steps):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    train(learner, round, count=2)
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, layers))
    if later_steps:
        train(learner, round, count=later_steps)
    with pytest.raises(Refused, match=NO_STEP):
        round.push(5)


def test_new_memory_alone_is_not_taken_for_it(federation, tiny_model):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    train(learner, round, count=2)
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, ()))
    optimizer = torch.optim.SGD(learner.live.trained(), 1.0)
    for _ in range(4):
        round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        optimizer.step()
        for factor in learner.live.trained():
            factor.data, factor.grad = factor.data.clone(), None
    round.model.bfloat16()
    assert round.push(5)


@pytest.mark.parametrize("options", [{}, {"load": in_4_bits}], ids=["plain", "4 bits"])
def test_the_watch_for_it_lets_the_model_be_pickled(federation, options):
    learner = federation.learner("site", rank=8, **options)
    round = next(learner.rounds())
    torch.save(round.model, saved := io.BytesIO())
    copy = torch.load(io.BytesIO(saved.getvalue()), weights_only=False)
    assert copy(input_ids=TOKENS, labels=TOKENS).loss.isfinite()
    train(learner, round)
    assert round.push(5)
