"""Ways to renew the grid, on recorded rounds. python -m journal.code.grid.renewing FOLDER MODEL.safetensors [AGE]

FOLDER has `1.pkl` and so on, each with the round's `sites` (a list of dicts of `Factors`) and the `head` that followed,
by (layer, kind) of pythia. The residual begins as noise with an RMS of AGE. Figures are MB a round for Llama 8B:
patches are scaled by their weights, and factors by their rows plus columns. The first two rounds are left out.

- "at once" is the release before folds, and "every fold" is 0.9.0.
- "margin and guide" is the product. A guide is scaled as part of its patch, which overstates it.
- "every N folds" keeps the grid for N rounds, and spills all the moves since. Its starts are not checked.
"""

import pickle
import sys
from collections import defaultdict
from itertools import chain, pairwise
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from safetensors.torch import load_file
from threadpoolctl import threadpool_limits

from benchmarks.deferring import Matrix
from exactmerge.arithmetic import grid
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.spills.basis import basis_of_thin
from exactmerge.arithmetic.spills.lag import spill_for
from exactmerge.arithmetic.starts import for_later
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import BFLOAT16, raw_bytes
from exactmerge.codec.deferring import baseline_of
from exactmerge.codec.patch import GUIDED_SHARE, encode_patch
from exactmerge.codec.residual import decode_residual
from exactmerge.codec.spill import encode_basis, encode_spill

WEIGHTS, LINES = 6.98e9, 2.62e6
NAMES = {"qkv": "attention.query_key_value", "o": "attention.dense", "up": "mlp.dense_h_to_4h"}
NAMES["down"] = "mlp.dense_4h_to_h"
GUIDING = "exactmerge.codec.patch.GUIDED_SHARE"
WAYS = {
    "at once": (1, 0, 0),
    "every fold": (0.825, 0, 0),
    "guide": (0.825, 0, GUIDED_SHARE),
    "margin": (grid.AIM_FOR_LAG, grid.WIDEST_MARGIN, 0),
    "margin and guide": (grid.AIM_FOR_LAG, grid.WIDEST_MARGIN, GUIDED_SHARE),
}


class Recording(Matrix):
    def _advance_tile(self, tile, move, basis):
        self.pairs = move.terms()[0].factored().pairs
        super()._advance_tile(tile, move, basis)


class Holding:
    """Follows a matrix, but renews its own grid only in every so many folds."""

    def __init__(self, tile, period):
        self.grid, self.lag, self.period, self.moves = tile.grid, tile.baseline.lag, period, []

    def advance(self, matrix):
        """kB of the spill, and of the patch."""
        (tile,), shape = matrix.tiles, matrix.shape
        self.moves.append(matrix.pairs)
        debt = Thin.of(shape, [tuple(map(np.concatenate, zip(*chain(*self.moves), strict=True), (1, 0)))])
        basis = basis_of_thin(debt, debt, shape, matrix.number, 0.0, self.lag)
        spilled = spill_for(SimpleNamespace(terms=lambda: (debt, None, 0.0)), basis, self.lag)
        spill = len(encode_basis(basis)) + len(encode_spill(spilled.spill))
        spill = spill if spilled.lag_squares < 1.5 * self.lag**2 else np.inf
        if len(self.moves) < self.period:
            return spill / 1e3, 0.0
        old, self.moves = self.grid, []
        self.grid, _ = grid.place(decode_residual(tile.residual, shape), old.steps, old.cells, 0)
        return spill / 1e3, len(encode_patch(old, self.grid, 0)) / 1e3


def replay(original, rounds, key, way, age, periods=()):
    """For each way, kB of the head, the spill and the patch in each round, and whether that was deferred."""
    matrix = Recording(original, first_head(*original.shape, 64, 0), BFLOAT16, defers=way != "at once")
    (tile,), residual = matrix.tiles, age * np.random.default_rng(0).standard_normal(original.shape)
    tile.residual, tile.grid = raw_bytes(residual), for_later(original, residual, matrix.head, None, BFLOAT16, 0, map)
    tile.baseline = baseline_of(original, tile.residual, tile.grid, matrix.head, BFLOAT16, 0)
    found, holding = defaultdict(list), []
    for number, (before, saved) in enumerate(pairwise(rounds), 1):
        matrix.head = before["head"][key]
        matrix.advance([(site[key], 1) for site in saved["sites"]])
        own = [matrix.figures[name][number] for name in ("kB head", "kB spill", "kB patch", "deferred")]
        if number == 1:
            holding = [Holding(tile, period) for period in periods]
            continue
        found[way].append([*own, matrix.units_off([0, 16]) if number % 4 == 0 else 0])
        for one in holding:
            found[f"every {one.period} folds"].append([own[0], *one.advance(matrix), 1, 0])
    return found


def main(folder, model, age=3e-4, ways=WAYS, periods=(2, 4)):
    threadpool_limits(1)
    paths = sorted(Path(folder).glob("*.pkl"), key=lambda path: int(path.stem))
    rounds, tensors = [pickle.loads(path.read_bytes()) | {"grid": None} for path in paths], load_file(model)
    del rounds[2 + (len(rounds) - 2) // 4 * 4 :]
    originals = {key: tensors[f"gpt_neox.layers.{key[0]}.{NAMES[key[1]]}.weight"] for key in rounds[0]["head"]}
    weights, lines = (sum(map(size, (one.shape for one in originals.values()))) for size in (np.prod, sum))
    for way, (aim, widest, share) in ways.items():
        figures = defaultdict(list)
        with patch.multiple(grid, AIM_FOR_LAG=aim, WIDEST_MARGIN=widest), patch(GUIDING, share):
            for key, original in originals.items():
                own = original.float().numpy().astype(BFLOAT16), rounds, key, way, float(age)
                for name, rows in replay(*own, periods * (way == "every fold")).items():
                    figures[name].append(rows)
        for name, rows in figures.items():
            head, spill, patches, deferred, _ = np.mean(rows, axis=1).sum(axis=0) / 1e3
            head, spill, patches = head * LINES / lines, spill * LINES / lines, patches * WEIGHTS / weights
            print(
                f"{name}: head {head:.0f}, spill {spill:.0f}, patch {patches:.0f},",
                f"in all {head + spill + patches:.0f};",
                f"{1e3 * deferred / len(rows):.0%} of {len(rows[0])} rounds deferred;",
                f"starts within {np.max(np.array(rows)[..., 4]):.3f}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
