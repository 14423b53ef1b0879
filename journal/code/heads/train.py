"""Sites really train the last layer of SmolLM2-135M-Instruct, each on its own part of Python's standard library.

    python -m journal.code.heads.train WAY RATE SITES ROUNDS [--fresh] [--seed N] [--save FOLDER]

WAY names the function of `candidates` that chooses each next head. It prints the held-out loss by round, and what the
residual took of the update. `compare` replays what is saved. The vocabulary is cut to the commonest tokens, for speed.
"""

import argparse
import math
import pickle
import sysconfig
from pathlib import Path

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import Factors
from exactmerge.bench.load.workload import RANKS
from journal.code.heads import candidates

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
TOKENS, PASSAGES, STEPS, SCALE, WORDS = 96, 25, 6, 2.0, 2048
SAVED = ("self_attn.q_proj", "mlp.gate_proj", "mlp.down_proj")


class Adapted(torch.nn.Module):
    def __init__(self, linear, seed):
        super().__init__()
        self.original = linear.weight.detach().double().numpy()
        self.head, self.merged = first_head(*self.original.shape, 64, seed), self.original.copy()
        self.frozen, self.start = linear.weight.detach(), None

    def pull(self, rank, is_fresh):
        b, a = map(torch.from_numpy, starting_factors(self.head, rank, SCALE, 0))
        if is_fresh:
            b, a = torch.zeros_like(b), torch.randn_like(a) / math.sqrt(a.shape[1])
        self.start, self.b, self.a = (b, a), torch.nn.Parameter(b.clone()), torch.nn.Parameter(a.clone())

    def forward(self, x):
        if self.start is None:
            return x @ self.frozen.T
        b, a = self.start
        return x @ self.frozen.T + SCALE * ((x @ self.a.T) @ self.b.T - (x @ a.T) @ b.T)


def inputs(model, sites, cache):
    """Each site's tokens, and what the layers before the last make of them."""
    if not cache.exists():
        tokenizer, body = AutoTokenizer.from_pretrained(MODEL), model.model
        files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"), key=lambda file: -file.stat().st_size)[:sites]
        texts = (tokenizer(file.read_text()[-20_000:], return_tensors="pt").input_ids[0] for file in files)
        ids = torch.stack([text[: TOKENS * PASSAGES].view(-1, TOKENS) for text in texts])
        layers, norm, body.norm = body.layers, body.norm, torch.nn.Identity()
        body.layers = layers[:-1]
        with torch.autocast("cpu", torch.bfloat16):
            torch.save((ids, torch.stack([body(own, use_cache=False).last_hidden_state.float() for own in ids])), cache)
        body.layers, body.norm = layers, norm
    return torch.load(cache)


def main(options):
    torch.set_num_threads(1), torch.manual_seed(options.seed)
    model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32).requires_grad_(False)
    ids, hidden = inputs(model, options.sites, options.cache)
    words = torch.bincount(ids.flatten(), minlength=model.config.vocab_size).argsort(descending=True)[:WORDS]
    labels = torch.full((model.config.vocab_size,), -100).index_put((words,), torch.arange(WORDS))[ids]
    body, output, layers = model.model, model.lm_head.weight[words], {}
    body.layers = body.layers[-1:]
    for name, module in list(body.layers[0].named_modules()):
        if isinstance(module, torch.nn.Linear):
            layers[name] = Adapted(module, len(layers))
            body.layers[0].set_submodule(name, layers[name])

    def loss(site, passage):
        states = body(inputs_embeds=hidden[site, passage][None], use_cache=False).last_hidden_state[0]
        return torch.nn.functional.cross_entropy(states[:-1] @ output.T, labels[site, passage, 1:])

    weights = np.ceil(np.random.default_rng(0).lognormal(7, 1.2, options.sites)).astype(int).tolist()
    for number in range(1, options.rounds + 1):
        pushed = {name: [] for name in layers}
        for site, weight in enumerate(weights):
            rank = RANKS[site % len(RANKS)]
            for layer in layers.values():
                layer.pull(rank, options.fresh)
            trained = [factor for layer in layers.values() for factor in (layer.b, layer.a)]
            optimizer = torch.optim.Adam(trained, options.rate, fused=True)
            for passage in torch.randint(1, PASSAGES, (STEPS,)):
                loss(site, passage).backward()
                optimizer.step(), optimizer.zero_grad()
            for name, layer in layers.items():
                b, a = layer.b.detach().numpy(), layer.a.detach().numpy()
                pushed[name].append((Factors(b, a, SCALE, 0 if options.fresh else rank), weight))
        if options.save:
            options.save.mkdir(exist_ok=True)
            saved = {name: (layers[name].original.astype("f4"), layers[name].head, pushed[name]) for name in SAVED}
            (options.save / f"{number}.pickle").write_bytes(pickle.dumps(saved))
        moves, updates = [], []
        for name, layer in layers.items():
            case = candidates.Case(layer.original, layer.head, pushed[name], number)
            layer.head = getattr(candidates, options.way)(case)
            layer.merged += case.update
            layer.frozen, layer.start = torch.from_numpy(layer.merged).float(), None
            moves.append(np.linalg.norm(case.move(layer.head))), updates.append(np.linalg.norm(case.update))
        held_out = np.mean([loss(site, 0).item() for site in range(options.sites)])
        print(f"round {number}: loss {held_out:.4f}, left {math.hypot(*moves) / math.hypot(*updates):.3f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for name, kind in (("way", str), ("rate", float), ("sites", int), ("rounds", int)):
        parser.add_argument(name, type=kind)
    parser.add_argument("--fresh", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--save", type=Path)
    parser.add_argument("--cache", type=Path, default=Path("hidden.pt"))
    main(parser.parse_args())
