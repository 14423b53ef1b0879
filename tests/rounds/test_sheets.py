"""Which of a site's scores counts."""

import itertools

import pytest

from exactmerge.rounds.scores.sheets import Batch, Line, Sheet, Subject


@pytest.mark.parametrize(
    "sent",
    [[(10, 1), (20, 0)], [(10, 0), (20, 1)], [(10, 0), (10, 1)], [(99, 1), (10, 2), (15, 0), (20, 0)]],
    ids=["old node last", "new node last", "tie", "clock set back"],
)
def test_the_last_score_counts_though_a_node_of_an_earlier_release_gives_no_turn(sent):
    lines = [Line(0, measured_at, 1, (-place,), turn) for place, (measured_at, turn) in enumerate(sent)]
    for order in itertools.permutations(lines):
        sheet = Sheet(0, "manifest", "published")
        sheet.add(Batch(Subject(0, "manifest", True, ("loss",)), [*order, order[0]]), {0: "a"})
        assert sheet.columns["loss"]["a"].value == lines[-1].values[0]
