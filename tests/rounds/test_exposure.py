"""Whose update a version gives away, and when that site hears of it."""

import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.formats.review import PRIVATE_ROUNDS, Measures
from exactmerge.rounds import admin, participation
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.review import exposure, report
from exactmerge.rounds.state.facts import Asked
from tests.rounds.common.erasure import finish
from tests.rounds.common.exposure import roll_back, upload
from tests.rounds.common.obstacles import BOTH, FIRST, exclude, publish
from tests.rounds.toy import Toy


def exposed(toy):
    return report.under_way(toy.model()).exposed


@pytest.mark.parametrize(
    ("own", "cause"),
    [
        ({"rank": 64}, "it alone has a rank over 8"),
        ({"examples": 12}, "it has 80% of the weight"),
        ({"examples": 11}, None),
        ({"rank": 4}, None),
        ({"rank": 64, "examples": 99, "metrics": {PRIVATE_ROUNDS: 1}}, None),
    ],
)
def test_a_site_with_the_top_ranks_or_nearly_all_the_weight_is_flagged(own, cause):
    toy = Toy(sites="abcd", min_sites=None)
    upload(toy, "a", **own)
    assert not exposed(toy)  # The first upload of any round is alone.
    upload(toy, "bcd")
    assert exposed(toy) == ({"a": cause} if cause else {})
    assert [row.site for row in report.under_way(toy.model()).sites if row.flagged] == ["a"] * bool(cause)


def test_an_upload_that_is_excluded_or_changes_nothing_is_no_cover():
    toy = Toy(sites="abcde")
    upload(toy, "ab", rank=64)
    upload(toy, "cd")
    upload(toy, "e", rank=64, update_norm=0.0)
    assert not exposed(toy)
    exclude(toy, "b")
    assert list(exposed(toy)) == ["a"]


@pytest.mark.parametrize(
    ("own", "cause"), [({"rank": 64}, "it alone has a rank over 8"), ({"examples": 8}, "it has 80% of the weight")]
)
def test_a_site_that_trains_other_matrices_is_no_cover(own, cause):
    toy = Toy(sites="abcde")
    upload(toy, "a", changes=BOTH, **own)
    upload(toy, "bc", changes=BOTH)
    upload(toy, "d", changes=FIRST, **own)
    assert exposed(toy) == {"a": f"{cause} in some matrices"}
    upload(toy, "e", changes=BOTH, **own)
    assert not exposed(toy)


def test_a_private_site_is_not_flagged_for_its_absence():
    toy = Toy(sites="abcd")
    upload(toy, "abc")
    upload(toy, "d", metrics={PRIVATE_ROUNDS: 1})
    publish(toy)
    roll_back(toy, 0)
    upload(toy, "abc")
    assert not exposed(toy)


def test_a_model_of_one_site_has_nobody_to_give_an_update_to():
    toy = Toy(sites="a")
    upload(toy, "a")
    assert not exposed(toy)


@pytest.mark.parametrize(
    ("again", "odd"), [("abc", "d"), ("abcde", "e"), ("dcba", ""), ("abce", "de"), ("ab", "cd"), ("abe", "")]
)
def test_two_versions_from_one_start_give_away_the_one_or_two_sites_that_they_differ_by(again, odd):
    toy = Toy(sites="abcde")
    upload(toy, "abcd")
    publish(toy)
    roll_back(toy, 0)
    roll_back(toy, 2)  # A discard keeps the start.
    upload(toy, again)
    assert list(exposed(toy)) == list(odd)
    receipts = toy.model().receipts
    publish(toy)
    assert list(report.published(toy.model(), 4, receipts).exposed) == list(odd)
    assert [site for site in "abcde" if exposure.told_to(toy.model(), site)] == list(odd)


def test_rounds_from_different_starts_may_differ_by_one_site():
    toy = Toy(sites="abcd")
    upload(toy, "abcd")
    publish(toy)
    upload(toy, "abc")
    assert not exposed(toy)


