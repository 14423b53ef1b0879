import numpy as np
import pytest

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.formats.review import Measures, RoundMetrics, metrics_csv
from exactmerge.rounds import admin, refusals
from exactmerge.rounds.review import outliers, report
from exactmerge.rounds.state.facts import Entry
from tests.rounds.toy import Toy


def flagged(uploads):
    norms, losses = outliers.usual_norms(uploads), outliers.usual_losses(uploads)
    return [number for number, upload in enumerate(uploads) if outliers.flags(upload, norms, losses)]


@pytest.mark.parametrize("power", [0, 0.42])
def test_of_2000_sites_of_mixed_rank_just_the_odd_ones_are_flagged(power):
    random = np.random.default_rng(0)
    ranks = [4, 64, 16, *random.choice([4, 8, 16, 32, 64], 1997).tolist()]
    norms = np.array(ranks) ** power * random.lognormal(0, 0.2, 2000)
    losses = random.lognormal(0, 0.1, 2000)
    norms[0], norms[1], losses[2] = 4 * 4**power, 64**power / 5, 2.5
    uploads = [Measures(*site, metrics={"loss": loss, "steps": loss**9}) for *site, loss in zip(ranks, norms, losses)]  # noqa: B905
    assert flagged(uploads) == [0, 1, 2]


@pytest.mark.parametrize(("norms", "odd"), [([1, 1.7, 3.2], []), ([1, 1, 1], []), ([1, 20, 3.2], [1]), ([1, 99], [])])
def test_a_few_sites_of_different_ranks_are_compared_with_each_other(norms, odd):
    assert flagged([Measures(rank, norm) for rank, norm in zip((4, 16, 64), norms, strict=False)]) == odd


def test_outliers_are_refused_by_this_round_or_else_by_the_last():
    toy = Toy(sites="uvwxyz", refuse_outliers=True)
    for site in "xyz":
        assert toy.commit(toy.accepting(site, site, rank=8, update_norm=1.0))
    for _ in range(2):
        with pytest.raises(Refused, match="10 times the usual"):
            toy.accepting("u", "large", rank=8, update_norm=10.0)
        assert toy.accepting("u", "small", rank=8, update_norm=0.01)
        if toy.model().accepted:
            assert toy.commit(toy.closing())
            toy.finish()


def after_a_round_of(**claims):
    toy = Toy(sites="vwxyz", refuse_outliers=True)
    for site, examples in claims.items():
        assert toy.commit(toy.accepting(site, f"first{site}", examples=examples, rank=8, update_norm=1.0))
    assert toy.commit(toy.closing())
    toy.finish()
    return toy


def refuse(toy, site, examples, norm):
    with pytest.raises(Refused, match="times the usual") as caught:
        toy.accepting(site, "large", examples=examples, rank=8, update_norm=norm)
    named = refusals.Named(toy.model().round.number, f"refused{toy.revision}")
    assert toy.commit(refusals.refuse(toy.view(), toy.model(), site, named, caught.value, 0))


def test_a_large_site_that_missed_a_round_is_judged_like_the_others():
    toy = after_a_round_of(x=100, y=100, z=100)
    for site, examples in (("x", 100), ("y", 100), ("z", 100), ("w", 8000)):
        refuse(toy, site, examples, 281.0)


def test_a_claim_excuses_no_large_update():
    toy = after_a_round_of(w=1, x=100, y=100, z=1000)
    for site, examples in 2 * (("v", 1000), ("w", 100), ("x", 100), ("x", 150), ("y", 1), ("z", 1000)):
        refuse(toy, site, examples, 10.0)


def test_means_are_weighted_over_the_counted_sites_that_sent_them_and_outlive_the_versions():
    toy = Toy()
    for site, examples, metrics in (("x", 1, {"loss": 4, "round": 7}), ("y", 3, {"loss": 2}), ("z", 5, {"loss": 99})):
        assert toy.commit(toy.accepting(site, site, examples=examples, metrics=metrics))
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["z"], 0))
    rows = report.under_way(toy.model()).sites
    assert [(row.site, row.share, row.flagged) for row in rows] == [
        ("z", 0, True),
        ("x", 0.25, False),
        ("y", 0.75, False),
    ]
    assert toy.commit(toy.closing())
    toy.finish()
    toy.round()
    assert toy.model().metrics == [RoundMetrics(1, 2, 4, {"loss": 2.5, "round": 7}, senders={"round": 1})]
    assert (
        metrics_csv(toy.model().metrics) == "round,sites,examples,loss,mean round,sites with round\n1,2,4,2.5,7.0,1\n"
    )
    assert metrics_csv([RoundMetrics(5, 1, 1, {"eval_loss": 2})]).endswith("version that eval_loss scores\n5,1,1,2,4\n")


def test_an_upload_of_extras_alone_is_compared_with_no_other():
    toy = Toy(sites="wxyz", refuse_outliers=True)
    for site in "xyz":
        assert toy.commit(toy.accepting(site, site, rank=8, update_norm=1.0))
    assert toy.commit(toy.accepting("w", "w", rank=0, update_norm=50.0))
    assert [row.flags for row in report.under_way(toy.model()).sites] == [[]] * 4


def test_identical_adapters_are_flagged_until_the_copy_is_excluded():
    toy = Toy()
    for site, factors in zip("xyz", "aab", strict=True):
        toy.put(f"entry/m/{site}", Entry(1, site, 1, 0, (), Measures(factors=factors)))

    def flags():
        return {row.site: row.flags for row in report.under_way(toy.model()).sites if row.flagged}

    like_x, like_y = (f"its adapter is identical to that of '{site}'" for site in "xy")
    assert flags() == {"x": [like_y], "y": [like_x]}
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["y"], 0))
    assert flags() == {"y": [like_x]}


def test_refusing_outliers_costs_a_round_linear_time_and_follows_its_uploads(monkeypatch):
    model, looked_at, usual_norms = Toy().model(), [], outliers.usual_norms
    monkeypatch.setattr(outliers, "usual_norms", lambda of: looked_at.extend(of := list(of)) or usual_norms(of))
    large = Measures(8, 10.0)
    for number in range(2000):
        measures = Measures(8, 1.0) if number < 500 else large
        model.apply("entry", f"site{number}", encode(Entry(1, "", 1, 0, (), measures)))
        if 2 <= number < 500:
            with pytest.raises(Refused):
                outliers.check_not_outlier(model, large)
        elif number > 1200:
            outliers.check_not_outlier(model, large)
    assert len(looked_at) < 15 * 2000
