"""What test_overlap.py shares with other tests."""

import threading

import torch

from tests.train.common.device import updates

NORM = "model.norm"


def step(round, seed=0, count=2):
    optimizer = torch.optim.AdamW(round.model.parameters(), 1e-3, weight_decay=0)
    for tokens in torch.randint(2, 60, (count, 2, 16), generator=torch.Generator().manual_seed(seed)):
        round.model.train()(input_ids=tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()


def held(learner):
    """What an upload would carry, as dense float64 tensors by module."""
    norm = learner.model.get_base_model().get_submodule(NORM).weight
    return updates(learner) | ({NORM: norm.detach().double()} if norm.requires_grad else {})


def push_for(learner, examples=5):
    step(round := next(learner.rounds()), seed=100 + round.number)
    assert round.push(examples)


def hold_uploads(learner):
    released, push = threading.Event(), learner.site.push_factors

    def held_back(*arguments, **options):
        assert released.wait(120)
        return push(*arguments, **options)

    learner.site.push_factors = held_back
    return released
