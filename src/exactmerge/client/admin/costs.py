"""What a round will cost a site each way, estimated from a model's layout. No I/O."""

from exactmerge.client.site.timing import download_bytes, upload_bytes
from exactmerge.client.units import size_text, time_text
from exactmerge.formats.layout import Layout

RANK = 16
DOWN_BYTES_S, UP_BYTES_S = 100e6 / 8, 20e6 / 8


def round_cost(layout: Layout, rounded: bool) -> str:
    """`rounded` is whether the model lets sites round their uploads."""
    rank = min(RANK, layout.max_rank)
    down, up = download_bytes(layout), upload_bytes(layout, rank, range(len(layout.matrices)), 0.1 * rounded)
    first = sum(chunk.size for chunk in layout.chunks())
    text = (
        f"A round will cost a site about {size_text(round(down))} down and, at rank {rank}, {size_text(round(up))} up: "
        f"{time_text(down / DOWN_BYTES_S + up / UP_BYTES_S)} on a link of 100/20 Mbit/s. "
        f"Its first pull takes {size_text(first)}."
    )
    if any(layout.start_dtype(matrix) != "BF16" for matrix in range(len(layout.matrices))):
        text += " With --site-dtype bfloat16, each round's download would be several times smaller."
    return text
