"""An open sum that moves to another node, at any point, gives the bytes that it would have given at home."""

import asyncio
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import FLOATS
from exactmerge.errors import Damaged, Unavailable
from exactmerge.server.merger import moving
from exactmerge.server.store.intake import Source
from tests.arithmetic.common.counts import counted
from tests.arithmetic.twin import random_head, trained

SHAPE, RANK = (203, 141), 32
HOLDINGS = {  # the tiles, and whether the head is made beside them
    "whole": ([range(203)], True),
    "a head and tiles": ([range(64), range(128, 203)], True),
    "a tile": ([range(70, 128)], False),
}


async def run(work):
    return work()


def sites_of(rng, head, count, share_counted):
    def one():
        weight, rank = 1 + int(rng.lognormal(7, 1.2)), int(rng.choice([4, 32, 43]))
        if rng.random() < share_counted:
            return counted(rng, head, rank, weight)
        site = trained(rng, head, rank, 0.05, rng.choice([2.0, 1.5]), start_rank=rng.choice([0, None]))
        dtype = FLOATS[rng.choice(["F32", "F16", "BF16"])]
        return replace(site, b=site.b.astype(dtype), a=site.a.astype(dtype)), weight

    return [one() for _ in range(count)]


def packed(total):
    async def parts():
        return b"".join([bytes(part) async for part in moving.pack([total], 1, "label", run)])

    return asyncio.run(parts())


def unpacked(data, total):
    async def chunks():
        for first in range(0, len(data), 9999):
            yield data[first : first + 9999]

    async def receive():
        source = Source(chunks())
        await moving.unpack(await moving.read_lead(source), source, [total], run)

    asyncio.run(receive())
    return total


def outcome(total, sites, tiles, makes_head):
    total.close(sum(weight for _, weight in sites))
    following = total.next_head(1e-4) if makes_head else total.head
    means = [total.mean(tile) for tile in tiles]
    moves = [(mean.norm, mean.error, mean.move(following).whole(None).tobytes()) for mean in means]
    return following.b.tobytes(), following.a.tobytes(), moves


@pytest.mark.parametrize("count", [1, 3, 150])
@pytest.mark.parametrize("share_counted", [0, 0.7, 1])
@pytest.mark.parametrize("holding", HOLDINGS)
def test_a_sum_that_moves_after_any_sites_gives_the_same_bytes(count, share_counted, holding, monkeypatch):
    monkeypatch.setattr(moving, "BLOCK_BYTES", 50_000)
    rng = np.random.default_rng([count, int(10 * share_counted)])
    head = random_head(rng, SHAPE, RANK)
    new = partial(Accumulator, head, 1, *HOLDINGS[holding])
    sites, at_home, moved = sites_of(rng, head, count, share_counted), new(), new()
    at_home.add_all(sites)
    for first in range(0, count, 1 + count // 20):
        moved.add_all(sites[first : first + 1 + count // 20])
        moved = unpacked(packed(moved), new())
    assert outcome(moved, sites, *HOLDINGS[holding]) == outcome(at_home, sites, *HOLDINGS[holding])


def test_a_sum_that_comes_changed_cut_short_or_for_another_matrix_is_refused():
    rng = np.random.default_rng(0)
    total = Accumulator(head := random_head(rng, SHAPE, RANK), 1)
    total.add_all(sites_of(rng, head, 30, 0.5))
    data, other = packed(total), random_head(rng, SHAPE[::-1], RANK)
    changed = [data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in (data.index(b"label"), len(data) // 2)]
    for wrong, its_head in [*((one, head) for one in (*changed, data[:-1])), (data, other)]:
        with pytest.raises((Damaged, Unavailable)):
            unpacked(wrong, Accumulator(its_head, 1))


def test_a_sum_cannot_move_once_it_is_closed_has_put_sites_off_or_stacks_rows_that_it_has_given_up():
    head = random_head(np.random.default_rng(0), SHAPE, RANK)
    untouched, closed, put_off, headless = (Accumulator(head, 1, [range(64)]) for _ in range(4))
    closed.close(1)
    put_off.put_off(lambda: None, 4)
    headless.drop_head()
    assert [total.can_move for total in (untouched, closed, put_off, headless)] == [True, False, False, False]
