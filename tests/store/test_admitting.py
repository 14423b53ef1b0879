"""Which work a node does first, and which uploads it sends elsewhere."""

import asyncio
import socket
import threading
from contextlib import closing, suppress
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow import lateness
from exactmerge.flow.admission import Stream
from exactmerge.flow.capacity import Backlog
from exactmerge.flow.fitness import UNKNOWN, Standing
from exactmerge.flow.probes import Poll
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.gateway.overload import admission, sending_on
from exactmerge.server.gateway.routes import internal
from exactmerge.server.store import stopwatch
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.health import Health
from exactmerge.server.store.meter import Meters


def gate_for(nodes="abc", memory_bytes=1):
    """By default with room for one upload, and one core."""
    mirror, meters = SimpleNamespace(view=View(fit=frozenset(nodes))), Meters()
    health = Health("a", mirror, SimpleNamespace(awaited_bytes=0, sets_the_pace=False), None, meters)
    return admission.Admission(memory_bytes, mirror, meters, health, host.Threads(1, "check")), health


@pytest.mark.parametrize(("fit", "is_evicted"), [("abc", True), ("ab", False)])
async def test_uploads_under_way_and_waiting_leave_a_slow_node_unless_it_is_needed(
    steady_clock, monkeypatch, fit, is_evicted
):
    monkeypatch.setattr(admission, "TICK_S", 0.01)
    gate, health = gate_for(fit)

    async def upload():
        async with gate.slot(100, 1):
            health._check._degraded_until = host.now() + 60
            await asyncio.sleep(0.2)  # for a disk that crawls

    _, *outcomes = await asyncio.gather(gate.pace_a_burst(), upload(), upload(), return_exceptions=True)
    assert [isinstance(one, Unavailable) and one.code for one in outcomes] == ["busy" if is_evicted else False] * 2


async def test_a_throttled_node_sends_its_sites_away_while_its_loop_stands_still(monkeypatch):
    monkeypatch.setattr(stopwatch, "wall_flops", lambda: 10e9)
    (gate, health), (ours, sites) = gate_for(), socket.socketpair()
    health._disk.waiters = host.Threads(1, "sync")
    health._check.usual, health._working_as = replace(UNKNOWN, core_flops=100e9), Standing(8, 7, 0, 3, 2)
    transport, _ = await asyncio.get_running_loop().connect_accepted_socket(asyncio.Protocol, ours)
    with sites, closing(transport):
        sites.settimeout(30)
        async with gate.slot(100, 1, transport):
            threading.Thread(target=health.watch_cores, args=(0.0,)).start()
            assert sites.recv(1) == b""  # It blocks the loop.
            assert ours.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER)  # so its close is a reset


@pytest.mark.parametrize(("size", "has_room"), [(60e3, True), (40e6, False)])
def test_only_downloads_of_some_size_hold_background_work_back(size, has_room):
    """Or rounds that follow each other closely would keep the scrub and the repair from ever running."""
    health = Health("a", None, None, None, Meters())
    health.expect_downloads(size)
    assert health.has_room() == has_room


async def test_the_upload_with_most_left_is_checked_first_and_one_that_is_cut_gives_its_turn_back():
    (gate, _), go_on, checked = gate_for(), threading.Event(), []
    at_hand = [asyncio.create_task(gate.compute(0, lambda: go_on.wait(30))) for _ in range(2)]
    lefts = {"small": 1, "cut": 9, "large": 8, "middle": 5, "as large, later": 8}
    waiting = {
        name: asyncio.create_task(gate.compute(left, partial(checked.append, name))) for name, left in lefts.items()
    }
    await asyncio.sleep(0)
    for task in (waiting.pop("cut"), *at_hand):
        task.cancel()
    go_on.set()
    await asyncio.wait_for(asyncio.gather(*waiting.values()), 30)
    assert checked == ["large", "as large, later", "middle", "small"]


