"""How often an extra that went through bfloat16 is refused, and one that did not. For journal/rounded-extras.md.

python journal/code/rounded_extras.py CACHE     from the repository's root. It downloads two small models.
"""

import itertools
import pickle
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch
import transformers
from wrong_starts import SCALE, Llama, drawn

from exactmerge.arithmetic.ancestry import onward
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.checkpoints.peft.rounded import Extra, check_not_rounded
from exactmerge.errors import Refused

RANK, MEMBERS = 4, 3  # The sites after the members are newcomers in every round: they are judged, and never counted.
KINDS = ("plain", "decaying", "slow extras", "fast extras", "extras slowed later", "SGD", "weight decay")


class Random:
    """Newcomers: one like the members, one with another language, one with noise, and one that unlearns."""

    sites, rounds = 7, 5

    def __init__(self):
        self.llama = Llama()
        self.model, self.names = self.llama.model, list(self.llama.weights)

    def loss(self, weights, site, seed):
        ids = self.llama.batch(site % 4, seed)
        ids = {4: (5 * ids + 11) % 96, 5: torch.randint(40, ids.shape)}.get(site, ids)
        return torch.func.functional_call(self.model, weights, (ids,), {"labels": ids}).loss * (-1 if site == 6 else 1)


class Pretrained:
    """On three texts of this repository. A member has mostly one of the first two, and a newcomer only one."""

    sites, rounds = 6, 5
    shares = ((0.8, 0.2, 0), (0.8, 0.2, 0), (0.2, 0.8, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1))

    def __init__(self, name, kind, layer, **options):
        torch.set_num_threads(1)
        torch.manual_seed(0)
        self.model = kind.from_pretrained(name, **options).to(torch.bfloat16).float().eval().requires_grad_(False)
        self.names = [key for key, values in self.model.named_parameters() if layer in key and values.ndim == 2]
        tokenizer = transformers.AutoTokenizer.from_pretrained(name)
        files = (("docs/sites.md", "docs/models.md"), ("src/exactmerge/client/roster.py",), ("setup.py",))
        texts = ("".join(Path(each).read_text() for each in group) for group in files)
        self.texts = [torch.tensor(tokenizer(text, verbose=False).input_ids) for text in texts]

    def loss(self, weights, site, seed):
        random = np.random.default_rng([site, seed])
        kinds = random.choice(3, 4, p=self.shares[site])
        ids = torch.stack([self.texts[at][random.integers(len(self.texts[at]) - 12) :][:12] for at in kinds])
        labels = ids if self.model.can_generate() else torch.from_numpy(kinds)
        return torch.func.functional_call(self.model, weights, (ids,), {"labels": labels}).loss


MODELS = {
    "random Llama": Random,
    "DistilGPT2": lambda: Pretrained("distilbert/distilgpt2", transformers.AutoModelForCausalLM, "c_attn", n_layer=3),
    "MiniLM": lambda: Pretrained(
        "sentence-transformers/all-MiniLM-L6-v2", transformers.AutoModelForSequenceClassification, "value", num_labels=3
    ),
}


def train(task, frozen, begun, norms, site, number, rate, steps, kind):
    pairs = [[torch.tensor(x, requires_grad=True) for x in pair] for pair in begun]
    own = {name: torch.tensor(values, requires_grad=True) for name, values in norms.items()}
    rate *= {"decaying": 0.5**number, "SGD": 300}.get(kind, 1)
    times = {"slow extras": 0.1, "fast extras": 5, "extras slowed later": 0.1 if number > 1 else 1}.get(kind, 1)
    groups = [{"params": [x for pair in pairs for x in pair]}, {"params": own.values(), "lr": rate * times}]
    method = torch.optim.SGD if kind == "SGD" else torch.optim.AdamW
    optimizer = method(groups, rate, weight_decay=0.1 * (kind == "weight decay"))
    for step in range(steps):
        acting = {name: w + SCALE * b @ a for name, w, (b, a) in zip(task.names, frozen, pairs, strict=True)}
        task.loss(acting | own, site, 100 * number + step).backward()
        optimizer.step()
        optimizer.zero_grad()
    return [[x.detach().numpy() for x in pair] for pair in pairs], {name: x.detach().numpy() for name, x in own.items()}


