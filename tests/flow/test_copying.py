"""When a node makes the copies that blobs lack."""

import pytest

from exactmerge.flow.copying import CopyPlan, Priority, Shortfall, copies_at_once

SPARE, NEEDED = Shortfall(reachable=2, quorum=2), Shortfall(reachable=1, quorum=2, holder_is_down=True)


def anyone(blob, depth):
    return True


@pytest.mark.parametrize(
    ("short", "after_s", "has_room", "priority"),
    [
        (NEEDED, 0, False, Priority.FOREGROUND),
        (SPARE, 1, True, Priority.BACKGROUND),
        (SPARE, 119, False, Priority.LATER),
        (SPARE, 120, False, Priority.FOREGROUND),
        (SPARE._replace(holder_is_down=True), 1, True, Priority.LATER),
        (SPARE._replace(holder_is_down=True), 10, True, Priority.BACKGROUND),
        (SPARE._replace(is_merging=True), 10, True, Priority.LATER),
        (SPARE._replace(is_draining=True), 0, False, Priority.FOREGROUND),
    ],
)
def test_a_spare_copy_waits_for_room_until_its_deadline_and_a_needed_one_does_not(short, after_s, has_room, priority):
    plan = CopyPlan()
    plan.due(0, {"x": short}, has_room, 3, anyone)
    assert plan.priority(after_s, "x", short, has_room) is priority


def test_what_holds_up_a_publish_goes_first_and_only_that_may_crowd_a_busy_node():
    result = NEEDED._replace(is_merging=True, holder_is_down=False)
    shorts = {"spare": SPARE, "upload": result._replace(is_upload=True), "old": NEEDED, "result": result}
    assert CopyPlan().due(0, shorts, True, 3, anyone) == ["result", "old", "upload", "spare"]
    assert [copies_at_once(short, is_busy=True) for short in shorts.values()] == [1, 1, 1, 4]
    assert copies_at_once(NEEDED._replace(is_merging=True), is_busy=True) == 1
    assert copies_at_once(NEEDED, is_busy=False) == 4


def test_a_holder_that_has_only_just_left_gets_a_moment():
    assert CopyPlan().due(0, {"x": NEEDED._replace(holder_just_left=True)}, True, 3, anyone) == []


def test_a_late_copy_gets_a_stand_in_unless_much_is_due():
    plan, shorts = CopyPlan(), dict.fromkeys(range(100), NEEDED)
    assert plan.due(0, shorts, True, 3, lambda _, depth: depth > 1) == []
    assert plan.due(10, shorts, True, 3, lambda _, depth: depth > 1) == list(range(24))


def test_a_busy_source_holds_back_every_spare_copy_and_a_failure_only_its_own():
    plan, shorts = CopyPlan(), {"failed": NEEDED, "needed": NEEDED, "spare": SPARE}
    plan.failed(0, "failed", source_is_busy=True)
    assert [plan.due(now, shorts, True, 3, anyone) for now in (0.5, 1.5, 2.5)] == [
        ["needed"],
        ["failed", "needed"],
        ["failed", "needed", "spare"],
    ]


def test_a_node_is_lost_after_one_long_absence_and_copies_that_waited_for_it_get_no_stand_in_at_once():
    plan, shorts = CopyPlan(), {"spare": SPARE}
    for now, absent in ((0, "ab"), (60, "a"), (119, "ab")):
        plan.note_absent(now, absent)
        plan.due(now, shorts, True, 3, anyone)
    assert not plan.lost
    plan.note_absent(120, "ab")
    assert plan.lost == {"a"} and not plan.due(120, shorts, True, 3, lambda _, depth: depth > 1)


@pytest.mark.parametrize("stuck", [SPARE, NEEDED._replace(can_be_copied=False)])
def test_copies_that_matter_less_or_cannot_be_made_keep_no_other_from_its_stand_in(stuck):
    plan, shorts = CopyPlan(), {**dict.fromkeys(range(100), stuck), "needed": NEEDED}
    plan.due(0, shorts, True, 3, anyone)
    assert "needed" in plan.due(10, shorts, True, 3, lambda _, depth: depth > 1)
