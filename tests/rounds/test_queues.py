"""Random jobs on a node's real budgets, in virtual time. Busy models never rest, and every wait has a bound."""

import asyncio
import math
import random
from collections import Counter
from contextlib import closing, suppress
from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from exactmerge.errors import Unavailable
from exactmerge.flow.line import Line
from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.queueing import MOST_PASSED, Urgency, awaited
from exactmerge.formats.names import SiteName
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.asyncio_tools import Budget, all_of
from exactmerge.server.gateway.overload import load_shedding
from exactmerge.server.merger.keeping import Loans
from exactmerge.server.merger.reserving import LOOK_AGAIN_S, SumMemory, Work
from exactmerge.server.merger.tools import Tools
from exactmerge.server.store.catalog import Address, PieceCache

STEP_S = 1.0  # the longest that a job computes at a time. It has two such steps.


class VirtualLoop(asyncio.SelectorEventLoop):
    """Jumps to its next timer."""

    def __init__(self):
        super().__init__()
        self.now, self._selector.select = 0.0, self.jump

    def time(self):
        return self.now

    def jump(self, seconds):
        assert seconds is not None and self.now < 1e5, "it never ends"
        self.now += seconds
        return []


def in_virtual_time(scenario, *arguments):
    with closing(VirtualLoop()) as loop:
        loop.run_until_complete(scenario(*arguments))


def now():
    return asyncio.get_running_loop().time()


async def beside(endless, work):
    """Returns what `work` does. The others must not end before it."""
    tasks = [asyncio.create_task(each) for each in endless]
    try:
        return await work
    finally:
        for task in tasks:
            task.cancel()
        ends = await asyncio.gather(*tasks, return_exceptions=True)
        assert all(isinstance(end, asyncio.CancelledError) for end in ends), ends


class Model:
    """Its rounds have jobs, of which the later may be tiles that wait for the first. A fold may follow each round."""

    def __init__(self, tools, rng, name):
        self.tools, self.rng, self.name, self.jobs = tools, rng, name, rng.choice([1, 1, 2, 8])
        self.open_s, self.share = rng.choice([0, 0, 3, 40]), rng.choice([0.003, 0.2, 0.6, 1])
        self.has_tiles, self.folds = rng.random() < 0.5, rng.random() < 0.5
        self.is_closed = self.has_head = self.is_folding = False
        self.waits_s, self.most_losses = [], 0

    def job_urgency(self, is_tile):
        if not self.is_closed or self.is_folding:
            return Urgency.OPEN
        return Urgency.LACKS_HEADS if is_tile and not self.has_head else Urgency.AWAITED

    def fold_urgency(self):
        return Urgency.AWAITED if self.is_closed else Urgency.FOLD

    async def compute(self, urgency):
        async with self.tools.summers._turns.claim(1, None, 0, self.name, urgency):
            await asyncio.sleep(self.rng.uniform(0, STEP_S))

    async def attempt(self, size, work, is_fold):
        tools, urgency = self.tools, work.urgency if is_fold else awaited
        async with tools.sums.reserve(size, work):
            await self.compute(urgency)
            while not is_fold and work.urgency() != Urgency.AWAITED:
                await asyncio.sleep(STEP_S / 4)
            size = int(1.5 * self.share * self.rng.random() * tools.memory.finishing)
            async with (
                tools.results.claim(1, None, 0, self.name, urgency),
                tools.finishing.claim(size, None, 0, self.name, urgency),
            ):
                await self.compute(urgency)

    async def see_through(self, urgency, is_fold=False):
        size, work = int(self.share * self.rng.uniform(0.5, 1) * self.tools.memory.sums), Work(self.name, urgency)
        losses = 0
        while True:
            task = asyncio.create_task(self.attempt(size, work, is_fold))
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
            if not task.cancelled():
                return task.result()
            losses += work.has_given_way
            self.most_losses = max(self.most_losses, losses)

    async def job(self, number):
        await self.see_through(partial(self.job_urgency, self.has_tiles and number > 0))
        self.has_head |= not number
        self.tools.baselines.keep((self.name, number), "", (), int(self.share * self.tools.memory.sums / 8))

    async def fold(self):
        await all_of(*(self.see_through(self.fold_urgency, True) for _ in range(self.jobs * self.is_folding)))
        self.is_folding = False

    async def close(self):
        await asyncio.sleep(self.open_s)
        self.is_closed, self.closed_at = True, now()

    async def run(self):
        while True:
            await all_of(self.close(), self.fold(), *map(self.job, self.rng.sample(range(self.jobs), self.jobs)))
            self.waits_s.append(now() - self.closed_at)
            self.is_closed, self.has_head, self.is_folding = False, False, self.folds


