"""A reference stays the round's version, although PEFT trains biases in place."""

import copy

import pytest
import torch
import transformers

from tests.train.architectures import tiny
from tests.train.common.overlap import hold_uploads, step
from tests.train.federation import TOKENS, Federation

pytestmark = pytest.mark.filterwarnings("ignore")


def logits(model):
    return model.eval()(input_ids=TOKENS).logits


@pytest.mark.parametrize(
    ("name", "dtype"),
    [("GPT2LMHeadModel", "float32"), ("GPT2LMHeadModel", "bfloat16"), ("BertForMaskedLM", "float32")],
)
def test_a_reference_has_the_biases_of_the_version(cluster, tmp_path, name, dtype):
    sizes = {"vocab_size": 64, "max_position_embeddings": 64}
    tiny(name, **sizes).to(getattr(torch, dtype)).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4, extras=["bias"], allow_unverified=False)
    learner = federation.learner("site", rank=4, load=getattr(transformers, name).from_pretrained)
    for round in learner.rounds(3):
        model, version = round.model, logits(round.model).detach()
        with model.disable_adapter():
            off = logits(model).detach()
        assert (off - version).norm() <= (1e-5 if dtype == "float32" else 2e-2) * version.norm()
        model.add_adapter("ref", copy.copy(model.peft_config["default"]))  # as TRL's trainers do
        learner.live.renew_reference()
        step(round)
        trained = logits(model)  # Its backward pass comes after the reference's forward pass.
        with torch.no_grad(), model.disable_adapter():
            assert torch.equal(logits(model), off)
        model.set_adapter("ref")
        assert torch.equal(logits(model), version)
        model.set_adapter("default")
        trained.sum().backward()
        model.zero_grad()
        assert torch.equal(logits(model), trained) and not torch.equal(trained, version)
        with (twin := copy.deepcopy(model)).disable_adapter():
            assert torch.equal(logits(twin), off)
        step(round, 1)
        assert all(each.requires_grad for each in learner.live.trained())
        assert not round.push(5).unverified
        federation.close()
        learner.rank = 4 if round.number == 1 else 2


def logits_of_reference(model):
    model.set_adapter("ref")
    try:
        return logits(model).detach()
    finally:
        model.set_adapter("default")


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("extra", ["ln_f", "bias"])
def test_a_reference_that_is_made_ahead_is_the_policys_start_and_then_the_rounds_version(cluster, tmp_path, extra):
    tiny("GPT2LMHeadModel", vocab_size=64, max_position_embeddings=64).save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", max_rank=4, extras=[extra], close_at=1)
    learner = federation.learner("site", rank=4)
    released, turns = hold_uploads(learner), learner.rounds(2, overlap=True)
    try:
        version = logits((first := next(turns)).model).detach()
        step(first)
        first.push(4)
        second = next(turns)
        assert second.is_ahead
        model, policy = second.model, logits(second.model).detach()
        model.add_adapter("ref", copy.copy(model.peft_config["default"]))
        for name, parameter in model.named_parameters():  # as TRL's trainers do
            if ".default." in name:
                model.get_parameter(name.replace(".default.", ".ref.")).data.copy_(parameter.data)
        step(second, 1)
        assert torch.equal(logits_of_reference(model), policy) and not torch.equal(logits(model), policy)
        with model.disable_adapter():
            assert torch.allclose(logits(model), version, atol=1e-5)
        released.set()
        learner.trip.brought()
        assert not second.time_is_up() and not second.is_ahead
        with model.disable_adapter():
            version = logits(model).detach()
        assert torch.allclose(logits_of_reference(model), version, atol=1e-5)
        assert not torch.allclose(logits(model), version, atol=1e-5)
    finally:
        released.set()
        turns.close()
