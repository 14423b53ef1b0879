"""Changes of the tokens' lifetime."""

import json

import pytest
from msgspec.structs import replace

from exactmerge.formats.names import token_hash
from exactmerge.formats.renewals import Renewal
from exactmerge.rounds import admin
from exactmerge.rounds.identity import expiry, takeover
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.ledger import Transaction
from tests.rounds.toy import Toy

DAY = 86400


class Dated(Toy):
    def __init__(self, days):
        super().__init__(token_lifetime_s=days * DAY)

    def change(self, day, days, name="m"):
        model = (view := self.view()).model(name)
        policy = replace(model.policy, token_lifetime_s=days * DAY)
        assert self.commit(Transaction((), tuple(expiry.new_terms(view, model, policy, day * DAY))))
        self.put(f"policy/{name}", policy)

    def enrol(self, day, *sites):
        enrolments = {site: Enrolment(token_hash(site)) for site in sites}
        assert self.commit(admin.add_sites(self.view(), "m", enrolments, day * DAY))

    def add_heir(self, days):
        for key, fact in Toy(sites="x", token_lifetime_s=days * DAY).keys.items():
            table, *rest = key.split("/")
            if table != "site" and (owner := {"m": "heir", "m1": "h1"}.get("".join(rest[:1]))):
                self.put("/".join((table, owner, *rest[1:])), json.loads(fact.value.replace(b'"m1"', b'"h1"')))

    def move(self, day, site):
        assert self.commit(takeover.move(self.view(), "m", "heir", [site], day * DAY, accepts_differences=True))

    def end(self, site, name="m", renewal=None):
        return round(expiry.end_of(view := self.view(), view.model(name), site, renewal) / DAY)


@pytest.mark.parametrize("before, after", [(365, 30), (30, 365)])
def test_a_change_meets_only_earlier_tokens(before, after):
    toy = Dated(before)
    toy.enrol(5, "earlier")
    toy.change(10, after)
    toy.enrol(50, "later")
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "rotated", 60 * DAY))
    assert [toy.end(site) - after for site in ("earlier", "later", "x")] == [10, 50, 60]


def test_a_second_change_revives_no_token_that_expired_under_the_first():
    toy = Dated(365)
    toy.change(10, 30)
    toy.enrol(50, "later")
    toy.change(60, 1)
    assert (toy.end("x"), toy.end("later")) == (40, 61)


def test_a_renewal_that_a_takeover_shortened_stays_so():
    toy = Dated(365)
    toy.enrol(0, "a")
    renewal = Renewal.signed(expiry.terms_of(toy.view(), "m1").key, token_hash("a"), 100 * DAY, 465 * DAY)
    toy.add_heir(10)
    toy.move(110, "a")
    assert toy.end("a", "heir", renewal) == 120
    assert toy.commit(admin.set_token(toy.view(), "heir", "a", None, 111 * DAY))
    assert [key for key in toy.keys if key.startswith("dates/h1/")] == ["dates/h1/terms"]


def test_a_token_that_comes_after_a_change_is_not_taken_for_an_earlier_one_with_the_same_end():
    toy = Dated(30)
    toy.enrol(0, "first", "expired")
    toy.add_heir(30)
    toy.move(1, "first")
    toy.change(2, 365, "heir")
    toy.move(40, "expired")
    assert (toy.end("first", "heir"), toy.end("expired", "heir")) == (367, 30)
    toy.enrol(50, "before")
    toy.change(60, 10)
    toy.enrol(70, "after")
    assert (toy.end("before"), toy.end("after")) == (70, 80)
