"""How far the codes are from better models of really trained updates: python entropies.py FOLDER ROUND.

FOLDER is from upload_samples.py. Every figure is in bits a value. A regression's gain is net of what chance would give.
"""

import pickle
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from exactmerge.codec import _prediction, change, head_patch
from exactmerge.codec.upload import code_record
from exactmerge.formats.upload import Cover, record_digest


def entropy(symbols, contexts):
    pairs, alone = (np.unique(each, return_counts=True)[1] for each in (contexts * 1e6 + symbols, contexts))
    return alone @ np.log2(alone) - pairs @ np.log2(pairs)


def surprises(rows, known):
    """What is left of each row by `known` and the rows before it, scaled to 1; and the logarithms of those scales."""
    basis, triangle = np.linalg.qr(np.vstack([known, rows]).T)
    length, own = rows.shape[1], slice(len(known), None)
    scales = np.abs(triangle.diagonal()) / np.sqrt(length - np.arange(len(triangle)))
    return basis.T[own] * np.sqrt(length), length * np.log2(scales[own]).sum()


def gain_by_position(scaled):
    squares = scaled**2
    guesses = (squares.cumsum(axis=0) - squares + 16) / (np.arange(len(scaled))[:, None] + 16)
    return ((squares - squares / guesses) / np.log(2) - np.log2(guesses)).sum() / 2


def of_upload(factors, head):
    record, _ = code_record(factors, head, 0.1, Cover("site", 1, "", 1000, stamped=True), record_digest(factors))
    sent, rank = change.decode([(record, head)], True)[0].factors(head), factors.rank
    bits = Counter(values=factors.a.size + factors.b.size, coded=8 * sum(map(len, record.streams)))
    for got, exact, start in ((sent.b.T, factors.scale * factors.b.T, head.b.T), (sent.a, factors.a, head.a)):
        moved = got - start[:rank].astype(float)
        scaled, logs = surprises(moved, moved[:0])
        bits["normal model, ideal quantiser"] += logs - got.shape[1] * np.log2((got - exact).std(axis=1)).sum()
        bits["gain from the head"] += logs - surprises(moved, start.astype(float))[1]
        bits["gain by position"] += gain_by_position(scaled)
    return bits


def of_head(old, new):
    patch, sides = head_patch.encode_head_patch(old, new), [head_patch._components(head) for head in (old, new)]
    bits = Counter(values=new.b.size + new.a.size, coded=8 * len(patch))
    bits["recipes"] = 8 * int.from_bytes(patch[1:5], "little")
    recipes = head_patch._recipes(head_patch._tables(list(map(head_patch._least_squares, *sides))))
    for source, wanted, recipe in zip(*sides, recipes, strict=True):
        (guesses, contexts), misses = head_patch._predict(source, recipe), np.empty(wanted.shape, np.int32)
        _prediction.subtract(wanted.shape, wanted, guesses, recipe.grids, misses)
        before, after = (side.view(old.a.dtype).astype(float) for side in (source, wanted))
        scaled, logs = surprises(after, before)
        bits["entropy of the misses"] += entropy(misses, contexts)
        bits["gain from earlier components"] += sum(surprises(row[None], before)[1] for row in after) - logs
        bits["gain by position"] += gain_by_position(scaled)
    return bits


def show(title, parts):
    values = sum(part.pop("values") for part in parts)
    print(f"{title}:", "; ".join(f"{name} {sum(part[name] for part in parts) / values:.3f}" for name in parts[0]))


folder, number = Path(sys.argv[1]), int(sys.argv[2])
(earlier, _, _), (heads, sites, _) = (
    pickle.loads((folder / f"{at}.pickle").read_bytes()) for at in (number - 1, number)
)
for site in sites[1::3]:
    show(f"an upload of rank {site[0].rank}", list(map(of_upload, site, heads)))
show("the heads' patches", list(map(of_head, earlier, heads)))
