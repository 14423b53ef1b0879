"""Judges an upload's records as they arrive. One that could not be merged would block its round for ever.

Small records are judged by a worker process, since each takes many short calls. See journal/checks-in-workers.md.
"""

import math
import operator
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.ancestry import Ancestry, has_moved
from exactmerge.arithmetic.bounds import check_factors, check_rounding, check_update
from exactmerge.arithmetic.movement import Movement, measure
from exactmerge.arithmetic.types import Factors
from exactmerge.codec.upload import Parsed, decode_to_judge, in_runs
from exactmerge.errors import Refused
from exactmerge.formats import upload
from exactmerge.formats.api import Policy
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import Manifest, Origin
from exactmerge.formats.pack import Buffer, Header
from exactmerge.formats.review import Measures
from exactmerge.rounds.rules import Offer
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.shared_heads import Lent

HeadsOf = Callable[[Sequence[int]], Awaitable[Lent]]  # these matrices, in the version that the upload started from

# A worker maps each head anew. Beyond this size that costs more than the record's calls do on a thread.
WORKER_HEAD_BYTES = 512 << 10


def _is_rounded(record: Factors | upload.Coded) -> bool:
    return isinstance(record, upload.Coded) and record.rounded


@dataclass
class Findings:
    """What an upload's records have shown so far."""

    ancestry: Ancestry
    changes: list[bool]  # by matrix
    rank: int = 0
    start_rank: int = 0
    square: float = 0.0
    rounded_square: float = 0.0


class Judge(NamedTuple):
    """All that judging some consecutive parts takes. It has only their matrices, so it is quick to pickle."""

    findings: Findings  # which it adds to
    parts: Sequence[range]  # the matrices of each
    max_rank: int
    specs: tuple[Matrix, ...]  # of those matrices, counted from 0, as are the next two
    largest_updates: Sequence[float]
    head_norms: Sequence[float]
    heads: Lent  # of the parts that are not empty
    tolerance: float
    states_rounding: bool

    def check(self, parts: Iterable[tuple[int, Buffer]]) -> Findings:
        """Each is a part's number and its bytes."""
        layout = Layout(tensors=(), files=(), matrices=self.specs, max_rank=self.max_rank)
        for run in in_runs(self._parsed(parts, layout), layout):
            decoded = decode_to_judge(run, layout)
            movements = measure(
                (factors, head, self.tolerance if _is_rounded(record) else 0.0)
                for (record, _, head), factors in zip(run, decoded, strict=True)
            )
            for parsed, factors, movement in zip(run, decoded, movements, strict=True):
                self._judge(parsed, factors, movement)
        return self.findings

    def _parsed(self, parts: Iterable[tuple[int, Buffer]], layout: Layout) -> Iterator[Parsed]:
        first, heads = self.parts[0].start, iter(self.heads)
        for (part, records), matrices in zip(parts, self.parts, strict=True):
            for matrix, data in upload.records_of(records, matrices, part).items():
                head = next(heads) if records else None
                if head and (record := upload.parse_record(data, layout, matrix - first)) is not None:
                    yield Parsed(record, matrix - first, head)

    def _judge(self, parsed: Parsed, factors: Factors, movement: Movement) -> None:
        (record, at, head), found = parsed, self.findings
        matrix, spec, rounded = self.parts[0].start + at, self.specs[at], _is_rounded(record)
        module = spec.module
        if rounded and not self.states_rounding:
            raise Refused(f"{module}: the record is rounded, but the cover states no error")
        if rounded and spec.whole:
            raise Refused(f"{module}: the record is rounded, but a module that is trained whole is sent exactly")
        check_factors(factors, module, self.largest_updates[at], self.head_norms[at], movement)
        norm = check_update(factors, head, module, self.largest_updates[at], movement)
        if rounded:
            found.rounded_square += norm**2
        found.ancestry.add(matrix, factors, head, module, spec.whole, movement)
        if not spec.whole:
            found.rank = max(found.rank, factors.rank)
            found.start_rank = max(found.start_rank, min(factors.rank, factors.start_rank))
        if has_moved(factors, head):
            found.changes[matrix] = spec.whole or not movement.is_only_decayed
            found.square += norm**2


