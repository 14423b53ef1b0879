"""A tiny model that is pulled and trained in this process, with no cluster."""

from pathlib import Path

import pytest
import torch
import transformers
from peft import LoraConfig, get_peft_model
from safetensors.torch import load_file, save_file

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import target_options, whole_options
from exactmerge.verify import proofs, switch
from exactmerge.verify.judging import judge_folder
from exactmerge.verify.pulls import leave
from exactmerge.verify.trainer.verifier import Verifier, WrongStart
from tests.train.architectures import TOKENS, tiny

LLAMA, WEIGHTS = "LlamaForCausalLM", "base/model.safetensors"


@pytest.fixture(autouse=True)
def alone(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(switch, "workspaces", {})
    proofs.recent.clear()


class Pulled:
    """A first pull at rank 0, in the current folder."""

    def __init__(self, kind, extras=(), change=lambda tensors: tensors, targets=None, **config):
        tiny(kind, **config).save_pretrained("base")
        save_file(change({key: each.clone() for key, each in load_file(WEIGHTS).items()}), WEIGHTS)
        self.kind, self.layout = kind, Checkpoint(Path("base")).layout(targets, extras=extras)
        self.stamp = Stamp("model", 0, "manifest", 0, (0,))
        leave(Path.cwd(), Path.cwd(), self.layout, self.stamp)

    def load(self, kind=None, **options):
        base = getattr(transformers, kind or self.kind).from_pretrained("base", **options)
        targets = target_options(self.layout, [spec for spec in self.layout.matrices if not spec.whole])
        return get_peft_model(base, LoraConfig(r=2, **targets, **whole_options(self.layout)))

    def outcome(self, model, between=lambda: None, run=None):
        optimizer = torch.optim.SGD((run or model).parameters(), 0.1)
        inputs = torch.randn(2, 3, 32, 32) if model.main_input_name == "pixel_values" else TOKENS
        more = {"decoder_input_ids": TOKENS} if model.config.is_encoder_decoder else {}
        try:
            for then in (between, lambda: model.save_pretrained("trained")):
                (run or model).train()(inputs, **more)[0].square().mean().backward()
                optimizer.step()
                then()
        except WrongStart as stop:
            return f"stopped: {stop}"
        verdict = judge_folder(Path("trained"), self.layout, self.stamp)
        if verdict.state == "verified" and verdict.own_code:
            return f"named: {', '.join(verdict.own_code)}"
        return f"{verdict.state}: {verdict.reason}".removesuffix(": ")


def tensor(model, ending):
    return next(each for name, each in (*model.named_parameters(), *model.named_buffers()) if name.endswith(ending))


def steps(model, count, between=lambda step: None):
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for step in range(1, count + 1):
        model.train()(TOKENS)[0].square().mean().backward()
        optimizer.step()
        between(step)
    return Verifier.of(model.get_base_model())


class WithImages(torch.nn.Sequential):
    def forward(self, tokens):
        return self[0](input_ids=tokens, pixel_values=torch.ones(2, 3, 16, 16))
