"""A site whose loop ends in the way that its second argument names. Its first is a folder."""

import os
import sys

import torch

from exactmerge import Site
from exactmerge.train import Learner
from exactmerge.train import round as rounds

rounds.gains_by_training_on = lambda *_: True  # That is a matter of timing.
folder, way = sys.argv[1:]
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], folder), rank=2)
notes, tokens = open(f"{folder}/notes.txt", "w"), torch.arange(2, 40)[None]  # noqa: SIM115
held = learner.rounds(overlap=True) if way == "holds" else None
for round in held or learner.rounds(overlap=True):
    if way == "crashes":
        raise KeyError("a setting")
    round.model(input_ids=tokens, labels=tokens).loss.backward()
    torch.optim.AdamW(round.model.parameters(), 1e-3).step()
    assert round.push(5) is None
    break
notes.write("still in the buffer")
