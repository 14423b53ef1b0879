"""The download that each candidate's head costs.

    python -m journal.code.heads.compare FOLDER      replays what `train` saved, each round from the recorded head
    python -m journal.code.heads.compare SITES HEAVY_SITES SIDE ROUNDS WAY...     each way goes on from its own heads

It prints bits for a weight of the patch and for a value of the head, and the MB that those would make at 27B.
"""

import pickle
import sys
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.grid import place, survey
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.workload import Training, Workload
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import encode_patch
from journal.code.heads import candidates

WEIGHTS, HEAD_VALUES = 25.6e9, 454e6
WAYS = ("dense", "linear", "heaviest", "means", "heaviest_and_means", "tangent", "means_and_tangent", "sketched")
WAYS += ("shipped", "shipped_half", "shipped_alone")


class Versions:
    """One matrix as sites get it."""

    def __init__(self, original, head):
        self.residual = np.zeros(original.shape)
        steps = survey(original.astype(BFLOAT16), self.residual, head, BFLOAT16).steps
        self.grid = place(self.residual, steps, None, 0)[0]

    def publish(self, case, head):
        """The residual's move over the update, and the bits of a weight and of a head's value."""
        self.residual += (move := case.move(head))
        last, self.grid = self.grid, place(self.residual, self.grid.steps, self.grid.cells, 0)[0]
        head_bytes = min(map(len, filter(None, (encode_head(head), encode_head_patch(case.head, head)))))
        patch_bits = 8 * len(encode_patch(last, self.grid, 0)) / move.size
        return (
            np.linalg.norm(move) / np.linalg.norm(case.update),
            patch_bits,
            8 * head_bytes / (head.b.size + head.a.size),
        )


def show(way, figures):
    left, patch, head = np.mean(figures, axis=0)
    size = (patch * WEIGHTS + head * HEAD_VALUES) / 8e6
    print(f"  {way:20} leaves {left:.4f}; {patch:.4f} bit a weight, {head:.3f} a value; {size:.1f} MB", flush=True)


def replay(folder, *ways):
    versions, figures = {}, {way: [] for way in ways or WAYS}
    for number in range(1, len(list(Path(folder).iterdir())) + 1):
        for name, (original, head, sites) in pickle.loads(Path(folder, f"{number}.pickle").read_bytes()).items():
            case = candidates.Case(original, head, sites, number)
            for way, found in figures.items():
                own = versions[name, way] = versions.get((name, way)) or Versions(original, head)
                found.append(own.publish(case, getattr(candidates, way)(case)))
    for title, part in (("round 1", slice(3)), ("later rounds", slice(3, None))):
        print(title)
        for way, found in figures.items():
            show(way, found[part])


def simulate(sites, heavy_sites, side, rounds, *ways):
    work = Workload(int(sites), ((int(side),) * 2,), 1e-5, 0, heavy_sites=int(heavy_sites), age=100)
    for way in ways or WAYS:
        original, head, figures = work.base(0), first_head(*work.shapes[0], 64, 0), []
        versions = Versions(original, head)
        for number in range(1, int(rounds) + 1):
            start = (training := Training(work, number)).start(0, head)
            pushed = [(training.records(site, [start])[0], int(work.examples[site])) for site in range(work.sites)]
            case = candidates.Case(original, head, pushed, number)
            figures.append(versions.publish(case, head := getattr(candidates, way)(case)))
        show(way, figures[1:])


if __name__ == "__main__":
    (simulate if sys.argv[1].isdigit() else replay)(*sys.argv[1:])
