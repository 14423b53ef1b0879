"""Adapters that began at a draw, or at a start of the other kind, and right ones like them. For journal/draws.md.

python journal/code/same_draw.py first|second [CACHE]     from the repository's root
"""

import itertools
import pickle
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import torch
from wrong_starts import SCALE, WIDTH, Llama, drawn

from exactmerge.arithmetic import ancestry, draws
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.types import Factors
from exactmerge.errors import Refused

RANKS, ROUNDS = (1, 2, 4, 8, 16, 64), 4
FIRST = {  # trainers and their steps, on which the limits were chosen
    "AdamW 2e-4": (partial(torch.optim.AdamW, lr=2e-4), 15),
    "AdamW 3e-3": (partial(torch.optim.AdamW, lr=3e-3), 20),
    "AdamW 1e-2": (partial(torch.optim.AdamW, lr=1e-2), 40),
    "AdamW 3e-3, decay 5": (partial(torch.optim.AdamW, lr=3e-3, weight_decay=5), 40),
    "SGD 0.02": (partial(torch.optim.SGD, lr=0.02), 15),
    "SGD 0.4": (partial(torch.optim.SGD, lr=0.4), 40),
}
SECOND = {
    "AdamW 2e-5": (partial(torch.optim.AdamW, lr=2e-5), 10),
    "AdamW 1e-3": (partial(torch.optim.AdamW, lr=1e-3), 60),
    "AdamW 2.5e-2": (partial(torch.optim.AdamW, lr=2.5e-2), 80),
    "AdamW 1e-2, decay 2": (partial(torch.optim.AdamW, lr=1e-2, weight_decay=2), 120),
    "SGD 0.3, momentum": (partial(torch.optim.SGD, lr=0.3, momentum=0.9), 60),
    "SGD 0.5, decay 0.02": (partial(torch.optim.SGD, lr=0.5, weight_decay=0.02), 50),
}


def train(llama, trainer, frozen, begun, site, first):
    optimizer, steps = (FIRST | SECOND)[trainer]
    pairs = [[torch.tensor(x, requires_grad=True) for x in pair] for pair in begun]
    optimizer = optimizer([x for pair in pairs for x in pair])
    frozen = [torch.tensor(x, dtype=torch.float32) for x in frozen]
    for seed in range(first, first + steps):
        acting = {name: w + SCALE * b @ a for name, w, (b, a) in zip(llama.weights, frozen, pairs, strict=True)}
        ids = llama.batch(site, seed)
        torch.func.functional_call(llama.model, acting, (ids,), {"labels": ids}).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return [[x.detach().numpy() for x in pair] for pair in pairs]


