"""A view is the same however it was come by."""

import pytest
from msgspec.structs import replace

from tests.rounds.toy import Toy


@pytest.mark.parametrize("rewritten", [{}, {"upload": "another", "examples": 7}, {"round": 0}])
def test_an_entry_that_is_written_again_counts_once_for_a_node_that_watched(rewritten):
    toy = Toy()
    for site in "xy":
        assert toy.commit(toy.accepting(site, f"from{site}"))
    watching = toy.view()
    assert watching.models["m"].inputs
    toy.put("entry/m/x", replace(toy.model().entries["x"], **rewritten))
    watching.apply([toy.keys["entry/m/x"]])
    assert watching.models["m"].accepted == toy.model().accepted
    assert watching.models["m"].inputs == toy.model().inputs
