"""How much worse than the true best is the version that each rule picks, if a few sites score each version?"""

import numpy as np

FLEET, VERSIONS, RUNS, SPREAD, NOISE = 2000, 60, 300, 0.3, 0.02
steps = np.arange(VERSIONS)
CURVES = {
    "improves": np.exp(-steps / 20),
    "overfits": np.exp(-steps / 8) + 0.005 * steps,
    "collapses": np.exp(-steps / 20) + 2.0 * (steps >= 40),
}


def error(old, new):
    return np.sqrt(old.var(ddof=1) / len(old) + new.var(ddof=1) / len(new))


RULES = {
    "means": lambda old, new: new.mean() < old.mean(),
    "older": lambda old, new: False,
    "newer": lambda old, new: True,
    "newer within 1 error": lambda old, new: new.mean() < old.mean() + error(old, new),
    "newer within 2 errors": lambda old, new: new.mean() < old.mean() + 2 * error(old, new),
    "older within 2 errors": lambda old, new: new.mean() < old.mean() - 2 * error(old, new),
}


def regret(rule, curve, sample, seed):
    random = np.random.default_rng(seed)
    hardness = random.normal(0, SPREAD, FLEET)[: VERSIONS * sample].reshape(VERSIONS, sample)  # Sites take turns.
    scores, best = curve[:, None] + hardness + random.normal(0, NOISE, hardness.shape), 0
    for number in range(1, VERSIONS):
        best = number if rule(scores[best], scores[number]) else best
    return curve[best] - curve.min()


for name, rule in RULES.items():
    cases = [(curve, sample) for curve in CURVES.values() for sample in (3, 30)]
    print(name, *(f"{np.mean([regret(rule, *case, seed) for seed in range(RUNS)]):.3f}" for case in cases), sep=" | ")