async def with_random_models(seed):
    rng = random.Random(seed)
    tools = Tools(None, None, rng.choice([1, 4]), MemoryPlan(1 << 30))
    models = [Model(tools, rng, f"m{number}") for number in range(rng.randint(2, 7))]

    def bound_s(model):
        """Before each of its jobs and folds, each other model has one turn. One that holds less may have more."""
        return 2 * model.jobs * (1 + model.folds) * (len(models) * 2 * STEP_S + LOOK_AGAIN_S)

    async def watch():
        while min(len(model.waits_s) for model in models) < 3:
            await asyncio.sleep(STEP_S / 2)
            assert tools.sums.lent <= tools.memory.sums + tools.memory.spare
            for model in models:
                assert not model.is_closed or now() - model.closed_at < bound_s(model), f"{model.name} starves"

    await beside([model.run() for model in models], watch())
    await asyncio.sleep(STEP_S)
    for model in models:
        tools.baselines.forget(model.name)
    assert max(model.most_losses for model in models) <= 1
    for budget in (tools.sums, tools.results, tools.finishing, tools.summers._turns):
        assert (budget.lent, budget.waiting) == (0, 0)


@pytest.mark.parametrize("seeds", [range(first, first + 25) for first in range(0, 100, 25)], ids=str)
def test_every_closed_round_ends_in_time_and_no_work_gives_way_twice(seeds):
    for seed in seeds:
        in_virtual_time(with_random_models, seed)


async def with_random_claims(seed):
    rng, budget, turns, ids = random.Random(seed), Budget(100, "things", spare=5), [], count()

    async def use(party, priority, urgency, most, timeout_s=None):
        await asyncio.sleep(0)  # Those that got the room of its last claim have then taken their turns.
        came_after = len(turns)
        async with budget.claim(rng.randint(1, most), timeout_s, priority, party, urgency) as claim:
            passed = Counter(turns[came_after:])
            turns.extend([party] * (not claim.is_of_the_spare))
            await asyncio.sleep(rng.uniform(0, STEP_S))
        return passed

    async def crowd(party, most):
        while True:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(rng.uniform(0, 60)):
                    await use(party, next(ids), awaited, most, rng.uniform(0, 60))

    async def lone(urgency):
        return [await use("lone", -1, urgency, 150, timeout_s=100) for _ in range(10)]

    async def both():
        return await lone(awaited), await lone(lambda: Urgency.EARLY)

    parties = {f"m{number}": rng.choice([2, 30, 150]) for number in range(4)}
    urgent, idle = await beside([crowd(*each) for each in parties.items() for _ in range(10)], both())
    assert max(max(passed.values(), default=0) for passed in urgent) <= 1
    assert max(passed.total() for passed in idle) <= MOST_PASSED + len(parties)
    assert (budget.lent, budget.waiting) == (0, 0)


def test_a_claim_is_passed_once_by_each_other_party_and_idle_work_a_few_times_more():
    for seed in range(20):
        in_virtual_time(with_random_claims, seed)


async def with_sums_that_wait_for_days():
    memory = SumMemory(100)

    async def hold(size, model):
        async with memory.reserve(size, Work(model, lambda: Urgency.OPEN)):
            await asyncio.sleep(1e4 if size > 30 else 0)

    async def later():
        await asyncio.sleep(1)
        await asyncio.wait_for(hold(30, "c"), 5)

    await beside([hold(60, "a"), hold(60, "b")], later())


def test_no_room_is_kept_for_an_open_round():
    in_virtual_time(with_sums_that_wait_for_days)


