"""Which optimizers a switch of weights may leave in place."""

import torch

from exactmerge.train import moments


def test_an_optimizer_of_copies_is_not_taken_for_the_plain_one_before_it():
    moments.follow_optimizers()
    parameters = [torch.nn.Parameter(torch.ones(2)) for _ in range(2)]
    for parameter in parameters:
        torch.optim.SGD([parameter]).step()
    assert moments.can_follow(parameters)
    torch.optim.SGD([torch.cat(parameters).detach()]).step()
    assert not moments.can_follow(parameters)
