"""A merger fails part-way through its matrices, while its heirs are racing it for them."""

import asyncio
import time
from itertools import product

from exactmerge.server.merger.finisher import Finisher
from tests.drivers.programs import wait_until
from tests.faults import patches
from tests.faults.checker import Traffic, check
from tests.faults.workload import DEADLINE_S, Shape, Trainer
from tests.simulation.runner import Run, simulate_each
from tests.simulation.seeds import SimulatedWorkload

STEPS = ("before_result", "after_result", "before_record", "after_record")
FATES = {
    "killed": lambda node: node.kill(),
    "loses its disk": lambda node: (node.kill(loses_power=True), node.disk.replace({})),
    "frozen": lambda node: node.pause(whole_machine=True),
}


def summing(node):
    return {matrix for job in node.node._tools.summing if job.summed for matrix in job.shards}


def heir_has_begun(merger, heir):
    return any(job.shards & summing(heir) for job in merger.node._tools.summing)


def fail_while_covered(cluster, step, fate):
    """Returns how many matrices without a result both it and an heir had summed at that moment, and the violations."""
    patches.first_node_lags()
    merger, *heirs = cluster.add_nodes(3)
    rng, contested, record = cluster.world.random_for("race"), [], Finisher._record
    one_by_one = asyncio.Lock()

    async def racing(finisher, shard, *args):
        """An heir may win any even matrix. The odd ones are left to the merger, so that it reaches its trap."""
        if finisher._store.node != merger.name:
            await asyncio.sleep(rng.uniform(0, 0.05))
            while shard.number % 2 and not contested:
                await asyncio.sleep(0.01)
        elif step == "after_record" and not contested:  # Else they could land as one, and leave none to contest.
            async with one_by_one:
                return await record(finisher, shard, *args)
        await record(finisher, shard, *args)

    def spring():
        missing = summing(merger) - set(cluster.ledger.view().model("notes").results)
        contested.append(len(missing & set().union(*map(summing, heirs))))
        FATES[fate](merger)

    def publish(round):
        admin.close_round("notes", round, wait=True, timeout=DEADLINE_S)
        while load.exported < round:
            assert wait_until(lambda: load.export_next(admin), DEADLINE_S)

    def upload():
        for site, rank in zip(sites, (2, 4, 8), strict=True):
            site.settings = {"rank": rank, "alpha": rank}
            assert wait_until(site.pull, DEADLINE_S)
            site.train()
            assert wait_until(lambda site=site: site.push().outcome == "done", DEADLINE_S)

    load, admin = SimulatedWorkload(cluster, Shape(cluster.world.seed, sites=3, layers=6, width=16)), cluster.admin()
    sites, Finisher._record = [Trainer(load, *site) for site in load.create().items()], racing
    upload()
    assert wait_until(lambda: all(heir_has_begun(merger, heir) for heir in heirs), DEADLINE_S)
    merger.traps["after_record"] = lambda: merger.traps.update({step: spring})
    publish(1)
    merger.resume() if merger.running else merger.start()
    time.sleep(1)
    upload()
    publish(2)
    least = Traffic(versions=2, acknowledged=6, starts=6, downloads=0)
    return sum(contested), [*check(load.record, least), *cluster.world.errors]


def test_a_merger_that_fails_while_heirs_cover_its_matrices_breaks_no_promise():
    cases = list(product(STEPS, FATES))
    runs = (Run(fail_while_covered, case, seed) for seed, case in enumerate(cases))
    for case, (contested, violations) in zip(cases, simulate_each(runs, 2), strict=True):
        assert violations == [], case
        assert contested, case
