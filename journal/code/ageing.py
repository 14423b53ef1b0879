"""Compares the download after 100 real rounds with that after one round that leaves as large a residual."""

import sys

from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench import oracle
from exactmerge.bench.load.workload import Training
from exactmerge.bench.plan import Plan
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import encode_grid, encode_patch

SHAPE, SEED = (2048, 1024), int(sys.argv[1])

for age, rounds, shown in ((100, 4, (2, 3, 4)), (1, 102, (2, 101, 102))):
    plan = Plan(sites=60, heavy_sites=5, shapes=(SHAPE,), age=age)
    original, head, residual, grid = plan.workload(SEED).base(0), first_head(*SHAPE, 64, 0), None, None
    for round in range(1, rounds + 1):
        mean = oracle.mean_update(Training(plan.of_round(round).workload(SEED), round), 0, head, slice(None))
        scale, last_head, last = Scale(norm(mean), typical_step(norm(original), original.size, BFLOAT16)), head, grid
        head, residual = advance(head, residual, mean, round, scale=scale)
        grid = share(original, residual, head, last, BFLOAT16, 0)
        if round in shown:
            print(
                f"age {age}, round {round}: residual {residual.std():.2e}, patch {len(encode_patch(last, grid, 0))}, "
                f"head's patch {len(encode_head_patch(last_head, head))}, whole grid {len(encode_grid(grid, 0))}"
            )
