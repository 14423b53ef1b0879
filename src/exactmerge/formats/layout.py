"""What a model consists of. Fixed when the model is created."""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import Annotated, ClassVar, Literal, NamedTuple

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import Document
from exactmerge.formats.shards import LEAST_SHARDS, TILE_WEIGHTS, Shape, Shard, Tile, shards_of, tile_count

SHARDED_FORMAT = 2  # In format 1 each shard is one whole matrix.
CHUNK_BYTES = 16 * limits.MIB
CHUNKS_IN_A_BLOB = 128  # The ledger lists their hashes while the model is being created.
WHOLE_COLUMNS = limits.RANK // 2
PACKED_BITS = {"F4": 4, "F6_E2M3": 6, "F6_E3M2": 6}  # Such a tensor is only carried along, as bytes.
ITEM_BYTES = {
    **dict.fromkeys(PACKED_BITS, 1),
    **dict.fromkeys(("BOOL", "U8", "I8", "F8_E4M3", "F8_E5M2", "F8_E8M0", "F8_E4M3FNUZ", "F8_E5M2FNUZ"), 1),
    **dict.fromkeys(("U16", "I16", "F16", "BF16"), 2),
    **dict.fromkeys(("U32", "I32", "F32"), 4),
    **dict.fromkeys(("U64", "I64", "F64", "C64"), 8),
}

Half = Literal["F16", "BF16"]
HALVES: tuple[Half, ...] = ("F16", "BF16")
Count = Annotated[int, Meta(ge=0, le=1 << 40)]
Side = Annotated[int, Meta(ge=1, le=1 << 24)]
Key = Annotated[str, Meta(min_length=1, max_length=512)]
# These become paths at every site, so they can name nothing but a plain, visible file, at most three folders down.
_VISIBLE = r"[A-Za-z0-9_][A-Za-z0-9_. +-]{0,127}"
FILE_PATH = rf"^({_VISIBLE}/){{0,3}}{_VISIBLE}\Z"
FileName = Annotated[str, Meta(pattern=rf"^{_VISIBLE}\Z")]


def runs_within(sizes: Sequence[int], most_bytes: int, most_items: int) -> Iterator[range]:
    """Consecutive items. One that is too large has a run of its own."""
    first = held = 0
    for at, size in enumerate(sizes):
        if at > first and (at - first == most_items or held + size > most_bytes):
            yield range(first, at)
            first, held = at, 0
        held += size
    if sizes:
        yield range(first, len(sizes))


def bits_of(dtype: str, shape: tuple[int, ...]) -> int:
    return math.prod(shape) * PACKED_BITS.get(dtype, 8 * ITEM_BYTES[dtype])


class Tensor(Struct, frozen=True, omit_defaults=True):
    """A tensor as the checkpoint stores it."""

    key: Key
    dtype: str
    shape: tuple[Count, ...]
    file: FileName
    names: tuple[Key, ...] = ()  # under which transformers' classes hold it once it is loaded
    not_in: tuple[Half, ...] = ()  # the dtypes that it is never cast to, since a model in them holds it in float32
    unused: bool = False  # no class of transformers loads it, as with a head for speculative decoding
    part_of: Key | None = None  # the stored tensor that it is some rows of. Its neighbours are the other parts.

    @property
    def stored_key(self) -> str:
        return self.part_of or self.key

    @property
    def size(self) -> int:
        return bits_of(self.dtype, self.shape) // 8


class File(Struct, frozen=True):
    """A file that travels with the weights, such as the config or the tokenizer."""

    name: Annotated[str, Meta(pattern=FILE_PATH)]
    size: Count


class Piece(NamedTuple):
    """A run of a stored tensor's entries."""

    key: str
    first: int
    entries: int

    def chunk(self, dtype: str) -> "Chunk":
        return Chunk("tensor", self.key, self.first * ITEM_BYTES[dtype], self.entries * ITEM_BYTES[dtype])


