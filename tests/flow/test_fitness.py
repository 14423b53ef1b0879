"""Which nodes count as slow, and when. The figures are those of incidents in journal/full-size.md and slow-nodes.md."""

import pytest

from exactmerge.flow.capacity import Channel, Load
from exactmerge.flow.constants import DEGRADED_S, TICK_S
from exactmerge.flow.fitness import Fitness, Retiming, SelfCheck, Standing, is_slow
from exactmerge.flow.probes import Poll, Probes

IDLE = Channel(0, 0, None)
LATE, QUICK = Channel(17e6, 101e6, 0.79), Channel(87e6, 240e6, 0.008)
WELL = Load(QUICK, IDLE, 0, 160e9, 0.5)
RESTING = Load(Channel(0, 240e6, None), IDLE, 0, 160e9, 0.0)
SLOW_LINK, SLOW_CORES = Load(LATE, IDLE, 0, 160e9, 0.1), Load(QUICK, IDLE, 0, 16e9, 1.0)
ALL_FIT = Standing(serving=8, others_fit=7, behind=0, copies=3, quorum=2)


@pytest.mark.parametrize(
    ("own", "usual", "slow"),
    [
        pytest.param((45, 450, 0.3), (400, 450, 0.03), True, id="a tenth of the link in a rush"),
        pytest.param((26, 230, 0.26), (220, 240, 0.09), True, id="the same while the others crawl too"),
        pytest.param((50, 150, 0.3), (150, 150, 0.005), True, id="the same on clinic links"),
        pytest.param((50, 450, 0.3), (1, 450, 0.002), True, id="the same once the others have finished"),
        pytest.param((100, 320, 8), (320, 330, 0.04), True, id="a disk that still writes a third"),
        pytest.param((200, 244, 0.2), (420, 520, 0.07), False, id="half the speed"),
        pytest.param((420, 450, 0.3), (5, 450, 0.002), False, id="the last busy node of a rush"),
        pytest.param((26, 230, 0.26), (30, 240, 0.09), False, id="the end of a rush of downloads"),
        pytest.param((1, 450, 0.002), (400, 450, 0.03), False, id="idle"),
        pytest.param((1, 1, 0.05), (5, 5, 0.001), False, id="too little to matter"),
    ],
)
def test_only_a_node_that_waits_long_and_moves_little_is_slow(own, usual, slow):
    own, usual = (Channel(rate * 1e6, peak * 1e6, delay_s) for rate, peak, delay_s in (own, usual))
    assert is_slow(Load(own, IDLE, 0), Load(usual, IDLE, 0)) == slow
    assert is_slow(Load(IDLE, own, 0), Load(IDLE, usual, 0)) == slow


@pytest.mark.parametrize(
    ("flops", "busy_share", "usual_busy_share", "slow"),
    [
        pytest.param(36e9, 0.4, 0.5, False, id="as 13 of 64 were with rounded uploads"),
        pytest.param(80e9, 0.4, 0.9, False, id="its host steals half"),
        pytest.param(160e9, 0.1, 0.5, True, id="its cores wait for its link"),
        pytest.param(80e9, 0.1, 0.5, True, id="it is held to a tenth of its cores"),
        pytest.param(16e9, 1.0, 0.5, True, id="its cores do a tenth"),
    ],
)
def test_cores_that_are_at_work_excuse_a_late_answer(flops, busy_share, usual_busy_share, slow):
    assert is_slow(Load(LATE, IDLE, 0, flops, busy_share), Load(QUICK, IDLE, 0, 160e9, usual_busy_share)) == slow


def verdicts(ticks, standing=ALL_FIT):
    """One letter for each tick: Fit, Suspect or Degraded."""
    check = SelfCheck()
    return "".join(check.observe(n * TICK_S, *tick, standing).name[0] for n, tick in enumerate(ticks))


@pytest.mark.parametrize(
    ("ticks", "expected"),
    [
        pytest.param([(SLOW_LINK, [WELL] * 3)] * 3, "SSD", id="slow three times running"),
        pytest.param([(SLOW_CORES, [WELL] * 3), (SLOW_CORES, []), (SLOW_CORES, [])], "SSD", id="its polls time out"),
        pytest.param([(WELL, [WELL] * 3), *[(SLOW_LINK, [RESTING] * 3)] * 3], "FSSD", id="its peers have finished"),
        pytest.param([(own, [WELL] * 3) for own in (SLOW_LINK, SLOW_LINK, WELL) * 2], "SSFSSF", id="stalls"),
        pytest.param([(own, [WELL] * 3) for own in (SLOW_LINK, SLOW_LINK, None, SLOW_LINK)], "SSFS", id="it rests"),
        pytest.param([(WELL, [WELL] * 3), *[(SLOW_LINK, [SLOW_LINK] * 3)] * 3], "FFFF", id="all are slow"),
        pytest.param([(SLOW_CORES, [WELL])] * 3, "FFF", id="it has only ever heard one peer"),
    ],
)
def test_a_node_is_judged_by_what_its_peers_last_said(ticks, expected):
    assert verdicts(ticks) == expected


