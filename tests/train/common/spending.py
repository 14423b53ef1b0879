"""What test_spending.py shares with other tests."""

import json

from tests.train.federation import train

PRIVATE = ["--epsilon", 3, "--delta", 1e-5, "--rounds", 3, "--steps", 1]


def after_first_steps(monkeypatch, module, action):
    real, waiting = module.train, [action]
    monkeypatch.setattr(module, "train", lambda *arguments: (real(*arguments), waiting and waiting.pop()())[0])


def charged(folder):
    return len(json.loads((folder / "privacy.json").read_text())["rounds"])


def push_as(federation, name, **metrics):
    learner = federation.learner(name, rank=2)
    train(learner, round := next(learner.rounds()))
    assert round.push(5, metrics)
