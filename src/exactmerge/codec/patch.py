"""A grid as a patch from the last one, whole, and plain. All three are lossless. See codec/README.md."""

import math
import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.grid import CELLS, FRESH, SCALES, Grid, Steps
from exactmerge.arithmetic.types import Array, Empty, Spill, raw_bytes
from exactmerge.codec import _entropy, guided
from exactmerge.codec.framing import split_header
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer, digest

VERSION = 2
_PATCH = struct.Struct("<BB?I")  # The version, a cell's bytes, centred, the bytes of the flags.
_WHOLE = struct.Struct("<BQI")  # The version, the bits of the step's size, the bytes of the scales. Then a patch.
_PLAIN = struct.Struct("<BB?5xQ")  # The version, a cell's bytes, centred, the bits of the step's size.
PLAIN_HEADER_BYTES = _PLAIN.size
GUIDED_VERSION = 4
_GUIDED = struct.Struct("<BB?")  # The version, a cell's bytes, centred.
GUIDED_SHARE = 0.9  # of a plain patch's bytes, up to which a guided one is worth its slower decoding
TRACE_VERSION = 3
_TRACE = struct.Struct("<BB?II")  # The version, a cell's bytes, centred, the number of moves, the body's CRC-32.
_LONG_GAP = 255  # and all above it, which have a list of their own
_BAD_TRACE = "The trace of a patch is damaged."
_WIDTHS = {dtype.itemsize: dtype for dtype in CELLS}


class Patched(NamedTuple):
    grid: Grid
    moved: Array  # the positions of the counts that changed, in the flattened grid and in order


class _Trace(NamedTuple):
    width: int
    centred: bool
    moves: int
    body: memoryview


def encode_patch(old: Grid, new: Grid, matrix: int, guide: Spill | None = None) -> bytes:
    """`new` must be what `share` made of `old`, on the same steps. A `guide` is used if it shortens the patch."""
    if new.cells is old.cells:
        return _PATCH.pack(VERSION, new.cells.itemsize, new.centred, 0)
    plain = _encode(old.cells, new, matrix)
    moves = guided.encode_moves(old, new, guide, GUIDED_SHARE * len(plain)) if guide else None
    return _GUIDED.pack(GUIDED_VERSION, new.cells.itemsize, new.centred) + moves if moves else plain


def is_guided(patch: Buffer) -> bool:
    return bytes(patch[:1]) == bytes([GUIDED_VERSION])


def apply_patch(old: Grid, patch: Buffer, matrix: int) -> Grid:
    """The patch holds no checksum: the caller checks the result against the manifest."""
    return follow_patch(old, patch, matrix).grid


def follow_patch(old: Grid, patch: Buffer, matrix: int, empty: Empty = np.empty) -> Patched:
    """`empty` gives the new cells their memory. That may be the old cells' own, if their dtype is the same."""
    if not is_guided(patch):
        return _decode(patch, old.steps, old.cells, matrix, empty)
    (width, centred), moves = split_header(patch, _GUIDED, GUIDED_VERSION, "patch")
    if width not in _WIDTHS:
        raise Damaged("The patch is damaged. Fetch it again.")
    grid = Grid(old.steps, empty(old.cells.shape, _WIDTHS[width]), bool(centred))
    return Patched(grid, guided.decode_moves(moves, old, grid.cells))


def encode_trace(patched: Patched) -> bytes:
    """A patch as a site keeps it: nearly four times as long, and ten times as quick to apply, since it is not coded."""
    grid, moved = patched
    body = _entropy.write_trace(grid.cells, grid.cells.size, moved) if len(moved) else b""
    return _TRACE.pack(TRACE_VERSION, grid.cells.itemsize, grid.centred, len(moved), zlib.crc32(body)) + body


def follow_traces(old: Grid, traces: Sequence[Buffer], empty: Empty = np.empty) -> Patched:
    """One or more, oldest first. `moved` is that of the last."""
    read = [_read_trace(trace, old.cells.size) for trace in traces]
    cells, moving, moved = old.cells, [trace for trace in read if trace.moves], np.empty(0, np.intp)
    if moving:
        cells = empty(old.cells.shape, _WIDTHS[moving[-1].width])
        _entropy.age(old.cells, cells, cells.size, len(moving))
    for number, trace in enumerate(moving, 1):
        # A cell that has just moved is as fresh as can be.
        moved, ageing = np.empty(trace.moves, np.intp), min(len(moving) - number, FRESH - 1)
        if not _entropy.follow_trace(trace.body, trace.width, ageing, cells, cells.size, moved):
            raise Damaged(_BAD_TRACE)
    return Patched(Grid(old.steps, cells, read[-1].centred), moved[: read[-1].moves])


def _read_trace(trace: Buffer, entries: int) -> _Trace:
    if bytes(trace[:1]) == bytes([VERSION]):
        return _read_coded_trace(trace, entries)
    (width, centred, count, checksum), body = split_header(trace, _TRACE, TRACE_VERSION, "trace")
    if (
        width not in _WIDTHS
        or zlib.crc32(body) != checksum
        or not count * (width + 1) <= len(body) <= count * (width + 5)
    ):
        raise Damaged(_BAD_TRACE)
    return _Trace(width, bool(centred), count, body)


