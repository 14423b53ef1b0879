"""Which sites a round draws, when it closes, and which sites are said to keep missing the close."""

from collections import Counter

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.limits import SAMPLE
from exactmerge.rounds import admin, refusals, rules, sampling
from exactmerge.rounds.reports import status
from exactmerge.rounds.reports.fleet import site_statuses
from exactmerge.rounds.review import exposure
from exactmerge.rounds.state.facts import MOST_TAGS, Draw, Enrolment, Round
from exactmerge.rounds.state.view import Model
from tests.rounds.toy import Toy

SITES = "stuvwxyz"


def fleet(sites, sample, model_id="id"):
    model = Model("m", Round(model_id, "", 0, 1, True, 0), Policy(sample=sample))
    for site in range(sites):
        model.apply("site", str(site), encode(Enrolment("hash")))
    return model


def draws(model, rounds):
    for _ in range(rounds):
        model.round = replace(model.round, draw=sampling.next_draw(model))
        yield frozenset(model.roll.names[mark] for mark in model.drawn)


def sampled(sites=SITES, **policy):
    toy = Toy(sites="x")
    assert toy.commit(admin.set_policy(toy.view(), "m", {"sample": 2, "round_every_s": 100} | policy, 0))
    for site in sites:
        toy.put(f"site/m/{site}", Enrolment("hash", unused=True))
    assert toy.commit(admin.join(toy.view(), "m", "x"))
    return toy


def drawn(toy):
    return [site.name for site in site_statuses(toy.model(), [], {}, 0) if site.drawn]


def upload(toy, *sites):
    for site in sites:
        assert toy.commit(toy.accepting(site, f"upload{toy.revision}"))


def publish(toy):
    assert toy.commit(toy.closing())
    toy.finish()


def revoke(toy, site):
    assert toy.commit(admin.set_token(toy.view(), "m", site, None, 0))


@pytest.mark.parametrize(("sites", "sample"), [(2, 1), (4, 3), (5, 3), (6, 2), (11, 10), (100, 7), (100, 60)])
def test_no_site_is_ever_two_turns_ahead_of_another(sites, sample):
    turns = Counter(dict.fromkeys(map(str, range(sites)), 0))
    for draw in draws(fleet(sites, sample), 200):
        turns.update(draw)
        assert len(draw) == sample and max(turns.values()) - min(turns.values()) <= 1


def test_sites_meet_new_company_in_each_lap_and_model():
    rounds = list(draws(fleet(20, 5), 400))
    company = Counter(site for draw in rounds if "0" in draw for site in draw - {"0"})
    assert len(company) == 19 and max(company.values()) < 45  # of its 100 turns
    assert rounds == list(draws(fleet(20, 5), 400)) != list(draws(fleet(20, 5, "other"), 400))


def test_the_largest_draw_fits_in_the_ledger():
    marks = range(2**56 - SAMPLE, 2**56)
    tags = frozenset(f"{site:016}" for site in range(MOST_TAGS))
    draw = Draw(frozenset(marks), owed=tuple(marks))
    assert len(encode(Round("id", "", 0, 1, True, 0, dropped=tags, draw=draw))) < 1.4 * 2**20


def test_the_first_use_of_a_token_draws_the_first_round_once():
    toy = Toy(sites="x", sample=2, round_every_s=100)
    for site in SITES:
        toy.put(f"site/m/{site}", Enrolment("hash", unused=True))
    first, second = (admin.join(toy.view(), "m", site) for site in "xy")
    assert toy.commit(first) and not toy.commit(second)
    before = drawn(toy)
    assert toy.commit(admin.join(toy.view(), "m", "y"))
    assert drawn(toy) == before and len(before) == 2


def test_a_first_draw_has_its_whole_time_however_old_the_model_is():
    toy = Toy(sites="x", sample=2, round_every_s=100)
    for site in SITES:
        toy.put(f"site/m/{site}", Enrolment("hash", unused=True))
    assert toy.commit(admin.join(toy.view(), "m", "x", 5000))
    assert sampling.widens_in_s(toy.model(), 5001) == 99


def test_a_draw_stays_as_sites_come_and_go_and_later_ones_follow_them():
    toy = sampled()
    before = drawn(toy)
    assert toy.commit(admin.add_sites(toy.view(), "m", {site: Enrolment("hash") for site in "nopq"}, 0))
    revoke(toy, before[0])
    assert drawn(toy) == before
    seen = set()
    for _ in range(11):
        upload(toy, "n")
        publish(toy)
        seen.update(drawn(toy))
    assert seen == {*SITES, *"nopq"} - {before[0]}


def test_another_sites_upload_counts_but_does_not_close_the_round():
    toy = sampled(close_at=2)
    first, second = drawn(toy)
    others = [site for site in SITES if site not in (first, second)]
    upload(toy, *others, first)
    assert not rules.is_due(toy.model(), 99) and rules.is_due(toy.model(), 100)
    shown = status.model_status(toy.view(), toy.model(), None, 0)
    assert (shown.drawn, shown.drawn_awaited) == (2, (second,)) and shown.waiting_for.startswith("1 more upload from")
    upload(toy, second)
    assert rules.is_due(toy.model(), 0)
    assert toy.commit(toy.closing()) and len(toy.model().counted) == len(SITES)


