"""What test_experts.py shares with other tests."""

import torch
import transformers

from exactmerge import Site
from tests.train.architectures import tiny
from tests.train.federation import Federation

USUAL = ["q_proj", "k_proj", "v_proj", "o_proj", "gate_proj", "up_proj", "down_proj"]
PACKED = {"target_modules": ["q_proj"], "target_parameters": ["experts.gate_up_proj", "experts.down_proj"]}
# The class, changes to its config, the model's targets, and what a site gives PEFT after a pull at rank 0.
MODELS = {
    "qwen3": ("Qwen3MoeForCausalLM", {"num_experts": 11}, USUAL, {"target_modules": USUAL}),
    "mixtral": ("MixtralForCausalLM", {}, "all-linear,w1,w2,w3,gate", {"target_modules": "all-linear"}),
    "gpt-oss": ("GptOssForCausalLM", {"intermediate_size": 32}, "q_proj,experts", PACKED),
    "llama4": ("Llama4ForCausalLM", {"intermediate_size": 32}, USUAL, PACKED),
}


def federate(cluster, folder, kind="qwen3", targets=None, **options):
    name, changes, usual, _ = MODELS[kind]
    tiny(name, **changes).save_pretrained(folder / "base")
    return Federation(cluster, folder, folder / "base", targets or usual, max_rank=8, **options)


def site_of(federation, name):
    return Site(federation.url, federation.token(name), federation.folder / name)


def load(folder, dtype=torch.float32):
    return transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=dtype)


def fit(model, seed=0, optimizer=None):
    optimizer = optimizer or torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 2e-3)
    for tokens in torch.randint(2, 128, (3, 4, 24), generator=torch.Generator().manual_seed(seed)):
        model.train()(input_ids=tokens, labels=tokens, use_cache=False).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return model.eval()
