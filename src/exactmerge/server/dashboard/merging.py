"""The merge by matrix. In a model with very many, neighbours share a box."""

from msgspec import Struct

from exactmerge.formats.layout import Layout
from exactmerge.rounds.reports import status
from exactmerge.rounds.state.view import Model, View

MOST_BOXES = 600


class Box(Struct, frozen=True):
    module: str  # of its first matrix
    matrices: int
    merged: int
    by: str | None  # the node that recorded its result, if it is of one merged matrix that is not cut


def boxes(view: View, model: Model, layout: Layout) -> list[Box]:
    unmerged, every = status.unmerged(view, model, layout), range(len(layout.matrices))
    size = -(-len(every) // MOST_BOXES)

    def box(matrices: range) -> Box:
        merged = sum(matrix not in unmerged for matrix in matrices)
        is_one_result = merged == len(matrices) == len(layout.tiles_of(matrices[0])) == 1
        by = model.results[layout.head_shard(matrices[0]).number].by if is_one_result else None
        return Box(layout.matrices[matrices[0]].module, len(matrices), merged, by)

    return [box(every[first : first + size]) for first in every[::size]]
