"""A drawn fault may find nothing to act on, and an admin may get no chance. Here each must, beside other faults."""

import time
from collections import Counter
from contextlib import ExitStack
from functools import partial

import pytest

from tests.drivers.programs import wait_until
from tests.faults.workload import ADMINS, DEADLINE_S, Shape
from tests.simulation.nemesis import FAULTS, Nemesis, has_acted
from tests.simulation.runner import simulate
from tests.simulation.seeds import ARMED_S, PAST_THE_LEASE_S, SimulatedWorkload, conclude, say

# In force from first to last. None of them stops a round by itself.
THROUGHOUT = ("lose_replies_to_sites", "lose_replies_to_nodes", "lose_ledger_replies", "skew_clock")
CONDITIONAL = (
    *("kill_node", "pause_node", "freeze_node", "flip_bits", "cut_power", "cut_uploads", "crash_at_step"),
    *("cut_all_power_at_step", "freeze_at_step", "freeze_under_an_upload", "freeze_under_a_change"),
    "lose_disk_at_step",
)
CHANGES = {
    "capper": {"cap"},
    "legislator": {"min_sites"},
    "registrar": {"token", "revoke"},
    "undoer": {"restores"},
    "excluder": {"exclude"},
    "reviewer": {"hold", "approve"},
    "archivist": {"create", "backup", "delete", "restore"},
}
LONGEST_S = 1200.0  # of virtual time, for all that is demanded


def unmade(record, admins, since):
    """The kinds of change of which none was both begun and done since then."""
    made = {(call.client, call.action) for call in record.calls if call.outcome == "done" and call.start > since}
    for change in record.changes:
        is_revocation = change.subject[0] == "token" and change.subject[1].startswith("guest") and change.value is None
        if is_revocation and change.outcome == "done" and change.start > since:
            made.add(("registrar", "revoke"))
    return sorted({(admin, action) for admin in admins for action in CHANGES[admin]} - made)


def until_all_have_happened(cluster, faults, admins):
    rng, injected = cluster.world.random_for("schedule"), Counter()
    cluster.add_nodes(4)
    shape = Shape(cluster.world.seed, sites=4, layers=0, width=16, think_s=2.0, admins=admins, pause_s=3.0, readers=1)
    with SimulatedWorkload(cluster, shape) as load:
        nemesis = Nemesis(cluster, load, rng)
        load.record.calm_until = began = time.monotonic()
        with load.record.storm(), ExitStack() as stack:
            lasting = {kind: stack.enter_context(FAULTS[kind](nemesis)) for kind in THROUGHOUT}
            while (idle := [kind for kind in faults if not injected[kind]]) or unmade(load.record, admins, began):
                if time.monotonic() > began + LONGEST_S:
                    break
                kind = rng.choice(idle or ["kill_node", "pause_node"])
                with FAULTS[kind](nemesis) as detail:
                    say(f"{kind} {detail}")
                    injected[kind] += bool(wait_until(partial(has_acted, detail), ARMED_S, 0.25))
                    time.sleep(rng.uniform(1, 2 * PAST_THE_LEASE_S))
                nemesis.revive()
                time.sleep(rng.uniform(0, 2))
            missing = [*idle, *unmade(load.record, admins, began)]
        missing += [kind for kind, detail in lasting.items() if not has_acted(detail)]
        load.finish(DEADLINE_S, rounds=2)
    return missing, conclude(nemesis, injected)


def test_every_admin_has_changes_to_make():
    assert set(CHANGES) == set(ADMINS)


@pytest.mark.parametrize(
    ("seed", "faults", "admins"),
    [
        (0, CONDITIONAL[::2], ("capper", "registrar", "undoer", "archivist")),
        (1, CONDITIONAL[1::2], ("legislator", "excluder", "reviewer")),
    ],
)
def test_each_conditional_fault_acts_and_each_change_is_made_under_combined_faults(seed, faults, admins):
    missing, outcome = simulate(until_all_have_happened, faults, admins, seed=seed)
    assert outcome.violations == []
    assert missing == []
