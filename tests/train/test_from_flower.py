"""The code of docs/flower.md. Where Flower is installed, the client is one of its own."""

import re

import torch
from peft import get_peft_model_state_dict, set_peft_model_state_dict

from tests.ops.tools import ROOT
from tests.train.federation import TOKENS

try:
    from flwr.client import NumPyClient
except ImportError:
    NumPyClient = object


class FlowerClient(NumPyClient):
    def __init__(self, model, data):
        self.model, self.data = model, data

    def get_parameters(self, config):
        return [tensor.cpu().numpy() for tensor in get_peft_model_state_dict(self.model).values()]

    def fit(self, parameters, config):
        state = zip(get_peft_model_state_dict(self.model), map(torch.tensor, parameters), strict=True)
        set_peft_model_state_dict(self.model, dict(state))
        optimizer = torch.optim.AdamW(self.model.parameters(), config["learning_rate"])
        for batch in self.data:
            (loss := self.model(input_ids=batch, labels=batch).loss).backward()
            optimizer.step()
            optimizer.zero_grad()
        return self.get_parameters({}), len(self.data), {"train loss": loss.item(), "is_slow": False, "cid": "a"}


def test_a_ported_client_learns_from_verified_starts(federation, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    federation.admin.set_policy(federation.model, close_at=1, settings={"learning_rate": 1e-3})
    code = re.search(r"```python\n(.*?)```", (ROOT / "docs/flower.md").read_text(), re.DOTALL)[1]
    exec(
        code,
        {"url": federation.url, "token": federation.token("a"), "FlowerClient": FlowerClient, "data": [TOKENS] * 3},
    )
    federation.admin.close_round(federation.model, round=3, wait=True)
    rounds = federation.admin.metrics(federation.model)
    first, second, third = (each.means["train_loss"] for each in rounds)
    assert first > second > third and {each.examples for each in rounds} == {3}