def test_a_site_is_told_from_the_close_until_its_next_upload_is_published():
    toy = Toy(sites="abc")
    upload(toy, "a", rank=64)
    upload(toy, "bc")
    assert not exposure.told_to(toy.model(), "a")
    assert toy.commit(toy.closing())
    told = exposure.told_to(toy.model(), "a")
    assert "version 1" in told and "differential privacy" in told and not exposure.told_to(toy.model(), "b")
    toy.finish()
    for sites in ("bc", "abc"):
        assert exposure.told_to(toy.model(), "a") == told
        upload(toy, sites)
        publish(toy)
    assert not exposure.told_to(toy.model(), "a")


def test_a_repeat_is_flagged_after_the_rollback_before_its_twin_has_expired():
    toy = Toy(sites="abcd")
    roll_back(toy, 0)
    upload(toy, "abcd")
    publish(toy)
    roll_back(toy, 0)
    del toy.keys["version/m/1"]
    upload(toy, "abc")
    assert list(exposed(toy)) == ["d"]


def test_a_rollback_to_a_kept_discard_has_the_weights_of_what_expired_before_it():
    toy = Toy(sites="abcd")
    upload(toy, "abcd")
    publish(toy)
    for version in (0, 2, 3):
        roll_back(toy, version)
    del toy.keys["version/m/2"], toy.keys["version/m/3"]
    roll_back(toy, 4)
    upload(toy, "abc")
    assert list(exposed(toy)) == ["d"]


def as_of_an_earlier_release(toy):
    for number, version in toy.model().versions.items():
        toy.put(f"version/m/{number}", replace(version, start=None, private=""))
    toy.put("model/m", replace(toy.model().round, shown=()))


def test_the_start_of_an_earlier_releases_version_is_found_by_the_record_of_the_rollback():
    toy = Toy(sites="abcd")
    upload(toy, "a")
    publish(toy)
    roll_back(toy, 0)
    upload(toy, "abcd")
    publish(toy)
    as_of_an_earlier_release(toy)
    del toy.keys["version/m/2"]
    roll_back(toy, 0)
    upload(toy, "abc")
    assert "version 3 has the same start" in exposed(toy)["d"]


@pytest.mark.parametrize("is_undone", [False, True])
def test_or_by_the_log_of_a_discard_unless_a_restore_has_undone_that(is_undone):
    toy = Toy(sites="abcd")
    if is_undone:
        toy.put("log/discard", Action(0, "discard", "m: version 1 restores 0"))
        toy.put("log/restore", Action(0, "restore", "m: version 0"))
        upload(toy, "a")
        publish(toy)
    else:
        roll_back(toy, 0)
    upload(toy, "abcd")
    publish(toy)
    as_of_an_earlier_release(toy)
    del toy.keys["version/m/1"]
    roll_back(toy, 0)
    upload(toy, "abc")
    assert list(exposed(toy)) == ([] if is_undone else ["d"])


@pytest.mark.parametrize("is_excluded", [False, True])
@pytest.mark.parametrize(("in_twin", "later"), [({}, {PRIVATE_ROUNDS: 1}), ({PRIVATE_ROUNDS: 1}, {})])
def test_an_absent_site_is_judged_by_its_upload_in_the_twin(in_twin, later, is_excluded):
    toy = Toy(sites="abcd")
    for metrics in (in_twin, later):
        upload(toy, "abc")
        upload(toy, "d", metrics=metrics)
        publish(toy)
    roll_back(toy, 0)
    upload(toy, "abc")
    if is_excluded:
        upload(toy, "d", metrics=later)
        exclude(toy, "d")
    assert list(exposed(toy)) == ([] if in_twin else ["d"])
    as_of_an_earlier_release(toy)
    assert list(exposed(toy)) == ["d"]


@pytest.mark.parametrize(
    ("starts", "causes"),
    [
        ((8, 2, 0, 0), {"a": "it alone trained an adapter that was pulled at a rank over 2"}),
        ((8, 8, 8, 0), {"d": "it alone sent a fresh adapter"}),
        ((8, 8, 0, 0), {}),
        ((0, 0, 0, 0), {}),
        ((8, None, None, None), {}),
    ],
)
def test_fresh_adapters_and_pulled_ones_are_no_cover_for_each_other(starts, causes):
    toy = Toy(sites="abcd")
    for site, start in zip("abcd", starts, strict=True):
        upload(toy, site, start_rank=start)
    assert exposed(toy) == causes


