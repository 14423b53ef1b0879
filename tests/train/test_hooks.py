"""The package's own hooks on a Learner's model: none is lost unseen, and the loss is the one that is trained."""

import pytest
import torch

from exactmerge import Refused
from exactmerge.train.model import hooks
from exactmerge.train.model.loading import language_loader
from tests.train.architectures import TOKENS
from tests.train.federation import Federation, gap, train


def step(model, loss_of=lambda output: output.loss, tokens=TOKENS):
    loss = loss_of(model(input_ids=tokens, labels=tokens, use_cache=False))
    loss.backward()
    (optimizer := torch.optim.SGD([each for each in model.parameters() if each.requires_grad], 1e-2)).step()
    optimizer.zero_grad()
    return loss.item()


def tables(model):
    return [table for each in model.modules() for table in (each._forward_pre_hooks, each._forward_hooks)]


def test_no_step_is_taken_without_any_one_of_the_hooks_and_a_load_puts_it_back(cluster, tmp_path, tiny_model):
    federation = Federation(cluster, tmp_path, tiny_model(dtype="bfloat16"), ["q_proj"], extras=["model.norm"])
    learner = federation.learner("site", rank=2, load=language_loader("cpu", "bfloat16", None))
    model = next(rounds := learner.rounds(overlap=False)).model
    ours = [(table, hook) for table in tables(model) for hook in table.values() if "exactmerge" in hook.__module__]
    assert len(ours) == sum(len(hooks.listed(each)) for each in model.modules())
    kinds = {getattr(hook, "__name__", type(hook).__name__): (table, hook) for table, hook in ours}
    assert kinds.keys() == {"_add", "_hide", "_show", "Precision", "keep_averaging", "_Tap"}
    for table, hook in kinds.values():
        del table[next(key for key, each in table.items() if each is hook)]
        with pytest.raises(Refused, match="has been removed"):
            step(model)
        learner.load_newest()
        assert hook in table.values()
        step(model)
    assert not learner.newest_round.push(1).unverified
    rounds.close()


def test_hooks_that_are_cleared_after_the_last_step_cost_nothing(federation):
    large = federation.learner("large", rank=8)
    for round in large.rounds(1):
        train(large, round)
        round.push(1)
    federation.close()
    for round in federation.learner("small", rank=2).rounds(2, overlap=False):
        assert gap(round.model, federation.merged()) < 1e-4
        step(round.model)
        for table in tables(round.model):
            table.clear()
        assert not round.push(1).unverified
        federation.close()


@pytest.mark.parametrize("compiled", ["nothing", "the model", "its caller"])
@torch._dynamo.config.patch(error_on_recompile=True)
def test_the_loss_that_is_sent_is_the_mean_of_those_that_were_trained_on(federation, compiled):
    plain = (learner := federation.learner("site", rank=2)).model
    model = (lambda **inputs: plain(**inputs)) if compiled == "its caller" else plain
    if compiled != "nothing":
        torch.compiler.reset()
        model = torch.compile(model, fullgraph=True, backend="aot_eager")
    model.parameters = plain.parameters
    for round, count in zip(learner.rounds(3, overlap=False), (10, 0, 2), strict=True):
        step(model, lambda output: output.logits.square().mean())
        losses = [step(model, tokens=TOKENS + number) for number in range(count)]
        round.push(1)
        assert learner.site.latest().metrics.get("loss") == (pytest.approx(sum(losses) / count) if count else None)
        federation.close()
