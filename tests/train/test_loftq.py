"""LoftQ starts an adapter from what quantizing lost, which the merged model never lost."""

import io
from functools import partial

import pytest
import torch
from peft import LoraConfig, get_peft_model, replace_lora_weights_loftq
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


@pytest.mark.parametrize("options", [{}, {"load": in_4_bits}], ids=["plain", "4 bits"])
def test_the_watch_for_it_lets_the_model_be_pickled(federation, options):
    learner = federation.learner("site", rank=8, **options)
    round = next(learner.rounds())
    torch.save(round.model, saved := io.BytesIO())
    copy = torch.load(io.BytesIO(saved.getvalue()), weights_only=False)
    assert copy(input_ids=TOKENS, labels=TOKENS).loss.isfinite()
    train(learner, round)
    assert round.push(5)
