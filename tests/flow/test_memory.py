"""A node's plan for its memory, and the caches that keep to it."""

from types import SimpleNamespace

import pytest

from exactmerge.errors import Refused
from exactmerge.flow.memory import PROCESS_BYTES, MemoryPlan, finishing_bytes, plan_for
from exactmerge.flow.recent import ENTRY_BYTES, FEWEST, Recent
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.limits import MIB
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


def test_every_share_follows_the_machine():
    small, large = MemoryPlan(64 << 30), MemoryPlan(512 << 30)
    assert all(getattr(large, use) > 7.9 * getattr(small, use) for use in ("finishing", "heads", "cache", "sums"))


async def test_heads_past_the_limit_are_read_again_and_the_others_are_not():
    reads = []

    async def layout(_):
        return FULL_SIZE

    async def head(_model, _version, matrix):
        reads.append(matrix)
        return [None]

    heads, catalog = Heads(100 * MIB), SimpleNamespace(layout=layout, head=head, heads=head)
    model = SimpleNamespace(name="m", version=1, kept=lambda _: SimpleNamespace(manifest="one"))
    for matrix in [*range(224)] * 2:
        await heads.get(catalog, model, 1, matrix)
    assert reads == [*range(224), *range(100, 224)]
    assert heads.unkept_bytes(FULL_SIZE) == [0] * 100 + [MIB] * 124


def test_a_cache_forgets_the_least_recent_by_size_and_keeps_a_few_of_any_size():
    cache = Recent(100 * (ENTRY_BYTES + 10))
    for key in range(150):
        cache.put(key, "small", 10)
        cache.get(0)
    assert [key for key in range(150) if cache.get(key)] == [0, *range(51, 150)]
    for key in range(150, 200):
        cache.put(key, "large", 1 << 30)
    assert [key for key in range(200) if cache.get(key)] == list(range(200 - FEWEST, 200))
