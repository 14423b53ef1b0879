"""Uploads are set aside in one write, which etcd must take however many sites there are and whatever their names."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin
from exactmerge.rounds.state.facts import MOST_TAGS, Entry, tag
from exactmerge.rounds.state.ledger import Put
from tests.rounds.toy import Toy

ETCD_BYTES = 1536 << 10
NAMES = [f"{'โรงพยาบาล' * 6} {number:05}" for number in range(10_000)]


def crowded(names):
    toy = Toy(sites=[*names, "x"])
    for site in names:
        toy.put(f"entry/m/{site}", Entry(1, f"upload of {site}", 1, 0, ()))
    return toy


def size(transaction):
    return sum(len(write.value) for write in transaction.writes if isinstance(write, Put))


def test_a_discard_writes_nothing_for_each_site_and_each_is_told_until_it_uploads_again():
    toy = crowded(NAMES)
    discard = admin.rollback(toy.view(), "m", 1, 0, True, 0)
    assert size(discard) < 50_000 and toy.commit(discard)
    assert (toy.model().counted, len(toy.model().excluded)) == ([], len(NAMES))
    toy.finish()
    toy.round()
    model = toy.model()
    assert len(encode(model.round)) < 1000
    assert all(map(model.is_set_aside, NAMES)) and not model.is_set_aside("x")


def test_a_discarded_round_is_forgotten_once_its_sites_have_moved_on():
    toy = crowded(["y"])
    assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0))
    toy.finish()
    assert toy.commit(toy.accepting("y", "again"))
    toy.round()
    assert not toy.model().is_set_aside("y") and not toy.model().round.discarded


def test_as_many_long_names_as_a_request_takes_can_be_excluded():
    toy = crowded(NAMES)
    exclusion = admin.exclude(toy.view(), "m", 1, NAMES[1:], 0)
    assert size(exclusion) < ETCD_BYTES / 4 and toy.commit(exclusion)
    assert [receipt.site for receipt in toy.model().counted] == NAMES[:1]
    assert toy.commit(toy.closing())
    toy.finish()
    model = toy.model()
    assert len(encode(model.round)) < ETCD_BYTES / 4
    assert [site for site in NAMES if not model.is_set_aside(site)] == NAMES[:1]


def test_the_most_that_may_be_excluded_fit_and_a_discard_still_ends_the_round():
    toy = crowded(["y"])
    earlier = {tag(f"{NAMES[0]}{number}"): 99_999 for number in range(MOST_TAGS)}
    toy.put("model/m", replace(toy.model().round, dropped_earlier=earlier))
    with pytest.raises(Refused, match="discard the round"):
        admin.exclude(toy.view(), "m", 1, ["y"], 0)
    assert size(admin.rollback(toy.view(), "m", 1, 0, True, 0)) < ETCD_BYTES - 100_000


def test_long_names_that_an_earlier_release_set_aside_stay_so():
    now, before, kept = NAMES[:3]
    toy = crowded([now, before, kept])
    assert toy.commit(toy.closing())
    toy.finish()
    for site in (now, kept):
        assert toy.commit(toy.accepting(site, f"upload{site[-1]}"))
    toy.put("model/m", replace(toy.model().round, dropped=frozenset([now]), dropped_earlier={before: 1}))
    assert [receipt.site for receipt in toy.model().counted] == [kept]
    toy.round()
    assert list(map(toy.model().is_set_aside, (now, before, kept))) == [True, True, False]
