"""A node's plan for its memory, and the caches that keep to it."""

import asyncio
from functools import partial
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Grid
from exactmerge.errors import Refused
from exactmerge.flow import memory
from exactmerge.flow.memory import PROCESS_BYTES, MemoryPlan, finishing_bytes, plan_for
from exactmerge.flow.queueing import Urgency, awaited
from exactmerge.flow.recent import ENTRY_BYTES, FEWEST, Recent
from exactmerge.formats.layout import ITEM_BYTES, Layout, Matrix
from exactmerge.limits import MIB
from exactmerge.server.gateway.upload.receiving import buffer_bytes
from exactmerge.server.merger.keeping import AtHand, Kept
from exactmerge.server.merger.reserving import SumMemory, Work
from exactmerge.server.store.heads import Heads

LARGE = Matrix("key", "module", "linear", "BF16", 4096, 4096)
FULL_SIZE = Layout(tensors=(), files=(), matrices=(LARGE,) * 224)


def planned(plan, cache):
    buffers = cache * 3 // 2 + plan.documents + plan.forms + plan.heads + 2 * plan.spare + 3 * plan.transfers
    buffers += plan.archives
    return PROCESS_BYTES + buffers + plan.finishing + plan.sums


@pytest.mark.parametrize("total_mib", [512, 1000, 4096, 16_384, 1 << 20])
def test_the_shares_add_up_to_the_memory(total_mib):
    plan = MemoryPlan(total_mib * MIB)
    assert plan.total - 100 < planned(plan, plan.cache) <= plan.total


def test_a_larger_cache_comes_out_of_the_rest_or_is_refused():
    assert plan_for(4096 * MIB, MIB) == plan_for(4096 * MIB, None) == MemoryPlan(4096 * MIB)
    assert 3800 * MIB < planned(plan_for(4096 * MIB, 1024 * MIB), 1024 * MIB) <= 4096 * MIB
    with pytest.raises(Refused, match="cache_bytes leaves less than 512 MiB"):
        plan_for(4096 * MIB, 3000 * MIB)


@pytest.mark.parametrize("total_mib", [15_000, 16_384])  # The kernel keeps some of a machine's 16 GiB.
def test_a_full_size_node_keeps_every_head_and_finishes_four_matrices_at_once(total_mib):
    plan = MemoryPlan(total_mib * MIB)
    assert plan.finishing >= 4 * finishing_bytes(FULL_SIZE.shards[0])
    assert not any(Heads(plan.heads).unkept_bytes(FULL_SIZE))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="heads are kept only in memory, or read for each upload")