class Matrix(Struct, frozen=True, omit_defaults=True):
    """A tensor that sites may train. Its position in `Layout.matrices` is its number everywhere.

    A tensor that is trained whole, of any shape, is a matrix too: its entries in order, cut into short rows.
    So is each expert's slice of a parameter that packs experts, however the checkpoint stores it.
    """

    key: Key  # in the checkpoint
    module: Key  # the model's own name for the layer, which is what PEFT uses; if whole, for the parameter
    kind: Literal["linear", "conv1d", "embedding", "whole"]
    dtype: Literal["F32", "F16", "BF16"]
    rows: Side  # out
    columns: Side  # in
    alias: Key | None = None  # the layer's name in the text model that AutoModelForCausalLM loads, if that differs
    not_in: tuple[Half, ...] = ()  # as for its tensor
    then: Annotated[tuple[Key, ...], Meta(max_length=7)] = ()  # tensors that it runs on into, each with an equal share
    offset: Count = 0  # the entries before it, in each of its tensors
    parameter: Key | None = None  # that has it, if PEFT adapts that with `target_parameters`. `alias` is then of this.
    names: tuple[Key, ...] = ()  # of that parameter in transformers' classes. Only its first matrix lists them.

    @property
    def keys(self) -> tuple[str, ...]:
        return (self.key, *self.then)

    def pieces(self, first: int = 0, entries: int | None = None) -> list[Piece]:
        """Where the checkpoint has these of its entries, which count in the stored order."""
        share = self.rows * self.columns // len(self.keys)
        end = self.rows * self.columns if entries is None else first + entries
        ends = ((key, max(first - at * share, 0), min(end - at * share, share)) for at, key in enumerate(self.keys))
        return [Piece(key, self.offset + low, high - low) for key, low, high in ends if low < high]

    @property
    def whole(self) -> bool:
        return self.kind == "whole"

    @property
    def transposed(self) -> bool:
        """Whether the checkpoint stores (in, out). The cluster always holds and sends (out, in)."""
        return self.kind in ("conv1d", "embedding")

    @property
    def stored_shape(self) -> tuple[int, int]:
        return (self.columns, self.rows) if self.transposed else (self.rows, self.columns)

    @property
    def size(self) -> int:
        return self.rows * self.columns * ITEM_BYTES[self.dtype]


def dtype_in(item: Tensor | Matrix, wanted: str | None) -> str:
    """Of a float tensor, in a copy of the model that is cast to `wanted`."""
    return wanted if wanted and wanted not in item.not_in else item.dtype


class Chunk(Struct, frozen=True):
    """A run of bytes within one tensor or one file of the checkpoint.

    Or several of them end to end, named after the first: the tiles of a "shard", or a run of "fixed" chunks.
    """

    kind: Literal["tensor", "file", "shard", "fixed"]
    name: str
    offset: int
    size: int


