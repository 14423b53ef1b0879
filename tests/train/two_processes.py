"""A site that uses Trainer, under torchrun or accelerate. Its arguments are a folder and a count of rounds."""

import os
import sys
import traceback

import torch
from transformers import Trainer, TrainingArguments

from exactmerge import Site
from exactmerge.train import Learner
from exactmerge.train.model import incoming
from exactmerge.train.model.frozen import fingerprint

folder = sys.argv[1]
learner = Learner(Site(os.environ["EXACTMERGE_URL"], os.environ["EXACTMERGE_TOKEN"], folder), rank=4)
learner.own_code = "__main__:note"
data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 66).view(8, 8)]
depths, tokens_seen = {}, {}


def note(_, inputs):
    if torch.is_grad_enabled():
        depths[round.number] = len(traceback.extract_stack())
        tokens_seen.setdefault(round.number, []).extend(inputs[0][:, 0].tolist())


learner.model.get_input_embeddings().register_forward_pre_hook(note)
for round in learner.rounds(int(sys.argv[2])):
    options = {"per_device_train_batch_size": 2, "learning_rate": 1e-2, "use_cpu": True, "save_strategy": "no"}
    arguments = TrainingArguments(f"{folder}/out", bf16=True, **options)
    trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
    if round.number > 1:
        trainer.evaluate(data)
    trainer.train()
    assert round.push(len(data)).round == round.number
    for position in (0, 1):  # The other process saves last, over the first one's files.
        if position == learner.group.position:
            round.model.save_pretrained(f"{folder}/saved")
        torch.distributed.barrier()
assert depths[round.number] == depths[2]
assert tokens_seen[round.number] != tokens_seen[2]
learner.site.wait()
incoming.memory_bytes = lambda: 0  # So that the other process reads from the first one's file.
incoming.prepare(learner.site, learner.live, learner.group, learner.start, learner.loaded).switch()
switched = fingerprint(learner.model.parameters())
learner.loaded = None
learner.load_newest()
assert fingerprint(learner.model.parameters()) == switched
with torch.no_grad():  # The inner model is outside the Trainer's autocast.
    body = learner.model.eval().get_base_model()
    torch.save(body(input_ids=torch.arange(2, 40)[None]).logits, f"{folder}/{os.environ['RANK']}.pt")
