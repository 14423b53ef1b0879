"""The rules that were tried for carrying work. See ../carrying-rule.md. It takes the options of `examples.overlap`.

PYTHONPATH=. python journal/code/carrying_rules.py small/ --out tried.jsonl --rules wait share-1 across-1
"""

import copy
from functools import partial

import numpy as np

from exactmerge.arithmetic.carry import add_work, work_between
from examples import overlap


def dot(one, other):
    return sum(x.scale * y.scale * float(np.vdot(x.b.T @ y.b, x.a @ y.a.T)) for x in one for y in other)


def cosine(one, other):
    return dot(one, other) / max(dot(one, one) * dot(other, other), 1e-60) ** 0.5


def fixed(share, trail, onto):
    return add_work(onto, *work_between(trail.settled, trail.now, share))


def across(share, trail, onto):
    """Without the part of the work that lies along the site's own push."""
    work, push = work_between(trail.counted, trail.now, share), work_between(trail.begun, trail.counted, 1)
    return add_work(onto, *work, *work_between(trail.begun, trail.counted, -dot(work, push) / dot(push, push)))


def near(share, trail, onto):
    """Less of it, the further the rows of A have moved. Both shares give about a half at 0.12."""
    moved = np.linalg.norm(trail.now.a - trail.settled.a) / np.linalg.norm(trail.settled.a)
    return fixed(float(share / (1 + (moved / (0.13 if share == 1 else 0.2)) ** 4)), trail, onto)


def switch(federation, site, starts, turn=overlap.Federation.switch):
    """After the rule's name, what becomes of AdamW's moments. A level one has no first, and an even second."""
    how, old = federation.run.rule.partition("/")[2], federation.optimizers.get(site)
    kept = copy.deepcopy(old.state_dict()) if old else None
    optimizer = turn(federation, site, starts)
    if how == "keep" and kept:
        optimizer.load_state_dict(kept)
    for place, state in enumerate(optimizer.state.values() if how == "level" else ()):
        state["exp_avg"].zero_()
        state["exp_avg_sq"][:] = state["exp_avg_sq"].mean(1 - place % 2, keepdim=True)
    return federation.new_optimizer() if how == "reset" else optimizer


def slow_turn(federation, site, pulled, phase, at_once=overlap.Federation.slow_turn):
    """With "/then-train", a site that was late trains a whole round on its next start, and is in time with that."""
    sent = at_once(federation, site, pulled, phase)
    if phase != federation.run.late or not federation.run.rule.endswith("/then-train"):
        return sent
    federation.load(sent or pulled)
    return federation.train(site, federation.run.steps, federation.new_optimizer())


def prompt_turn(federation, site, *arguments, usual=overlap.Federation.prompt_turn):
    """With "wait/same-batches", a site skips the batches that it would have trained on during the transfers."""
    sent = usual(federation, site, *arguments)
    for _ in range(federation.run.away if federation.run.rule == "wait/same-batches" else 0):
        next(federation.batches[site])
    return sent


overlap.Federation.prompt_turn, overlap.RULES["wait/same-batches"] = prompt_turn, None
overlap.Federation.switch, overlap.Federation.slow_turn = switch, slow_turn
overlap.RULES |= {f"{name}/then-train": rule for name, rule in overlap.RULES.items()}
overlap.RULES["carry/keep"] = overlap.RULES["carry"]
for name, rule in {"share": fixed, "across": across, "near": near}.items():
    for how in ("", "/keep", "/reset", "/level", "/then-train"):
        overlap.RULES |= {f"{name}-{share:g}{how}": partial(rule, share) for share in (0, 0.25, 0.5, 1)}

if __name__ == "__main__":
    overlap.main()