class Layout(Document, frozen=True, dict=True):
    NEWEST: ClassVar[int] = 3
    tensors: tuple[Tensor, ...]  # all of them, matrices included
    files: tuple[File, ...]
    matrices: Annotated[tuple[Matrix, ...], Meta(min_length=1, max_length=limits.MATRICES)]
    tied: tuple[Key, ...] = ()  # modules that share their weight with another
    task_type: str | None = None  # for the adapter's config
    max_rank: Annotated[int, Meta(ge=1, le=limits.RANK)] = 64
    model_class: Key | None = None  # in transformers; None for a model that has code of its own
    partial_classes: tuple[tuple[Key, Key], ...] = ()  # each class that would draw a weight at random, and the weight
    extras: tuple[Key, ...] = ()  # modules that are trained whole: PEFT's modules_to_save
    biases: bool = False  # whether every bias is trained
    # Of what sites pull. With BF16, a float16 checkpoint's rounds are a quarter of the download. By default it is
    # the checkpoint's, since starts would otherwise lose bits. Set it if sites train in bfloat16. See journal/grid.md.
    site_dtype: Literal["F32", "F16", "BF16"] | None = None
    source: Annotated[str, Meta(max_length=512)] = ""  # the base's name on the hub, or its folder's without the path
    revision: Annotated[str, Meta(max_length=64)] = ""  # its commit, if it is from the hub
    tile_weights: Annotated[int, Meta(ge=1, le=limits.MATRIX_ENTRIES)] = limits.MATRIX_ENTRIES  # Larger ones are cut.
    group_weights: Annotated[int, Meta(ge=0, le=limits.MATRIX_ENTRIES)] = 0  # Neighbours share a shard up to this.
    quantization: str | UnsetType = UNSET  # the `quantization_config` of a base that was unpacked, in JSON

    def sharded(self, tile_weights: int | None = None, group_weights: int | None = None) -> "Layout":
        """The layout of a new model."""
        if tile_weights is None:
            tile_weights = TILE_WEIGHTS
        if group_weights is None:
            group_weights = min(tile_weights, sum(spec.rows * spec.columns for spec in self.matrices) // LEAST_SHARDS)
        stated = max(SHARDED_FORMAT, self.least_format)
        return replace(self, format=stated, tile_weights=tile_weights, group_weights=group_weights)

    @property
    def least_format(self) -> int:
        """A reader passes over fields that it does not know, so a layout that has new ones must shut it out."""
        is_new = any(spec.then or spec.offset or spec.parameter for spec in self.matrices)
        is_new |= bool(self.quantization) or any(tensor.part_of for tensor in self.tensors)
        return 3 if is_new else 1

    @property
    def is_sharded(self) -> bool:
        return self.format > 1

    def _shapes(self) -> list[Shape]:
        return [
            Shape(spec.rows, spec.columns, self.head_rank(matrix), spec.dtype, self.start_dtype(matrix))
            for matrix, spec in enumerate(self.matrices)
        ]

    @cached_property
    def shards(self) -> tuple[Shard, ...]:
        return shards_of(self._shapes(), self.tile_weights, self.group_weights)

    @cached_property
    def tiles(self) -> tuple[Tile, ...]:
        return tuple(tile for shard in self.shards for tile in shard.tiles)

    @cached_property
    def parts(self) -> tuple[range, ...]:
        """The matrices in each part of an upload, after its cover."""
        return tuple(shard.heads for shard in self.shards if shard.heads)

    @cached_property
    def _head_shards(self) -> list[Shard]:
        return [shard for shard in self.shards for _ in shard.heads]

    @cached_property
    def _tiles_by_matrix(self) -> list[tuple[Tile, ...]]:
        return [tuple(tiles) for _, tiles in groupby(self.tiles, lambda tile: tile.matrix)]

    @cached_property
    def by_key(self) -> dict[str, Tensor]:
        return {tensor.key: tensor for tensor in self.tensors}

    @cached_property
    def trained(self) -> dict[str, list[int]]:
        """By key, the matrices that make up each tensor which rounds change, in the order of its entries."""
        found: dict[str, list[int]] = {}
        for matrix, spec in sorted(enumerate(self.matrices), key=lambda item: item[1].offset):
            for key in spec.keys:
                found.setdefault(key, []).append(matrix)
        return found

    @cached_property
    def _stacks(self) -> list[range]:
        runs = groupby(range(len(self.matrices)), lambda matrix: self.matrices[matrix].parameter or matrix)
        stacks = (range(run[0], run[-1] + 1) for run in (list(run) for _, run in runs))
        return [stack for stack in stacks for _ in stack]

    def stack(self, matrix: int) -> range:
        """The matrices whose factors PEFT keeps in one pair of tensors with this one's: mostly itself alone."""
        return self._stacks[matrix]

    def head_shard(self, matrix: int) -> Shard:
        return self._head_shards[matrix]

    def tiles_of(self, matrix: int) -> tuple[Tile, ...]:
        return self._tiles_by_matrix[matrix]

    def base_bytes(self, shard: Shard) -> int:
        return shard.weights * ITEM_BYTES[self.matrices[shard.matrices.start].dtype]

    @cached_property
    def sides(self) -> tuple[int, ...]:
        """Each matrix's rows plus its columns: the values in one component of its factors."""
        return tuple(spec.rows + spec.columns for spec in self.matrices)

    @cached_property
    def largest_part_share(self) -> float:
        """Of an upload that has one rank throughout."""
        return max(sum(self.sides[matrices.start : matrices.stop]) for matrices in self.parts) / sum(self.sides)

    @cached_property
    def largest_whole_values(self) -> int:
        """In the record of a tensor that is sent whole, at most."""
        whole = (at for at, spec in enumerate(self.matrices) if spec.whole)
        return max((self.largest_rank(at) * self.sides[at] for at in whole), default=0)

    def largest_rank(self, matrix: int) -> int:
        """Of an upload's record. The change of a whole tensor is sent as a product with one or two identities."""
        spec = self.matrices[matrix]
        return 2 * spec.columns if spec.whole else self.max_rank

    def start_dtype(self, matrix: int) -> str:
        return dtype_in(self.matrices[matrix], self.site_dtype)

    def head_rank(self, matrix: int) -> int:
        return min(self.max_rank, self.matrices[matrix].rows, self.matrices[matrix].columns)

    def fixed_chunks(self) -> list[Chunk]:
        """Everything that no round changes, cut small enough to hold in memory."""
        return self._fixed_chunks

    @cached_property
    def _fixed_chunks(self) -> list[Chunk]:
        trained = self.trained
        wholes = [Chunk("tensor", tensor.key, 0, tensor.size) for tensor in self.tensors if tensor.key not in trained]
        wholes += [Chunk("file", file.name, 0, file.size) for file in self.files]
        return [
            Chunk(whole.kind, whole.name, offset, min(CHUNK_BYTES, whole.size - offset))
            for whole in wholes
            for offset in range(0, whole.size, CHUNK_BYTES)
        ]

    @cached_property
    def fixed_runs(self) -> list[range]:
        """The fixed chunks that share each blob."""
        sizes = [chunk.size for chunk in self._fixed_chunks]
        return list(runs_within(sizes, CHUNK_BYTES, CHUNKS_IN_A_BLOB if self.is_sharded else 1))

    def fixed_in(self, chunk: int) -> list[Chunk]:
        """What one of `chunks()` consists of, if it is no shard."""
        return [self._fixed_chunks[at] for at in self.fixed_runs[chunk - len(self.shards)]]

    def chunks(self) -> list[Chunk]:
        """What creating the model uploads: each shard's tiles, as the checkpoint orders them, then each fixed run."""
        return self._chunks

    @cached_property
    def _chunks(self) -> list[Chunk]:
        fixed = self._fixed_chunks
        if not self.is_sharded:
            return [Chunk("tensor", matrix.key, 0, matrix.size) for matrix in self.matrices] + fixed
        return [
            *(Chunk("shard", self.matrices[one.matrices.start].key, 0, self.base_bytes(one)) for one in self.shards),
            *(Chunk("fixed", fixed[run.start].name, 0, sum(fixed[at].size for at in run)) for run in self.fixed_runs),
        ]

    def check(self) -> None:
        tensors = {tensor.key: tensor for tensor in self.tensors}
        if len(tensors) != len(self.tensors):
            raise Refused("the layout lists a tensor twice")
        names = {file.name for file in self.files}
        shards = {tensor.file for tensor in self.tensors}
        folders = {name[:at] for name in names for at, letter in enumerate(name) if letter == "/"}
        if len(names) != len(self.files) or names & shards or folders & (names | shards):
            raise Refused("the layout lists a file twice, or also as a folder")
        for tensor in self.tensors:
            if tensor.dtype not in ITEM_BYTES:
                raise Refused(f"tensor {quote(tensor.key)} has the unknown dtype {quote(tensor.dtype)}")
        if sum(item.size for item in self.tensors) + sum(item.size for item in self.files) > limits.MODEL_BYTES:
            raise Refused(f"the checkpoint is over the limit of {limits.MODEL_BYTES} bytes", "too_large")
        for matrix in self.matrices:
            if not all(key in tensors and _fits(matrix, tensors[key]) for key in matrix.keys):
                raise Refused(f"matrix {quote(matrix.key)} does not match a tensor of the checkpoint")
            if matrix.rows * matrix.columns > limits.MATRIX_ENTRIES:
                raise Refused(f"matrix {quote(matrix.key)} has over {limits.MATRIX_ENTRIES} entries", "too_large")
        self._check_parts()
        self._check_cover()
        self._check_shards()

    def _check_parts(self) -> None:
        runs = groupby(self.tensors, lambda t: (t.stored_key, t.part_of, t.file, t.dtype, t.not_in, t.shape[1:]))
        has_rows = all(tensor.shape for tensor in self.tensors if tensor.part_of)
        if not has_rows or sum(1 for _ in runs) != len({tensor.stored_key for tensor in self.tensors}):
            raise Refused("the parts of a stored tensor must be neighbours, and differ only in their count of rows")

    def _check_cover(self) -> None:
        """Each entry of a trained tensor is in exactly one matrix."""
        ends, covered = dict.fromkeys(self.trained, 0), dict.fromkeys(self.trained, 0)
        for key, first, entries in sorted(piece for spec in self.matrices for piece in spec.pieces()):
            if first < ends[key]:
                raise Refused("the layout lists a tensor twice")
            ends[key], covered[key] = first + entries, covered[key] + entries
        for key, end in ends.items():
            if not end == covered[key] == math.prod(self.by_key[key].shape):
                raise Refused(f"matrix {quote(key)} does not match a tensor of the checkpoint")

    def _check_shards(self) -> None:
        if not self.is_sharded and (self.tile_weights, self.group_weights) != (limits.MATRIX_ENTRIES, 0):
            raise Refused(f"a layout with tile_weights or group_weights must state format {SHARDED_FORMAT}")
        if self.format < self.least_format:
            raise Refused(f"this layout must state format {self.least_format}")
        cuts = sum(tile_count(shape, self.tile_weights) - 1 for shape in self._shapes())
        if cuts > limits.SHARDS or len(self.shards) > limits.SHARDS:
            raise Refused(f"the model would have over {limits.SHARDS} shards; make them larger", "too_large")


def _fits(matrix: Matrix, stored: Tensor) -> bool:
    if stored.dtype != matrix.dtype:
        return False
    if matrix.then and (matrix.kind != "linear" or matrix.rows % len(matrix.keys)):
        return False
    if matrix.whole:
        return stored.size == matrix.size and matrix.columns <= WHOLE_COLUMNS
    return len(stored.shape) > 1 and stored.shape[-1] == matrix.stored_shape[1]
