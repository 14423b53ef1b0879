"""What test_command.py shares with other tests."""

import json

import pytest
import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from exactmerge.cli.main import run
from exactmerge.train import Round
from exactmerge.train.command import recoverable_refusals
from examples.clinic_notes import CLINICS, training_notes

PRIVATE = ["--epsilon", 3, "--delta", 1e-5, "--rounds", 1]


@pytest.fixture
def command(federation, tmp_path, capsys):
    """Returns the exit code, each round's line, and what was said."""
    if not (tmp_path / "notes.txt").exists():
        (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:40]))

    def train(*options, site="site", folder=None, of=federation, data=tmp_path / "notes.txt"):
        where = ["--dir", tmp_path / (folder or site), "--url", of.url, "--token", of.token(site)]
        code = run(list(map(str, ["train", data, "--json", "--rank", 2, *where, *options])))
        out, err = capsys.readouterr()
        return code, [json.loads(line) for line in out.splitlines() if line.startswith('{"round"')], err

    return train


@pytest.fixture
def optimizer_steps():
    """The rate, the decay and the gradient of each."""
    seen = []

    def note(optimizer, *_):
        if type(optimizer) is torch.optim.AdamW:
            group = optimizer.param_groups[0]
            seen.append((group["lr"], group["weight_decay"], torch.cat([it.grad.flatten() for it in group["params"]])))

    with register_optimizer_step_post_hook(note):
        yield seen


def after_each_push(monkeypatch, action):
    push = Round.push

    def followed(round, *arguments):
        returned = push(round, *arguments)
        if round.receipt:
            action()
        return returned

    monkeypatch.setattr(Round, "push", followed)


def when_blocked(monkeypatch, *actions):
    """Each wait for the admin begins with one of these, once it is plain that the wait would not end by itself."""
    watch, waiting = recoverable_refusals.watch, list(actions)

    def watched(site, is_over, for_s):
        if not is_over(site.latest()):
            waiting.pop(0)()
        return watch(site, is_over, for_s)

    monkeypatch.setattr(recoverable_refusals, "watch", watched)
    return waiting


def interrupt():
    raise KeyboardInterrupt