def run(numbered):
    """Each version's heads, and what the first site may train from it. The rounds merge the kind that is `usual`."""
    offset, (rank, trainer, usual) = numbered
    llama, versions, sites = Llama(), [], 1 + (offset // 3 + offset // 18) % 2
    bases = list(llama.weights.values())
    heads = [first_head(*base.shape, 64, at) for at, base in enumerate(bases)]
    heads = [signed(head, at, 0, 10 * offset) for at, head in enumerate(heads)]
    residuals = [np.zeros(base.shape) for base in bases]
    draw = [drawn(base.shape, rank, 1000 + at) for at, base in enumerate(bases)]
    for number in range(10 * offset, 10 * offset + ROUNDS):
        begun = [starting_factors(head, rank, SCALE, 0) for head in heads]
        whole = [w + r + h.b.astype("f8") @ h.a.astype("f8") for w, r, h in zip(bases, residuals, heads, strict=True)]
        less = [w - SCALE * b.astype("f8") @ a for w, (b, a) in zip(whole, begun, strict=True)]
        fit = partial(train, llama, trainer)
        starts = {"pulled": (less, begun), "afresh": (less, draw), "rank 0": (whole, draw)}
        version = {kind: fit(*start, 0, 0) for kind, start in starts.items()} | {"heads": list(heads)}
        if versions and usual == "afresh":
            version["afresh, other batches"] = fit(less, draw, 0, 100 * number)
        elif versions:
            version["resumed"] = fit(whole if usual == "pulled" else less, versions[-1][usual], 0, 50)
        versions.append(version)
        sent = [version[usual], *(fit(*starts[usual], site, 0) for site in range(1, sites))]
        for at, (b, a) in enumerate(begun):
            update = SCALE * sum(x[at][0].astype("f8") @ x[at][1] for x in sent) / sites
            update -= (usual != "rank 0") * SCALE * b.astype("f8") @ a
            scale = Scale(np.linalg.norm(update), typical_step(0.02 * WIDTH, WIDTH**2, heads[at].a.dtype))
            head, residuals[at] = advance(heads[at], residuals[at], update, number, 0.0, scale)
            heads[at] = signed(head, at, number, number + 1)
    return numbered, versions


def negated(b, a, random):
    signs = random.choice(np.float32([-1, 1]), len(a))
    return b * signs, a * signs[:, None]


def rotated(b, a, random):
    turn = np.linalg.qr(random.normal(size=(len(a), len(a)))).Q
    return b @ turn.T, turn @ a


def factored(b, a, _, share=0.0):
    """By an SVD whose signs follow from the product alone. A takes this power of the singular values."""
    u, sigma, v = np.linalg.svd(b.astype("f8") @ a, full_matrices=False)
    signs, sigma = np.sign(v[: len(a)].sum(axis=1)), sigma[: len(a)]
    return u[:, : len(a)] * signs * sigma ** (1 - share), v[: len(a)] * (signs * sigma**share)[:, None]


CHANGES = {
    "negated at random": negated,
    "reversed": lambda b, a, _: (b[:, ::-1], a[::-1]),
    "rotated": rotated,
    "factored by an SVD": factored,
    "factored by an SVD, balanced": partial(factored, share=0.5),
}


def rows_of(matrices):
    """As many as a workspace keeps of a model that is over 1,024 wide, which is the fewest."""
    return dict(enumerate(matrices[: -(-16 // len(matrices[0]))]))


def records_of(pairs, is_pulled):
    return [Factors(b.astype("f4"), a.astype("f4"), SCALE, len(a) * is_pulled) for b, a in pairs]


def refusals(pairs, is_pulled, number, heads, starts, drawn_before):
    """Without the rules of draws.py, with those of the cluster, with a workspace's too, and if vouched for."""
    records = records_of(pairs, is_pulled)

    def is_refused(has_workspace, vouched=False):
        judge = ancestry.Ancestry(number, vouched)
        try:
            for at, factors in enumerate(records):
                judge.add(at, factors, heads[at], "layer")
            judge.finish()
            if has_workspace and is_pulled:
                draws.check_pulled(records, heads.__getitem__, drawn_before, vouched)
            elif has_workspace and not vouched:
                draws.check_fresh(records, starts)
        except Refused:
            return True
        return False

    with mock.patch.object(ancestry.Ancestry, "_check_drawn"):
        before = is_refused(False)
    return before, is_refused(False), is_refused(True), is_refused(True, vouched=True)


def verdicts(found):
    (offset, (rank, trainer, usual)), versions = found
    random, judged = np.random.default_rng(offset), []
    for change, changed in {"": lambda b, a, _: (b, a), **CHANGES}.items():
        starts, drawn_before = [], []
        for number, version in enumerate(versions, 10 * offset):
            heads = version["heads"]
            made = {kind: [changed(*pair, random) for pair in version[kind]] for kind in version if kind != "heads"}
            kinds = {f"right, {change or 'pulled'}": ("pulled", True)}
            if not change:
                kinds["right, at rank 0 from the same seed"] = "rank 0", False
                kinds["WRONG: afresh from the same seed"] = "afresh", True
                kinds["WRONG: afresh from the same seed, other batches"] = "afresh, other batches", True
                turn = "pulled, then at rank 0" if usual == "pulled" else "at rank 0, then pulled"
                kinds[f"WRONG: resumed, {turn}"] = "resumed", usual != "pulled"
            for name, (kind, is_pulled) in kinds.items():
                if number % 10 and kind in made:
                    refused = refusals(made[kind], is_pulled, number, heads, starts, drawn_before)
                    judged.append((name, rank, trainer, refused))
            own, start = rows_of([a for _, a in made[usual]]), rows_of([head.a[:rank] for head in heads])
            starts.append((number, start))
            sent = list(zip(records_of(made[usual], True), heads, strict=True))
            foreign = [(at, each.a) for at, (each, head) in enumerate(sent) if draws.is_foreign(each, head)]
            if usual != "rank 0" and rank > draws.FEW_ROWS and rank * len(foreign) >= draws.LEAST_ROWS:
                drawn_before.append((number, dict(foreign[: len(own)])))
            elif usual == "rank 0" or draws.replace_their_starts(sent[: len(own)]):
                drawn_before.append((number, own))
    return judged


def print_table(judged, columns, place):
    print("\n| Refused | Of |", *(f"{column} |" for column in columns))
    found = defaultdict(list)
    for each in judged:
        found[each[0], each[place]].append(each[3])
    for name in sorted({name for name, _ in found}):
        cells = ("{}, {}, **{}**, {} |".format(*np.sum(found[name, column], axis=0)) for column in columns)
        print(f"| {name} | {len(found[name, next(iter(columns))])} |", *cells)


def main(which, cache=None):
    trainers, offset = {"first": (FIRST, 0), "second": (SECOND, 108)}[which]
    cases = enumerate(itertools.product(RANKS, trainers, ("pulled", "afresh", "rank 0")), offset)
    with ProcessPoolExecutor(4) as pool:
        if cache and Path(cache).exists():
            runs = pickle.loads(Path(cache).read_bytes())
        else:
            runs = list(pool.map(run, cases))
            if cache:
                Path(cache).write_bytes(pickle.dumps(runs))
        judged = list(itertools.chain.from_iterable(pool.map(verdicts, runs)))
    print_table(judged, RANKS, 1)
    print_table(judged, trainers, 2)


if __name__ == "__main__":
    main(*sys.argv[1:])
