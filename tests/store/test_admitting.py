"""A node that finds itself slow sends its uploads elsewhere, before the ledger knows."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge.errors import Unavailable
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.store import admission
from exactmerge.server.store.health import Health
from exactmerge.server.store.meter import Meters


@pytest.mark.parametrize(("fit", "is_evicted"), [("abc", True), ("ab", False)])
async def test_uploads_under_way_and_waiting_leave_a_slow_node_unless_it_is_needed(monkeypatch, fit, is_evicted):
    monkeypatch.setattr(admission, "TICK_S", 0.01)
    mirror, meters = SimpleNamespace(view=View(fit=frozenset(fit))), Meters()
    health = Health("a", mirror, None, None, meters)
    gate = admission.Admission(1, mirror, meters, health, host.Threads(1, "check"))

    async def upload():
        async with gate.slot(100, 1):
            health.degraded_until = host.now() + 60
            await asyncio.sleep(0.2)  # for a disk that crawls

    _, *outcomes = await asyncio.gather(gate.pace_a_burst(), upload(), upload(), return_exceptions=True)
    assert [isinstance(one, Unavailable) and one.code for one in outcomes] == ["busy" if is_evicted else False] * 2
