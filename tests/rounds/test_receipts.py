"""The book of receipts fits the ledger's transactions, and keeps nothing of an erased site."""

from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from exactmerge import Unavailable
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.review import Measures
from exactmerge.limits import EXAMPLES
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import books, receipts
from exactmerge.rounds.state.facts import Enrolment, Identity, Moved
from exactmerge.rounds.state.write_batches import BATCH_BYTES, write_bytes
from tests.rounds.toy import Toy

TITLE = books.Title("m", receipts.BOOK)


def receipts_of(sites):
    counted = tuple(Receipt("m", site, 1, "f" * 64, EXAMPLES, 1.2345678901234567e-05, False) for site in sites)
    return Receipts(counted, (), dict.fromkeys(sites, Measures(factors="f" * 16, values="v" * 16)))


def filing(toy, sites):
    (page,) = receipts.pages(toy.model(), 1, receipts_of(sites))
    return receipts.file(toy.view(), "m", page, toy.model().version_blob(1))


def numbers_in_the_book(toy):
    pages = (msgspec.json.decode(value, type=receipts.Page) for _, value in books.loose(toy.view(), TITLE))
    return [line.site for page in pages for line in page.read()]


@pytest.fixture
def toy():
    (toy := Toy(keep_versions=1, keep_uploads=0)).round()
    return toy


def test_a_round_of_50000_sites_is_filed_in_pages_that_each_fit_a_transaction(toy):
    view = toy.view()
    (model := view.model("m")).sites = {f"site-{n}": Enrolment("hash", number=n) for n in range(1, 50_001)}
    pages = receipts.pages(model, 1, receipts_of(model.sites))
    assert [line.site for page in pages for line in page.read()] == list(range(1, 50_001))
    for page in pages:
        assert all(line.site // receipts.PAGE_SITES == page.index for line in page.read())
        assert sum(map(write_bytes, receipts.file(view, "m", page, model.version_blob(1)).writes)) < BATCH_BYTES


def test_a_version_whose_filing_was_cut_between_two_pages_is_not_taken_for_filed(toy):
    toy.put("site/m/far", Enrolment("hash", number=receipts.PAGE_SITES))
    for page in receipts.pages(toy.model(), 1, receipts_of(["x", "far"])):
        assert receipts.last_filed(toy.view(), toy.model()) == 0
        assert toy.commit(receipts.file(toy.view(), "m", page, toy.model().version_blob(1)))
    assert receipts.last_filed(toy.view(), toy.model()) == 1


def test_a_version_expires_only_once_it_is_filed(toy):
    toy.round()
    assert retention.due(toy.view(), "m").versions == [1]
    assert toy.commit(retention.collect(toy.view(), "m", filed=())) and 1 in toy.model().versions
    assert toy.commit(filing(toy, "x")) and filing(toy, "x") is None
    assert toy.commit(retention.collect(toy.view(), "m", filed={1})) and 1 not in toy.model().versions


def test_an_erasure_takes_its_site_out_and_no_late_page_brings_it_back(toy):
    x, y = (toy.model().sites[site].number for site in "xy")
    late, (stale,), blob = (
        filing(toy, "xy"),
        receipts.pages(toy.model(), 1, receipts_of("xy")),
        toy.model().version_blob(1),
    )
    assert toy.commit(filing(toy, "xy")) and numbers_in_the_book(toy) == [x, y]
    assert toy.commit(erasure.begin(toy.view(), "m", "x", 0))
    toy.put("version/m/1", replace(toy.model().versions[1], blob="without-x", moved_to=2))
    assert toy.commit(books.amend_loose(toy.view(), TITLE, partial(receipts.without, site=x)))
    assert not toy.commit(late) and filing(toy, "xy") is None and numbers_in_the_book(toy) == [y]
    with pytest.raises(Unavailable):
        receipts.file(toy.view(), "m", stale, blob)


@pytest.mark.parametrize(
    ("models", "moved", "in_doubt"),
    [
        ({"m1": "m"}, None, set()),
        ({"m1": "m", "deleted": "old"}, None, {"", "deleted"}),
        ({"m1": "m"}, Moved("old", 1, None), {"", "deleted", "foreign"}),  # as 0.7.0 left it after the deletion
        ({"m1": "m", "living": "old"}, Moved("old", 1, None), set()),
        ({"m1": "m", "living": "heir"}, Moved("m", 2, None), set()),
    ],
)
def test_an_adapter_is_in_doubt_if_it_may_be_of_a_model_that_the_site_had_and_that_is_gone(
    toy, models, moved, in_doubt
):
    record = Identity("hash", "m1", models, moved=moved)
    is_in_doubt = partial(receipts.may_be_elsewhere, toy.view(), record, {"m1", "living"})
    assert set(filter(is_in_doubt, ("", "m1", "deleted", "foreign"))) == in_doubt
