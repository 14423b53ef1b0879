"""A site that ends while its upload is on its way, and its rounds are still open. Its argument is a folder."""

import os
import sys

import torch

from exactmerge import Site
from exactmerge.train import Learner
from exactmerge.train import round as rounds

rounds.gains_by_training_on = lambda *_: True
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], sys.argv[1]), rank=2)
tokens, turns = torch.arange(2, 40)[None], learner.rounds(overlap=True)
for round in turns:
    round.model(input_ids=tokens, labels=tokens).loss.backward()
    torch.optim.AdamW(round.model.parameters(), 1e-3).step()
    assert round.push(5) is None
    sys.exit(7)
