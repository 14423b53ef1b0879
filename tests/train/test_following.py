"""Which optimizers a switch of weights may leave in place."""

import torch

from exactmerge.train.model import moments


def test_an_optimizer_of_copies_is_not_taken_for_the_plain_one_before_it():
    moments.follow_optimizers()
    parameters = [torch.nn.Parameter(torch.ones(2))]
    plain, of_copies = torch.optim.SGD(parameters), torch.optim.SGD([parameters[0].detach().clone()])
    for optimizer in (plain, of_copies, plain, plain, of_copies):
        moments.forget(parameters)
        optimizer.step()
        assert moments.can_follow(parameters) == (optimizer is plain)
