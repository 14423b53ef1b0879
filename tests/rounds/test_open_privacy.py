"""Open bugs by which a site's update or name can be found out."""

import pytest

from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import erasure, identities
from exactmerge.rounds.review import report
from tests.rounds.common.erasure import finish
from tests.rounds.common.exposure import upload
from tests.rounds.common.obstacles import publish
from tests.rounds.toy import Toy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a share of 80% or more is flagged")
def test_a_site_with_three_quarters_of_the_weight_among_twenty_is_flagged():
    toy = Toy(sites="abcdefghijklmnopqrst")
    upload(toy, "bcdefghijklmnopqrst", examples=1)
    upload(toy, "a", examples=57)
    assert list(report.under_way(toy.model()).exposed) == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site's lasting record is filed under that digest")
def test_a_guess_at_an_erased_name_finds_nothing_in_a_later_snapshot():
    toy = Toy(sites=["leaver", "y", "z"])
    toy.commit(erasure.begin(toy.view(), "m", "leaver", 0))
    finish(toy, "leaver")
    assert identities.name_digest("leaver") not in repr(backup.snapshot(toy.view(), 0))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a cluster holds only rounds that it knows to be published"
)
def test_a_round_is_held_that_a_standby_has_published_with_one_site_more():
    """Both go on from one snapshot. Their admins approve the round that comes back, which has all sites in each."""
    toy, standby = Toy(sites="abcd"), Toy(sites="abcd")
    saved = backup.snapshot(toy.view(), 0).models[0]
    for cluster, sites in ((standby, "abcd"), (toy, "abc")):
        cluster.delete()
        cluster.restore(saved, accepts_exposure=False)
        cluster.commit(admin.approve(cluster.view(), "m", 1, None, 0, accepts_exposure=True))
        for each in ("abcd", sites):
            upload(cluster, each)
            publish(cluster)
    assert toy.model().version == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a site that stands out from the others is flagged")
def test_a_round_of_two_equal_sites_is_flagged():
    toy = Toy(sites="ab", min_sites=2)
    upload(toy, "ab")
    assert report.under_way(toy.model()).exposed
