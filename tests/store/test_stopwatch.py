"""A core is timed again only when the last timing may no longer hold."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge.flow.fitness import UNKNOWN, Standing
from exactmerge.server.store import stopwatch
from exactmerge.server.store.health import Health
from exactmerge.server.store.meter import Meters


class Machine:
    def __init__(self):
        self.now = self.own_s = 0.0
        self.naps_take = self.products_take = 1  # times as long as they should
        self.products = 0
        self.stall_s = 0.0  # of the next product, which the thread's own clock counts too

    def sleep(self, seconds):
        self.now += seconds * self.naps_take

    def __matmul__(self, _):
        self.products += 1
        self.own_s += 0.03 + self.stall_s
        self.now += 0.03 * self.products_take + self.stall_s
        self.stall_s = 0.0


@pytest.fixture
def machine(monkeypatch):
    machine = Machine()
    clocks = SimpleNamespace(monotonic=lambda: machine.now, thread_time=lambda: machine.own_s, sleep=machine.sleep)
    monkeypatch.setattr(stopwatch, "time", clocks)
    monkeypatch.setattr(stopwatch, "np", SimpleNamespace(ones=lambda *_: machine, float32=None))
    return machine


def test_a_free_core_is_timed_once_and_a_throttled_one_at_once_and_every_time(machine):
    timing = stopwatch._Stopwatch()
    assert timing() == (free := timing()) and machine.products == 1
    machine.naps_take = machine.products_take = 10
    assert timing() == pytest.approx(free / 10)
    machine.naps_take = 1
    assert timing() == pytest.approx(free / 10) and machine.products == 3


def test_a_crowded_core_that_delays_no_nap_is_found_in_the_end(machine):
    timing = stopwatch._Stopwatch()
    free, machine.products_take = timing(), 10
    machine.now += stopwatch.TRUSTED_S
    assert timing() == pytest.approx(free / 10)


def test_one_slow_timing_does_not_confirm_itself(machine, monkeypatch):
    """A page that the host has to find stalls a product on its thread's own time."""
    monkeypatch.setattr(stopwatch.wall_flops, "_trusted_until", 0.0)
    health, free, machine.stall_s = Health("a", None, None, None, Meters()), 2 * stopwatch.SIDE**3 / 0.03, 0.3
    health._check.usual = replace(UNKNOWN, core_flops=free)
    health._time_a_core(0.0, Standing(8, 7, 0, 3, 2))
    assert not health._check.is_degraded(0.0) and stopwatch.wall_flops() == pytest.approx(free)
