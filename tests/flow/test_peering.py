"""The bounds on requests to peers, and on retries."""

from collections import Counter
from random import Random
from types import SimpleNamespace

from exactmerge.flow.peering import Roster, Slots
from exactmerge.flow.retrying import Allowance, Backoff


def test_slots_hold_both_bounds_and_leave_nobody_waiting_who_could_go():
    random, slots = Random(0), Slots(each=2, total=5)
    running, waiting = [], {}
    for ticket in range(5000):
        node, dice = random.choice("abcd"), random.random()
        if dice < 0.5:
            if slots.take(node):
                running.append(node)
            else:
                slots.join(node, ticket)
                waiting[ticket] = node
        elif dice < 0.93 and running:
            ended = running.pop(random.randrange(len(running)))
            first = next((other for other in waiting if running.count(waiting[other]) < 2), None)
            assert slots.release(ended) == first
            running += [] if first is None else [waiting.pop(first)]
        elif dice < 0.99 and waiting:
            leaving = random.choice(list(waiting))
            assert slots.leave(waiting.pop(leaving), leaving)
        else:
            assert {waiting.pop(dismissed) for dismissed in slots.dismiss(node)} <= {node}
            assert node not in waiting.values()
        used = Counter(running)
        assert len(running) <= 5 and max(used.values(), default=0) <= 2
        assert len(running) == 5 or all(used[node] == 2 for node in waiting.values())


def test_a_node_is_gone_only_while_it_lacks_its_lease_and_has_failed_a_try():
    roster, away, back = Roster(), SimpleNamespace(live={"a"}), SimpleNamespace(live={"a", "b"})
    assert not roster.is_gone("b", away, 0)
    roster.failed("b", 0)
    assert roster.is_gone("b", away, 9) and not roster.is_gone("b", back, 9) and not roster.is_gone("b", away, 11)


def test_once_the_burst_is_spent_only_successes_and_time_allow_more():
    allowance = Allowance(burst=3, share=0.25, per_s=2)
    assert sum(allowance.spend(100) for _ in range(10)) == 3
    for _ in range(4):
        allowance.earn()
    assert sum(allowance.spend(100) for _ in range(10)) == 1
    assert sum(allowance.spend(101) for _ in range(10)) == 2


def test_pauses_grow_to_a_bound_and_differ_between_callers():
    pauses = [[backoff.next_s() for _ in range(10)] for backoff in (Backoff(Random(1)), Backoff(Random(2)))]
    assert all(first <= 0.05 and 0.5 <= last <= 1 for first, *_, last in pauses)
    assert not set(pauses[0]) & set(pauses[1])
