"""Who must stand behind a version, with how much weight, and the way out of each round that falls short."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.upload import adapter_name
from exactmerge.rounds import admin, refusals, rules
from exactmerge.rounds.archive import backup, going_back
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state.facts import Enrolment, Exposure
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.ledger import Transaction
from tests.rounds.common.obstacles import BOTH, FIRST, NEITHER, exclude, publish
from tests.rounds.toy import LAYOUT, Toy


def upload(toy, **claims):
    for site, examples in claims.items():
        assert toy.commit(toy.accepting(site, f"{site}{toy.revision}", examples=examples))


def found(toy):
    return [(obstacle.code, *obstacle.sites) for obstacle in obstacles.of(toy.model())]


def cap(toy, site, examples):
    assert toy.commit(admin.set_cap(toy.view(), "m", site, examples, 0))


@pytest.mark.parametrize(("sites", "least"), [("a", 1), ("ab", 2), ("abc", 3), ("abcde", 3)])
def test_the_default_minimum_is_three_or_all_who_are_enrolled(sites, least):
    toy = Toy(sites=sites, min_sites=None, close_at=1)
    for site in sites[:least]:
        assert not rules.is_due(toy.model(), 0)
        with pytest.raises(Refused, match=f"at least {least}"):
            toy.closing()
        upload(toy, **{site: 1})
    assert rules.is_due(toy.model(), 0)


def test_an_enrolment_stops_a_close_that_it_precedes_and_not_a_publish_that_it_follows():
    toy = Toy(sites="ab", min_sites=None)
    upload(toy, a=1, b=1)
    close = toy.closing()
    assert toy.commit(admin.add_sites(toy.view(), "m", {"c": Enrolment("hash", unused=True)}, 0))
    assert not toy.commit(close)
    assert toy.commit(admin.set_token(toy.view(), "m", "c", None, 0))
    assert toy.commit(toy.closing())
    assert toy.commit(admin.set_token(toy.view(), "m", "c", "hash", 0))
    toy.finish()


@pytest.mark.parametrize(("past", "least"), [("none", 2), ("pull", 3), ("upload", 3), ("0.4.0", 3), ("restore", 3)])
def test_a_revocation_lowers_the_default_minimum_only_for_a_token_that_is_known_to_be_unused(past, least):
    toy = Toy(sites="ab", min_sites=None, close_at=3)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"c": Enrolment("hash", unused=True)}, 0))
    if past == "pull":
        assert toy.commit(admin.join(toy.view(), "m", "c"))
    elif past == "upload":
        upload(toy, c=1)
    elif past == "0.4.0":
        toy.put("site/m/c", {"token_hash": "hash", "max_examples": None})
    elif past == "restore":
        toy.put("site/m/c", backup.snapshot(toy.view(), 0).models[0].sites["c"])
    assert toy.commit(admin.set_token(toy.view(), "m", "c", None, 0))
    assert obstacles.min_sites(toy.model()) == least
    waiting = status.waiting_for(toy.view(), toy.model(), None, [], 0)
    assert ("`exactmerge model policy m --min-sites 2 --close-at 2`" in waiting) == (least == 3)


def test_only_the_first_three_sites_cost_the_ledger_a_write_for_their_first_use():
    toy = Toy(sites="a")
    assert toy.commit(admin.add_sites(toy.view(), "m", dict.fromkeys("bcd", Enrolment("hash", unused=True)), 0))
    writes = [site for site in "abbcd" if (joining := admin.join(toy.view(), "m", site)) and toy.commit(joining)]
    assert writes == ["b", "c"]


def test_the_minimum_holds_for_each_matrix_that_the_round_changes(monkeypatch):
    toy = Toy(sites="abcdef", min_sites=None)
    for site, changes in (("a", FIRST), ("b", FIRST), ("c", NEITHER)):
        assert toy.commit(toy.accepting(site, site, changes=changes))
    assert found(toy) == [("exposed_update", "a", "b")]
    assert toy.commit(toy.accepting("d", "d", changes=FIRST))
    assert found(toy) == []
    close_of_a_small_round = toy.closing()
    monkeypatch.setattr(rules, "FEW_UPLOADS", 1)
    close = toy.closing()
    assert toy.commit(toy.accepting("e", "e", changes=BOTH))
    assert not toy.commit(close_of_a_small_round)
    assert toy.commit(close)  # It was decided without that upload, so the publish must be the one to notice.
    assert found(toy) == [("exposed_update", "e")]
    with pytest.raises(Unavailable):
        toy.finish()
    assert "'q'" in status.waiting_for(toy.view(), toy.model(), LAYOUT, [], 0)
    exclude(toy, "e")
    toy.finish()


@pytest.mark.parametrize(
    ("claims", "dominant"),
    [([10, 10, 1000], False), ([10, 10, 1001], True), ([1, 1, 600, 600, 601], False), ([5000, 10**12], True)],
)
def test_no_site_has_both_over_half_the_weight_and_over_a_hundred_times_the_median(claims, dominant):
    toy = Toy(sites="abcde")
    upload(toy, **dict(zip("abcde", claims[::-1], strict=False)))
    assert found(toy) == [("dominant_site", "a")] * dominant


@pytest.mark.parametrize(
    ("claims", "held"),
    [
        ([10**6, 10**6, 100], "ab"),
        ([10**7, 10**4, 100], "a"),
        ([10**6, 10**6, 100, 100], "ab"),
        ([10**9, 10**6, 10**6, 100, 100, 100], "abc"),
        ([601, 600, 1, 1, 1], "ab"),
        ([100, 100, 1, 1, 1], ""),
        ([10**6, 10**6, 10**6, 100], ""),
    ],
)
def test_in_a_first_round_no_claim_is_borne_out_by_a_larger_one(claims, held):
    toy = Toy(sites="abcdef")
    upload(toy, **dict(zip("abcdef", claims, strict=False)))
    assert found(toy) == [("dominant_site", *held)] * bool(held)


@pytest.mark.parametrize("way", ["exclude", "discard", "cap"])
def test_claims_that_dominate_together_hold_up_one_round(way):
    toy = Toy(sites="abcde")
    upload(toy, a=100, b=100, c=100, d=10**6, e=10**6)
    with pytest.raises(Refused, match="'d', 'e' each claim"):
        toy.closing()
    if way == "discard":
        assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0))
        toy.finish()
    else:
        exclude(toy, "d") if way == "exclude" else cap(toy, "d", 10**6)
        assert found(toy) == [("dominant_site", "e")]
        exclude(toy, "e") if way == "exclude" else cap(toy, "e", 10**6)
        publish(toy)
    upload(toy, a=100, b=100, c=100)
    (upload if way == "cap" else refuse)(toy, d=10**6, e=10**6)
    publish(toy)


@pytest.mark.parametrize("way", ["exclude", "cap", "model's cap"])
def test_a_dominant_site_holds_the_close_until_the_admin_decides(way):
    toy = Toy(close_at=3)
    upload(toy, x=10, y=10, z=10**6)
    with pytest.raises(Refused, match="'z' claims 1,000,000"):
        toy.closing()
    told, stalled = status.told_to_sites(toy.model(), 0)
    assert stalled and "'z'" not in told and "000" not in told
    if way == "exclude":
        exclude(toy, "z")
    elif way == "cap":
        cap(toy, "z", 10**6)
    else:
        assert toy.commit(admin.set_policy(toy.view(), "m", {"max_examples": 10**6}, 0))
    assert rules.is_due(toy.model(), 0)
    publish(toy)


def test_a_claim_that_the_last_round_shows_up_is_refused_even_after_a_discard():
    toy = Toy()
    upload(toy, x=10, y=12, z=10**6)
    exclude(toy, "z")
    publish(toy)
    assert toy.commit(admin.rollback(toy.view(), "m", 2, 1, True, 0))
    toy.finish()
    with pytest.raises(Refused, match="going by the last round"):
        upload(toy, z=10**6)
    assert toy.accepting("z", "within", examples=1200)
    cap(toy, "z", 10**6)
    upload(toy, z=10**6)


@pytest.mark.parametrize("earlier", [{}, {"w": 10**6, "v": 10**6, "x": 10, "y": 10, "u": 10}])
def test_a_dominant_claim_whose_round_is_discarded_holds_up_no_other(earlier):
    toy = Toy(sites="uvwxyz")
    if earlier:
        cap(toy, "w", 10**6), cap(toy, "v", 10**6)
        upload(toy, **earlier)
        publish(toy)
    upload(toy, x=10, y=12, z=10**6)
    assert found(toy) == [("dominant_site", "z")]
    assert toy.commit(admin.rollback(toy.view(), "m", toy.model().round.number, toy.model().version, True, 0))
    toy.finish()
    with pytest.raises(Refused, match="going by the last round"):
        upload(toy, z=10**6)
    upload(toy, x=10, y=12, z=1000)


def refuse(toy, **claims):
    for site, examples in claims.items():
        with pytest.raises(Refused, match="going by the last round") as caught:
            upload(toy, **{site: examples})
        named = refusals.Named(toy.model().round.number, f"refused{toy.revision}", adapter_name(site, examples))
        assert toy.commit(refusals.refuse(toy.view(), toy.model(), site, named, caught.value, 0))


def after_small_claims(sites):
    toy = Toy(sites=sites)
    upload(toy, **dict.fromkeys(sites, 4))
    publish(toy)
    return toy


@pytest.mark.parametrize("others", ["", "abc"])
def test_two_newcomers_do_not_bear_each_other_out(others):
    toy = Toy(sites="abcde")
    upload(toy, a=100, b=100, c=100)
    publish(toy)
    upload(toy, **dict.fromkeys(others, 100))
    for site in "ded":
        refuse(toy, **{site: 2_000_000})


def test_an_ordinary_claim_bears_out_no_wrong_ones():
    toy = Toy(sites="abcde")
    upload(toy, a=100, b=100, c=300, d=100, e=100)
    publish(toy)
    upload(toy, a=100, b=100, c=300)
    for site in "ded":
        refuse(toy, **{site: 30_000})


def test_a_refused_claim_bears_out_no_repeat_and_nothing_once_it_is_mended_or_past():
    toy = after_small_claims("abc")
    refuse(toy, a=10**6)
    refuse(toy, a=10**6)
    upload(toy, a=4, c=4)
    refuse(toy, b=10**6)
    publish(toy)
    refuse(toy, c=10**6)


def test_a_lone_site_may_grow():
    toy = Toy(sites="x")
    upload(toy, x=1)
    publish(toy)
    upload(toy, x=10**6)
    publish(toy)


def test_a_cap_reaches_uploads_that_are_already_accepted_up_to_the_publish():
    toy = Toy()
    upload(toy, x=100, y=5000, z=5000)
    close = toy.closing()
    cap(toy, "y", 1000)
    assert not toy.commit(close)
    assert found(toy) == [("over_cap", "y")]
    exclude(toy, "y")
    assert toy.commit(toy.closing())
    for matrix in range(2):
        assert toy.commit(toy.recording(matrix, f"result{matrix}"))
    publishing = toy.publishing()
    cap(toy, "z", 1000)
    assert not toy.commit(publishing)
    assert found(toy) == [("over_cap", "z")]
    cap(toy, "z", None)
    assert toy.commit(toy.publishing())


def test_an_exclusion_that_leaves_too_few_takes_effect_and_the_round_can_be_discarded():
    toy = Toy(min_sites=None, hold=True)
    upload(toy, x=1, y=1, z=1)
    publish(toy)
    exclude(toy, "z")
    with pytest.raises(Refused, match="discard the round"):
        admin.approve(toy.view(), "m", 1, None, 0)
    assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0))
    toy.finish()
    assert toy.model().version == 1
    assert all(map(toy.model().is_set_aside, "xyz"))
    upload(toy, x=1)
    assert not toy.model().is_set_aside("x")
    with pytest.raises(Refused, match="set aside"):
        rules.earlier_receipt(toy.model(), "y", 1, toy.model().entries["y"].upload)


def test_a_round_says_when_the_uploads_that_it_waits_for_cannot_come():
    def waiting():
        return status.waiting_for(toy.view(), toy.model(), None, [], 0)

    toy = Toy(sites="abc", min_sites=None)
    upload(toy, a=1, b=1)
    assert waiting() == "1 more upload, to reach the minimum of 3"
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["a"], 0))
    assert "Only 1 more site can upload to it: enrol more, discard the round" in waiting()

    toy = Toy(sites="abcde", min_sites=None, close_at=5)
    upload(toy, a=1, b=1, c=1, d=1)
    assert toy.commit(admin.set_token(toy.view(), "m", "a", None, 0))
    assert waiting() == "1 more upload"
    assert toy.commit(admin.set_token(toy.view(), "m", "e", None, 0))
    assert "No other site can upload to it" in waiting() and "--close-at" in waiting()


def test_a_discarded_round_has_not_set_aside_a_site_that_it_never_had():
    toy = Toy(sites="ab")
    upload(toy, a=1)
    assert toy.commit(toy.closing())
    toy.finish()
    upload(toy, b=1)
    assert toy.commit(admin.rollback(toy.view(), "m", 2, 1, True, 0))
    toy.finish()
    assert admin.exclude(toy.view(), "m", 2, ["b"], 0) is None
    with pytest.raises(Refused, match="too late"):
        admin.exclude(toy.view(), "m", 2, ["a"], 0)


def test_a_ledger_from_before_a_leavers_first_pull_keeps_the_minimum_once_recovered():
    toy = Toy(sites="ab", min_sites=None)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"c": Enrolment("its own", unused=True)}, 0))
    older = dict(toy.keys)
    assert toy.commit(admin.join(toy.view(), "m", "c"))
    assert toy.commit(admin.set_token(toy.view(), "m", "c", None, 0))
    later, toy.keys = toy.view(), older
    toy.take(going_back.steps(toy.view(), [Lasting.of(later)], 0))
    assert (toy.model().valid_tokens, obstacles.min_sites(toy.model())) == (2, 3)


def test_an_exposed_site_whose_entry_a_ledger_has_lost_stops_no_publish():
    toy = Toy(sites="ab")
    toy.put("model/m", replace(toy.model().round, exposed={"b": Exposure(0, "cause")}))
    upload(toy, a=1)
    assert toy.commit(toy.closing())
    toy.finish()
    assert toy.model().version == 1 and "b" in toy.model().round.exposed


@pytest.mark.parametrize("round_every_s", [None, 60])
def test_a_round_whose_sites_are_locked_is_stalled(round_every_s):
    toy = Toy(round_every_s=round_every_s)
    assert not status.told_to_sites(toy.model(), 0)[1]
    assert toy.commit(Transaction((), (tokens.lock(toy.model().round.model_id),)))
    told, stalled = status.told_to_sites(toy.model(), 0)
    assert stalled and "confirm" in told
