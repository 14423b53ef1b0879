"""Which staged bodies make way for a write."""

import pytest

from exactmerge.flow.staged import FIRST, LEFT_S, Waiting, to_drop


def body(name, idle_s=0.0, is_upload=True, is_being_stored=False):
    return Waiting(name, 10, idle_s, is_upload, is_being_stored)


@pytest.mark.parametrize(
    ("bodies", "name", "lack", "dropped"),
    [
        ([body("a"), body("b"), body("c"), body("d")], "b", 10, "d"),
        ([body("a"), body("b"), body("c"), body("d")], "b", 11, "dc"),
        ([body("a"), body("b"), body("c"), body("d")], "b", 21, ""),
        ([body("a"), body("b")], FIRST, 20, "ba"),
        ([body("a", LEFT_S + 1), body("c")], "b", 10, "a"),
        ([body("b", LEFT_S + 1)], "b", 10, ""),
        ([body("c", is_upload=False)], "b", 10, ""),
        ([body("c", LEFT_S + 1, is_upload=False)], "b", 10, "c"),
        ([body("c"), body("d", is_being_stored=True)], "b", 10, ""),
        ([body("c"), body("d", is_being_stored=True)], "b", 20, "c"),
    ],
)
def test_those_that_were_left_go_first_and_then_the_last_by_name(bodies, name, lack, dropped):
    assert to_drop({each.name: each for each in bodies}, name, lack) == list(dropped)
