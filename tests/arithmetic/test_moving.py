"""An open sum that moves to another node, at any point, gives the bytes that it would have given at home."""

import asyncio

import numpy as np
import pytest

from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.errors import Damaged, Unavailable
from exactmerge.server.merger import moving
from exactmerge.server.store.intake import Source
from tests.arithmetic.common.counts import counted
from tests.arithmetic.twin import random_head, trained

SHAPE, RANK = (203, 141), 32


async def run(work):
    return work()


def sites_of(rng, head, count, share_counted):
    def one():
        weight, rank = 1 + int(rng.lognormal(7, 1.2)), int(rng.choice([4, 32, 43]))
        if rng.random() < share_counted:
            return counted(rng, head, rank, weight)
        return trained(rng, head, rank, 0.05, rng.choice([2.0, 1.5]), start_rank=rng.choice([0, None])), weight

    return [one() for _ in range(count)]


def packed(total):
    async def parts():
        return b"".join([bytes(part) async for part in moving.pack([total], 1, "label", run)])

    return asyncio.run(parts())


def unpacked(data, head):
    async def chunks():
        for first in range(0, len(data), 9999):
            yield data[first : first + 9999]

    async def receive():
        source = Source(chunks())
        await moving.unpack(await moving.read_lead(source), source, [total], run)

    total = Accumulator(head, 1)
    asyncio.run(receive())
    return total


def outcome(total, sites):
    total.close(sum(weight for _, weight in sites))
    following, mean = total.next_head(1e-4), total.mean(total.rows)
    return (
        following.b.tobytes(),
        following.a.tobytes(),
        mean.norm,
        mean.error,
        mean.move(following).whole(None).tobytes(),
    )


@pytest.mark.parametrize("count", [1, 3, 300])
@pytest.mark.parametrize("share_counted", [0, 0.7, 1])
def test_a_sum_that_moves_after_any_sites_gives_the_same_bytes(count, share_counted, monkeypatch):
    monkeypatch.setattr(moving, "BLOCK_BYTES", 50_000)
    rng = np.random.default_rng([count, int(10 * share_counted)])
    head = random_head(rng, SHAPE, RANK)
    sites, at_home, moved = sites_of(rng, head, count, share_counted), Accumulator(head, 1), Accumulator(head, 1)
    at_home.add_all(sites)
    for site in sites:
        moved = unpacked(packed(moved), head)
        moved.add(*site)
    assert outcome(unpacked(packed(moved), head), sites) == outcome(at_home, sites)


def test_a_sum_that_comes_changed_cut_short_or_for_another_matrix_is_refused():
    rng = np.random.default_rng(0)
    total = Accumulator(head := random_head(rng, SHAPE, RANK), 1)
    total.add_all(sites_of(rng, head, 30, 0.5))
    data = packed(total)
    changed = [data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in (data.index(b"label"), len(data) // 2)]
    for wrong, its_head in [
        *((one, head) for one in (*changed, data[:-1])),
        (data, random_head(rng, (141, 203), RANK)),
    ]:
        with pytest.raises((Damaged, Unavailable)):
            unpacked(wrong, its_head)


def test_only_an_open_sum_of_a_whole_matrix_can_move():
    head = random_head(np.random.default_rng(0), SHAPE, RANK)
    whole, cut, put_off = Accumulator(head, 1), Accumulator(head, 1, [range(64)]), Accumulator(head, 1)
    put_off.put_off(lambda: None, 4)
    assert [total.can_move for total in (whole, cut, put_off)] == [True, False, False]
