"""A site under torchrun whose Trainer begins each round ahead of its version. Its argument is a folder."""

import os
import sys

import torch
from transformers import Trainer, TrainerCallback, TrainingArguments

from exactmerge import Site
from exactmerge.train import Learner
from exactmerge.train import round as rounds

rounds.gains_by_training_on = lambda *_: True  # That is a matter of timing.
folder = sys.argv[1]
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], folder), rank=2)
data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 66).view(8, 8)]
options = {"per_device_train_batch_size": 2, "learning_rate": 1e-2, "use_cpu": True, "save_strategy": "no"}


class SlowSecondStep(TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 1 and round.is_ahead:
            learner.trip.brought()


for round in learner.rounds(3, overlap=True):
    assert round.is_ahead == (round.number > 1)
    callbacks = [SlowSecondStep(), round.callback()]
    Trainer(round.model, TrainingArguments(f"{folder}/out", **options), train_dataset=data, callbacks=callbacks).train()
    assert not round.is_ahead
    round.push(len(data))
assert (round.receipt.round, bool(round.receipt.unverified)) == (3, False)
learner.site.wait()
with torch.no_grad():
    logits = learner.model.eval()(input_ids=torch.arange(2, 40)[None]).logits
    torch.save(logits, f"{folder}/{os.environ['RANK']}.pt")
