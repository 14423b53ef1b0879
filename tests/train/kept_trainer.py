"""A site under torchrun that keeps one Trainer, and evaluates in 16 bits after each push. Its argument is a folder."""

import os
import sys

import torch
from transformers import Trainer, TrainingArguments

from exactmerge import Refused, Site
from exactmerge.train import Learner

learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], sys.argv[1]), rank=4)
data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 66).view(8, 8)]
options = {"per_device_train_batch_size": 2, "use_cpu": True, "save_strategy": "no", "bf16_full_eval": True}
trainer, arguments = None, TrainingArguments(f"{sys.argv[1]}/out", **options)
for round in learner.rounds(2):
    trainer = trainer or Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
    trainer.optimizer = trainer.lr_scheduler = None
    trainer.train()
    try:
        round.push(len(data))
    except Refused as refusal:
        print(f"refused: {refusal}")
        break
    trainer.evaluate(data)
