"""What a round will cost a site each way, estimated from a model's layout. No I/O."""

from collections.abc import Sequence

from msgspec.structs import replace

from exactmerge.client.site.timing import download_bytes, upload_bytes
from exactmerge.client.units import size_text, time_text
from exactmerge.formats.layout import Layout, Matrix

RANK = 16
DOWN_BYTES_S, UP_BYTES_S = 100e6 / 8, 20e6 / 8


def round_cost(layout: Layout, rounded: bool) -> str:
    """`rounded` is whether the model lets sites round their uploads."""
    first = sum(chunk.size for chunk in layout.chunks())
    text = f"A round will cost a site {_each_way(layout, rounded)}. Its first pull takes {size_text(first)}."
    others = tuple(spec for matrix, spec in enumerate(layout.matrices) if len(layout.stack(matrix)) == 1)
    if 0 < len(others) < len(layout.matrices):
        text += f" Without the experts, a round would cost {_each_way(replace(layout, matrices=others), rounded)}."
    if any(layout.start_dtype(matrix) != "BF16" for matrix in range(len(layout.matrices))):
        text += " With --site-dtype bfloat16, each round's download would be several times smaller."
    return text


def experts_cost(layout: Layout, experts: Sequence[Matrix], rounded: bool) -> str:
    """Of packed experts that the layout leaves out."""
    owners = ",".join(dict.fromkeys(str(spec.parameter).split(".")[-2] for spec in experts))
    cost = _each_way(replace(layout, matrices=(*layout.matrices, *experts)), rounded)
    return f"to train the packed experts too, give --targets all-linear,{owners}. A round then costs a site {cost}"


def _each_way(layout: Layout, rounded: bool) -> str:
    rank = min(RANK, layout.max_rank)
    down, up = download_bytes(layout), upload_bytes(layout, rank, range(len(layout.matrices)), 0.1 * rounded)
    return (
        f"about {size_text(round(down))} down and, at rank {rank}, {size_text(round(up))} up: "
        f"{time_text(down / DOWN_BYTES_S + up / UP_BYTES_S)} on a link of 100/20 Mbit/s"
    )
