"""How many right and resumed adapters are refused around a rollback. For journal/judging-starts.md."""

import itertools
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from exactmerge.arithmetic import ancestry
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.types import Factors
from exactmerge.errors import Refused

WIDTH, SCALE, ROUNDS, RANKS = 256, 2.0, 12, (1, 2, 3, 4, 8, 16)


def adam(b, a, x, left, rate, steps, random):
    factors, first, second = [b, a], [0, 0], [0, 0]
    for step in range(1, steps + 1):
        batch = random.choice(len(x), 32, replace=False)
        hidden = x[batch] @ factors[1].T
        miss = SCALE * hidden @ factors[0].T - left[batch]
        for at, slope in enumerate((miss.T @ hidden, (miss @ factors[0]).T @ x[batch])):
            first[at], second[at] = 0.9 * first[at] + 0.1 * slope, 0.999 * second[at] + 0.001 * slope**2
            move = first[at] / (1 - 0.9**step) / (np.sqrt(second[at] / (1 - 0.999**step)) + 1e-8)
            factors[at] = (factors[at] - rate * move).astype("f4")
    return factors


def federation(case):
    """Each version's head, and one site's training from it for one round and for two."""
    rank, count, rate, steps = case
    random = np.random.default_rng(rank + count + steps)

    def draw(*shape):
        return random.standard_normal(shape, dtype="f4")

    wanted = (draw(WIDTH, 32) * (4 / np.arange(1, 33, dtype="f4"))) @ draw(32, WIDTH) / WIDTH
    sites = [(x := draw(128, WIDTH), x @ wanted.T + 0.1 * draw(128, WIDTH)) for _ in range(count)]
    head, residual, versions = first_head(WIDTH, WIDTH, 32, 0), np.zeros((WIDTH, WIDTH)), []
    for number in range(ROUNDS):
        b, a = starting_factors(head, rank, SCALE, 0)
        frozen = (residual + head.b[:, rank:].astype("f8") @ head.a[rank:].astype("f8")).astype("f4")

        def train(b, a, x, y, frozen=frozen):
            return adam(b, a, x, y - x @ frozen.T, rate, steps, random)

        sent = [train(b, a, *site) for site in sites]
        again = train(b, a, *sites[0])
        versions.append({"head": head, "once": again, "twice": train(*sent[0], *sites[0])})
        update = SCALE * (sum(x.astype("f8") @ y for x, y in sent) / count - b.astype("f8") @ a)
        scale = Scale(np.linalg.norm(update), typical_step(0.02 * WIDTH, WIDTH**2, head.a.dtype))
        head, residual = advance(head, residual, update, number, 0.0, scale)
    return case, versions


def is_refused(factors, claimed, older, rank, restores):
    judge = ancestry.Ancestry(100, False, restores)
    judge.compare(Factors(*factors, SCALE, rank), claimed["head"], {50: older["head"]})
    try:
        judge.check_descent()
    except Refused:
        return True
    return False


def rates(runs):
    found = defaultdict(list)
    for ((rank, *_), versions), at, apart in itertools.product(runs, range(9), (1, 2, 3)):
        early, late = versions[at], versions[at + apart]
        for name, restores in (("just after a rollback", 0), ("later after a rollback", None)):
            found[f"right, {name}", rank].append(is_refused(early["once"], early, late, rank, restores))
            found[f"right, twice the steps, {name}", rank].append(
                is_refused(early["twice"], early, late, rank, restores)
            )
            found[f"resumed, {name}", rank].append(is_refused(late["twice"], early, late, rank, restores))
        if apart > 1:
            found["right, no rollback", rank].append(is_refused(late["once"], late, early, rank, None))
            found["resumed, no rollback", rank].append(is_refused(early["twice"], late, early, rank, None))
    for name in sorted({name for name, _ in found}):
        print(f"{name:50}", *(f"{100 * np.mean(found[name, rank]):6.1f}" for rank in RANKS))


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        runs = list(pool.map(federation, itertools.product(RANKS, (1, 3, 8), (1e-4, 1e-3, 1e-2), (5, 20, 60))))
    rates(runs)
    print("By the leaning alone:")
    ancestry._Comparison.shares_the_turn = lambda _: True
    rates(runs)
