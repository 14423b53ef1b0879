"""The bits of real uploads, and the margins by which their starts are judged, from what upload_samples.py wrote.

python journal/code/upload_figures.py bits|margins FOLDER...
"""

import pickle
import sys
from itertools import pairwise
from pathlib import Path

import numpy as np

from exactmerge.arithmetic import ancestry
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.codec.upload import code_record
from exactmerge.formats.upload import Cover, record_buffers


def bits(records, heads, dtype, tolerance):
    size = 0
    for matrix, (one, head) in enumerate(zip(records, heads, strict=True)):
        cast = Factors(one.b.astype(dtype), one.a.astype(dtype), one.scale, one.start_rank)
        size += sum(
            map(len, record_buffers(code_record(cast, head, tolerance, Cover("", 0, "", 1, True), str(matrix))[0]))
        )
    return 8 * size / sum(one.a.size + one.b.size for one in records)


def print_bits(name, rounds):
    """The worst of the last three rounds."""
    for site in (0, 4, 7):
        ways = ((np.float32, 0), (BFLOAT16, 0), (np.float32, 0.1), (np.float32, 0.3))
        worst = (max(bits(sites[site], heads, *way) for heads, sites, _ in rounds[-3:]) for way in ways)
        print(name, "rank", rounds[0][1][site][0].rank, *(f"{one:.2f}" for one in worst))


def deviations(factors, head):
    cosines = np.sum(ancestry._unit(factors.a) * ancestry._unit(head.a[: factors.rank]), axis=1)
    return np.median(np.abs(cosines)) * factors.a.shape[1] ** 0.5


def leaning(records, heads, older):
    judge = ancestry.Ancestry(1, False)
    for factors, head, old in zip(records, heads, older, strict=True):
        if judge.takes_as_sample(factors):
            judge.compare(factors, head, {0: old})
    return judge._comparisons[0].leaning()


def print_margins(name, rounds):
    found = {key: [] for key in ("kept", "refused", "fresh", "fresh caught", "leaning", "resumed")}
    for (older, before, _), (heads, sites, fresh) in pairwise(rounds):
        for old, new in zip(before, sites, strict=True):
            found["kept"] += map(deviations, new, heads)
            found["refused"].append(sum(map(ancestry.has_lost_its_start, new, heads)))
            found["leaning"].append(leaning(new, heads, older))
            # Last round's checkpoint, moved as far again by this round's training.
            again = [
                Factors(was.b, was.a + now.a - head.a[: now.rank].astype(np.float32), 2.0, now.rank)
                for was, now, head in zip(old, new, heads, strict=True)
            ]
            found["resumed"].append(leaning(again, heads, older))
        for records in fresh:
            found["fresh"] += map(deviations, records, heads)
            found["fresh caught"].append(np.mean(list(map(ancestry.has_lost_its_start, records, heads))))
    print(name, *(f"{key} {min(values):.2f} to {max(values):.2f};" for key, values in found.items()))


for folder in map(Path, sys.argv[2:]):
    files = sorted(folder.glob("*.pickle"), key=lambda path: int(path.stem))
    {"bits": print_bits, "margins": print_margins}[sys.argv[1]](
        folder.name, [pickle.loads(one.read_bytes()) for one in files]
    )