def _read_coded_trace(trace: Buffer, entries: int) -> _Trace:
    """As release 0.4.0 left them in a workspace. The header is a patch's, but ends in the number of moves."""
    (width, centred, count), stream = split_header(trace, _PATCH, VERSION, "trace")
    if width not in _WIDTHS or count > entries:
        raise Damaged(_BAD_TRACE)
    gaps, cells = decode_integers(stream, _sides(count, count), "trace").reshape(2, count) if count else ((), ())
    lists = np.array(cells).astype(_WIDTHS[width]), np.full(count, _LONG_GAP, np.uint8), np.array(gaps, np.uint32)
    return _Trace(width, bool(centred), count, memoryview(b"".join(map(raw_bytes, lists))))


def encode_grid(grid: Grid, matrix: int) -> bytes:
    steps = grid.steps
    scales = encode_integers(np.append(steps.row_scales, steps.column_scales), _sides(*grid.cells.shape))
    return b"".join([_WHOLE.pack(VERSION, _bits(steps.size), len(scales)), scales, _encode(None, grid, matrix)])


def _split_grid(data: Buffer, rows: int, columns: int) -> tuple[Steps, memoryview]:
    (size, scale_bytes), rest = split_header(data, _WHOLE, VERSION, "grid")
    return _steps(size, decode_integers(rest[:scale_bytes], _sides(rows, columns), "grid"), rows), rest[scale_bytes:]


def decode_grid(data: Buffer, rows: int, columns: int, matrix: int) -> Grid:
    steps, patch = _split_grid(data, rows, columns)
    return _decode(patch, steps, None, matrix).grid


def reach_of_grid(data: Buffer, rows: int, columns: int) -> float:
    """No less than the size of any of its values, by its steps and the width of its cells alone."""
    steps, patch = _split_grid(data, rows, columns)
    (width, _, _), _ = split_header(patch, _PATCH, VERSION, "patch")
    most_steps = math.ldexp(1 / 16, 8 * width)  # Twice what a cell can count, which leaves room for the dither.
    return most_steps * math.prod(float(line.max()) for line in steps.by_line())


def plain_grid(grid: Grid) -> list[Buffer]:
    """The bytes that the manifest's hash is of, and that a site keeps."""
    header = _PLAIN.pack(VERSION, grid.cells.itemsize, grid.centred, _bits(grid.steps.size))
    return [header, *map(raw_bytes, (grid.cells, grid.steps.row_scales, grid.steps.column_scales))]


def hash_of_counts(grid: Grid) -> str:
    return digest(*plain_grid(grid.without_history()))


def parse_plain_grid(data: Buffer, rows: int, columns: int) -> Grid:
    """The cells share the memory of `data`."""
    (width, centred, size), rest = split_header(data, _PLAIN, VERSION, "grid")
    if width not in _WIDTHS or len(rest) != rows * columns * width + rows + columns:
        raise Damaged(f"The grid is not one of {rows} x {columns}. Fetch it again.")
    cells = np.require(np.frombuffer(rest, _WIDTHS[width], rows * columns), requirements="A")
    steps = _steps(size, np.frombuffer(rest[cells.nbytes :], np.int8), rows)
    return Grid(steps, cells.reshape(rows, columns), bool(centred))


def blank_grid(data: Buffer, rows: int, columns: int) -> Grid:
    """With cells of zero, from a plain grid that lacks its cells."""
    (width, centred, size), scales = split_header(data, _PLAIN, VERSION, "grid")
    if width not in _WIDTHS or len(scales) != rows + columns:
        raise Damaged(f"The grid is not one of {rows} x {columns}. Fetch it again.")
    steps = _steps(size, np.frombuffer(scales, np.int8), rows)
    return Grid(steps, np.zeros((rows, columns), _WIDTHS[width]), bool(centred))


def _encode(old: Array | None, new: Grid, matrix: int) -> bytes:
    flags, values = _entropy.encode_moves(old, new.cells, new.cells.size, matrix)
    return b"".join([_PATCH.pack(VERSION, new.cells.itemsize, new.centred, len(flags)), flags, values])


def _decode(data: Buffer, steps: Steps, old: Array | None, matrix: int, empty: Empty = np.empty) -> Patched:
    (width, centred, flag_bytes), streams = split_header(data, _PATCH, VERSION, "patch")
    if old is not None and (width, flag_bytes, len(streams)) == (old.itemsize, 0, 0):
        return Patched(Grid(steps, old, bool(centred)), np.empty(0, np.intp))
    if width in _WIDTHS and flag_bytes <= len(streams):
        cells = empty((len(steps.row_scales), len(steps.column_scales)), _WIDTHS[width])
        moved = _entropy.decode_moves(streams[:flag_bytes], streams[flag_bytes:], old, cells, cells.size, matrix)
        if moved is not None:
            return Patched(Grid(steps, cells, bool(centred)), np.frombuffer(moved, np.uint32).astype(np.intp))
    raise Damaged("The patch is damaged, or the grid is not the one that it was made from. Fetch both again.")


def _sides(first: int, second: int) -> Array:
    """The contexts of two lists, end to end."""
    return np.concatenate([np.zeros(first, np.uint8), np.ones(second, np.uint8)])


def _bits(size: float) -> int:
    return int(np.float64(size).view(np.uint64))


def _steps(bits: int, scales: Array, rows: int) -> Steps:
    size = float(np.uint64(bits).view(np.float64))
    if not (0 < size < math.ldexp(1, 200) and SCALES[0] <= scales.min() and scales.max() <= SCALES[1]):
        raise Damaged("The grid's steps are damaged. Fetch it again.")
    return Steps(size, scales[:rows].astype(np.int8), scales[rows:].astype(np.int8))
