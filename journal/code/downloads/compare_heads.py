"""What each way to round or code the head costs, with the patch that goes with it.

python journal/code/downloads/compare_heads.py ROUNDS [FOLDER of train_updates.py]

It runs on release 0.3.0, commit b617721.
"""

import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from against_last import decode_against, encode_against
from rounds import eight_bits, fewer_bits, matched_grid, plain, play, product, recorded, simulated

from exactmerge.arithmetic.rounding import shared_base
from exactmerge.codec.head import encode_head
from exactmerge.codec.patch import encode_patch

# Each with the fraction bits that are always zero, which a format made for it would leave out.
WAYS = {
    "bfloat16": (plain, 0),
    "5 fraction bits": (fewer_bits(5), 2),
    "3 fraction bits": (fewer_bits(3), 4),
    "8-bit integers": (eight_bits, 0),
    **{f"grid at {share}": (matched_grid(share), 0) for share in (0.125, 0.25, 0.5, 1)},
}
SHOWN = (1, 3, 10, 30, 100, 500)
FULL_WEIGHTS, FULL_VALUES = 224 * 4096 * 4096, 224 * 64 * 8192


def bits_against_last(last, head):
    parts = encode_against(last, head)
    decoded = decode_against(last, parts)
    assert (decoded.b.tobytes(), decoded.a.tobytes()) == (head.b.tobytes(), head.a.tobytes())
    return 8 * sum(len(piece) for part in parts for piece in part)


def measure(way):
    rounding, unused_bits = WAYS[way]
    totals = defaultdict(Counter)
    for matrix, (original, update) in enumerate(recorded(sys.argv[2]) if sys.argv[2:] else simulated()):
        for now in play(original, update, rounding, int(sys.argv[1])):
            if now.number in SHOWN:
                old, new = (shared_base(original, residual, matrix) for residual in (now.old_residual, now.residual))
                values = now.head.b.size + now.head.a.size
                head_bits = 8 * len(encode_head(now.head)) - unused_bits * values
                totals[now.number].update(
                    weights=original.size,
                    values=values,
                    patch=8 * len(encode_patch(old, new, matrix)),
                    head=head_bits,
                    against=min(head_bits, bits_against_last(now.old_head, now.head)),
                    step=np.square(now.residual - now.old_residual).sum(),
                    size=np.square(product(now.head)).sum(),
                )
    return totals


if __name__ == "__main__":
    print("way | round | head RMS | step RMS | patch | head, bits a value | against last | total | MB at full size")
    with ProcessPoolExecutor(4) as pool:
        for way, totals in zip(WAYS, pool.map(measure, WAYS), strict=True):
            for number, sums in totals.items():
                weights, values = sums["weights"], sums["values"]
                patch, head, against = sums["patch"] / weights, sums["head"] / values, sums["against"] / values
                print(
                    f"{way} | {number} | {(sums['size'] / weights) ** 0.5:.1e} | {(sums['step'] / weights) ** 0.5:.2e} "
                    f"| {patch:.3f} | {head:.2f} | {against:.2f} | {patch + head * values / weights:.3f} "
                    f"| {(patch * FULL_WEIGHTS + head * FULL_VALUES) / 8e6:.0f}"
                )
