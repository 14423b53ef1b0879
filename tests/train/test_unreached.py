"""An optimizer can move a matrix that no record has reached. That is no cover for the site that does train it."""

import functools

import pytest
import torch

from tests.train.common.experts import federate
from tests.train.federation import TOKENS

pytestmark = pytest.mark.filterwarnings("ignore")
NAMES = ("a", "b", "rare")
OPTIMIZERS = {
    "AdamW": torch.optim.AdamW,
    "Nesterov": functools.partial(torch.optim.SGD, momentum=0.9, nesterov=True, foreach=True),
    "Adam with L2": functools.partial(torch.optim.Adam, weight_decay=0.01),
    "the script's own": type("Own", (torch.optim.AdamW,), {}),
}


def give_gradients(learner, but_the_first_expert):
    for b, a, experts in learner.live.factors().values():
        b.grad, a.grad = torch.randn_like(b), torch.randn_like(a)
        if but_the_first_expert and experts > 1:
            b.grad[:, ::experts], a.grad[: learner.rank] = 0, 0


@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_a_kept_optimizer_is_no_cover_for_the_one_site_that_trains_an_expert(cluster, tmp_path, kind):
    federation = federate(cluster, tmp_path, min_sites=3)
    learners, optimizers = {name: federation.learner(name, rank=2) for name in NAMES}, {}
    for number in (1, 2):
        for name, learner in learners.items():
            round = next(learner.rounds())
            optimizer = optimizers.setdefault(name, OPTIMIZERS[kind](learner.live.trained(), 1e-3))
            for _ in range(2):
                give_gradients(learner, number == 2 and name != "rare")
                optimizer.step()
            assert not round.push(1).unverified
        if number == 1:
            federation.close()
    found = federation.admin.model_status(federation.model).obstacles
    assert [(each.code, each.sites) for each in found] == [("exposed_update", ("rare",))]


def test_a_matrix_keeps_its_momentum_from_its_first_gradient_on(federation):
    round = next((learner := federation.learner("site", rank=2)).rounds())
    optimizer, moved = torch.optim.AdamW(parameters := learner.live.trained(), 1e-3), []
    for gradient in (0, 1, 0):
        before = parameters[1].clone()
        for parameter in parameters:
            parameter.grad = torch.full_like(parameter, gradient)
        optimizer.step()
        moved.append(not before.equal(parameters[1]))
    assert moved == [False, True, True] and not round.push(1).unverified


def test_the_history_of_lbfgs_does_not_move_a_matrix_that_has_no_grad_at_all(federation):
    def closure(without=()):
        optimizer.zero_grad()
        (loss := round.model(TOKENS, labels=TOKENS).loss).backward()
        for each in without:
            each.grad = None
        return loss

    round = next((learner := federation.learner("site", rank=2)).rounds())
    (optimizer := torch.optim.LBFGS(learner.live.trained(), 0.1, max_iter=3)).step(closure)
    round.push(1)
    federation.close()
    round = next(learner.rounds())
    (b, a, _), (other, _, _), *_ = learner.live.factors().values()
    before = b.clone(), other.clone()
    optimizer.step(lambda: closure((b, a)))
    assert b.equal(before[0]) and not other.equal(before[1])


class Noisy(torch.optim.SGD):
    def step(self, closure=None):
        for parameter in self.param_groups[0]["params"]:
            parameter.grad = torch.zeros_like(parameter)
            parameter.data += 1e-3 * torch.randn_like(parameter)


@pytest.mark.parametrize("kind", [torch.optim.AdamW, Noisy])
def test_neither_a_closures_step_nor_an_unknown_optimizers_noise_is_undone(federation, kind):
    round = next((learner := federation.learner("site", rank=2)).rounds())
    kind(learner.live.trained(), 1e-3).step(lambda: round.model(input_ids=TOKENS, labels=TOKENS).loss.backward())
    assert all(b.any() for b, _, _ in learner.live.factors().values())


@pytest.mark.parametrize("steps_before", [0, 1])
@pytest.mark.parametrize("when", ["pre", "post"])
def test_noise_from_an_optimizers_own_hook_stays(federation, when, steps_before):
    def add_noise(*_):
        for each in parameters:
            (each.grad if when == "pre" else each.data).add_(1e-3 * torch.randn_like(each))

    next((learner := federation.learner("site", rank=2)).rounds())
    optimizer = torch.optim.AdamW(parameters := learner.live.trained(), 1e-3)
    for parameter in parameters:
        parameter.grad = torch.zeros_like(parameter)
    for _ in range(steps_before):
        optimizer.step()
    before = [each.clone() for each in parameters]
    getattr(optimizer, f"register_step_{when}_hook")(add_noise)
    optimizer.step()
    assert not any(map(torch.equal, before, parameters))


def test_a_compiled_step_holds_a_matrix_until_its_first_gradient(federation):
    next((learner := federation.learner("site", rank=2)).rounds())
    optimizer, moved = torch.optim.SGD(parameters := learner.live.trained()[:2], 1e-3, weight_decay=1.0), []
    step = torch.compile(lambda: optimizer.step(), backend="eager")
    for gradient in (0, 0, 1, 0):
        before = parameters[1].clone()
        for parameter in parameters:
            parameter.grad = torch.full_like(parameter, gradient)
        step()
        moved.append(not before.equal(parameters[1]))
    assert moved == [False, False, True, True]
