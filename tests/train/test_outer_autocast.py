"""A script may run its whole loop under autocast, which must round nothing that a Learner works out for itself."""

import torch

from exactmerge.train.model import moments, tail


def under_autocast_and_not(action):
    found = []
    for is_on in (False, True):
        torch.manual_seed(0)
        with torch.autocast("cpu", torch.bfloat16, enabled=is_on):
            found.append(action())
    return found


def test_a_switch_turns_the_moments_in_float32():
    def turned():
        moments.follow_optimizers()
        b, a = (torch.nn.Parameter(torch.randn(shape)) for shape in ((8, 4), (4, 8)))
        b.grad, a.grad = torch.randn_like(b), torch.randn_like(a)
        (optimizer := torch.optim.AdamW([b, a])).step()
        with moments.turning([(b, a, 1)]):
            a.data.normal_()
        return optimizer.state[a]["exp_avg"]

    assert torch.equal(*under_autocast_and_not(turned))


def test_a_tail_is_folded_in_float32():
    def folded():
        tail.install(layer := torch.nn.Linear(8, 8), "linear")
        tail.put(layer, torch.randn(8, 2), torch.randn(2, 8))
        tail._fold_layer(layer)
        return layer.weight

    assert torch.equal(*under_autocast_and_not(folded))