class Run(NamedTuple):
    """Consecutive parts of an upload, as they came."""

    header: Header
    parts: range
    data: memoryview
    judge: Judge | None  # Without one, only their hashes are checked.

    def check(self) -> Findings | None:
        checked = self.header.split(self.data, self.parts)
        return self.judge.check(zip(self.parts, checked, strict=True)) if self.judge else None


@dataclass(frozen=True)
class _Failure:
    error: Exception | None

    def __reduce__(self) -> tuple[object, ...]:
        """A worker only says that it failed. The node tries again, and so learns the error with its cause."""
        return _Failure, (None,)


def _outcomes(runs: Sequence[Run]) -> list[Findings | _Failure | None]:
    def outcome(run: Run) -> Findings | _Failure | None:
        try:
            return run.check()
        except Exception as error:  # It is raised in that upload's own request.
            return _Failure(error)

    return list(map(outcome, runs))


def _suit_a_worker(heads: Sequence[Lent]) -> bool:
    sizes = [head.b.nbytes + head.a.nbytes for lent in heads for head in lent]
    return all(lent.mapped for lent in heads) and sum(sizes) <= WORKER_HEAD_BYTES * len(sizes)


def check_runs(runs: Sequence[Run], disk: Disk) -> list[Findings | Exception | None]:
    """Blocks. Each run's findings, or its fault."""
    heads = [run.judge.heads for run in runs if run.judge]
    calls = sum(len(run.parts) for run in runs) + sum(len(lent.heads) for lent in heads)
    work, size = partial(_outcomes, runs), sum(len(run.data) for run in runs)
    first = disk.in_short_calls(work, calls, size) if _suit_a_worker(heads) else work()
    last = (_outcomes([run])[0] if one == _Failure(None) else one for run, one in zip(runs, first, strict=True))
    return [one.error if isinstance(one, _Failure) else one for one in last]


class Inspection:
    """For each run of parts: `await judge`, check the `Run` on a thread, and `note` its findings. Then `finish`."""

    def __init__(
        self, origin: Origin, start: Manifest, offer: Offer, policy: Callable[[], Policy], heads: HeadsOf
    ) -> None:
        self._origin, self._start, self._offer, self._policy, self._heads = origin, start, offer, policy, heads
        ancestry = Ancestry(start.version, offer.cover.vouched, offer.cover.verified)
        self._findings = Findings(ancestry, [False] * len(origin.layout.matrices))
        self._tolerance = policy().upload_tolerance

    async def judge(self, header: Header, parts: range) -> Judge:
        origin, layout = self._origin, self._origin.layout
        groups = layout.parts[parts.start - 1 : parts.stop - 1]
        sent = [
            matrix for part, matrices in zip(parts, groups, strict=True) if header.sizes[part] for matrix in matrices
        ]
        heads = await self._heads(sent)
        first, end = groups[0].start, groups[-1].stop
        return Judge(
            self._findings,
            groups,
            layout.max_rank,
            layout.matrices[first:end],
            [self._offer.max_update * origin.update_scale(matrix) for matrix in range(first, end)],
            self._start.head_norms[first:end],
            heads,
            self._tolerance,
            bool(self._offer.cover.rounding_error),
        )

    @property
    def terms(self) -> object:
        """All that findings depend on, beyond the upload's own bytes and the version that those name."""
        return self._offer.max_update, self._tolerance

    def note(self, findings: Findings | None) -> None:
        self._findings = findings or self._findings

    def finish(self) -> None:
        cover, found, tolerance = self._offer.cover, self._findings, self._policy().upload_tolerance
        check_rounding(cover.rounding_norm, cover.rounding_error, math.sqrt(found.rounded_square), tolerance)
        found.ancestry.finish()

    def measures(self) -> Measures:
        found = self._findings
        changes = np.packbits(found.changes).tobytes()
        return replace(
            self._offer.measures,
            rank=found.rank,
            start_rank=found.start_rank,
            update_norm=math.sqrt(found.square),
            changes=changes,
            coasts=bytes(map(operator.and_, changes, self._offer.cover.unreached)).rstrip(b"\0"),
            own_code=self._offer.cover.own_code,
        )
