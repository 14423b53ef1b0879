"""A version as its pieces, for a trainer that keeps the model in memory."""

import contextlib
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.writer import CheckpointWriter
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.download import Span, download
from exactmerge.client.http.versions import Version, fixed_spans
from exactmerge.client.site.catchup import ways_of
from exactmerge.client.site.pieces import Pieces, name_of
from exactmerge.client.site.pulling import load_origin, load_version
from exactmerge.client.site.rebuilding import Rebuilder, as_head, as_matrix
from exactmerge.client.units import whole_number
from exactmerge.codec.head import decode_head
from exactmerge.codec.patch import decode_grid
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import Buffer


class Unfolded:
    """The merged weights of matrix `i` are `base(i)` plus the product of `head(i)`. Matrices are (out, in).

    Each call reads from the workspace and checks the hash. What is missing or damaged there is fetched again.
    """

    def __init__(self, client: Client, pieces: Pieces, origin: Origin, version: Version) -> None:
        self._client, self._pieces = client, pieces
        self.origin, self.layout, self.published = origin, origin.layout, version
        self.version = version.number

    @classmethod
    def load(cls, client: Client, pieces: Pieces, model: str, number: int, manifest: str) -> "Unfolded":
        version = client.run(load_version(client.transport, pieces, model, number, manifest))
        return cls(client, pieces, client.run(load_origin(client.transport, pieces, version)), version)

    def stamp(self, rank: int, targets: Sequence[str] | None = None) -> Stamp:
        """The start of a site that trains these matrices from the first `rank` components of their heads."""
        rank = whole_number(rank, "the rank", 0)
        if rank > self.layout.max_rank:
            raise Refused(f"rank {rank} is above this model's largest rank, {self.layout.max_rank}")
        matrices = tuple(select(self.layout, target_list(targets)))
        return Stamp(self.origin.model_id, self.version, self.published.digest, rank, matrices)

    def changed_since(self, earlier: "Unfolded | None") -> list[int]:
        """The matrices whose shared base differs."""
        if earlier is None or earlier.origin.model_id != self.origin.model_id:
            return list(range(len(self.layout.matrices)))
        pairs = enumerate(zip(earlier.published.manifest.matrices, self.published.manifest.matrices, strict=True))
        return [matrix for matrix, (old, new) in pairs if (old.base, old.grid_hash) != (new.base, new.grid_hash)]

    def base(self, matrix: int) -> Array:
        """The shared base, in the dtype that sites get."""
        return self._start(matrix, None, 0)

    def head(self, matrix: int) -> Head:
        return as_head(self._read(self.published.spans("head")[matrix]), self.layout, matrix)

    def start_of(self, matrix: int, rank: int) -> Head:
        """The first components of a head, at their share of its cost."""
        spec, data = self.layout.matrices[matrix], self._read(self.published.spans("head")[matrix])
        return decode_head(data, spec.rows, spec.columns, self.layout.head_rank(matrix), rank)

    def folded(self, matrix: int, stamp: Stamp) -> Array:
        """The matrix as a pull with this stamp writes it."""
        return self._start(matrix, self.head(matrix), stamp.start_rank(self.layout, matrix))

    def _start(self, matrix: int, head: Head | None, start_rank: int) -> Array:
        spec, dtype = self.layout.matrices[matrix], FLOATS[self.layout.start_dtype(matrix)]
        shared = Shared(as_matrix(self._read(self.published.spans("base")[matrix]), spec), self._grid(matrix))
        return start(shared, head, start_rank, dtype, matrix, spec.module)

    def _grid(self, matrix: int) -> Grid | None:
        spec, whole = self.layout.matrices[matrix], self.published.spans("grid")[matrix]
        with contextlib.suppress(Damaged):
            way = ways_of(matrix, self._chain, self._pieces.names(), set())[0].grid
            return Rebuilder(self._pieces, self.layout, self.published).grid(matrix, way)[0]
        return decode_grid(self._read(whole), spec.rows, spec.columns, matrix)

    @cached_property
    def _chain(self) -> list[Version]:
        return self._pieces.chain(self.published)

    def tensor(self, key: str) -> Array:
        """A tensor that no round changes, as the checkpoint stores it. One that is not a float comes as bytes."""
        data = self._fixed("tensor", key)
        tensor = next(tensor for tensor in self.layout.tensors if tensor.key == key)
        if tensor.dtype not in FLOATS:
            return np.frombuffer(data, np.uint8)
        return np.frombuffer(data, FLOATS[tensor.dtype]).reshape(tensor.shape)

    def file(self, name: str) -> bytes:
        """One that travels with the weights. Empty if the model has none of that name."""
        return self._fixed("file", name)

    def _fixed(self, kind: str, name: str) -> bytes:
        chunks = zip(self.layout.fixed_chunks(), fixed_spans(self.origin), strict=True)
        return b"".join(self._read(span) for chunk, span in chunks if (chunk.kind, chunk.name) == (kind, name))

    def write_base(self, folder: Path, stamp: Stamp | None = None) -> None:
        """The shared base as a checkpoint: with no part of the head in it, or as a pull with this stamp writes it."""
        writer = CheckpointWriter(folder, self.layout, self.layout.site_dtype)
        for chunk, span in zip(self.layout.fixed_chunks(), fixed_spans(self.origin), strict=True):
            writer.write_fixed(chunk, self._read(span))
        for matrix in range(len(self.layout.matrices)):
            writer.write_matrix(matrix, self.folded(matrix, stamp) if stamp else self.base(matrix))
        writer.close(sync=False)

    def _read(self, span: Span) -> Buffer:
        with contextlib.suppress(Damaged):
            return self._pieces.read(name_of(span))
        data = bytearray()

        async def receive(_: Span, buffers: list[Buffer]) -> None:
            for buffer in buffers:
                data.extend(buffer)

        self._client.run(download(self._client.transport, [span], receive))
        self._pieces.write(name_of(span), [data])
        return data


def target_list(targets: Sequence[str] | None) -> list[str] | None:
    """A lone string would otherwise be read as a list of its letters."""
    if isinstance(targets, str):
        return [name.strip() for name in targets.split(",") if name.strip()]
    return None if targets is None else list(targets)
