"""What a version consists of.

A version is served as a few immutable files. Each is the pieces of one kind, end to end in shard order,
so a client works out any piece's byte range from the manifest alone.

A version may be published before its residual is made. Its *fold* then makes that, and a second manifest, the *exact*
one, which describes the same weights with no spill. See journal/fold.md.
"""

import math
from collections.abc import Collection
from functools import cached_property
from typing import ClassVar, Literal

from msgspec import Struct, field

from exactmerge.formats.documents import Document
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Measures

Kind = Literal["head", "patch", "base", "residual", "grid", "head_patch", "spill"]
# Also the order of the parts in a result's pack. A pack of an earlier release may have only the first four or six.
KINDS: tuple[Kind, ...] = ("head", "patch", "base", "residual", "grid", "head_patch", "spill")
FOLDED: tuple[Kind, ...] = ("patch", "residual", "grid")  # that a fold makes
# A deferred result takes these from its parent. Its fold's pack ends with copies, so that the parent may expire.
BORROWED: tuple[Kind, ...] = ("grid", "patch")


class Piece(Struct, frozen=True, array_like=True):
    size: int
    hash: str


EMPTY = Piece(0, digest())


class Against(Struct, frozen=True, array_like=True):
    """The head that a tile's residual is taken against."""

    shard: int
    head: str  # that shard's `head_id`


class Result(Struct, frozen=True):
    """One shard in one version. Each piece but the base is a bundle, with an item for each head or tile.

    A tile's shared base is its `base` plus its grid, if it has one. A site adds the head's tail and the spill to that.
    """

    blob: str  # the pack that holds the pieces
    head: Piece  # coded by codec.head
    patch: Piece  # coded by codec.patch, from the parent's grid; it means nothing where there is no grid
    base: Piece  # raw (out, in), in the checkpoint's dtype; if it equals version 0's, only that pack holds it
    residual: Piece  # coded by codec.residual, or raw (out, in) float64; empty while it is zero
    head_norm: float  # no less than the norm of any leading part of any of its heads
    update_norm: float = 0.0  # of the round's mean update
    error: float = 0.0  # the largest of any tile, relative to that tile's update
    precise: bool = False  # whether a release up to 0.7.0 redid a float32 sum
    packed_bytes: int = 0  # of the residual in its pack, if it is coded there and yet served raw
    grid: Piece = EMPTY  # coded whole by codec.patch
    grid_hash: str = ""  # of the grid's plain form
    head_patch: Piece = EMPTY  # coded by codec.head_patch, from the parent's head
    update: tuple[Kind, ...] = ("head", "base")  # `wanted`, but for the spill
    # What each site's update was taken against: its adapter as pulled. None if the release, before 0.7.0, did not say.
    measured_from: Literal["pull"] | None = None
    head_norms: tuple[float, ...] = ()  # `head_norm` for each head, if it has several
    against: Against | None = None  # if its head is in another shard
    spill: Piece = EMPTY  # stands in for the residual's move: a basis for each head, and then each tile's factor
    head_hash: str = ""  # of the heads' plain form; empty if a release before 0.9.0 made them
    deferred: bool = False  # Its residual is left to the fold, and its grid is that of its parent's residual.
    counts_hash: str = ""  # of the grid's plain form with no history; empty if a release before 0.10.0 made it
    has_guide: bool = False  # Its patch has a guided item, which a release before 0.10.0 cannot read.

    def piece(self, kind: Kind) -> Piece:
        piece: Piece = getattr(self, kind)
        return piece

    @property
    def shared_base(self) -> object:
        """Equal for two results of a shard only if their tiles are, without their heads."""
        return self.base, self.grid_hash, self.spill, self.against if self.spill.size else None

    @property
    def head_id(self) -> str:
        """Names its heads together with the bases of their spills."""
        return digest(f"{self.head.hash} {self.spill.hash}".encode()) if self.spill.size else self.head.hash

    @property
    def counts_on_a_fold(self) -> bool:
        return self.deferred or bool(self.spill.size)

    @property
    def wanted(self) -> tuple[Kind, ...]:
        """The pieces that a site needs if it holds the parent.

        `update` never names the spill. An earlier release would fail on that word before it could say to upgrade.
        """
        return (*self.update, "spill") if self.spill.size else self.update

    @property
    def update_bytes(self) -> int:
        return sum(self.piece(kind).size for kind in self.wanted)


class Fixed(Struct, frozen=True, omit_defaults=True):
    """One of `Layout.fixed_chunks()`. Version 0's file `fixed` is these, end to end."""

    blob: str
    piece: Piece
    part: int = 0  # of that blob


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


class Manifest(Document, frozen=True, dict=True):
    """A version is known by the digest of its manifest's bytes."""

    # In format 1 every base is dense, and its patch is of a kind that is no longer read. A model whose layout is of
    # format 1 stays at format 2, in which each shard is one matrix and residuals are served raw.
    # Only a manifest that defers a shard has format 4. So a client that would leave out a spill refuses just those.
    # Likewise, only one that names a guided patch has format 5.
    NEWEST: ClassVar[int] = 5
    model: str
    version: int
    origin: str  # digest of the Origin's bytes
    parent: str | None  # digest of the previous manifest
    shards: tuple[Result, ...] = field(name="matrices")
    sites: int = 0
    examples: int = 0
    restores: int | None = None  # the earlier version whose weights a rollback repeats
    rounding_error: float = 0.0  # of the uploads together, relative to the mean update
    fold_of: str | None = None  # if this is the exact manifest that a fold has made, the digest of the published one

    @classmethod
    def format_for(cls, layout: Layout, shards: Collection[Result]) -> int:
        if any(result.has_guide for result in shards):
            return 5
        return 4 if any(result.counts_on_a_fold for result in shards) else 3 if layout.is_sharded else 2

    @cached_property
    def deferred(self) -> bool:
        """Whether only its fold has all the residuals."""
        return any(result.deferred for result in self.shards)

    @property
    def matrices(self) -> tuple[Result, ...]:
        """`shards`, by its name in the JSON."""
        return self.shards

    @cached_property
    def head_norms(self) -> list[float]:
        """For each matrix."""
        return [norm for one in self.shards if one.head.size for norm in one.head_norms or (one.head_norm,)]

    @property
    def learnt(self) -> set[int]:
        """The matrices whose head is not zero."""
        return {matrix for matrix, norm in enumerate(self.head_norms) if norm}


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
    dropped: tuple[Receipt, ...] = ()  # accepted, then set aside by an admin or by a withdrawal
    measures: dict[str, Measures] = {}  # noqa: RUF012 - by site; msgspec copies the default
    withdrawn: tuple[str, ...] = ()  # the uploads, of either kind, that their sites had withdrawn; from 0.11.0
