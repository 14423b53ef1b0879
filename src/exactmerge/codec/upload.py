"""Whole uploads: each record coded against the head that it started from, and read back."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from typing import Any, NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.ancestry import has_moved
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Factors, Head
from exactmerge.codec import change
from exactmerge.codec.change import Trained
from exactmerge.errors import Refused
from exactmerge.formats import upload
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.upload import Coded, Cover

# A lossless code is tried as well if rounding takes more than this a value. It seldom takes less.
MANY_BITS = 5.0
RUN_VALUES = 1 << 22  # go in one call. To decode them takes 10 ms, and getting the GIL back on a busy node takes 2.
LEAST_RUNS = 8  # in which an upload is coded, so that each of a site's threads gets one
SURE = 0.99  # of a limit. The cluster measures an update by other sums than the site does.


def _size(streams: Sequence[Buffer]) -> int:
    return sum(map(len, streams))


class _Sent(NamedTuple):
    record: Factors | Coded | None
    digest: str
    error: float = 0.0  # the norm of its rounding error
    update: float = 0.0  # and that of its update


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
        self._cover, self._records, self._layout, self._spread = cover, records, layout, spread
        self._hashes: dict[int, str] = {}

    @cached_property
    def cover(self) -> Cover:
        """It costs least after `code`, which hashes each record while that is in the cache."""
        unhashed = [matrix for matrix in range(len(self._records)) if matrix not in self._hashes]
        list(self._spread(self._hash, unhashed))
        return replace(self._cover, factors=upload.adapter_digest(map(self._hash, range(len(self._records)))))

    def _hash(self, matrix: int) -> str:
        if matrix not in self._hashes:
            self._hashes[matrix] = upload.record_digest(self._records[matrix])
        return self._hashes[matrix]

    def code(
        self, head_of: Callable[[int], Head], tolerance: float = 0.0, largest_updates: Sequence[float] = ()
    ) -> tuple[Header, list[Buffer]]:
        """The header, and the whole pack as buffers. The same draft and arguments give the same bytes.

        `largest_updates` has the norm that the model allows in each matrix, which no rounding may take an update over.
        """

        def code_run(matrices: dict[int, Factors]) -> dict[int, _Sent]:
            run = [Trained(one, head_of(at) if one.start_rank else _no_head(one)) for at, one in matrices.items()]
            allowed = 0.0 if self._layout.matrices[min(matrices)].whole else tolerance
            coded, sent = code_records(run, allowed, self._cover, list(map(self._hash, matrices))), {}
            for matrix, trained, (record, rounded) in zip(matrices, run, coded, strict=True):
                # Decided by the room that any rounding would need: choosing by how this one fell would bias the update.
                room = SURE * largest_updates[matrix] / rounded.update - 1 if rounded and largest_updates else allowed
                if room < allowed:
                    record, rounded = code_record(*trained, max(room, 0.0), self._cover, self._hash(matrix))
                update = rounded.update if rounded else change.repeatable_norm(trained) if tolerance else 0.0
                sent[matrix] = _Sent(record, upload.record_digest(record), rounded.error if rounded else 0.0, update)
            return sent

        done = {matrix: sent for run in self._spread(code_run, self._runs()) for matrix, sent in run.items()}
        every = [done.get(matrix) or _Sent(plain, self._hash(matrix)) for matrix, plain in enumerate(self._records)]
        records, digests, errors, updates = zip(*every, strict=True)
        error = math.hypot(*errors)
        cover = replace(self.cover, rounding_norm=error, rounding_error=error and error / math.hypot(*updates))
        return upload.upload_buffers(cover, records, digests, self._layout)

    def _runs(self) -> list[dict[int, Factors]]:
        """The records that can be coded, by matrix. Those of a run are alike in all but their values."""
        runs: list[dict[int, Factors]] = []
        filling: dict[object, dict[int, Factors]] = {}
        for matrix, (factors, spec) in enumerate(zip(self._records, self._layout.matrices, strict=True)):
            if factors is None or not change.can_code(factors, (spec.rows, spec.columns)):
                continue
            kind = spec.rows, spec.columns, spec.whole, factors.rank, factors.start_rank, factors.scale
            if kind not in filling:
                runs.append(filling.setdefault(kind, {}))
            (run := filling[kind])[matrix] = factors
            if (
                len(run) * LEAST_RUNS >= len(self._records)
                or len(run) * (factors.b.size + factors.a.size) >= RUN_VALUES
            ):
                del filling[kind]
        return runs


def _no_head(factors: Factors) -> Head:
    return Head(np.empty((len(factors.b), 0), BFLOAT16), np.empty((0, factors.a.shape[1]), BFLOAT16))


def code_records(
    run: Sequence[Trained], tolerance: float, cover: Cover, exact_hashes: Sequence[str]
) -> list[tuple[Factors | Coded, change.Rounded | None]]:
    """For each matrix, the smallest of the rounded, the lossless and the plain record; and its rounding, if any."""
    # Noise would make a start that was only cast look as if it had been trained.
    moved = [at for at, trained in enumerate(run) if tolerance and has_moved(*trained)]
    # Sites' errors must be independent of each other and from round to round, and a resend must round the same way.
    names = [digest(f"{cover.site} {cover.version} {exact_hashes[at]}".encode()) for at in moved]
    seeds = [bytes.fromhex(name)[: change.SEED_BYTES] for name in names]
    roundings = change.encode_rounded([run[at] for at in moved], tolerance, seeds, cover.examples)
    rounded = {at: one for at, one in zip(moved, roundings, strict=True) if one}
    many_bytes = MANY_BITS * (run[0].factors.a.size + run[0].factors.b.size) / 8
    large = [at for at in range(len(run)) if at not in rounded or _size(rounded[at].streams) > many_bytes]
    exact = dict(zip(large, change.encode_exact([run[at] for at in large]), strict=True))
    return [_smallest(trained.factors, rounded.get(at), exact.get(at)) for at, trained in enumerate(run)]


def code_record(
    factors: Factors, head: Head, tolerance: float, cover: Cover, exact_hash: str
) -> tuple[Factors | Coded, change.Rounded | None]:
    return code_records([Trained(factors, head)], tolerance, cover, [exact_hash])[0]


def _smallest(
    factors: Factors, rounded: change.Rounded | None, exact: change.Streams | None
) -> tuple[Factors | Coded, change.Rounded | None]:
    lead, plain_bytes = (factors.rank, factors.start_rank, factors.scale), factors.a.nbytes + factors.b.nbytes
    exact_bytes = _size(exact) if exact else plain_bytes
    if rounded:
        coded = Coded(*lead, FLOATS["F32"], True, rounded.streams, rounded.units)
        if _size(upload.record_buffers(coded)) - upload.RECORD.size < min(exact_bytes, plain_bytes):
            return coded, rounded
    if exact and exact_bytes < plain_bytes - upload.ALIGNMENT:
        return Coded(*lead, factors.a.dtype, False, exact), None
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
