"""The status names what a round lacks, and who has it."""

from exactmerge.rounds import admin
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.reports import status
from tests.rounds.toy import LAYOUT, Toy


def waiting_for(toy):
    return status.model_status(toy.view(), toy.model(), LAYOUT, 0).waiting_for


def test_lost_uploads_and_pieces_are_counted_and_their_holders_named():
    toy = Toy("abcdef")
    toy.round(nodes="def")
    assert toy.commit(toy.accepting("x", "one", nodes="ef")) and toy.commit(toy.accepting("y", "two", nodes="ad"))
    assert toy.commit(toy.closing())
    assert "down" not in waiting_for(toy)
    for node in "ef":
        toy.stop(node)
    assert waiting_for(toy).endswith("Every copy of 1 upload is on nodes that are down: 'e', 'f'")
    toy.stop("d")
    assert waiting_for(toy).endswith("1 upload and 2 pieces of version 1 is on nodes that are down: 'e', 'f', 'd'")


def test_a_rollback_names_the_pieces_that_it_lacks_of_the_version_that_it_restores():
    """The mergers go by the same list, and would otherwise keep their memory for a sum that cannot begin."""
    toy = Toy("abcdef")
    toy.round(nodes="def")
    toy.round()
    for node in "def":
        toy.stop(node)
    assert not placement.unreachable_inputs(toy.view(), toy.model())
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 1, False, 0))
    assert waiting_for(toy).endswith("Every copy of 2 pieces of version 1 is on nodes that are down: 'd', 'e', 'f'")
