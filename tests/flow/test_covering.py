import pytest

from exactmerge.flow.covering import Lags, Sums


@pytest.fixture
def lags():
    """Ten uploads a second, for twenty seconds."""
    lags = Lags()
    for second in range(21):
        lags.note(second, 10 * second, True)
    return lags


@pytest.mark.parametrize(
    ("sums", "is_open", "was_behind", "expected"),
    [
        (Sums(own=190, peers=140, redo_s=1), True, False, False),  # as healthy nodes do at a peak
        (Sums(own=190, peers=90, redo_s=1), True, False, True),
        (Sums(own=190, peers=90, redo_s=15), True, False, False),  # It would be done before a fresh sum.
        (Sums(own=140, peers=0, redo_s=1), True, False, False),  # as in a rush
        (Sums(own=200, peers=150, redo_s=1), False, False, True),
        (Sums(own=200, peers=190, redo_s=1), False, False, False),
        (Sums(own=190, peers=140, redo_s=1), True, True, True),
        (Sums(own=190, peers=180, redo_s=1), True, True, False),  # It has caught up.
        (Sums(own=200, peers=200, redo_s=1), False, True, True),  # It has still to finish, as slowly.
    ],
)
def test_a_peer_is_covered_only_while_that_can_end_the_round_sooner(lags, sums, is_open, was_behind, expected):
    assert lags.is_behind(20, sums, is_open, was_behind) == expected


def test_a_sum_that_lacks_nothing_has_no_lag_however_long_ago_the_last_upload_came(lags):
    assert (lags.lag_s(900, 200), lags.lag_s(900, 199)) == (0, 880)


def test_looks_grow_rare_in_a_quiet_round_until_an_upload_or_the_close(lags):
    assert lags.rest_s(20, 200, True) == 0
    lags.note(450, 200, True)
    assert [lags.rest_s(460, *state) for state in [(200, True), (201, True), (200, False)]] == [90, 0, 0]
