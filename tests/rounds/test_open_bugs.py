"""What the rules still get wrong. See journal/what-a-cluster-cannot-know.md."""

import pytest

from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.withdrawal import Withdrawing
from exactmerge.rounds import admin, rules
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import withdrawal
from exactmerge.rounds.review import report
from exactmerge.rounds.state.ledger import Change
from tests.rounds.common.checksums import closed_round
from tests.rounds.common.exposure import roll_back, upload
from tests.rounds.common.obstacles import BOTH, FIRST, exclude, publish
from tests.rounds.common.scores import Programme
from tests.rounds.toy import Toy


def with_a_flipped_weight(fact):
    return Change(fact.key, fact.value.replace(b":100", b":900"), fact.revision)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="without a checksum, any weight is a valid one")
def test_a_flipped_bit_is_noticed_in_a_weight_that_0_5_0_wrote():
    toy = closed_round()  # Like that release, it seals no fact.
    toy.keys["entry/m/x"] = with_a_flipped_weight(toy.keys["entry/m/x"])
    with pytest.raises(Damaged):
        toy.view()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same steps are the remedy for a poisoned upload")
def test_an_approver_gets_no_sealed_update_by_repeating_a_round_without_it():
    toy = Toy(sites="abcd", min_sites=3, seal_uploads=True)
    upload(toy, "abcd")
    publish(toy)
    roll_back(toy, 0)
    upload(toy, "abcd")
    exclude(toy, "d")
    receipts = toy.model().receipts
    publish(toy)
    assert toy.commit(admin.approve(toy.view(), "m", 3, None, 0, accepts_exposure=True))
    assert not report.published(toy.model(), 3, receipts).exposed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the version would be inexact, or give that update away")
def test_a_round_closes_by_itself_though_only_one_site_has_trained_an_expert():
    toy = Toy(sites="abc", min_sites=None, close_at=3)
    upload(toy, "ab", changes=FIRST)
    upload(toy, "c", changes=BOTH)
    assert rules.is_due(toy.model(), 0)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="each node's view of the weight is as good as another's")
def test_a_round_goes_on_by_itself_after_a_node_has_merged_with_a_wrong_weight():
    toy = closed_round()
    sound = toy.keys["entry/m/x"]
    assert toy.commit(toy.recording(0, "right"))
    toy.keys[sound.key] = with_a_flipped_weight(sound)
    assert toy.commit(toy.recording(1, "wrong"))
    toy.keys[sound.key] = sound
    if merged_again := toy.recording(1, "mended"):
        assert toy.commit(merged_again)
    assert toy.commit(toy.publishing())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="when it expired, every score said that it was beaten")
def test_a_corrected_score_brings_back_the_version_that_it_had_beaten():
    programme = Programme()
    programme.go(2, 1, 0.9, 0.8, 0.7, 0.6, 9, 9, 9, 9)
    for version in range(2, 7):
        model = programme.score(version, x=5, y=6, z=15)
    assert model.best == 1


@pytest.mark.xfail(strict=True, raises=Refused, reason="nothing tells such an adapter from an earlier one")
def test_a_fresh_adapter_without_proof_joins_the_round_of_its_sites_withdrawal():
    toy = Toy(min_sites=3)
    assert toy.commit(withdrawal.declare(toy.view(), "m", "y", Withdrawing("a" * 16), "", 0))
    assert toy.commit(toy.accepting("y", "fresh", stamped=False, heeded=toy.model().sites["y"].heeded))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second cluster has left no trace")
def test_a_round_is_held_that_another_cluster_has_published_from_the_same_snapshot():
    own, other = Toy(), Toy()
    (saved,) = backup.snapshot(own.view(), 0).models
    for toy in (own, other):
        toy.delete()
    other.restore(saved), own.restore(saved, accepts_exposure=False)
    assert own.model().round.may_be_out(1)
    other.round(), other.round()
    assert own.model().round.may_be_out(other.model().version)
