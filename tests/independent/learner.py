"""A Learner that trains on, and moves a row of its own with each step. An export then shows which steps it holds.

python -m tests.independent.learner FOLDER FIRST_ROW
"""

import json
import os
import random
import sys
import time
from pathlib import Path

import torch

import exactmerge.train.round
from exactmerge import Site
from exactmerge.train import Learner
from tests.independent.overlap import ROWS_A_SITE, STEP_NORM

TOKENS = torch.arange(2, 6)[None]
STEP_S = 0.25


def move_row(round, optimizer, row):
    round.model.train()(input_ids=TOKENS, labels=TOKENS).loss.backward()
    optimizer.zero_grad(set_to_none=False)
    (layer,) = (each for each in round.model.modules() if hasattr(each, "lora_A"))
    a, b = layer.lora_A["default"].weight, layer.lora_B["default"].weight
    direction = torch.randn(len(a))
    b.grad[row] = direction * STEP_NORM / (layer.scaling["default"] * direction @ a.detach()).norm()
    optimizer.step()


def main(folder, first_row):
    def note(kind, **facts):
        with diary.open("a") as file:
            file.write(json.dumps({"kind": kind, "site": folder.name, **facts}) + "\n")

    torch.set_num_threads(1)
    exactmerge.train.round.gains_by_training_on = lambda *_: True  # After an outage it would choose to wait.
    diary = folder.with_suffix(".jsonl")
    diary.touch()
    rows = iter(range(first_row + diary.read_text().count('"step"'), first_row + ROWS_A_SITE))
    url, token, ca = (os.environ.get(f"EXACTMERGE_{name}") for name in ("URL", "TOKEN", "CA"))
    for round in Learner(Site(url, token, ca=ca, folder=folder, progress=False), rank=4).rounds(overlap=True):
        optimizer, fresh = torch.optim.SGD(round.model.parameters(), 1), []
        for _ in range(random.randint(6, 16)):
            note("step", row=(row := next(rows)), ahead=round.is_ahead, round=round.number)
            move_row(round, optimizer, row)
            fresh += [] if round.is_ahead else [row]
            time.sleep(STEP_S)
            if round.time_is_up():
                break

        def note_answer(answer, fresh=fresh):
            if answer.receipt:
                note("learner's receipt", round=answer.receipt.round, examples=answer.receipt.examples, rows=fresh)

        round.after_upload = note_answer
        round.push(examples=100)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
