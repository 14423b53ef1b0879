"""What a round that was cut short leaves for the next to be judged by."""

from dataclasses import replace as with_fields

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.rounds import admin, charges, refusals, rules
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import obstacles, precedents
from tests.rounds.toy import Toy

DOMINANT, OUTLIER = "going by the last round", "times the usual"


def send(toy, sites, examples, norm=1.0, **measures):
    for site in sites:
        name = f"{site}{toy.revision}"
        assert toy.commit(toy.accepting(site, name, examples=examples, rank=8, update_norm=norm, **measures))


def refuse(toy, sites, examples, norm, cause):
    for site in sites:
        with pytest.raises(Refused, match=cause) as caught:
            send(toy, site, examples, norm)
        named = refusals.Named(toy.model().round.number, f"refused{toy.revision}")
        assert toy.commit(refusals.refuse(toy.view(), toy.model(), site, named, caught.value, 0))


def publish(toy):
    assert toy.commit(toy.closing())
    toy.finish()


def pause(toy, paused):
    assert toy.commit(admin.set_policy(toy.view(), "m", {"paused": paused}, 0))


@pytest.mark.parametrize("told_by", ["the cover", "the pause"])
@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("sites", ["ab", "abc", "abcdefg"])
def test_a_round_that_was_cut_short_sets_no_measure(sites, is_first, told_by, monkeypatch):
    toy, accept = Toy(sites=sites + "z", refuse_outliers=True), rules.accept

    def with_flag(view, offer, *rest):
        return accept(view, with_fields(offer, cover=replace(offer.cover, cut_short=True)), *rest)

    if not is_first:
        send(toy, sites, 3000, 200.0)
        publish(toy)
    with monkeypatch.context() as patched:
        pause(toy, True) if told_by == "the pause" else patched.setattr(rules, "accept", with_flag)
        send(toy, sites, 4)
    if told_by == "the pause":
        pause(toy, False)
    publish(toy)
    send(toy, sites, 3000, 200.0)
    if len(sites) > 2:  # Two updates do not say what is usual.
        refuse(toy, "z", 3000, 2000.0, OUTLIER)
    if is_first:
        send(toy, "z", 2_000_000, 200.0)
        assert [each.code for each in obstacles.of(toy.model())] == ["dominant_site"]
    else:
        refuse(toy, "z", 2_000_000, 200.0, DOMINANT)


@pytest.mark.parametrize("small", ["cde", "cdefgh"])
def test_nor_does_one_in_which_only_the_large_sites_were(small):
    toy = Toy(sites="ab" + small)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"max_examples": 3000}, 0))  # to vouch for the first round
    for claim, cut_short in ((3000, False), (4, True), (3000, False)):
        send(toy, small, 4)
        send(toy, "ab", claim, cut_short=cut_short)
        publish(toy)
        if uncapping := admin.set_policy(toy.view(), "m", {"max_examples": None}, 0):
            assert toy.commit(uncapping)


def test_a_wrong_rate_or_claim_after_a_short_round_is_refused_as_before_it():
    toy = Toy(sites="abcde", refuse_outliers=True)
    for claim, cut_short in ((100, False), (4, True)):
        send(toy, "abc", claim, cut_short=cut_short)
        publish(toy)
    refuse(toy, "abc", 100, 281.0, OUTLIER)
    refuse(toy, "d", 8000, 281.0, OUTLIER)
    refuse(toy, "ded", 30_000, 1.0, DOMINANT)


def test_one_short_upload_among_many_leaves_the_others_as_the_measure():
    toy = Toy(sites="abcdez")
    send(toy, "abcd", 4)
    send(toy, "e", 3, cut_short=True)
    publish(toy)
    assert toy.model().round.precedent.claims.total == 16
    refuse(toy, "z", 401, 1.0, DOMINANT)


def test_short_uploads_are_no_measure_in_their_own_round():
    toy = Toy(sites="abcdefg", refuse_outliers=True)
    send(toy, "abc", 4, cut_short=True)
    send(toy, "def", 100, 200.0)
    refuse(toy, "g", 100, 2000.0, OUTLIER)


def test_nor_when_that_round_is_discarded_for_a_claim_that_they_made_dominant():
    toy = Toy(sites="abc")
    send(toy, "abc", 3000)
    publish(toy)
    send(toy, "ab", 4, cut_short=True)
    send(toy, "c", 3000)
    assert toy.commit(admin.rollback(toy.view(), "m", 2, 1, True, 0))
    toy.finish()
    send(toy, "abc", 3000)
    publish(toy)


def test_after_a_real_jump_the_status_counts_the_refused_sites_and_one_change_lets_them_in():
    toy = Toy(sites="abcd", refuse_outliers=True)
    send(toy, "abcd", 4)
    publish(toy)
    refuse(toy, "ab", 3000, 1.0, DOMINANT)
    refuse(toy, "cd", 4, 200.0, OUTLIER)
    send(toy, "d", 4)
    (said,) = status.hindrances(toy.view(), toy.model())
    assert "3 sites" in said and "round clear-precedent m" in said
    with pytest.raises(Refused, match="not open"):
        precedents.clear(toy.view(), "m", 1)
    assert charges.standing(toy.view(), toy.model(), "a").has_precedent
    assert toy.commit(precedents.clear(toy.view(), "m", 2))
    assert (
        precedents.clear(toy.view(), "m", 2) is None
        and not charges.standing(toy.view(), toy.model(), "a").has_precedent
    )
    send(toy, "ab", 3000)
    assert precedents.refused_sites(toy.model()) == ["c"]


def test_a_site_that_always_says_it_was_cut_short_is_guarded_like_the_others():
    toy = Toy(sites="abc", refuse_outliers=True)
    send(toy, "ab", 100)
    send(toy, "c", 100, cut_short=True)
    publish(toy)
    with pytest.raises(Refused, match=OUTLIER):
        send(toy, "c", 100, 200.0, cut_short=True)
    with pytest.raises(Refused, match=DOMINANT):
        send(toy, "c", 10_001, cut_short=True)


def test_one_short_upload_of_three_in_the_first_round_blocks_nobody():
    toy = Toy(sites="abc", refuse_outliers=True)
    send(toy, "ab", 3000, 200.0)
    send(toy, "c", 4, cut_short=True)
    publish(toy)
    send(toy, "cab", 3000, 200.0)


def test_two_wrong_claims_do_not_bear_each_other_out_after_a_short_first_round():
    toy = Toy(sites="abcde")
    send(toy, "abcde", 4, cut_short=True)
    publish(toy)
    send(toy, "abc", 100)
    send(toy, "de", 2_000_000)
    assert obstacles.of(toy.model())