@pytest.mark.parametrize(
    ("gflops", "standing", "expected"),
    [
        pytest.param([16], ALL_FIT, Fitness.SUSPECT, id="one slow timing"),
        pytest.param([16, 16, 16], ALL_FIT, Fitness.DEGRADED, id="throttled"),
        pytest.param([16, 16, 150], ALL_FIT, Fitness.FIT, id="a stall"),
        pytest.param([70], ALL_FIT, Fitness.FIT, id="at half its speed"),
        pytest.param([16, 16, 16], ALL_FIT._replace(others_fit=6), Fitness.FIT, id="it is needed"),
    ],
)
def test_a_throttled_node_is_judged_by_its_best_timing(gflops, standing, expected):
    check = SelfCheck()
    check.observe(0, WELL, [WELL] * 3, standing)
    assert check.observe_timings(1, [1e9 * figure for figure in gflops], standing) is expected
    assert check.is_degraded(2) == (expected is Fitness.DEGRADED)


@pytest.mark.parametrize(
    ("busy_share", "has_work", "begun_at"),
    [
        pytest.param(0.1, True, [2.0, 4.5, 7.0], id="throttled"),
        pytest.param(0.5, True, [], id="at work"),
        pytest.param(0.0, False, [], id="idle"),
    ],
)
def test_a_core_is_timed_now_and_then_while_the_node_has_work_and_runs_little(busy_share, has_work, begun_at):
    retiming, found = Retiming(), []
    for now in (tick / 2 for tick in range(16)):
        if retiming.should_begin(now, busy_share * now, has_work and now >= 2):
            found.append(now)
        elif found and now == found[-1] + 0.5:
            retiming.end(16e9)
    assert found == begun_at


@pytest.mark.parametrize(
    ("serving", "others_fit", "steps_aside"),
    [(64, 60, True), (64, 59, False), (8, 7, True), (8, 6, False), (3, 2, False)],
)
def test_few_nodes_may_be_degraded_and_enough_stay_for_all_copies(serving, others_fit, steps_aside):
    expected = "SSD" if steps_aside else "SSS"
    assert verdicts([(SLOW_LINK, [WELL] * 3)] * 3, Standing(serving, others_fit, 0, 3, 2)) == expected


def test_one_of_three_steps_aside_once_it_has_long_been_slow_and_only_while_a_quorum_stays():
    slow, both, one = [(SLOW_LINK, [WELL] * 2)] * 20, Standing(3, 2, 0, 3, 2), Standing(2, 1, 0, 3, 2)
    assert (verdicts(slow, both), verdicts(slow, one)) == ("S" * 19 + "D", "S" * 20)
    assert degraded_at_time_0().observe(1, WELL, [], one) is Fitness.FIT


def degraded_at_time_0():
    check = SelfCheck()
    for _ in range(3):
        check.observe(0, SLOW_LINK, [WELL] * 3, ALL_FIT)
    return check


def test_of_13_nodes_that_step_aside_at_once_only_the_first_4_stay_there():
    found = [degraded_at_time_0().observe(1, WELL, [], Standing(64, 51, 12 - ahead, 3, 2)) for ahead in range(13)]
    assert found == [Fitness.DEGRADED] * 4 + [Fitness.FIT] * 9


def test_a_degraded_node_seems_well_without_work_and_so_waits_before_it_tries_again():
    check = degraded_at_time_0()
    assert check.observe(DEGRADED_S - 1, WELL, [WELL] * 3, ALL_FIT) is Fitness.DEGRADED
    assert check.observe(DEGRADED_S, SLOW_LINK, [WELL] * 3, ALL_FIT) is Fitness.SUSPECT


def polled(probes, began, **took_s):
    """Peers that are named have told their load. With None, their padding is still on its way."""
    probes.begin(poll := Poll(began, "abcd"))
    for node, seconds in took_s.items():
        poll.loads[node] = WELL
        if seconds is not None:
            poll.answered(began + seconds, node)


@pytest.mark.parametrize(
    ("took_s", "delay_s"),
    [
        pytest.param({"a": None, "b": None, "c": None, "d": None}, 1.0, id="every answer crawls"),
        pytest.param({"a": 0.01, "b": 0.01, "c": None, "d": None}, 0.01, id="two peers crawl"),
        pytest.param({"a": None}, 0.01, id="one crawls and three are lost"),
        pytest.param({}, 0.01, id="all four are lost"),
    ],
)
def test_a_probe_counts_before_it_ends_unless_the_peers_may_be_at_fault(took_s, delay_s):
    probes = Probes()
    polled(probes, 0, a=0.01, b=0.01, c=0.01)
    probes.end(0.01, is_unheard=False)
    polled(probes, 10, **took_s)
    assert probes.delay_s(11) == pytest.approx(delay_s)
    assert probes.queueing_s(11) == pytest.approx(delay_s - 0.01)


@pytest.mark.parametrize(("is_unheard", "delay_s"), [(False, 2), (True, None)])
def test_polls_that_time_out_show_a_slow_node_or_one_that_is_cut_off(is_unheard, delay_s):
    probes = Probes()
    for began in (0, 3):
        assert not probes.is_cut_off
        polled(probes, began)
        probes.end(began + 2, is_unheard)
    assert (probes.delay_s(5), probes.is_cut_off) == (delay_s, is_unheard)
