"""The free disk space that a pull asks for. `check` asks for the same."""

from exactmerge.checkpoints.writer import plan
from exactmerge.formats.layout import Layout
from exactmerge.formats.upload import largest_upload


def pull_bytes(layout: Layout, is_first: bool) -> int:
    """The start at any rank, and its head. A first pull also keeps the original weights and their grids."""
    start = sum(file.size for file in plan(layout, layout.site_dtype).files) + round_bytes(layout)
    return start + (sum(chunk.size for chunk in layout.chunks()) + grid_bytes(layout)) * is_first


def round_bytes(layout: Layout) -> int:
    """A site needs this even if it keeps its model in memory."""
    return 2 * largest_upload(layout)


def grid_bytes(layout: Layout) -> int:
    return sum(matrix.size // 2 for matrix in layout.matrices)
