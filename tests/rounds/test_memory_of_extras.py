"""A merger holds no more of large records than it has planned for."""

import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import numpy as np
import pytest

from exactmerge.arithmetic.types import Factors
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.upload import record_buffers
from exactmerge.server.merger import following, summing
from exactmerge.server.merger.following import Shares
from tests.rounds.toy import Toy


def record_bytes(rows, columns, rank):
    return sum(map(len, record_buffers(Factors(np.ones((rows, rank), "f4"), np.ones((rank, columns), "f4"), 1.0, 0))))


@pytest.mark.parametrize("kind", ["whole", "linear"], ids=["an extra", "a rank_pattern"])
def test_the_slice_of_a_large_record_among_thin_ones_is_not_taken_for_far_smaller_than_it_is(kind):
    shapes = [(16384, 128, 128), *[(32, 4096, 4)] * 448]
    sizes, toy = [record_bytes(*shape) for shape in shapes], Toy()
    rank = 4 if kind == "whole" else 128
    matrices = [Matrix("key", "module", "linear" if at else kind, "F32", *shape[:2]) for at, shape in enumerate(shapes)]
    toy.commit(toy.accepting("x", "upload", changes=np.packbits([1] * len(shapes)).tobytes(), rank=rank))
    view = SimpleNamespace(upload_copies=lambda _: SimpleNamespace(size=sum(sizes)))
    shares = Shares(Layout((), (), tuple(matrices)), [0])
    estimate = shares.bytes_of(view, toy.model(), toy.model().counted[0])
    assert estimate >= sizes[0] / 2


@pytest.mark.parametrize("kind", ["whole", "linear"])
def test_large_records_that_are_small_when_coded_are_not_decoded_far_ahead(monkeypatch, kind):
    rows, rank, waiting = 65536, 256, [0]
    record = Factors(np.zeros((rows, rank), "f4"), np.zeros((rank, rank), "f4"), 1.0, 0)

    def decode(run, _):
        waiting.append(waiting[-1] + len(run))
        return [record] * len(run)

    total = SimpleNamespace(head=None, add_all=lambda some, _: waiting.append(waiting[-1] - len(some)))
    monkeypatch.setattr(summing, "parse_record", lambda *_: record)
    monkeypatch.setattr(summing, "decode_to_merge", decode)
    sums = summing.Sums(Layout((), (), (Matrix("embed.weight", "embed", kind, "F32", rows, rank),)), [], {}, 1)
    sums._totals[0] = total
    cores = SimpleNamespace(idle=3, spread=lambda work, items: list(map(work, items)))
    sums._add_records(0, [(memoryview(b"coded"), 1)] * 36, cores)
    most_mib = max(waiting) * record.b.nbytes >> 20
    assert most_mib <= 512  # two records for each of four cores


async def test_slices_that_are_larger_than_the_window_are_read_one_at_a_time(monkeypatch):
    toy, read = Toy(), []
    for site in "xyz":
        assert toy.commit(toy.accepting(site, f"upload{site}"))
    assert toy.commit(toy.closing())

    async def read_slices(_store, sizes, *_):
        read.extend(sizes)
        return [[b""] for _ in sizes]

    monkeypatch.setattr(following, "read_slices", read_slices)
    store, shares = MagicMock(), SimpleNamespace(header_bytes=0, bytes_of=lambda *_: 1000)
    store.mirror.view = toy.view()
    seen = []
    async for _ in following.follow(store, "m", toy.model().round.number, [1], shares, lambda: 600):
        await asyncio.sleep(0)
        seen.append(len(read))
    assert seen == [1, 2, 3]
