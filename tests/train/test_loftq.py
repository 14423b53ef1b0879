"""LoftQ starts an adapter from what quantizing lost, which the merged model never lost."""

import dataclasses
import io
import weakref
from functools import partial

import pytest
import torch
from peft import LoraConfig, PeftModel, get_peft_model, replace_lora_weights_loftq
from transformers import AutoModelForCausalLM, BitsAndBytesConfig

from exactmerge import Refused, Site
from tests.train.federation import TOKENS, train

pytestmark = pytest.mark.filterwarnings("ignore")

TWO = ("1.mlp.up_proj", "1.mlp.down_proj")
OUTVOTED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two matrices must show the start")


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


@pytest.mark.parametrize("backward", [False, True])
def test_it_is_refused_after_the_model_was_tried_out(federation, tiny_model, backward):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    loss = round.model(input_ids=TOKENS, labels=TOKENS).loss
    if backward:
        loss.backward()
        round.model.zero_grad()
    replace_lora_weights_loftq(round.model, str(tiny_model()))
    train(learner, round)
    with pytest.raises(Refused, match="LoftQ"):
        round.push(5)


def keeps(layers, model, name):
    model(input_ids=TOKENS)  # as PEFT's notebook does, with gradients on
    return name.endswith(layers)


@pytest.mark.parametrize("layers", [TWO, TWO[:1]], ids=len)
def test_a_learner_refuses_it_where_a_callback_kept_few_layers(federation, tiny_model, layers):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, layers))
    train(learner, round)
    with pytest.raises(Refused, match="LoftQ"):
        round.push(5)


@pytest.mark.parametrize(("layers", "later_steps"), [(("_proj",), 3), (TWO[:1], 3), (("_proj",), 0)])
def test_a_learner_refuses_it_after_some_steps(federation, tiny_model, layers, later_steps):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    train(learner, round, count=2)
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, layers))
    if later_steps:
        train(learner, round, count=later_steps)
    with pytest.raises(Refused, match="LoftQ"):
        round.push(5)


def test_new_memory_alone_is_not_taken_for_it(federation, tiny_model):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    round = next(learner.rounds())
    train(learner, round, count=2)
    replace_lora_weights_loftq(round.model, str(tiny_model()), callback=partial(keeps, ()))
    for _ in range(4):
        round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        for factor in learner.live.trained():
            factor.data, factor.grad = factor.data - factor.grad, None
    round.model.bfloat16()
    assert round.push(5)


@pytest.mark.parametrize("layers", [TWO, pytest.param(TWO[:1], marks=OUTVOTED)], ids=len)
def test_a_folder_is_refused_where_a_callback_kept_few_layers(federation, tiny_model, tmp_path, layers):
    site = Site(federation.url, federation.token("site"), federation.folder / "site")
    model = get_peft_model(in_4_bits(site.pull(rank=0).base), LoraConfig(r=8, target_modules="all-linear"))
    replace_lora_weights_loftq(model.train(), str(tiny_model()), callback=partial(keeps, layers))
    model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.AdamW(model.parameters(), 1e-4).step()
    model.save_pretrained(tmp_path / "trained")
    with pytest.raises(Refused, match="LoftQ"):
        site.push(tmp_path / "trained", examples=5)


@pytest.mark.parametrize("borrowed", ["LoftQ", "PiSSA"])
def test_a_folder_is_refused_where_it_replaced_a_pulled_adapter_in_round_1(federation, tiny_model, tmp_path, borrowed):
    site = Site(federation.url, federation.token("site"), federation.folder / "site")
    start = site.pull(rank=8)

    def trained(model):
        model.train()(input_ids=TOKENS, labels=TOKENS).loss.backward()
        torch.optim.AdamW(model.parameters(), 1e-4).step()
        model.peft_config["default"].init_lora_weights = True
        model.save_pretrained(tmp_path / "trained")
        return tmp_path / "trained"

    if borrowed == "LoftQ":
        model = PeftModel.from_pretrained(in_4_bits(start.base), start.adapter, is_trainable=True)
        replace_lora_weights_loftq(model, str(tiny_model()))
    else:
        config = dataclasses.replace(LoraConfig.from_pretrained(start.adapter), init_lora_weights="pissa")
        model = get_peft_model(AutoModelForCausalLM.from_pretrained(start.base), config)
    with pytest.raises(Refused, match=borrowed):
        site.push(trained(model), examples=5)
    model = PeftModel.from_pretrained(in_4_bits(start.base), start.adapter, is_trainable=True)
    assert site.push(trained(model), examples=5).round == 1


def test_a_round_that_is_over_keeps_no_copy_of_the_adapter(federation):
    learner = federation.learner("site", rank=8, load=in_4_bits)
    for round in learner.rounds(1):
        train(learner, round)
        round.push(5)
        copy = weakref.ref(next(filter(None, round._beginning._records)).b)
    assert copy() is None


@pytest.mark.parametrize("options", [{}, {"load": in_4_bits}], ids=["plain", "4 bits"])
def test_the_watch_for_it_lets_the_model_be_pickled(federation, options):
    learner = federation.learner("site", rank=8, **options)
    round = next(learner.rounds())
    torch.save(round.model, saved := io.BytesIO())
    copy = torch.load(io.BytesIO(saved.getvalue()), weights_only=False)
    assert copy(input_ids=TOKENS, labels=TOKENS).loss.isfinite()
    train(learner, round)
    assert round.push(5)
