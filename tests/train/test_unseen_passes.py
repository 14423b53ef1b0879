"""Passes of a Learner's model that its hooks do not see."""

import contextlib

import pytest
import torch

from exactmerge import Refused
from tests.train.architectures import TOKENS


def trained(model):
    return [each for each in model.parameters() if each.requires_grad]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hooks are looked for only at a step")
def test_a_step_is_not_verified_if_its_pass_lacked_the_hooks(federation):
    for round in federation.learner("site", rank=2).rounds(1, overlap=False):
        kept = [(each._forward_hooks, dict(each._forward_hooks)) for each in round.model.modules()]
        with contextlib.suppress(Refused):
            for table, _ in kept:
                table.clear()
            round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
            for table, hooks in kept:
                table.update(hooks)
            torch.optim.SGD(trained(round.model), 1e-2).step()
            assert round.push(1).unverified


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="autograd leaves out the tally, which is not named")
def test_a_compiled_loss_is_sent_if_the_backward_pass_names_its_inputs(federation):
    learner = federation.learner("site", rank=2)
    for round in learner.rounds(1, overlap=False):
        torch.compiler.reset()
        loss = torch.compile(round.model, backend="aot_eager")(input_ids=TOKENS, labels=TOKENS, use_cache=False).loss
        loss.backward(inputs=trained(round.model))
        torch.optim.SGD(trained(round.model), 1e-2).step()
        round.push(1)
        assert learner.site.latest().metrics.get("loss") == pytest.approx(loss.item())
