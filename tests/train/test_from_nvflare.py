"""The code of docs/nvflare.md."""

import re

import torch

from tests.ops.tools import ROOT
from tests.train.federation import TOKENS


def test_a_ported_script_learns_from_verified_starts(federation, tmp_path, monkeypatch):
    def train(model, current_round):
        rounds.append(current_round)
        optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
        for _ in range(3):
            model(input_ids=TOKENS, labels=TOKENS).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        return 3

    def evaluate(model):
        return model(input_ids=TOKENS, labels=TOKENS).loss.neg().exp().item()

    monkeypatch.chdir(tmp_path)
    federation.admin.set_policy(federation.model, close_at=1)
    code, rounds = re.search(r"```python\n(.*?)```", (ROOT / "docs/nvflare.md").read_text(), re.DOTALL)[1], []
    exec(code, {"url": federation.url, "token": federation.token("a"), "train": train, "evaluate": evaluate})
    first, second, third = (each.metrics["accuracy"] for each in federation.admin.scores(federation.model))
    assert first < second < third and rounds == [0, 1, 2]
