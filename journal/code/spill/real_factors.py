"""Trains eight real sites, and defers their rounds. python -m journal.code.spill.real_factors [STEPS ROUNDS RATE]

They train four matrices of the last layer of SmolLM2-135M, each on one kind of text. Lines are then repeated four times
with random signs, which keeps each weight's move and the spectrum, and makes the matrices large enough to be sampled.
"""

import glob
import sys
import sysconfig
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.deferring import Matrix, wide
from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head

MODEL, TIMES, WORDS = "HuggingFaceTB/SmolLM2-135M-Instruct", 4, 2048
NAMES = ["self_attn.q_proj", "self_attn.o_proj", "mlp.up_proj", "mlp.down_proj"]
TEXTS = ["journal/*.md", "docs/*.md", sysconfig.get_path("stdlib") + "/*.py", "/usr/include/*.h"]
TEXTS += ["/usr/include/linux/*.h", "/usr/share/common-licenses/*", "tests/*/*.py", "/usr/share/perl/*/*.pm"]
steps, rounds, rate = map(float, sys.argv[1:]) if sys.argv[1:] else (150, 8, 2e-3)
torch.set_num_threads(1)
torch.manual_seed(0)
model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.bfloat16).requires_grad_(False)
tokenizer, last, seen, adapters = AutoTokenizer.from_pretrained(MODEL), model.model.layers[-1], {}, {}


def records(pattern):
    """Their tokens, and their states below the last layer."""
    text = "".join(Path(path).read_text(errors="ignore")[:15000] for path in sorted(glob.glob(pattern))[:30])
    ids = torch.tensor(tokenizer(text).input_ids)
    ids = ids[: len(ids) // 64 * 64].view(-1, 64)
    ids = ids[torch.randperm(len(ids))[:128]]
    return ids, torch.cat([model.model(part, use_cache=False) and seen["states"] for part in ids.split(8)])


def train(ids, states):
    adapters.update({name: starting_factors(own.head, 16, 2.0, 0) for name, own in small.items()})
    adapters.update({name: [torch.tensor(x, requires_grad=True) for x in pair] for name, pair in adapters.items()})
    parameters = [x for pair in adapters.values() for x in pair]
    optimizer = torch.optim.AdamW(parameters, rate, weight_decay=0, fused=True)
    for _ in range(int(steps)):
        some = torch.randint(len(ids), (2,))
        logits = functional.linear(model.model.norm(last(states[some], **seen["options"]))[:, :-1], output)
        functional.cross_entropy(logits.flatten(0, 1).float(), labels[ids[some, 1:]].flatten()).backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
    return {name: [x.detach().numpy() for x in pair] for name, pair in adapters.items()}


def signs(length):
    return np.random.default_rng(length).choice([-1, 1], TIMES * length).astype(np.float32)


def widened(b, a):
    b, a = b.astype(np.float32), a.astype(np.float32)
    return np.tile(b, (TIMES, 1)) * signs(len(b))[:, None] * 2, np.tile(a, (1, TIMES)) * signs(a.shape[1]) / 2


def adapted(name):
    def hook(_, inputs, outputs):
        b, a = adapters[name]
        return outputs + functional.linear(functional.linear(inputs[0], a.bfloat16()), 2 * b.bfloat16())

    return hook


hook = last.register_forward_pre_hook(lambda _, x, own: seen.update(states=x[0], options=own), with_kwargs=True)
data = list(map(records, TEXTS))
hook.remove()
words = torch.bincount(torch.cat([ids for ids, _ in data]).flatten()).argsort(descending=True)[:WORDS]
labels, output = torch.full((49152,), -100).index_put((words,), torch.arange(WORDS)), model.lm_head.weight[words]
small, large = {}, {}
for name in NAMES:
    weights = last.get_submodule(name).weight.float().numpy()
    small[name] = Matrix(weights.astype(BFLOAT16), first_head(*weights.shape, 64, 0), BFLOAT16)
    weights = np.tile(weights, (TIMES, TIMES)) * np.outer(*map(signs, weights.shape))
    large[name] = Matrix(weights.astype(BFLOAT16), first_head(*weights.shape, 64, 0), BFLOAT16)
    last.get_submodule(name).register_forward_hook(adapted(name))
for number in range(1, int(rounds) + 1):
    for name, own in small.items():
        frozen = own.merged(own.tiles[0]) - wide(own.head.b[:, :16]) @ wide(own.head.a[:16])
        last.get_submodule(name).weight.data = torch.from_numpy(frozen).bfloat16()
    sites = [train(*own) for own in data]
    for name, own in large.items():
        own.head = Head(*(x.astype(BFLOAT16) for x in widened(small[name].head.b, small[name].head.a)))
        own.advance([(Factors(*widened(*site[name]), 2.0, 16), 1) for site in sites])
        small[name].advance([(Factors(*site[name], 2.0, 16), 1) for site in sites])
        names = ("deferred", "components", "kB head", "kB spill", "kB patch")
        figures = ", ".join(f"{key} {own.figures[key][number]:.0f}" for key in names)
        print(f"round {number}, {name}: {figures}, start {own.units_off([0, 16, 64]):.3f} units off", flush=True)
