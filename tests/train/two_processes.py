"""A site that uses Trainer, under torchrun or accelerate. Its arguments are a folder and a count of rounds."""

import os
import sys

import torch
from transformers import Trainer, TrainingArguments

from exactmerge import Site
from exactmerge.train import Learner

folder = sys.argv[1]
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], folder), rank=4)
data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 66).view(8, 8)]
for round in learner.rounds(int(sys.argv[2])):
    options = {"per_device_train_batch_size": 2, "learning_rate": 1e-2, "use_cpu": True, "save_strategy": "no"}
    arguments = TrainingArguments(f"{folder}/out", **options)
    Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()]).train()
    assert round.push(len(data)).round == round.number
learner.site.wait()
learner.load_newest()
with torch.no_grad():
    torch.save(learner.model.eval()(input_ids=torch.arange(2, 40)[None]).logits, f"{folder}/{os.environ['RANK']}.pt")
