"""A site under torchrun whose loop goes by `seconds_left` alone. Its argument is a folder."""

import os
import sys
import time

import torch

from exactmerge import Site
from exactmerge.train import Learner

learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], sys.argv[1]), rank=2)
tokens, steps, limit = torch.arange(2, 40)[None], 0, time.monotonic() + 120
for round in learner.rounds(1):
    optimizer = torch.optim.SGD(round.model.parameters(), 1e-3)
    while round.seconds_left > 0:
        assert time.monotonic() < limit
        optimizer.zero_grad()
        round.model(input_ids=tokens, labels=tokens).loss.backward()
        torch.distributed.barrier()  # as the averaging of gradients is
        optimizer.step()
        if (steps := steps + 1) == 3 and learner.group.leads:
            print(round.seconds_left, flush=True)  # One process may read it alone.
    assert round.push(steps)
