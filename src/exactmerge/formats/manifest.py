"""What a version consists of.

A version is served as a few immutable files. Each is the pieces of one kind, end to end in matrix order,
so a client works out any piece's byte range from the manifest alone.
"""

import math
from typing import ClassVar, Literal

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Measures

Kind = Literal["head", "patch", "base", "residual", "grid", "head_patch"]
# Also the order of the parts in a result's pack. A pack from a manifest of format 1 has only the first four.
KINDS: tuple[Kind, ...] = ("head", "patch", "base", "residual", "grid", "head_patch")


class Piece(Struct, frozen=True, array_like=True):
    size: int
    hash: str


EMPTY = Piece(0, digest())


class Result(Struct, frozen=True):
    """One matrix in one version. Its shared base is `base` plus the grid, if it has one."""

    blob: str  # the pack that holds the pieces
    head: Piece  # coded by codec.head
    patch: Piece  # coded by codec.patch, from the parent's grid; it means nothing where there is no grid
    base: Piece  # raw (out, in), in the checkpoint's dtype; if it equals version 0's, only that pack holds it
    residual: Piece  # raw (out, in) float64; empty while it is zero
    head_norm: float  # no less than the norm of any leading part of the head
    update_norm: float = 0.0  # of the round's mean update
    error: float = 0.0  # measured by the probes, relative to update_norm
    precise: bool = False  # whether the sum had to be redone in float64
    packed_bytes: int = 0  # of the residual in its pack, if it is coded there by codec.residual
    grid: Piece = EMPTY  # coded whole by codec.patch
    grid_hash: str = ""  # of the grid's plain form
    head_patch: Piece = EMPTY  # coded by codec.head_patch, from the parent's head
    update: tuple[Kind, ...] = ("head", "base")  # the pieces that a site needs if it holds the parent
    # What each site's update was taken against: its adapter as pulled. None if the release, before 0.7.0, did not say.
    measured_from: Literal["pull"] | None = None

    def piece(self, kind: Kind) -> Piece:
        piece: Piece = getattr(self, kind)
        return piece

    @property
    def update_bytes(self) -> int:
        return sum(self.piece(kind).size for kind in self.update)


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

    NEWEST: ClassVar[int] = 2  # In format 1 every base is dense, and its patch is of a kind that is no longer read.
    model: str
    version: int
    origin: str  # digest of the Origin's bytes
    parent: str | None  # digest of the previous manifest
    matrices: tuple[Result, ...]
    sites: int = 0
    examples: int = 0
    restores: int | None = None  # the earlier version whose weights a rollback repeats
    rounding_error: float = 0.0  # of the uploads together, relative to the mean update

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
    rounding_error: float = 0.0  # how far the site rounded its update, relative to its norm
    unverified: bool | None = None  # it had no proof of its start; None if a release before 0.7.0 accepted it


class Receipts(Document, frozen=True):
    counted: tuple[Receipt, ...]  # in ledger order
    dropped: tuple[Receipt, ...] = ()  # accepted, then set aside by an admin
    measures: dict[str, Measures] = {}  # noqa: RUF012 - by site; msgspec copies the default
