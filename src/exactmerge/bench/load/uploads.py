"""The synthetic sites' uploads, coded as a real site codes them."""

import time
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple, cast

from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.bench.load.workload import Training
from exactmerge.bench.oracle import ProbedMean
from exactmerge.codec.upload import Draft, read_record
from exactmerge.formats.pack import Buffer, Header
from exactmerge.formats.upload import Cover, records_in


class Upload(NamedTuple):
    header: Header
    buffers: list[Buffer]
    cpu_s: float  # that its coding took


def code(training: Training, cover: Cover, records: Sequence[Factors], heads: Sequence[Head]) -> Upload:
    began_s = time.thread_time()
    header, buffers = Draft(cover, records, training.workload.layout).code(heads.__getitem__, training.tolerance)
    return Upload(header, buffers, time.thread_time() - began_s)


def code_ahead(
    training: Training, covers: Mapping[int, Cover], heads: Sequence[Head]
) -> tuple[dict[int, Upload], Array]:
    """These sites' uploads, and their share of the mean update, probed. Only one site's factors are held at a time."""
    starts = [training.start(matrix, head) for matrix, head in enumerate(heads)]
    uploads, mean, layout = {}, ProbedMean(training.workload, heads), training.workload.layout
    for site, cover in covers.items():
        records = training.records(site, starts)
        header, buffers, cpu_s = code(training, cover, records, heads)
        pack = memoryview(b"".join(buffers))
        uploads[site] = Upload(header, [pack], cpu_s)
        for part, (start, end) in enumerate(pairwise(header.offsets[1:]), 1):
            for matrix, record in records_in(pack[start:end], layout, part).items():
                sent = read_record(record, layout, matrix, heads[matrix]) if training.tolerance else records[matrix]
                mean.add(matrix, site, cast(Factors, sent))
    return uploads, mean.seen
