"""Records each round's mean update from real training, for `compare.py` to replay.

Eight sites of ranks 4 to 64 train the last three layers of SmolLM2-135M-Instruct, each on its own package of Python's
standard library, and continue from the head in every round. The updates of one layer's seven matrices are saved.

    python journal/code/downloads/train_updates.py FOLDER ROUNDS [SHARE, to round the head to a matched grid]
"""

import sys
import sysconfig
from pathlib import Path

import numpy as np
import torch
from rounds import advance_rounded, matched_grid, plain
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import Factors

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
SITES = {"asyncio": 64, "email": 32, "xml": 16, "logging": 8, "http": 8, "unittest": 4, "importlib": 4, "urllib": 4}
LAYERS, TOKENS, PASSAGES, STEPS, RATE, SCALE = 3, 128, 96, 5, 2e-4, 2.0


class Adapted(torch.nn.Module):
    """One linear layer, with the cluster's state for it and the adapter of the site that is training."""

    def __init__(self, linear, seed):
        super().__init__()
        self.original = linear.weight.detach().double().numpy()
        self.head, self.residual = first_head(*self.original.shape, 64, seed), np.zeros_like(self.original)

    def pull(self, rank):
        tail = self.head.b[:, rank:].astype(np.float32) @ self.head.a[rank:].astype(np.float32)
        self.frozen = torch.from_numpy((self.original + self.residual).astype(np.float32) + tail)
        self.b, self.a = (torch.nn.Parameter(torch.from_numpy(x)) for x in starting_factors(self.head, rank, SCALE, 0))

    def forward(self, x):
        return x @ self.frozen.T + SCALE * (x @ self.a.T) @ self.b.T


def passages(tokenizer, package):
    files = sorted(Path(sysconfig.get_path("stdlib"), package).rglob("*.py"))
    ids = tokenizer("".join(file.read_text() for file in files)[:200_000], return_tensors="pt").input_ids[0]
    return ids[: TOKENS * PASSAGES].view(-1, TOKENS)


def main(folder, rounds, rounding):
    torch.manual_seed(0)
    tokenizer = AutoTokenizer.from_pretrained(MODEL)
    model = AutoModelForCausalLM.from_pretrained(MODEL, dtype=torch.float32).requires_grad_(False)
    body, layers, norm = model.model, model.model.layers, model.model.norm
    ids = {site: passages(tokenizer, site) for site in SITES}
    body.layers, body.norm = layers[:-LAYERS], torch.nn.Identity()
    hidden = {site: body(ids[site], use_cache=False).last_hidden_state for site in SITES}
    body.layers, body.norm = layers[-LAYERS:], norm

    adapted = {}
    for name, module in list(body.layers.named_modules()):
        if isinstance(module, torch.nn.Linear):
            adapted[name] = Adapted(module, len(adapted))
            body.layers.set_submodule(name, adapted[name])
    saved = [name for name in adapted if name.startswith("1.")]
    folder.mkdir(parents=True, exist_ok=True)
    np.savez(folder / "0.npz", **{name: adapted[name].original.astype(np.float32) for name in saved})

    for number in range(1, rounds + 1):
        sums = {name: Accumulator(layer.head, number) for name, layer in adapted.items()}
        losses = []
        for site, rank in SITES.items():
            for layer in adapted.values():
                layer.pull(rank)
            optimizer = torch.optim.AdamW([p for x in adapted.values() for p in (x.b, x.a)], RATE, weight_decay=0)
            for pick in torch.randint(len(ids[site]), (STEPS, 1)):
                loss = model(inputs_embeds=hidden[site][pick], labels=ids[site][pick], use_cache=False).loss
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
                losses.append(loss.item())
            for name, layer in adapted.items():
                sums[name].add(Factors(layer.b.detach().numpy(), layer.a.detach().numpy(), SCALE, rank), 1)
        updates = {name: sums[name].mean(len(SITES)).update for name in adapted}
        np.savez(folder / f"{number}.npz", **{name: updates[name].astype(np.float32) for name in saved})
        for name, layer in adapted.items():
            layer.head, layer.residual = advance_rounded(layer.head, layer.residual, updates[name], number, rounding)
        print(f"round {number}: training loss {np.mean(losses):.3f}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), matched_grid(float(sys.argv[3])) if sys.argv[3:] else plain)
