"""By default no version is published from which other sites could work out one site's update."""

import random

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.review import PRIVATE_ROUNDS
from exactmerge.rounds import admin, rules
from exactmerge.rounds.archive import safeguards
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import exposure, report
from exactmerge.rounds.scores import asking
from tests.rounds.common.exposure import roll_back, upload
from tests.rounds.common.obstacles import exclude, publish
from tests.rounds.toy import LAYOUT, Toy


def merged(own, **policy):
    toy = Toy(sites="abcd", **{"min_sites": None} | policy)
    upload(toy, "a", **own)
    upload(toy, "bcd")
    publish(toy)
    return toy


def approve(toy, **options):
    assert toy.commit(admin.approve(toy.view(), "m", toy.model().round.number, None, 0, **options))


def expire(toy):
    while transaction := retention.collect(toy.view(), "m"):
        assert toy.commit(transaction)


@pytest.mark.parametrize("own", [{"rank": 64}, {"examples": 12}, {"start_rank": 0}])
@pytest.mark.parametrize("hold", [False, True])
def test_such_a_version_waits_and_no_site_may_have_it(own, hold):
    toy = merged(own, hold=hold)
    found = status.model_status(toy.view(), toy.model(), LAYOUT, 0)
    assert (found.version, found.held.version, found.exposed) == (0, 1, ("a",))
    assert "of 'a', since it" in found.waiting_for and "model policy m --accept-exposure" in found.waiting_for
    told, is_stalled = status.told_to_sites(toy.model(), 0)
    assert is_stalled and "'a'" not in told and "if the admin publishes it" in exposure.told_to(toy.model(), "a")
    assert not rules.may_defer(toy.view(), toy.model())
    for way in (lambda: approve(toy), lambda: asking.request(toy.view(), "m", ["held"], ["b"], 0)):
        with pytest.raises(Refused, match="of 'a', since it") as refusal:
            way()
        assert refusal.value.code == "exposed_update"
    approve(toy, accepts_exposure=True)
    assert toy.model().version == 1 and "the exposure is accepted" in list(toy.view().log.values())[-1].detail


@pytest.mark.parametrize(
    ("own", "policy"),
    [
        ({}, {}),
        ({"rank": 64, "metrics": {PRIVATE_ROUNDS: 1}}, {}),
        ({"rank": 64}, {"min_sites": 1}),
        ({"rank": 64}, {"accept_exposure": True}),
    ],
)
def test_no_other_waits(own, policy):
    assert merged(own, **policy).model().version == 1


@pytest.mark.parametrize("way", ["policy", "exclude", "discard"])
def test_each_way_out_that_status_names_ends_the_wait(way):
    toy = merged({"rank": 64})
    if way == "policy":
        assert toy.commit(admin.set_policy(toy.view(), "m", {"accept_exposure": True}, 0))
        assert toy.commit(toy.publishing())
    elif way == "exclude":
        exclude(toy, "a")
        toy.finish()
    else:
        roll_back(toy, 0)
    left_out = "".join(filter(toy.model().is_set_aside, "abcd"))
    assert (toy.model().version, left_out) == (1, {"policy": "", "exclude": "a", "discard": "abcd"}[way])


def test_a_restore_takes_back_no_refusal_of_the_exposure():
    accepting, refusing = Policy(accept_exposure=True), Policy()
    assert safeguards.tightened(accepting, refusing) == safeguards.tightened(refusing, accepting) == refusing


@pytest.mark.parametrize("keep_versions", [2, 99])
def test_a_repeat_without_one_site_waits_however_long_ago_its_twin_was_published(keep_versions):
    toy = Toy(sites="abcd", min_sites=None, keep_versions=keep_versions, keep_uploads=0)
    for _ in range(exposure.SHOWN_KEPT + 3):
        upload(toy, "abcd")
        publish(toy)
        expire(toy)
    assert len(toy.model().round.shown) <= min(exposure.SHOWN_KEPT, keep_versions + 3)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"keep_versions": 1}, 0))
    expire(toy)
    roll_back(toy, 0)
    upload(toy, "abc")
    publish(toy)
    assert 1 not in toy.model().versions and "version 1 has the same start" in exposure.held_for(toy.model())["d"]


@pytest.mark.parametrize("seed", range(30))
def test_a_round_waits_just_if_it_differs_by_one_or_two_sites_from_an_earlier_one_with_its_start(seed):
    draw, toy = random.Random(seed), Toy(sites="abcdef", min_sites=None, keep_versions=2, keep_uploads=0)
    weights, published = {0: 0}, []  # by version, the first that had its weights; and each round's start and sites
    for number in range(1, 25):
        kept = sorted(toy.model().versions)
        if draw.random() < 0.2:
            assert toy.commit(admin.set_pin(toy.view(), "m", kept[-1], True, 0))
        if draw.random() < 0.4:
            roll_back(toy, version := draw.choice(kept))
            weights[number] = weights[version]
        else:
            upload(toy, sites := set(draw.sample("abcdef", draw.randint(3, 6))))
            publish(toy)
            odd = [sites ^ twin for start, twin in published if start == weights[number - 1]]
            expected = set().union(*(each for each in odd if len(each) <= 2))
            assert report.under_way(toy.model()).exposed.keys() == expected and bool(toy.model().held) == bool(expected)
            if expected:
                approve(toy, accepts_exposure=True)
            weights[number] = number
            published.append((weights[number - 1], sites))
        expire(toy)


@pytest.mark.parametrize(
    ("first", "second", "exposed"),
    [("abcdxy", "abcDxy", "d"), ("abcDxy", "abcdxy", "d"), ("abcdXY", "abcXY", "d"), ("abcD", "abc", "")],
)
def test_a_site_that_sends_no_change_is_as_good_as_absent_from_a_repeated_round(first, second, exposed):
    """A capital stands for such a site."""
    toy = Toy(sites="abcdxy", min_sites=3)
    for sites in (first, second):
        for site in sites:
            upload(toy, site.lower(), update_norm=float(site.islower()))
        assert toy.commit(toy.closing())
        if sites is first:
            toy.finish(), roll_back(toy, 0)
    assert "".join(exposure.held_for(toy.model())) == exposed