def test_a_revoked_site_is_not_waited_for():
    toy = sampled(close_at=2)
    first, second = drawn(toy)
    upload(toy, first)
    revoke(toy, second)
    assert rules.is_due(toy.model(), 0)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"min_sites": 2}, 0))
    assert not rules.is_due(toy.model(), 0)
    assert toy.commit(sampling.widen(toy.view(), "m", 0)) and len(drawn(toy)) == 4


def test_a_round_with_too_few_uploads_draws_more_at_each_deadline():
    toy = sampled(min_sites=2)
    before = drawn(toy)
    assert sampling.widen(toy.view(), "m", 99) is None
    one, other = (sampling.widen(toy.view(), "m", 5000) for _ in "ab")  # after an outage
    assert toy.commit(one) and not toy.commit(other)
    assert len(drawn(toy)) == 4 and set(before) < set(drawn(toy))
    assert sampling.widens_in_s(toy.model(), 5001) == 99
    assert toy.commit(sampling.widen(toy.view(), "m", 5100))
    assert drawn(toy) == list(SITES) and sampling.widens_in_s(toy.model(), 9000) is None


def test_a_round_with_enough_uploads_draws_no_more():
    toy = sampled()
    upload(toy, drawn(toy)[0])
    assert sampling.widen(toy.view(), "m", 100) is None and rules.is_due(toy.model(), 100)


def test_a_rollback_uses_up_no_turn_and_a_near_twin_is_flagged():
    toy = sampled("wxyz", sample=3)
    upload(toy, *(first := drawn(toy)))
    publish(toy)
    second = drawn(toy)
    assert toy.commit(admin.rollback(toy.view(), "m", 2, 0, False, 0))
    toy.finish()
    assert drawn(toy) == second != first
    upload(toy, *second)
    assert exposure.under_way(toy.model()).keys() == set(first) ^ set(second)


def test_a_new_size_waits_for_the_next_round_and_none_holds_at_once():
    toy = sampled()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"sample": 3}, 0)) and len(drawn(toy)) == 2
    toy.round()
    assert len(drawn(toy)) == 3
    assert toy.commit(admin.set_policy(toy.view(), "m", {"sample": None}, 0)) and drawn(toy) == list(SITES)


@pytest.mark.parametrize(
    ("policy", "cause"),
    [
        (Policy(sample=2, round_every_s=1), "at least min_sites .3."),
        (Policy(sample=4, min_sites=5, round_every_s=1), "at least min_sites .5."),
        (Policy(sample=4, close_at=5, round_every_s=1), "at least close_at"),
        (Policy(sample=4, close_at=4), "needs a deadline"),
    ],
)
def test_a_sample_that_could_stall_is_refused(policy, cause):
    with pytest.raises(Refused, match=cause):
        admin.check_policy(policy)


def miss(toy, site, number, code="round_closed"):
    named = refusals.Named(number, f"upload{toy.revision}")
    assert toy.commit(refusals.refuse(toy.view(), toy.model(), site, named, Refused("no", code), 0))


def test_a_site_is_named_once_it_has_missed_three_closes_and_until_it_counts():
    toy = Toy(sites="wxyz")
    for number in (1, 2, 3):
        assert not toy.model().roll.late
        toy.round()
        for site in "yyzz":
            miss(toy, site, number)
        miss(toy, "w", number, "invalid")
    for _ in range(refusals.KEPT):
        miss(toy, "y", 4, "invalid")
    assert status.model_status(toy.view(), toy.model(), None, 0).late == ("y", "z")
    upload(toy, "y")
    assert toy.model().roll.late == {"z"}
    revoke(toy, "z")
    assert not toy.model().roll.late


def test_running_totals_agree_with_a_view_that_is_read_afresh():
    toy = sampled(sample=3, close_at=3, min_sites=3)
    view, (first, second, third) = toy.view(), drawn(toy)
    for step in (
        lambda: upload(toy, first),
        lambda: revoke(toy, second),
        lambda: toy.commit(admin.set_token(toy.view(), "m", second, "hash", 0)),
        lambda: revoke(toy, first),
        lambda: toy.commit(admin.set_policy(toy.view(), "m", {"sample": None}, 0)),
        lambda: upload(toy, third),
        lambda: toy.commit(admin.set_policy(toy.view(), "m", {"sample": 3}, 0)),
        lambda: toy.commit(sampling.widen(toy.view(), "m", 100)),
        lambda: upload(toy, second),
    ):
        step()
        view.apply([change for change in toy.keys.values() if change.revision > view.revision])
        assert status.model_status(view, view.model("m"), None, 0) == status.model_status(view, toy.model(), None, 0)


def test_a_round_that_a_slow_clock_opens_anew_draws_more_on_time_and_an_ended_one_never():
    toy = sampled(min_sites=2)
    for paused in (True, False):
        assert toy.commit(admin.set_policy(toy.view(), "m", {"paused": paused}, -3600))
    assert sampling.widens_in_s(toy.model(), 1) == 99
    assert toy.commit(admin.set_policy(toy.view(), "m", {"ended": True}, 0))
    assert sampling.widens_in_s(toy.model(), 1000) is None