async def test_an_upload_keeps_its_place_for_checks_as_it_nears_its_end_and_a_resumed_one_goes_first():
    gate, go_on, checked, ready = gate_for(memory_bytes=1 << 30)[0], threading.Event(), [], asyncio.Barrier(4)

    async def upload(name, first_left_s, left_s):
        async with gate.slot(1, 1, is_resumed=name == "resumed"):
            await gate.compute(first_left_s, bool)
            await ready.wait()
            await asyncio.sleep(0)
            await gate.compute(left_s, partial(checked.append, name))

    lefts = {"short": (5, 5), "long": (9, 1), "resumed": (0, 0)}
    uploads = [asyncio.create_task(upload(name, *left_s)) for name, left_s in lefts.items()]
    while ready.n_waiting < len(lefts):
        await asyncio.sleep(0.01)
    at_hand = [asyncio.create_task(gate.compute(0, lambda: go_on.wait(30))) for _ in range(2)]
    await ready.wait()
    while gate._checking.waiting < len(lefts):
        await asyncio.sleep(0.01)
    go_on.set()
    await asyncio.wait_for(asyncio.gather(*uploads, *at_hand), 30)
    assert checked == ["resumed", "long", "short"]


async def test_a_late_node_sends_on_what_it_holds_for_a_site_and_then_turns_each_new_site_away_once(monkeypatch):
    for module, name in ((admission, "TICK_S"), (lateness, "HEDGE_S"), (sending_on, "HEDGE_S"), (sending_on, "LATE_S")):
        monkeypatch.setattr(module, name, 0.01)
    monkeypatch.setattr(lateness, "TICK_S", 0.001)
    (gate, health), go_on = gate_for(memory_bytes=1 << 30), asyncio.Event()
    health.peers_loads = lambda: [replace(UNKNOWN, uploads=Backlog(0, 1e9, 0.0))] * 2
    pacing, is_in = asyncio.create_task(gate.pace_a_burst()), set()

    async def upload(site, is_awaited=False, unchecked_bytes=100, **options):
        async with gate.slot(100, 1, site=site, **options):
            with gate.streaming(stream := Stream(), 1):
                stream.asked_at = host.now() if is_awaited else None
                gate.note_checked(0, unchecked_bytes)
                is_in.add(site)
                await go_on.wait()

    staying = [
        upload(None),
        upload("on a slow link", is_awaited=True),
        upload("whole", unchecked_bytes=0),
        upload("often moved", age_s=3600),
    ]
    staying = [asyncio.create_task(each) for each in staying]
    leaving = [upload("fresh"), upload("begun", unchecked_bytes=50), upload("cut", is_resumed=True)]
    refusals = await asyncio.wait_for(asyncio.gather(*leaving, return_exceptions=True), 30)
    assert [refusal.code for refusal in refusals] == ["busy"] * 3
    with pytest.raises(Unavailable):
        await upload("new")
    assert "new" not in is_in
    go_on.set()
    await asyncio.wait_for(asyncio.gather(upload("new"), *staying, pacing), 30)
    assert "new" in is_in and not health.uploads.unchecked_bytes


async def test_the_largest_waiting_upload_is_let_in_first_and_every_way_out_frees_its_place():
    (gate, _), entered, go_on = gate_for(), [], asyncio.Event()

    async def upload(size):
        async with gate.slot(size, 1):
            entered.append(size)
            await go_on.wait()
            if size == 8:
                raise Refused("it is bad")

    tasks = {size: asyncio.create_task(upload(size)) for size in (2, 1, 9, 8, 5)}
    await asyncio.sleep(0)
    assert entered == [2]
    tasks[9].cancel()
    tasks[2].cancel()
    go_on.set()
    await asyncio.gather(*tasks.values(), return_exceptions=True)
    await upload(3)
    assert entered == [2, 8, 5, 1, 3]


async def test_another_models_upload_and_an_overdue_one_do_not_wait_for_all_that_are_larger():
    (gate, _), entered, go_on = gate_for(), [], asyncio.Event()

    async def upload(size, model="large", buffer_bytes=1 << 30, is_resumed=False):
        async with gate.slot(size, buffer_bytes, is_resumed=is_resumed, model=model):
            entered.append(size)
            await go_on.wait()

    others = upload(3, is_resumed=True), upload(2, "other"), upload(1, "tiny", 1)
    uploads = asyncio.gather(*map(upload, (9, 8, 7, 6)), *others)
    await asyncio.sleep(0)
    assert entered == [9, 1]
    go_on.set()
    await uploads
    assert entered == [9, 1, 3, 2, 8, 7, 6]


async def test_a_full_node_tells_an_upload_to_try_again_and_then_takes_it(monkeypatch):
    monkeypatch.setattr(limits, "QUEUE_S", 0.01)
    gate, _ = gate_for()
    async with gate.slot(1, 1):
        with pytest.raises(Unavailable) as refusal:
            async with gate.slot(1, 1):
                pytest.fail("it was let in past the node's memory")
    async with gate.slot(1, 1 << 40):  # even one whose buffer is larger than the whole window
        assert refusal.value.code == "busy"


