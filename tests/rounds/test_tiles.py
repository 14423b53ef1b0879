"""A tile counts only with the head that it was finished against. Shard 0 is a head here, and shard 1 its tile."""

import pytest

from exactmerge.formats.manifest import EMPTY, Against, Piece, Result
from exactmerge.rounds import rules
from exactmerge.rounds.state.facts import Recorded
from tests.rounds.toy import Toy


@pytest.fixture
def toy():
    toy = Toy("abcd", hold=True)
    assert toy.commit(toy.accepting("x", "upload"))
    assert toy.commit(toy.closing())
    return toy


def head(toy, name, nodes="ab", replaces=""):
    recorded = Recorded(toy.model().inputs, "a", Result(name, Piece(1, name), *[EMPTY] * 3, 0), replaces=replaces)
    return rules.record(toy.view(), "m", 0, recorded, toy.placed(name, nodes))


def tile(toy, against):
    result = Result(f"tile{against}", *[EMPTY] * 4, 0, against=Against(0, against))
    return rules.record(toy.view(), "m", 1, Recorded(toy.model().inputs, "a", result), toy.placed(result.blob))


def is_complete(toy):
    return rules.complete_results(toy.view(), toy.model(), 2) is not None


def test_a_tile_is_recorded_only_against_the_head_that_won(toy):
    assert tile(toy, "first") is None
    assert toy.commit(head(toy, "first"))
    assert head(toy, "second") is tile(toy, "second") is None
    assert toy.commit(tile(toy, "first"))
    assert is_complete(toy)


def test_a_lost_head_that_is_made_again_differently_voids_its_tiles(toy):
    assert toy.commit(head(toy, "first", "cd"))
    assert toy.commit(tile(toy, "first"))
    publishing = toy.publishing()
    toy.stop("c")
    toy.stop("d")
    assert toy.commit(head(toy, "second"))
    assert not (toy.commit(publishing) or is_complete(toy) or rules.has_result(toy.view(), toy.model(), 1))
    assert toy.commit(tile(toy, "second"))
    assert is_complete(toy)
    assert {blob.hash for blob in toy.view().blobs if blob.round} == {"upload", "second", "tilesecond"}


def test_a_head_is_given_up_once_and_a_tile_that_raced_with_that_is_not_recorded(toy):
    assert toy.commit(head(toy, "first"))
    late = tile(toy, "first")
    assert toy.commit(head(toy, "zero", replaces="first"))
    assert not toy.commit(late)
    assert head(toy, "other", replaces="first") is head(toy, "first") is None


def test_a_late_merger_cannot_give_up_the_head_of_a_held_version(toy):
    assert toy.commit(head(toy, "first")) and toy.commit(tile(toy, "first")) and toy.commit(toy.publishing())
    assert head(toy, "zero", replaces="first") is None


def test_a_held_versions_lost_tile_can_give_up_the_head_when_it_is_made_again(toy):
    """Another node's sums round differently, so it may fail with a head that only just passed."""
    assert toy.commit(head(toy, "first", "cd")) and toy.commit(tile(toy, "first")) and toy.commit(toy.publishing())
    toy.stop("a")
    toy.stop("b")
    assert toy.commit(head(toy, "zero", "cd", replaces="first")) and not toy.model().held
