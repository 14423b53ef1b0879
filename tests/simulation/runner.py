"""Each run has a process to itself, forked from one that has only imported the code. So nothing carries over."""

import gc
import multiprocessing
import multiprocessing.forkserver
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from unittest import mock

# The order of a set of names, and the bytes that BLAS gives, must not vary.
ENVIRONMENT = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1", "EXACTMERGE_ALLOW_UNVERIFIED": "1"}
LIMIT_S = 6 * 3600.0


def simulate(scenario: Callable, *args: object, seed: int = 0, scale: int = 1, **options: object):
    """Returns `scenario(cluster, *args, **options)`. The function and its result must be fit to pickle."""
    (result,) = simulate_each([Run(partial(scenario, **options), args, seed, scale)], 1)
    return result


def forking() -> multiprocessing.context.ForkServerContext:
    """A process has one fork server, which its first user sets up. So every test that wants one gets it here."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["tests.simulation.preloaded"])
    with mock.patch.dict(os.environ, ENVIRONMENT, PYTHONPATH=os.pathsep.join(sys.path)):
        multiprocessing.forkserver.ensure_running()
    return context


def simulate_each(runs: Iterable["Run"], processes: int) -> Iterator:
    # Runs that are cut short cannot remove their own folders.
    with (
        tempfile.TemporaryDirectory(prefix="simulation", dir="/dev/shm") as scratch,
        forking().Pool(processes, maxtasksperchild=1) as pool,
    ):
        yield from pool.imap(partial(Run.here, scratch=scratch), runs)


class Run:
    def __init__(self, scenario: Callable, args: tuple = (), seed: int = 0, scale: int = 1) -> None:
        self.scenario, self.args, self.seed, self.scale = scenario, args, seed, scale

    def here(self, scratch: str = "/dev/shm"):
        """In this process, which is of no other use afterwards."""
        from tests.simulation.cluster import Cluster
        from tests.simulation.world import World

        gc.disable()  # It would end the tasks of dead processes.
        world = World(self.seed, self.scale)
        with tempfile.TemporaryDirectory(dir=scratch) as folder:
            cluster = Cluster(world, Path(folder))
            try:
                return world.run(lambda: self.scenario(cluster, *self.args), LIMIT_S)
            except Exception as error:
                error.add_note(f"in seed {self.seed}, at {world.now:.3f}")
                raise
