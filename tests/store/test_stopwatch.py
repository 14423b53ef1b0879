"""A core is timed again only when the last timing may no longer hold."""

from types import SimpleNamespace

import pytest

from exactmerge.server.store import stopwatch


class Machine:
    def __init__(self):
        self.now = self.own_s = 0.0
        self.naps_take = self.products_take = 1  # times as long as they should
        self.products = 0

    def sleep(self, seconds):
        self.now += seconds * self.naps_take

    def __matmul__(self, _):
        self.products += 1
        self.own_s += 0.03
        self.now += 0.03 * self.products_take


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
