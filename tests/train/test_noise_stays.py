"""However a loop adds noise, holding matrices still neither undoes it nor shows which of them a record has reached."""

import contextlib

import pytest
import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from exactmerge.formats.proof import Verdict
from exactmerge.verify.trainer.examining import Examination

pytestmark = pytest.mark.filterwarnings("ignore")
HOOKS = {
    "pre": lambda optimizer, hook: optimizer.register_step_pre_hook(hook),
    "post": lambda optimizer, hook: optimizer.register_step_post_hook(hook),
    "global pre": lambda _, hook: register_optimizer_step_pre_hook(hook),
    "global post": lambda _, hook: register_optimizer_step_post_hook(hook),
}


def steps_as_a_copy_does(learner, when, where):
    """Records reach only the first tensor."""
    parameters = learner.live.trained()
    copies = [each.detach().clone().requires_grad_() for each in parameters]
    for each in (parameters, copies):
        noisy_steps(each, when, where)
    return all(map(torch.equal, parameters, copies))


def noisy_steps(parameters, when, where):
    def add_noise(*_):
        for each in parameters:
            getattr(each, where).add_(1e-3 * torch.randn(each.shape, generator=generator))

    class Subclass(torch.optim.AdamW):
        def _init_group(self, *arguments):
            add_noise()
            return super()._init_group(*arguments)

    generator = torch.Generator().manual_seed(0)
    optimizer = (Subclass if when == "subclass" else torch.optim.AdamW)(parameters, 1e-3)
    with HOOKS[when](optimizer, add_noise) if when in HOOKS else contextlib.nullcontext():
        for _ in range(2):
            for each in parameters:
                each.grad = torch.full_like(each, each is parameters[0])
            optimizer.step(add_noise if when == "closure" else None)
            if when == "after":
                add_noise()
    if when == "at the end":
        add_noise()


def test_a_step_that_other_code_joins_is_left_alone(federation):
    next((learner := federation.learner("site", rank=2)).rounds())
    ways = [(when, where) for when in (*HOOKS, "subclass", "closure") for where in ("grad", "data")]
    for way in ways:
        next(learner.rounds())
        assert steps_as_a_copy_does(learner, *way), way


def passes_of(learner, when, metrics):
    """Whether each was left alone, and whether it was sent."""
    return [
        (steps_as_a_copy_does(learner, when, "data"), bool(round.push(1, metrics, assume_start=True)))
        for round in learner.rounds(1)
    ]


@pytest.mark.parametrize("when", ["after", "at the end"])
@pytest.mark.parametrize("metrics", [{"epsilon": 8.0}, {}], ids=str)
def test_a_round_that_turns_out_private_begins_again_with_nothing_held_still(federation, when, metrics):
    assert passes_of(federation.learner("site", rank=2), when, metrics) == [(False, False), (True, True)]


def test_a_round_without_noise_is_held_still_and_sent(federation):
    assert passes_of(federation.learner("site", rank=2), "never", {}) == [(False, True)]


@pytest.mark.parametrize(
    ("when", "passes"), [("after", [(False, False), (True, True)]), ("never", [(False, True)])], ids=["noise", "none"]
)
def test_noise_between_steps_is_noticed_in_a_run_that_had_no_proof_before(federation, monkeypatch, when, passes):
    monkeypatch.setattr(Examination, "_of_casts", lambda _: [Verdict("unverified", "for another reason")])
    learner = federation.learner("site", rank=3)  # This process has a proof of what the same steps give at rank 2.
    assert passes_of(learner, when, {}) == passes
