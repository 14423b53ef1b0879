"""Passes that a Learner could miss: those without its hooks, and compiled ones."""

import contextlib
import copy

import pytest
import torch

from exactmerge import Refused
from tests.train.architectures import TOKENS


def trained(model):
    return [each for each in model.parameters() if each.requires_grad]


def compiled(model, backend="aot_eager"):
    torch.compiler.reset()
    return torch.compile(model, backend=backend)


def loss_of(model, tokens=TOKENS):
    return model(input_ids=tokens, labels=tokens, use_cache=False).loss


@contextlib.contextmanager
def without_hooks(model):
    kept = [(each._forward_hooks, dict(each._forward_hooks)) for each in model.modules()]
    for table, _ in kept:
        table.clear()
    try:
        yield
    finally:
        for table, hooks in kept:
            table.update(hooks)


PASSES = {
    "plain": loss_of,
    "of the body": lambda model: loss_of(model.get_base_model()),
    "compiled": lambda model: loss_of(compiled(model, "eager")),
}


@pytest.mark.parametrize(("way", "in_a_closure"), [*((way, False) for way in PASSES), ("plain", True)])
def test_a_step_is_stopped_if_its_pass_lacked_the_hooks(federation, way, in_a_closure):
    round = next(rounds := (learner := federation.learner("site", rank=2)).rounds(overlap=False))
    # A rate of its own. Another test's model that still lives would prove the same values, and change the refusal.
    optimizer = torch.optim.SGD(trained(round.model), 7.3e-3 + 1e-4 * in_a_closure)

    def backward():
        with without_hooks(round.model):
            PASSES[way](round.model).backward()

    with pytest.raises(Refused, match="has been removed"):
        optimizer.step(backward if in_a_closure else backward())
    with pytest.raises(Refused, match="has been removed" if in_a_closure else "has not changed"):
        round.push(1)
    learner.load_newest()
    with without_hooks(round.model):
        pass
    loss_of(round.model).backward()
    optimizer.step()
    assert not learner.newest_round.push(1).unverified
    rounds.close()


@pytest.mark.parametrize("way", [*PASSES, "generating"])
def test_a_pass_without_the_hooks_gives_no_score(federation, way):
    def evaluate(model):
        with without_hooks(model):
            found = PASSES[way](model) if way in PASSES else model.generate(input_ids=TOKENS, max_new_tokens=1).max()
        return {"figure": found.item()}

    with pytest.raises(Refused, match=r"version's score.*has been removed"):
        next(federation.learner("site", rank=2, evaluate=evaluate).rounds())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the Learner's own model is looked at")
def test_a_copy_without_the_hooks_gives_no_score(federation):
    def evaluate(model):
        with without_hooks(twin := copy.deepcopy(model)):
            return {"figure": loss_of(twin).item()}

    with pytest.raises(Refused, match="has been removed"):
        next(federation.learner("site", rank=2, evaluate=evaluate).rounds())


def test_a_compiled_loss_is_sent_however_the_gradients_are_taken(federation):
    learner = federation.learner("site", rank=2)
    for round in learner.rounds(1, overlap=False):
        model, parameters = compiled(round.model), trained(round.model)
        losses = [loss_of(model, TOKENS + 9 * number) for number in range(4)]
        losses[0].backward(inputs=parameters)
        torch.autograd.grad(losses[1], parameters)
        losses[2].backward()
        loss_of(torch.compile(copy.deepcopy(round.model), backend="aot_eager")).backward()
        torch.optim.SGD(parameters, 1e-2).step()
        round.push(1)
        assert learner.site.latest().metrics.get("loss") == pytest.approx(sum(losses[:3]).item() / 3)
