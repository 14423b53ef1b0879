"""Makes a matrix's head and shared base from a workspace's pieces, and keeps what the next version starts from."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.client.http.versions import Version
from exactmerge.client.site.catchup import Way, Ways
from exactmerge.client.site.pieces import Pieces, cells_name, name_of
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.head_patch import apply_head_patch
from exactmerge.codec.patch import apply_patch, decode_grid, parse_plain_grid, plain_grid
from exactmerge.errors import Damaged
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.pack import Buffer, digest

# A grid is written out once in so many versions, each matrix in its own turn. Meanwhile its patches are applied anew.
WRITE_EVERY = 6


class Rebuilt(NamedTuple):
    shared: Shared
    head: Head
    earlier: Grid | None  # the grid that the last patch was applied to


def as_matrix(data: Buffer, spec: Matrix) -> Array:
    if len(data) != spec.size:
        raise Damaged(f"the copy of {spec.module} has the wrong size")
    return np.frombuffer(data, FLOATS[spec.dtype]).reshape(spec.rows, spec.columns)


def as_head(data: Buffer, layout: Layout, matrix: int) -> Head:
    return decode_head(data, layout.matrices[matrix].rows, layout.matrices[matrix].columns, layout.head_rank(matrix))


class Rebuilder:
    """Only outcomes are hashed: if one is right, so was all that went into it. If not, all of that is deleted."""

    def __init__(self, pieces: Pieces, layout: Layout, version: Version) -> None:
        self._pieces, self._layout, self._version = pieces, layout, version

    def matrix(self, matrix: int, ways: Ways) -> Rebuilt:
        head, (grid, earlier) = self.head(matrix, ways.head), self.grid(matrix, ways.grid)
        return Rebuilt(Shared(self.base(matrix), grid), head, earlier)

    def base(self, matrix: int) -> Array:
        return as_matrix(self._pieces.map(name_of(self._version.spans("base")[matrix])), self._layout.matrices[matrix])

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

    def grid(self, matrix: int, way: Way | None) -> tuple[Grid | None, Grid | None]:
        """The grid, and the one that the last patch was applied to."""
        if way is None:
            return None, None
        spec, result = self._layout.matrices[matrix], self._version.manifest.matrices[matrix]
        (source, *patches), earlier, whole = way.names, None, not isinstance(way.source, str)
        with self._using(way):
            data = self._pieces.map(source, check=False)
            shape = (spec.rows, spec.columns)
            grid = decode_grid(data, *shape, matrix) if whole else parse_plain_grid(data, *shape)
            for name in patches:
                earlier, grid = grid, apply_patch(grid, self._pieces.read(name, check=False), matrix)
            plain = plain_grid(grid)
            self._check(matrix, digest(*plain), result.grid_hash)
        if whole or (patches and (len(patches) >= WRITE_EVERY or (self._version.number + matrix) % WRITE_EVERY == 0)):
            self._pieces.write(cells_name(matrix, result), plain)
            self._pieces.discard(way.names)
        return grid, earlier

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
