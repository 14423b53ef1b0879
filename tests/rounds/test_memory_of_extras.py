"""Open bugs: a merger holds more of an extra's records than it has planned for."""

from types import SimpleNamespace

import numpy as np
import pytest

from exactmerge.arithmetic.types import Factors
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.upload import record_buffers
from exactmerge.server.merger import summing
from exactmerge.server.merger.following import Shares
from tests.rounds.toy import Toy


def record_bytes(rows, columns, rank):
    return sum(map(len, record_buffers(Factors(np.ones((rows, rank), "f4"), np.ones((rank, columns), "f4"), 1.0, 0))))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/extra-overruns-memory.md")
def test_the_slice_of_an_extra_among_thin_adapters_is_not_taken_for_far_smaller_than_it_is():
    shapes = [(16384, 128, 128), *[(32, 4096, 4)] * 448]
    sizes, toy = [record_bytes(*shape) for shape in shapes], Toy()
    toy.commit(toy.accepting("x", "upload", changes=np.packbits([1] * len(shapes)).tobytes()))
    view = SimpleNamespace(upload_copies=lambda _: SimpleNamespace(size=sum(sizes)))
    shares = Shares([rows + columns for rows, columns, _ in shapes], [0])
    estimate = shares.bytes_of(view, toy.model(), toy.model().counted[0])
    assert estimate >= sizes[0] / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sparse-embedding-overruns-memory.md")
def test_large_records_that_are_small_when_coded_are_not_decoded_far_ahead(monkeypatch):
    rows, rank, waiting = 65536, 256, [0]
    record = Factors(np.zeros((rows, rank), "f4"), np.zeros((rank, rank), "f4"), 1.0, 0)

    def decode(run, _):
        waiting.append(waiting[-1] + len(run))
        return [record] * len(run)

    total = SimpleNamespace(head=None, add_all=lambda some, _: waiting.append(waiting[-1] - len(some)))
    monkeypatch.setattr(summing, "parse_record", lambda *_: record)
    monkeypatch.setattr(summing, "decode_to_merge", decode)
    sums = summing.Sums(Layout((), (), (Matrix("embed.weight", "embed", "whole", "F32", rows, rank),)), [], {}, 1)
    sums._totals[0] = total
    cores = SimpleNamespace(idle=3, spread=lambda work, items: list(map(work, items)))
    sums._add_records(0, [(memoryview(b"coded"), 1)] * 36, cores)
    most_mib = max(waiting) * record.b.nbytes >> 20
    assert most_mib <= 512  # two records for each of four cores
