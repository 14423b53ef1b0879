"""Judges an upload's records as they arrive. One that could not be merged would block its round for ever."""

import math
import operator
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.ancestry import Ancestry, has_moved
from exactmerge.arithmetic.bounds import check_factors, check_rounding, check_update
from exactmerge.arithmetic.movement import Movement, measure
from exactmerge.arithmetic.types import Factors, Head
from exactmerge.codec.upload import Parsed, decode_to_judge, in_runs
from exactmerge.errors import Refused
from exactmerge.formats import upload
from exactmerge.formats.manifest import Manifest, Origin
from exactmerge.formats.pack import Buffer
from exactmerge.formats.review import Measures
from exactmerge.rounds.rules import Offer
from exactmerge.server.gateway.call import Call


def _is_rounded(record: Factors | upload.Coded) -> bool:
    return isinstance(record, upload.Coded) and record.rounded


class Inspection:
    """For each run of records: `await head` for each, and `check` them on a thread. Then `finish`."""

    def __init__(self, call: Call, origin: Origin, start: Manifest, offer: Offer) -> None:
        self._call, self._origin, self._start, self._offer = call, origin, start, offer
        self._ancestry = Ancestry(start.version, offer.cover.vouched, offer.cover.verified)
        self._rank, self._square, self._changes = 0, 0.0, [False] * len(origin.layout.matrices)
        self._start_rank, self._rounded_square = 0, 0.0
        self._tolerance = call.model.policy.upload_tolerance

    async def head(self, matrix: int) -> Head:
        services = self._call.services
        return await services.heads.get(services.catalog, self._call.model, self._start.version, matrix)

    def check(self, records: Iterable[tuple[int, Buffer, Head]]) -> None:
        """Each is a matrix, its record and its head."""
        layout = self._origin.layout
        for run in in_runs(self._parsed(records), layout):
            decoded = decode_to_judge(run, layout)
            movements = measure(
                (factors, head, self._tolerance if _is_rounded(record) else 0.0)
                for (record, _, head), factors in zip(run, decoded, strict=True)
            )
            for parsed, factors, movement in zip(run, decoded, movements, strict=True):
                self._judge(parsed, factors, movement)

    def _parsed(self, records: Iterable[tuple[int, Buffer, Head]]) -> Iterator[Parsed]:
        for matrix, data, head in records:
            if (record := upload.parse_record(data, self._origin.layout, matrix)) is not None:
                yield Parsed(record, matrix, head)

    def _judge(self, parsed: Parsed, factors: Factors, movement: Movement) -> None:
        record, matrix, head = parsed
        spec, rounded = self._origin.layout.matrices[matrix], _is_rounded(record)
        module = spec.module
        if rounded and not self._offer.cover.rounding_error:
            raise Refused(f"{module}: the record is rounded, but the cover states no error")
        if rounded and spec.whole:
            raise Refused(f"{module}: the record is rounded, but a module that is trained whole is sent exactly")
        largest_update = self._offer.max_update * self._origin.update_scale(matrix)
        check_factors(factors, module, largest_update, self._start.head_norms[matrix], movement)
        norm = check_update(factors, head, module, largest_update, movement)
        if rounded:
            self._rounded_square += norm**2
        self._ancestry.add(matrix, factors, head, module, spec.whole, movement)
        if not spec.whole:
            self._rank = max(self._rank, factors.rank)
            self._start_rank = max(self._start_rank, min(factors.rank, factors.start_rank))
        if has_moved(factors, head):
            self._changes[matrix] = spec.whole or not movement.is_only_decayed
            self._square += norm**2

    def finish(self) -> None:
        cover, tolerance = self._offer.cover, self._call.model.policy.upload_tolerance
        check_rounding(cover.rounding_norm, cover.rounding_error, math.sqrt(self._rounded_square), tolerance)
        self._ancestry.finish()

    def measures(self) -> Measures:
        changes, norm = np.packbits(self._changes).tobytes(), math.sqrt(self._square)
        return replace(
            self._offer.measures,
            rank=self._rank,
            start_rank=self._start_rank,
            update_norm=norm,
            changes=changes,
            coasts=bytes(map(operator.and_, changes, self._offer.cover.unreached)).rstrip(b"\0"),
            own_code=self._offer.cover.own_code,
        )