def test_nor_is_a_fresh_adapter_of_a_lower_rank():
    toy = Toy(sites="abcd")
    upload(toy, "ab", start_rank=8)
    upload(toy, "c", start_rank=0)
    upload(toy, "d", start_rank=0, rank=2)
    assert exposed(toy) == {"c": "it alone sent a fresh adapter of a rank over 2"}


@pytest.mark.parametrize(("was_fetched", "erased"), [(False, False), (True, False), (True, True)])
def test_a_discarded_merge_is_compared_with_if_a_site_has_fetched_it(was_fetched, erased):
    toy = Toy(sites="abcd", hold=True)
    upload(toy, "abcd")
    assert toy.commit(toy.closing())
    toy.finish()
    early = admin.rollback(toy.view(), "m", 1, 0, True, 0)
    toy.put("asked/m", Asked(shown=int(was_fetched)))
    assert not toy.commit(early)
    roll_back(toy, 0)
    leaver = participation.alias(toy.model(), toy.model().sites["d"]) if erased else "d"
    if erased:
        assert toy.commit(erasure.begin(toy.view(), "m", "d", 0))
        finish(toy, "d")
    upload(toy, "abc")
    assert list(exposed(toy)) == [leaver] * was_fetched


def test_notices_have_a_bound_in_the_ledger_and_every_site_is_still_told(monkeypatch):
    monkeypatch.setattr(exposure, "NOTICES_BYTES", 300, raising=False)
    names = [f"{'clinic' * 10}{number}" for number in range(10, 22)]
    toy, sizes = Toy(sites=[*"ab", *names]), []
    for name in names:
        upload(toy, "ab")
        upload(toy, [name], rank=64)
        publish(toy)
        sizes.append(len(encode(replace(toy.model().round, shown=()))))
    assert sizes[-1] - sizes[3] < 20
    assert all(exposure.told_to(toy.model(), name) for name in names) and not exposure.told_to(toy.model(), "a")
    assert "rank over 8" in exposure.told_to(toy.model(), names[-1])
    upload(toy, ["a", "b", names[0]])
    publish(toy)
    assert [bool(exposure.told_to(toy.model(), name)) for name in names[:2]] == [False, True]


def random_round(random, sites, matrices, share):
    def measures():
        changes = np.packbits(random.random(matrices) < share).tobytes()
        rank = int(random.choice([4, 8, 16, 64]))
        is_old = sites < 100 and random.random() < 0.03
        return Measures() if is_old else Measures(rank, 1.0, changes, start_rank=[None, 0, 2, rank][random.integers(4)])

    counted = [SimpleNamespace(site=f"s{n}", examples=int(random.choice([1, 4, 5, 40]))) for n in range(sites)]
    return SimpleNamespace(counted=counted, measures={item.site: measures() for item in counted})


def test_the_sites_that_stand_out_are_those_that_a_look_at_every_matrix_finds(monkeypatch):
    def every_matrix(moved, measures):
        masks = [measures[item.site].changes for item in moved]
        for at in range(20):
            bits = [mask and mask[at // 8] >> 7 - at % 8 & 1 for mask in masks]
            if any(bits):
                yield [item for item, bit in zip(moved, bits, strict=True) if bit != 0]

    random, model = np.random.default_rng(0), Toy().model()
    rounds = [random_round(random, random.integers(1, 12), 20, random.random()) for _ in range(500)]
    found = [exposure.find(model, 1, receipts) for receipts in rounds]
    monkeypatch.setattr(exposure, "_changers", every_matrix)
    assert found == [exposure.find(model, 1, receipts) for receipts in rounds]
    assert sum("in some matrices" in str(causes) for causes in found) > 300


def test_many_experts_do_not_freeze_a_node_at_the_close():
    receipts, began = random_round(np.random.default_rng(0), 1346, 12_288, 0.9), time.thread_time()
    exposure.find(Toy().model(), 1, receipts)
    assert time.thread_time() - began < 2
