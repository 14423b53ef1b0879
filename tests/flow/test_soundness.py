"""When a node says that its disk hangs, or has failed."""

import pytest

from exactmerge.flow.soundness import Soundness


@pytest.mark.parametrize(
    ("writes", "has_failed"),
    [([False, False], False), ([False] * 3, True), ([False, False, True, False], False), ([False] * 9 + [True], False)],
)
def test_a_disk_has_failed_after_three_errors_in_a_row(writes, has_failed):
    soundness = Soundness()
    for now, is_written in enumerate(writes):
        soundness.begin(now)
        soundness.end(now, is_written)
    assert soundness.has_failed(1000) is has_failed


def test_a_write_that_does_not_return_is_first_a_hang_and_then_a_failure():
    soundness = Soundness()
    soundness.begin(0)
    assert [(soundness.is_hung(now), soundness.has_failed(now)) for now in (9, 10, 60)] == [(0, 0), (1, 0), (1, 1)]
    soundness.end(30, is_written=False)
    assert soundness.has_failed(31)


def test_only_one_and_the_same_call_counts_as_stuck():
    soundness, verdicts = Soundness(), []
    for now, calls in ((0, "a"), (59, "ab"), (60, "bc"), (119, "bd"), (120, "d")):
        soundness.see_calls(now, calls)
        verdicts.append(soundness.is_stuck)
    assert verdicts == [False, False, False, True, False]


def test_a_trial_does_not_hang_while_the_calls_ahead_of_it_go_on_ending():
    soundness, verdicts = Soundness(), []
    soundness.begin(0, "abc")
    for now, calls in ((9, "bc"), (18, "cx"), (27, "y"), (36, "z"), (37, "")):
        verdicts.append(soundness.is_hung(now))
        soundness.see_calls(now, calls)
    assert verdicts == [False, False, False, False, True]