@pytest.mark.parametrize(("fit", "refuses"), [("abc", True), ("ab", False)])
async def test_a_slow_node_turns_new_uploads_away_unless_it_is_needed_and_only_for_a_while(fit, refuses):
    gate, health = gate_for(fit)

    async def is_refused():
        with suppress(Unavailable):
            async with gate.slot(1, 1):
                return False
        return True

    assert not await is_refused()
    health._check._degraded_until = host.now() + 60
    assert await is_refused() == refuses
    health._check._degraded_until = host.now()
    assert not await is_refused()


@pytest.mark.parametrize(
    ("backlog", "read_bytes", "busy_s", "has_room"),
    [
        pytest.param(0, 1000, 100, True, id="no backlog"),
        pytest.param(1e6, 1000, 0, False, id="reading"),
        pytest.param(1e6, 0, 100, False, id="summing"),
        pytest.param(1e6, 0, 0, True, id="waiting for a lost upload"),
    ],
)
def test_background_work_yields_to_a_merge_that_is_behind_but_not_to_one_that_is_stuck(
    backlog, read_bytes, busy_s, has_room
):
    meters = Meters()
    health = Health("a", None, None, None, meters)
    health.merge_backlog = lambda: backlog
    for step in range(2):
        meters.for_sites.bytes = step * read_bytes
        meters.tick()
        health.learn_busy_s(step * busy_s)
    assert health.has_room() == has_room


@pytest.mark.parametrize(
    ("has_queue", "can_wait", "is_refused"), [(False, True, False), (True, False, False), (True, True, True)]
)
async def test_a_busy_node_refuses_only_the_copies_that_can_wait(has_queue, can_wait, is_refused):
    _, health = gate_for()

    async def reach_the_disk(*_):
        raise EOFError

    store = SimpleNamespace(health=health, disk=SimpleNamespace(path=str, read=reach_the_disk, is_behind=False))
    store.has_room_for_copies = lambda: Store.has_room_for_copies(store)
    services = SimpleNamespace(store=store)
    call = SimpleNamespace(services=services, path=lambda _: f"m.1.{0:064x}", query=lambda kind: kind(can_wait))
    health.has_queue = has_queue
    with pytest.raises(Unavailable if is_refused else EOFError):
        await internal.get_blob(call)


async def test_a_full_queue_turns_uploads_away_at_once(monkeypatch):
    monkeypatch.setattr(admission, "MOST_QUEUED", 2)
    gate, _ = gate_for("a")

    async def upload():
        async with gate.slot(100, 1):
            await asyncio.sleep(0.01)

    outcomes = await asyncio.gather(*(upload() for _ in range(5)), return_exceptions=True)
    assert [outcome and outcome.code for outcome in outcomes] == [None] * 3 + ["busy"] * 2


@pytest.mark.parametrize(("sent_bytes", "is_cut_off"), [(0, True), (500e6, False)])
async def test_a_node_whose_downloads_fill_its_link_is_not_cut_off_by_lost_probes(sent_bytes, is_cut_off):
    async def hear_nothing(poll, padding):
        pass

    peers = SimpleNamespace(new_poll=partial(Poll, host.now()), conduct=hear_nothing, is_unheard=lambda _: True)
    health = Health("a", SimpleNamespace(view=View(fit=frozenset("abc"))), None, peers, meters := Meters())
    health._is_active = health.is_working = lambda: True
    for step in range(3):
        meters.sent.bytes = step * sent_bytes
        meters.tick()
        await health.probe()
    assert health.is_failing() == is_cut_off


@pytest.mark.parametrize(("is_open", "is_finishing"), [(True, True), (False, False), (False, True)])
def test_fetches_ahead_share_a_few_steps_while_a_publish_waits_for_the_node(monkeypatch, is_open, is_finishing):
    monkeypatch.setattr(host, "now", lambda: 1.0)
    gate, health = gate_for()
    health._mirror.view.models["m"] = SimpleNamespace(round=SimpleNamespace(open=is_open), held=None)
    health.is_finishing = lambda: is_finishing
    health.judge()
    steps = sum(gate.has_a_step_ahead() for _ in range(1000))
    assert steps == (admission.AHEAD_STEPS_PER_S if is_finishing and not is_open else 1000)