async def with_a_fold_beside_its_next_round():
    memory, rng = SumMemory(100), random.Random(0)

    async def hold(size, model, urgency, seconds):
        async with memory.reserve(size, Work(model, urgency)):
            await asyncio.sleep(seconds)

    async def close_rounds(model):
        while True:
            await hold(60, model, awaited, rng.uniform(0, STEP_S))

    async def fold():
        await asyncio.sleep(5)
        await asyncio.wait_for(hold(80, "m", awaited, 0), 4 * STEP_S)

    await beside([hold(20, "m", lambda: Urgency.OPEN, 1e4), *map(close_rounds, "xyz")], fold())


def test_sums_that_wait_for_a_fold_do_not_put_it_behind_models_that_hold_nothing():
    in_virtual_time(with_a_fold_beside_its_next_round)


async def with_work_that_gives_way(rival):
    memory, work = SumMemory(100), Work("m", lambda: Urgency.OPEN)

    async def hold():
        async with memory.reserve(100, work):
            await asyncio.sleep(1e4)

    holder = asyncio.create_task(hold())
    await asyncio.sleep(1)
    async with memory.reserve(100, Work(rival, awaited)):
        assert holder.cancelled() and work.has_given_way == (rival != "m")


@pytest.mark.parametrize("rival", ["m", "other"])
def test_work_has_given_way_only_if_another_model_took_its_room(rival):
    in_virtual_time(with_work_that_gives_way, rival)


async def with_sums_for_a_fold():
    memory = SumMemory(100)
    kept = Loans(memory, Urgency.KEPT_SUMS)

    async def hold():
        async with memory.reserve(100, Work("other", lambda: Urgency.OPEN)):
            await asyncio.sleep(1e4)

    async with memory.reserve(100, Work("m", awaited)):
        waiting = asyncio.create_task(hold())
        await asyncio.sleep(5)
    assert kept.keep(("m", 0), "", [], 100)
    await asyncio.sleep(5)
    assert (memory.lent, memory.waiting, waiting.cancel()) == (100, 1, True)


def test_a_job_hands_its_sums_over_before_the_next_gets_its_room():
    in_virtual_time(with_sums_for_a_fold)


async def test_a_large_piece_gets_the_room_that_small_ones_free():
    async def read(blob, parts):
        return [bytes(10 if blob.hash == "large" else 1)]

    cache, names = PieceCache(SimpleNamespace(reader=SimpleNamespace(read=read)), 10, 100), count()

    async def send(name, size, turns):
        async with cache.hold(Address(BlobId("id", 1, name), 0, size)):
            for _ in range(turns):
                await asyncio.sleep(0)

    async def pull(turns):
        while True:
            await send(str(next(names)), 1, turns)

    async def later():
        await send("first", 1, 20)
        before = next(names)
        await send("large", 10, 0)
        return next(names) - before

    assert await beside([pull(turns) for turns in (3, 5, 7, 11, 13)], later()) <= 6


def test_models_take_turns_in_the_line_at_the_door():
    line, order = Line(), []
    for site, size in [("a1", 5), ("a2", 9), ("a3", 7), ("b1", 1), ("b2", 1)]:
        line.join(0, site, site[0], size)
    assert line.last == "a1"
    while line:
        order.append(line.first)
        line.leave(line.first, has_its_turn=True)
    assert order == ["a2", "b1", "a3", "b2", "a1"]


@pytest.mark.parametrize(("waited", "size"), [("0.250", 7), ("239.999", 7), ("241.000", math.inf)])
def test_an_upload_that_has_been_trying_for_minutes_goes_first_in_that_line(monkeypatch, waited, size):
    monkeypatch.setattr(load_shedding, "named_in", lambda _: SiteName("m", "x"))
    monkeypatch.setattr(load_shedding.takeover, "holder", lambda view, site, secret: site)
    monkeypatch.setattr(load_shedding.access, "is_site_token", lambda *_: True)
    head = (
        f"PUT /v1/models/m/rounds/1/uploads/ab?offset=0&waited={waited}&again=0 HTTP/1.1\r\n"
        "Authorization: Bearer token\r\nReferer: /?waited=999\r\nContent-Length: 7\r\n\r\n"
    )
    assert load_shedding.LoadShedder(None, Mock(), None)._upload_in(head.encode()).size == size
