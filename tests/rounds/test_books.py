"""Rows leave the ledger once each, and a site's history is read from them."""

import msgspec
import pytest
from msgspec.structs import replace

from exactmerge import Unavailable
from exactmerge.rounds import admin, participation
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import LOG_ID, BlobId, Volume
from exactmerge.rounds.state.ledger import Transaction
from tests.rounds.toy import Toy

TITLE = books.Title("m", "notes")


def write(toy, count, value=0):
    toy.commit(Transaction((), tuple(books.row(*TITLE, f"{toy.revision:04}{n:04}", value) for n in range(count))))


def binding(toy, title, name, old=None):
    view = toy.view()
    return books.bind(
        view, title, 0, old, Volume(books.place(view, title)[1], name, 1, 1, "", ""), books.due(view, title, "~")
    )


@pytest.mark.parametrize(
    ("count", "value"), [(books.LOOSE_ROWS, 0), (2, "x" * (books.LOOSE_BYTES // 2))], ids=["rows", "bytes"]
)
def test_rows_are_due_by_their_number_or_their_size(count, value):
    write(toy := Toy(), count, value)
    assert not books.due(toy.view(), TITLE)
    write(toy, 1, value)
    assert books.due(toy.view(), TITLE) == books.loose(toy.view(), TITLE)[: min(count, books.AT_ONCE)]


@pytest.mark.parametrize("title", [TITLE, books.LOG])
def test_of_two_nodes_that_move_the_same_rows_only_one_does(title):
    write(toy := Toy(), 3)
    first, second = binding(toy, title, "first"), binding(toy, title, "second")
    assert toy.commit(first) and not toy.commit(second)
    with pytest.raises(Unavailable):
        binding(toy, title, "second")


def test_no_volume_is_named_once_the_sweep_may_have_taken_it():
    write(toy := Toy(), 3)
    late = binding(toy, TITLE, "late")
    toy.round()
    assert not toy.commit(late)
    blob = BlobId(LOG_ID, 1, "stray")
    assert not retention.is_settled(toy.view(), blob) and not retention.is_orphan(toy.view(), blob)
    assert toy.commit(binding(toy, books.LOG, "first")) and retention.is_settled(toy.view(), blob)


def test_a_history_marks_what_a_rollback_undid_and_where_an_earlier_release_left_no_record():
    toy = Toy(keep_versions=2, keep_uploads=0)
    for _ in range(3):
        toy.round()
    toy.keys = {key: fact for key, fact in toy.keys.items() if not key.startswith("row/")}
    for site, enrolment in toy.model().sites.items():
        toy.put(f"site/m/{site}", replace(enrolment, number=0))
    assert toy.commit(retention.collect(toy.view(), "m"))
    toy.take([*participation.numbering(toy.view())] * 2)
    assert [each.number for each in toy.model().sites.values()] == [1, 2, 3]
    assert not list(participation.numbering(toy.view()))
    toy.round()
    toy.round()
    assert toy.commit(toy.accepting("x", "last")) and toy.commit(admin.rollback(toy.view(), "m", 6, 4, True, 0))
    toy.finish()
    rows = books.loose(toy.view(), books.Title("m", participation.BOOK))
    parts = [msgspec.json.decode(value, type=participation.Part) for _, value in rows]
    x, y = (participation.history(toy.model(), site, toy.model().sites[site], parts) for site in "xy")
    assert [(each.version, each.undone) for each in x.versions] == [(4, False), (5, True)]
    assert (x.set_aside, x.incomplete_until, y.versions, y.set_aside) == ([6], 1, [], [])
