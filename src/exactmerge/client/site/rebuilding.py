"""Makes a matrix's head and shared base from a workspace's pieces, and keeps what the next version starts from."""

import contextlib
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.types import FLOATS, Array, Empty, Head
from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.client.site.catchup import Way, Ways
from exactmerge.client.site.pieces import TRACE, Pieces, cells_name, name_of, trace_of
from exactmerge.client.workers import Scratch
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.head_patch import apply_head_patch
from exactmerge.codec.patch import decode_grid, encode_trace, follow_patch, follow_traces, parse_plain_grid, plain_grid
from exactmerge.errors import Damaged
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.pack import Buffer, digest

# A grid is written out once in so many versions, each matrix in its own turn. Meanwhile traces lead to it.
# A pull that folds writes far more than that anyway, and has less time to spare for traces.
WRITE_EVERY, WRITE_EVERY_FOLDING = 12, 6
SMALL_ENTRIES = 1 << 20  # Such a pull writes every smaller grid, which is quicker than opening its traces.
DENSE_BITS = 0.5  # a weight. After a longer patch or whole grid, writing the grid is quicker than following traces.


class Rebuilt(NamedTuple):
    shared: Shared
    head: Head
    moved: Array | None  # the positions of all entries that the last patch changed, unless that is every entry


def as_matrix(data: Buffer, spec: Matrix) -> Array:
    if len(data) != spec.size:
        raise Damaged(f"the copy of {spec.module} has the wrong size")
    return np.frombuffer(data, FLOATS[spec.dtype]).reshape(spec.rows, spec.columns)


def as_head(data: Buffer, layout: Layout, matrix: int) -> Head:
    return decode_head(data, layout.matrices[matrix].rows, layout.matrices[matrix].columns, layout.head_rank(matrix))


def _in_passes(patches: Sequence[Span]) -> Iterator[list[Span]]:
    """A patch takes a pass over the cells, and so does a whole run of traces."""
    return (list(run) for _, run in groupby(patches, lambda span: span.kind == TRACE or span))


class Rebuilder:
    """Only outcomes are hashed: if one is right, so was all that went into it. If not, all of that is deleted."""

    def __init__(self, pieces: Pieces, layout: Layout, version: Version, folding: bool = False) -> None:
        self._folding = folding
        # A fold is done with a grid before its thread takes the next. A trainer may keep one.
        self._empty: Empty = Scratch().empty if folding else np.empty
        self._pieces, self._layout, self._version = pieces, layout, version

    def matrix(self, matrix: int, ways: Ways) -> Rebuilt:
        head, (grid, moved) = self.head(matrix, ways.head), self.grid(matrix, ways.grid)
        return Rebuilt(Shared(self.base(matrix), grid), head, moved)

    def base(self, matrix: int) -> Array:
        data = self._pieces.read(name_of(self._version.spans("base")[matrix]))
        return as_matrix(data, self._layout.matrices[matrix])

    def head(self, matrix: int, way: Way) -> Head:
        wanted, (source, *patches) = self._version.spans("head")[matrix], way.names
        with self._using(way):
            head = as_head(self._pieces.read(source, check=not patches), self._layout, matrix)
            for name in patches:
                head = apply_head_patch(head, self._pieces.read(name, check=False))
            if patches:
                data = encode_head(head)
                self._check(matrix, digest(data), wanted.hash)
                self._pieces.write(name_of(wanted), [data])
        return head

    def grid(self, matrix: int, way: Way | None) -> tuple[Grid | None, Array | None]:
        """The grid, and `Rebuilt.moved`."""
        if way is None:
            return None, None
        spec, result = self._layout.matrices[matrix], self._version.manifest.matrices[matrix]
        shape, whole, moved = (spec.rows, spec.columns), not isinstance(way.source, str), None
        traces: dict[Span, bytes] = {}
        writes = self._writes(matrix, way)
        with self._using(way):
            data = self._pieces.read(way.names[0], check=False)
            grid = decode_grid(data, *shape, matrix) if whole else parse_plain_grid(data, *shape)
            for spans in _in_passes(way.patches):
                datas = [self._pieces.read(name_of(span), check=False) for span in spans]
                if spans[0].kind == TRACE:
                    patched = follow_traces(grid, datas, self._empty)
                else:
                    patched = follow_patch(grid, datas[0], matrix, self._empty)
                    traces |= {} if writes else {spans[0]: encode_trace(patched)}
                is_known = len(spans) == 1 and patched.grid.centred == grid.centred
                grid, moved = patched.grid, patched.moved if is_known else None
            plain = plain_grid(grid)
            self._check(matrix, digest(*plain), result.grid_hash)
        for span, trace in traces.items():
            self._pieces.write(name_of(trace_of(span)), [trace])
        if writes:
            self._pieces.write(cells_name(matrix, result), plain)
        self._pieces.discard(way.names if writes else map(name_of, traces))
        return grid, moved

    def _writes(self, matrix: int, way: Way) -> bool:
        """Whether to keep the grid in its plain form, in place of the way to it."""
        if not way.spans:
            return False
        entries = self._layout.matrices[matrix].rows * self._layout.matrices[matrix].columns
        if self._folding and (entries <= SMALL_ENTRIES or not isinstance(way.source, str)):
            return True
        period = WRITE_EVERY_FOLDING if self._folding else WRITE_EVERY
        is_due = way.patches and (self._version.number + matrix) % period == 0
        is_dense = any(8 * span.size > DENSE_BITS * entries for span in way.spans)
        return bool(is_due or is_dense or len(way.patches) >= period)

    def _check(self, matrix: int, found: str, wanted: str) -> None:
        if found != wanted:
            raise Damaged(f"the patched {self._layout.matrices[matrix].module} does not match its hash")

    @contextlib.contextmanager
    def _using(self, way: Way) -> Iterator[None]:
        try:
            yield
        except Damaged:
            self._pieces.discard(way.names)
            raise
