"""Whole uploads: each record coded against the head that it started from, and read back."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.ancestry import has_moved
from exactmerge.arithmetic.counts import Counts, Units
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Factors, Head
from exactmerge.codec import change
from exactmerge.errors import Refused
from exactmerge.formats import upload
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.upload import Coded, Cover

# A lossless code is tried as well if rounding takes more than this a value. It seldom takes less.
MANY_BITS = 5.0
RUN_VALUES = 1 << 22  # are decoded in one call. That takes 10 ms, and getting the GIL back on a busy node takes 2.
SURE = 0.99  # of a limit. The cluster measures an update by other sums than the site does.


def _size(streams: Sequence[Buffer]) -> int:
    return sum(map(len, streams))


class Draft:
    """An adapter on its way to being an upload. `spread` is `map`, or that of a pool of threads."""

    def __init__(
        self,
        cover: Cover,
        records: Sequence[Factors | None],
        layout: Layout,
        spread: Callable[..., Iterable[Any]] = map,
    ) -> None:
        upload.check_shapes(records, layout)
        self._records, self._layout, self._spread = records, layout, spread
        self._hashes = list(spread(upload.record_digest, records))
        self.cover = replace(cover, factors=upload.adapter_digest(self._hashes))

    def code(
        self, head_of: Callable[[int], Head], tolerance: float = 0.0, largest_updates: Sequence[float] = ()
    ) -> tuple[Header, list[Buffer]]:
        """The header, and the whole pack as buffers. The same draft and arguments give the same bytes.

        `largest_updates` has the norm that the model allows in each matrix, which no rounding may take an update over.
        """

        def one(matrix: int) -> tuple[Factors | Coded | None, float, float]:
            """The record, and the norms of its rounding error and of its update."""
            factors = self._records[matrix]
            if factors is None or not change.can_code(factors, (len(factors.b), factors.a.shape[1])):
                return factors, 0.0, 0.0
            head = head_of(matrix) if factors.start_rank else _no_head(factors)
            allowed = 0.0 if self._layout.matrices[matrix].whole else tolerance
            coded, rounded = code_record(factors, head, allowed, self.cover, self._hashes[matrix])
            # Decided by the room that any rounding would need: choosing by how this one fell would bias the update.
            if rounded and largest_updates and (room := SURE * largest_updates[matrix] / rounded.update - 1) < allowed:
                coded, rounded = code_record(factors, head, max(room, 0.0), self.cover, self._hashes[matrix])
            if rounded:
                return coded, rounded.error, rounded.update
            return coded, 0.0, change.repeatable_norm(factors, head) if tolerance else 0.0

        records, errors, updates = zip(*self._spread(one, range(len(self._records))), strict=True)
        error = math.hypot(*errors)
        cover = replace(self.cover, rounding_norm=error, rounding_error=error and error / math.hypot(*updates))
        return upload.upload_buffers(cover, records, self._spread)


def _no_head(factors: Factors) -> Head:
    return Head(np.empty((len(factors.b), 0), BFLOAT16), np.empty((0, factors.a.shape[1]), BFLOAT16))


def code_record(
    factors: Factors, head: Head, tolerance: float, cover: Cover, exact_hash: str
) -> tuple[Factors | Coded, change.Rounded | None]:
    """The smallest of the rounded, the lossless and the plain record; and its rounding, if it has any."""

    def record(streams: Sequence[bytes], dtype: np.dtype[Any], rounded: bool, units: Units | None = None) -> Coded:
        return Coded(factors.rank, factors.start_rank, factors.scale, dtype, rounded, (streams[0], streams[1]), units)

    # Sites' errors must be independent of each other and from round to round, and a resend must round the same way.
    seed = bytes.fromhex(digest(f"{cover.site} {cover.version} {exact_hash}".encode())[:16])
    # Noise would make a start that was only cast look as if it had been trained.
    rounds = tolerance and has_moved(factors, head)
    rounded = change.encode_rounded(factors, head, tolerance, seed, cover.examples) if rounds else None
    plain_bytes, exact = factors.a.nbytes + factors.b.nbytes, None
    if not rounded or 8 * _size(rounded.streams) > MANY_BITS * (factors.a.size + factors.b.size):
        exact = change.encode_exact(factors, head)
    exact_bytes = _size(exact) if exact else plain_bytes
    if rounded:
        coded = record(rounded.streams, FLOATS["F32"], True, rounded.units)
        if _size(upload.record_buffers(coded)) - upload.RECORD.size < min(exact_bytes, plain_bytes):
            return coded, rounded
    if exact and exact_bytes < plain_bytes - upload.ALIGNMENT:
        return record(exact, factors.a.dtype, False), None
    return factors, None


class Parsed(NamedTuple):
    record: Factors | Coded
    matrix: int
    head: Head  # of the version that the upload's cover names


def in_runs(records: Iterable[Parsed], layout: Layout) -> Iterator[list[Parsed]]:
    run, values = [], 0
    for parsed in records:
        run.append(parsed)
        values += parsed.record.rank * (layout.matrices[parsed.matrix].rows + layout.matrices[parsed.matrix].columns)
        if values >= RUN_VALUES:
            yield run
            run, values = [], 0
    if run:
        yield run


def _decode(run: Sequence[Parsed], layout: Layout, as_counts: bool) -> Iterator[Factors | Counts]:
    found = iter(change.decode([(record, head) for record, _, head in run if isinstance(record, Coded)], as_counts))
    for record, matrix, _ in run:
        if (values := next(found) if isinstance(record, Coded) else record) is None:
            module = layout.matrices[matrix].module
            raise Refused(f"{module}: the record is malformed, or was not coded against the version that it names")
        yield values


def decode_to_merge(run: Sequence[Parsed], layout: Layout) -> list[Factors | Counts]:
    return list(_decode(run, layout, as_counts=True))


def decode_to_judge(run: Sequence[Parsed], layout: Layout) -> list[Factors]:
    """Counted records are rounded to float32."""
    return cast(list[Factors], list(_decode(run, layout, as_counts=False)))


def decoded(record: Factors | Coded, layout: Layout, matrix: int, head: Head) -> Factors:
    """Exactly what was sent."""
    (values,) = decode_to_merge([Parsed(record, matrix, head)], layout)
    return values.factors(head) if isinstance(values, Counts) else values


def read_record(data: Buffer, layout: Layout, matrix: int, head: Head) -> Factors | None:
    record = upload.parse_record(data, layout, matrix)
    return None if record is None else decoded(record, layout, matrix, head)