def run(case):
    """Each round's norms, and for each site how far its factors go onward, and its norms."""
    model, members, *how = case
    task, rounds = MODELS[model](), []
    values = {name: each.numpy() for name, each in task.model.named_parameters()}
    norms = {name: each for name, each in values.items() if name.endswith("weight") and each.ndim == 1}
    bases = [values[name] for name in task.names]
    heads = [first_head(*base.shape, 16, at) for at, base in enumerate(bases)]
    residuals = [np.zeros(base.shape) for base in bases]
    for number in range(task.rounds):
        sent, judged = [], []
        for site in (*range(members), *(range(MEMBERS, task.sites) if number else ())):
            rank = 0 if (site + number) % 4 == 3 else RANK  # Some make a fresh adapter.
            begun = [
                starting_factors(head, RANK, SCALE, 0) if rank else drawn(base.shape, RANK, [site, number, at])
                for at, (base, head) in enumerate(zip(bases, heads, strict=True))
            ]
            tails = [head.b[:, rank:].astype("f8") @ head.a[rank:].astype("f8") for head in heads]
            frozen = [torch.tensor(sum(parts)).float() for parts in zip(bases, residuals, tails, strict=True)]
            pairs, own = train(task, frozen, begun, norms, site, number, *how)
            sent.append(
                ([SCALE * (b.astype("f8") @ a - c @ d) for (b, a), (c, d) in zip(pairs, begun, strict=True)], own)
            )
            cosine = onward((Factors(b, a, SCALE, rank), head) for (b, a), head in zip(pairs, heads, strict=True))
            judged.append((site, cosine, own))
        rounds.append((norms, judged))
        norms = {name: np.mean([own[name] for _, own in sent[:members]], axis=0) for name in norms}
        for at, base in enumerate(bases):
            update = np.mean([updates[at] for updates, _ in sent[:members]], axis=0)
            scale = Scale(np.linalg.norm(update), typical_step(np.linalg.norm(base), base.size, heads[at].a.dtype))
            heads[at], residuals[at] = advance(heads[at], residuals[at], update, number, 0.0, scale)
    return case, rounds


def cases():
    yield from itertools.product(["MiniLM"], (1, 3), (3e-5, 3e-4), [12], ["plain"])
    yield from itertools.product(["DistilGPT2"], (1, 3), (3e-5, 3e-4), [5], ["plain"])
    yield from itertools.product(["random Llama"], (1, 3), (3e-5, 2e-4, 1e-3), [8], KINDS)


def trained_runs(cache):
    if not cache.exists():
        with ProcessPoolExecutor(4) as pool:
            cache.write_bytes(pickle.dumps(list(pool.map(run, cases()))))
    return pickle.loads(cache.read_bytes())


def rounded(values):
    return values.astype(BFLOAT16).astype("f4")


def uploads(case, rounds):
    """Rounding hardly changes a gradient, so a wrong site is given a right one's change, from where it began."""
    first, held_back = rounds[0][0], rounds[0][0]  # The second is what the model holds if every site is wrong.
    for number, (norms, judged) in enumerate(rounds):
        changes = [{name: own[name] - norms[name] for name in norms} for *_, own in judged]
        for (site, cosine, own), change in zip(judged, changes, strict=True) if number else ():
            who = "member" if site < MEMBERS else "newcomer"
            for extras in ([list(norms)[-1]], list(norms)):
                yield f"right, {who}", cosine, [(own[name], norms[name], first[name]) for name in extras]
                for label, start in ((f"WRONG, {who}", norms), ("WRONG, every site", held_back))[
                    : 1 + (site < MEMBERS)
                ]:
                    yield label, cosine, [(rounded(start[x]) + change[x], start[x], first[x]) for x in extras]
        mean = {name: np.mean([change[name] for change in changes[: case[1]]], axis=0) for name in norms}
        held_back = {name: rounded(held_back[name]) + mean[name] for name in norms}


def is_refused(tensors, cosine):
    try:
        check_not_rounded(
            [Extra("norm", trained, start, first.copy) for trained, start, first in tensors], lambda: cosine
        )
    except Refused:
        return True
    return False


if __name__ == "__main__":
    counts = defaultdict(list)
    for case, rounds in trained_runs(Path(sys.argv[1])):
        for label, cosine, tensors in uploads(case, rounds):  # With a cosine of 0, only the older rule judges.
            counts[label, case[0]].append((is_refused(tensors, 0.0), is_refused(tensors, cosine)))
    for label in sorted({label for label, _ in counts}):
        cells = ("{}, **{}** of {}".format(*np.sum(counts[label, at], 0), len(counts[label, at])) for at in MODELS)
        print("|", " | ".join([label, *cells]), "|")
