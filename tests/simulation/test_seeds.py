"""A quick set of seeds, and that the seeds can fail. `python -m tests.simulation seeds` runs thousands."""

from collections import Counter

import pytest

from exactmerge.server.gateway.overload.sending_on import SendingOn
from exactmerge.server.merger import moving
from tests.simulation.runner import Run, simulate_each
from tests.simulation.seeds import combined

PROCESSES = 2
MOST_SEEDS = 100  # to find a planted bug. Any change to the nodes changes which seed does.


@pytest.mark.parametrize(("first", "shards"), [(0, False), (20, False), (40, False), (60, True)])
@pytest.mark.long
def test_seeds_of_combined_faults_keep_every_promise(first, shards):
    runs = (Run(combined, (None, (), (), shards), seed) for seed in range(first, first + 20))
    outcomes = list(simulate_each(runs, PROCESSES))
    assert {outcome.seed: outcome.violations for outcome in outcomes if outcome.violations} == {}
    assert sum((outcome.counts for outcome in outcomes), Counter())["versions"] >= 60


@pytest.mark.long
def test_they_keep_them_when_every_upload_goes_in_a_batch():
    outcomes = simulate_each((Run(combined, ("every_upload_in_a_batch",), seed) for seed in range(60, 72)), PROCESSES)
    assert {outcome.seed: outcome.violations for outcome in outcomes if outcome.violations} == {}


@pytest.mark.long
def test_they_keep_them_when_heads_are_given_up_and_sums_are_made_again():
    runs = (Run(combined, ("every_rare_path_of_a_merge", (), (), True), seed) for seed in range(80, 90))
    assert {one.seed: one.violations for one in simulate_each(runs, PROCESSES) if one.violations} == {}


def with_moving_uploads(cluster):
    """Also returns how many uploads were sent on."""
    tick, moved = SendingOn.tick, set()

    def counted(self, admitted):
        tick(self, admitted)
        moved.update(upload for upload in admitted if upload.eviction.when() == 0)

    SendingOn.tick = counted
    return combined(cluster, "send_uploads_on"), len(moved)


@pytest.mark.long
def test_they_keep_them_when_uploads_are_sent_on():
    outcomes = list(simulate_each((Run(with_moving_uploads, (), seed) for seed in range(10)), PROCESSES))
    assert {one.seed: one.violations for one, _ in outcomes if one.violations} == {}
    assert sum(moved for _, moved in outcomes) >= 10


def with_moving_sums(cluster, folds):
    """Also returns how many sums came whole."""
    unpack, moved = moving.unpack, []

    async def counted(lead, *arguments):
        await unpack(lead, *arguments)
        moved.extend(lead.stages)

    moving.unpack = counted
    return combined(cluster, "move_sums_about", (), (), True, folds), len(moved)


@pytest.mark.long
def test_they_keep_them_when_sums_move_from_node_to_node():
    outcomes = list(
        simulate_each((Run(with_moving_sums, (seed % 2 == 0,), seed) for seed in range(120, 128)), PROCESSES)
    )
    assert {one.seed: one.violations for one, _ in outcomes if one.violations} == {}
    assert sum(moved for _, moved in outcomes) >= 20


@pytest.mark.parametrize("shards", [False, True])
@pytest.mark.long
def test_they_keep_them_when_faults_strike_folds(shards):
    """Six seeds, and more until they have had six of each. Any change to the nodes changes what a seed has."""
    runs = (Run(combined, (None, (), (), shards, True), 100 + 6 * shards + n) for n in range(MOST_SEEDS))
    counts = Counter()
    for outcome in simulate_each(runs, PROCESSES):
        assert outcome.violations == [], outcome.seed
        counts += outcome.counts + Counter(seeds=1)
        if min(counts[name] for name in ("seeds", "folds", "spills", "early starts")) >= 6:
            return
    pytest.fail(f"too few folds: {counts}")


@pytest.mark.parametrize(("bug", "rule"), [("leave_out_spills", "wrong start"), ("fold_a_short_set", "inexact")])
def test_a_bug_that_is_planted_in_folds_breaks_the_rule_that_it_should(bug, rule):
    runs = (Run(combined, (bug, ["lose_disk_at_step", "cut_power"], (), False, True), n) for n in range(MOST_SEEDS))
    assert any(violation.rule == rule for outcome in simulate_each(runs, PROCESSES) for violation in outcome.violations)


def test_a_seed_gives_the_same_history_again_and_another_seed_does_not():
    histories = [outcome.history for outcome in simulate_each([Run(combined, seed=n % 4) for n in range(8)], PROCESSES)]
    assert histories[:4] == histories[4:]
    assert len(set(histories)) == 4


@pytest.mark.parametrize(
    ("bug", "rule", "faults", "admins"),
    [
        ("no_duplicate_check", "counted twice", [], []),
        ("publish_early", "inexact", [], []),
        ("record_a_short_set", "inexact", [], []),
        ("stale_newest_version", "stale version", [], []),
        ("acknowledge_before_the_copy", "copies lost", ["lose_disk_at_step"], []),
        ("forget_refusals", "refused but counted", ["freeze_under_an_upload"], ["legislator"]),
        ("replay_late_changes", "change out of its time", ["freeze_under_a_change"], ["legislator"]),
        ("publish_held_versions", "held but seen", [], ["reviewer", "excluder"]),
        ("quorum_of_the_living", "published without a quorum", ["lose_storage_quorum"], ["undoer"]),
        ("call_an_open_round_closed", "unfair refusal", [], []),
        ("call_a_first_upload_a_duplicate", "unfair refusal", [], []),
        ("shut_a_site_out", "shut out", [], []),
        ("see_an_obstacle_in_a_full_round", "false obstacle", [], []),
        ("back_up_no_uploads", "backup gave up", ["skew_clock"], ["archivist"]),
    ],
)
def test_a_planted_bug_breaks_the_rule_that_it_should(bug, rule, faults, admins):
    """The rarer ones are given the faults and admins that they need, which the seeds otherwise draw now and then."""
    outcomes = simulate_each((Run(combined, (bug, faults, admins), seed) for seed in range(MOST_SEEDS)), PROCESSES)
    assert any(violation.rule == rule for outcome in outcomes for violation in outcome.violations)
