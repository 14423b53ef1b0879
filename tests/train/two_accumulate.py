"""A site under torchrun that reads `seconds_left` before each batch of a step. Its argument is a folder."""

import math
import os
import sys

import torch

from exactmerge import Site
from exactmerge.train import Learner

learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], sys.argv[1]), rank=2)
tokens, answers = torch.arange(2, 40)[None], []
for round in learner.rounds(1):
    optimizer = torch.optim.SGD(round.model.parameters(), 1e-3)
    for batch in range(1, 13):
        answers.append(round.seconds_left)
        round.model(input_ids=tokens, labels=tokens).loss.backward()
        if batch % 4 == 0:
            optimizer.step()
            optimizer.zero_grad()
    first, second = learner.group.each("answers", lambda: answers)
    assert first == second, (first, second)  # Or one could stop, and the other wait for its gradients.
    assert 0 < first[-1] < first[0] < math.inf, first
    # A loop that takes no step still sees the time pass.
    assert len({round.seconds_left for _ in range(300)}) > 1
    assert round.push(12)
