"""The rules that were tried for carrying work. See ../carrying-rule.md. It takes the options of `examples.overlap`.

PYTHONPATH=. python journal/code/carrying_rules.py small/ --out tried.jsonl --rules wait share-1 across-1
"""

from dataclasses import replace
from functools import partial

import numpy as np

from exactmerge.arithmetic.carry import add_work, work_between
from examples import overlap


def dot(one, other):
    return sum(x.scale * y.scale * float(np.vdot(x.b.T @ y.b, x.a @ y.a.T)) for x in one for y in other)


def cosine(one, other):
    return dot(one, other) / max(dot(one, one) * dot(other, other), 1e-60) ** 0.5


def fixed(share, trail, onto, age):
    return add_work(onto, *work_between(trail.settled, trail.now, share))


def across(share, trail, onto, age):
    """Without the part of the work that lies along the site's own push."""
    work, push = work_between(trail.counted, trail.now, share), work_between(trail.begun, trail.counted, 1)
    return add_work(onto, *work, *work_between(trail.begun, trail.counted, -dot(work, push) / dot(push, push)))


def only_b(share, trail, onto, age):
    """A stays the head's, and B takes what it can."""
    work = work_between(trail.settled, trail.now, share / onto.scale)
    return replace(onto, b=onto.b + sum(term.scale * term.b @ (term.a @ onto.a.T) for term in work))


for name, rule in {"share": fixed, "across": across, "only-b": only_b}.items():
    overlap.RULES |= {f"{name}-{share:g}": partial(rule, share) for share in (0.125, 0.25, 0.35, 0.5, 0.75, 1)}

if __name__ == "__main__":
    overlap.main()
