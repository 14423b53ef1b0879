"""Which matrices a node sums as others leave and come back."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge.flow.memory import MemoryPlan
from exactmerge.rounds import placement
from exactmerge.server.merger import scheduler
from tests.rounds.toy import LAYOUT, Toy

WIDE = SimpleNamespace(matrices=LAYOUT.matrices[:1] * 12, largest_rank=lambda matrix: 4, head_rank=lambda matrix: 4)


class IdleJob:
    def __init__(self, tools, model, layout, matrices):
        self.round, self.matrices = model.round, set(matrices)

    async def run(self):
        await asyncio.Event().wait()


async def summed_by_a(toy, steps):
    async def layout(model):
        return WIDE

    signal = SimpleNamespace(wait=lambda _: asyncio.sleep(0))
    mirror = SimpleNamespace(signals=lambda _: SimpleNamespace(milestone=signal, changed=signal))
    store = SimpleNamespace(node="a", mirror=mirror, health=SimpleNamespace(is_degraded=lambda: False))
    planner = scheduler.Scheduler(
        SimpleNamespace(store=store, catalog=SimpleNamespace(layout=layout), memory=MemoryPlan(1 << 30)), "m"
    )
    for step in steps:
        step()
        mirror.view = toy.view()
        await planner.step()
    for task in planner._jobs.values():
        task.cancel()
    return {matrix for job in planner._jobs for matrix in job.matrices}


@pytest.mark.parametrize("has_uploads, kept", [(True, 3), (False, 0)])
async def test_a_stand_in_keeps_a_few_begun_sums_when_their_owners_return(monkeypatch, has_uploads, kept):
    monkeypatch.setattr(scheduler, "Job", IdleJob)
    toy = Toy()
    if has_uploads:
        assert toy.commit(toy.accepting("x", "upload"))
    own = placement.matrices_of(toy.view(), "m", WIDE, "a")
    steps = [lambda: toy.stop("b"), lambda: toy.stop("c"), lambda: toy.start("b"), lambda: toy.start("c"), int]
    summed = await summed_by_a(toy, steps)
    assert len(own) == 4 and own <= summed and len(summed - own) == kept