def test_each_of_four_such_nodes_keeps_the_heads_of_many_experts_beside_its_sums():
    matrices = (Matrix("key", "module", "linear", "BF16", 768, 2048),) * 18_432
    layout, plan = Layout((), (), matrices, max_rank=64).sharded(), MemoryPlan(16_384 * MIB)
    heads = sum(memory.head_bytes(layout, matrix) for matrix in range(len(matrices)))
    assert heads <= plan.heads + max(0, plan.sums - memory.sum_bytes(layout.shards, is_dense=False) // 4)


@pytest.mark.parametrize(("shape", "count"), [((128, 512), 20_000), ((262_144, 5376), 1), ((65_536, 72), 1)])
@pytest.mark.parametrize("rank", [8, 64])
def test_a_node_that_is_not_too_small_for_a_model_has_room_for_the_sums_of_every_shard(shape, count, rank):
    """Or it would be assigned a shard that it never begins, and so would every node like it."""
    matrices = (Matrix("key", "module", "linear", "BF16", *shape),) * count
    layout = Layout(tensors=(), files=(), matrices=matrices, max_rank=rank).sharded()
    plan = MemoryPlan(memory.least_memory(memory.largest_shard(layout), unit=1) + 8)
    assert max(plan.need([shard], is_dense) for shard in layout.shards for is_dense in (False, True)) <= plan.sums


def least_memory_of_0_6_0(rows, columns, rank, dtype):
    weights, values, item = rows * columns, rank * (rows + columns + rank), ITEM_BYTES[dtype]
    merge = 192 * MIB + (16 + 2 * item) * weights + 6144 * (rows + columns)
    merge += max(80 * values, (4 + 3 * item) * weights + 8 * values)
    return max(512 * MIB, merge + min(6144 * MIB, merge // 2))


SIDES = (1, 16, 17, 32, 64, 128, 256, 512, 768, 1024, 2048, 4096, 8192, 14_336, 28_672, 128_256, 262_144, 1 << 22)
TWO_STRIPS = pytest.mark.xfail(strict=True, reason="At rank 256, two strips of 1,024 rows take up to 3% more.")


@pytest.mark.parametrize(
    "shapes",
    [
        [(rows, columns) for rows, columns in product(SIDES, SIDES) if rows * columns <= 1 << 30],
        [(768, 50_257), (4096, 32_001), (128_257, 4096)],
        list(product((768, 1024, 1536, 3072, 4096, 6144), (32_001, 50_257, 128_257, 128_258, 151_668))),
        pytest.param([(2048, 128_257), (4096, 151_665)], marks=TWO_STRIPS),
    ],
    ids=["usual", "odd", "huge and odd", "two strips"],
)
def test_a_model_needs_no_larger_a_node_than_in_0_6_0(shapes):
    dtypes, larger = ("BF16", "F32"), []
    for shape, dtype, site_dtype, rank in product(shapes, dtypes, dtypes, (1, 8, 64, 128, 256)):
        matrices = (Matrix("key", "module", "linear", dtype, *shape),)
        layout = Layout((), (), matrices, max_rank=rank, site_dtype=site_dtype)
        before = least_memory_of_0_6_0(*shape, layout.head_rank(0), dtype)
        shards = map(memory.largest_shard, (layout, layout.sharded()))
        kept, cut = (round(memory.least_memory(shard, unit=1) / before, 4) for shard in shards)
        larger += [(shape, dtype, site_dtype, rank, kept, cut)] * (kept > 1 or cut > 1.01)  # Only new models are cut.
    assert not larger


def stack_bytes_of_0_7_0(rows, columns, rank, _is_dense, is_cut):
    sides, sums = rows + columns, 8 * (rank + 8)
    if min(rows, columns) <= 16:
        return (2048 + sums) * sides
    stacked = max(256, min(512, rows * columns // (4 * sides)))
    counted = max(256, min(3072, max(1 << 25, rows * columns) // sides))
    return (max(4 * stacked + 5 * counted // 3 + sums, 2048) + sums + is_cut * 4 * (256 + rank)) * sides


@pytest.mark.parametrize("rank", [8, 64, 256])
def test_a_model_needs_no_larger_a_node_than_in_0_7_0(monkeypatch, rank):
    shapes = [shape for shape in product((*SIDES, 2560, 50_257, 65_536), repeat=2) if shape[0] * shape[1] <= 1 << 30]
    layouts = [Layout((), (), (Matrix("key", "module", "linear", "BF16", *shape),), max_rank=rank) for shape in shapes]
    shards = [memory.largest_shard(each) for layout in layouts for each in (layout, layout.sharded())]
    now = list(map(memory.merge_bytes, shards))
    monkeypatch.setattr(memory, "stack_bytes", stack_bytes_of_0_7_0)
    assert not [shard.shapes for shard, size in zip(shards, now, strict=True) if size > memory.merge_bytes(shard)]


def test_every_share_follows_the_machine():
    small, large = MemoryPlan(64 << 30), MemoryPlan(512 << 30)
    assert all(getattr(large, use) > 7.9 * getattr(small, use) for use in ("finishing", "heads", "cache", "sums"))


async def reads_for_an_upload(heads, manifest="one"):
    reads = []

    async def layout(_):
        return FULL_SIZE

    async def head(_model, _version, matrix):
        reads.append(matrix)
        return [None]

    model = SimpleNamespace(name="m", version=1, kept=lambda _: SimpleNamespace(manifest=manifest))
    for matrix in range(224):
        await heads.get(SimpleNamespace(layout=layout, head=head, heads=head), model, 1, matrix)
    return reads


async def test_heads_past_the_limit_are_read_again_and_the_others_are_not():
    heads = Heads(100 * MIB)
    assert [await reads_for_an_upload(heads) for _ in range(2)] == [[*range(224)], [*range(100, 224)]]
    assert heads.unkept_bytes(FULL_SIZE) == [0] * 100 + [MIB] * 124


async def test_heads_past_their_share_use_the_sums_memory_until_a_sum_wants_it():
    memory = SumMemory(200 * MIB)
    heads = Heads(100 * MIB, partial(memory.lend, Urgency.HEADS))
    assert [await reads_for_an_upload(heads) for _ in range(2)] == [[*range(224)], []]
    async with memory.reserve(100 * MIB, Work("m", lambda: Urgency.OPEN)):
        assert await reads_for_an_upload(heads) == [*range(200, 224)]
    assert await reads_for_an_upload(heads, "next") == [*range(224)]
    assert memory.free == 76 * MIB


async def test_kept_results_give_way_to_a_sum_and_end_with_their_version():
    grid = Grid(None, np.empty(10 * MIB, np.int8), False)
    memory, pieces = SumMemory(100 * MIB), AtHand({"hash": range(20 * MIB)}, {"grid": [grid, None]})
    kept = Kept(memory)
    for shard in range(4):
        kept.keep(("m", shard), 1 + shard % 2, pieces)
    async with memory.reserve(20 * MIB, Work("m", lambda: Urgency.OPEN)):
        assert [("m", shard) in kept for shard in range(4)] == [True, True, False, False]
    kept.forget("m", but_for=2)
    assert [kept.take(("m", shard)) for shard in (0, 1, 1)] == [AtHand(), pieces, AtHand()]
    assert memory.free == 100 * MIB


def test_a_cache_forgets_the_least_recent_by_size_and_keeps_a_few_of_any_size():
    cache = Recent(100 * (ENTRY_BYTES + 10))
    for key in range(150):
        cache.put(key, "small", 10)
        cache.get(0)
    assert [key for key in range(150) if cache.get(key)] == [0, *range(51, 150)]
    for key in range(150, 200):
        cache.put(key, "large", 1 << 30)
    assert [key for key in range(200) if cache.get(key)] == list(range(200 - FEWEST, 200))


def test_a_node_has_buffers_for_twice_its_share_of_the_sites_of_a_wide_model():
    wide = Layout(tensors=(), files=(), matrices=(Matrix("key", "module", "linear", "BF16", 21504, 5376),) * 250)
    assert 2 * 5000 / 96 * buffer_bytes(wide, 178_000_000) < MemoryPlan(16 << 30).transfers


async def test_sums_wait_for_each_other_sooner_than_take_the_baselines_memory():
    sums, recalled, order = SumMemory(600), [], []

    def lend(number):
        give_back = sums.lend(Urgency.BASELINES, 50, lambda: (recalled.append(number), give_back()))

    async def merge(size):
        async with sums.reserve(size, Work("m", awaited)):
            order.append((size, recalled.copy()))
            await asyncio.sleep(0)

    for number in range(3):
        lend(number)
    await asyncio.gather(merge(240), merge(241), merge(242))
    await merge(550)
    await merge(600)
    # The third baseline is beyond their share. The others go only for work that could never fit beside them.
    assert order == [(240, []), (241, [2]), (242, [2]), (550, [2, 1]), (600, [2, 1, 0])]
