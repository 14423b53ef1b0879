"""What a version consists of.

A version is served as a few immutable files. Each is the pieces of one kind, end to end in matrix order,
so a client works out any piece's byte range from the manifest alone.
"""

import math
from typing import Literal

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.formats.layout import Layout
from exactmerge.formats.review import Measures

Kind = Literal["head", "patch", "base", "residual"]
# Also the order of the parts in a result's pack.
KINDS: tuple[Kind, ...] = ("head", "patch", "base", "residual")


class Piece(Struct, frozen=True, array_like=True):
    size: int
    hash: str


class Result(Struct, frozen=True):
    """One matrix in one version."""

    blob: str  # the pack that holds the four pieces
    head: Piece  # coded by codec.head
    patch: Piece  # coded by codec.patch, from the parent's base; empty in version 0
    base: Piece  # the shared base: raw (out, in), in the checkpoint's dtype
    residual: Piece  # raw (out, in) float64; empty while it is zero
    head_norm: float  # no less than the norm of any leading part of the head
    update_norm: float = 0.0  # of the round's mean update
    error: float = 0.0  # measured by the probes, relative to update_norm
    precise: bool = False  # whether the sum had to be redone in float64
    packed_bytes: int = 0  # of the residual in its pack, if it is coded there by codec.residual

    def piece(self, kind: Kind) -> Piece:
        piece: Piece = getattr(self, kind)
        return piece


class Fixed(Struct, frozen=True):
    """One of `Layout.fixed_chunks()`. Version 0's file `fixed` is these, end to end."""

    blob: str
    piece: Piece


class Origin(Document, frozen=True):
    """All that never changes about a model."""

    model: str
    model_id: str  # tells apart models that share a name on different clusters
    layout: Layout
    norms: tuple[float, ...]  # of each matrix as created
    fixed: tuple[Fixed, ...]

    def update_scale(self, matrix: int) -> float:
        """What `max_update` is a multiple of. A bias or a new head begins near zero, so its norm is no measure."""
        spec = self.layout.matrices[matrix]
        if spec.whole:
            return max(self.norms[matrix], math.sqrt(spec.rows * spec.columns))
        return self.norms[matrix] or max(self.norms) or 1.0


class Manifest(Document, frozen=True):
    """A version is known by the digest of its manifest's bytes."""

    model: str
    version: int
    origin: str  # digest of the Origin's bytes
    parent: str | None  # digest of the previous manifest
    matrices: tuple[Result, ...]
    sites: int = 0
    examples: int = 0
    restores: int | None = None  # the earlier version whose weights a rollback repeats

    @property
    def learnt(self) -> set[int]:
        """The matrices whose head is not zero."""
        return {matrix for matrix, result in enumerate(self.matrices) if result.head_norm}


class Receipt(Struct, frozen=True):
    model: str
    site: str
    round: int
    upload: str  # the name of the upload's pack
    examples: int


class Receipts(Document, frozen=True):
    counted: tuple[Receipt, ...]  # in ledger order
    dropped: tuple[Receipt, ...] = ()  # accepted, then set aside by an admin
    measures: dict[str, Measures] = {}  # noqa: RUF012 - by site; msgspec copies the default
