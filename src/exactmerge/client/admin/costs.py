"""What a round will cost a site each way, estimated from a model's layout. No I/O."""

from exactmerge.client.units import size_text, time_text
from exactmerge.formats.layout import Layout

# Measured by benchmarks/codec.py where a round leaves a residual of 1e-5 on weights of 0.02.
PATCH_BITS = {"BF16": 0.15, "F16": 0.9, "F32": 13.0}  # a weight
HEAD_BITS = 3.5  # a value
UPLOAD_BITS, ROUNDED_UPLOAD_BITS = 24.0, 3.0  # a value of float32 factors
RANK = 16
DOWN_BYTES_S, UP_BYTES_S = 100e6 / 8, 20e6 / 8


def round_cost(layout: Layout, rounded: bool) -> str:
    """`rounded` is whether the model lets sites round their uploads."""
    down = up = 0.0
    rank = min(RANK, layout.max_rank)
    for matrix, spec in enumerate(layout.matrices):
        sides, entries = spec.rows + spec.columns, spec.rows * spec.columns
        down += (PATCH_BITS[layout.start_dtype(matrix)] * entries + HEAD_BITS * layout.head_rank(matrix) * sides) / 8
        up += 4 * entries if spec.whole else (ROUNDED_UPLOAD_BITS if rounded else UPLOAD_BITS) * rank * sides / 8
    first = sum(chunk.size for chunk in layout.chunks())
    text = (
        f"A round will cost a site about {size_text(round(down))} down and, at rank {rank}, {size_text(round(up))} up: "
        f"{time_text(down / DOWN_BYTES_S + up / UP_BYTES_S)} on a link of 100/20 Mbit/s. "
        f"Its first pull takes {size_text(first)}."
    )
    if any(layout.start_dtype(matrix) != "BF16" for matrix in range(len(layout.matrices))):
        text += " With --site-dtype bfloat16, each round's download would be several times smaller."
    return text
