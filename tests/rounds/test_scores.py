"""How scores count, which version they make the best, and when they end a programme."""

import asyncio
import itertools
import random
from types import SimpleNamespace

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import exposure
from exactmerge.rounds.scores import asking, filing, ranking
from exactmerge.rounds.scores.report import report
from exactmerge.rounds.scores.sheets import Batch, Line, Subject, sheets_of
from exactmerge.rounds.state.facts import Volume
from exactmerge.server.gateway.routes import cluster
from exactmerge.server.gateway.scores import ranker, standings
from exactmerge.server.gateway.scores.columns import ColumnCache
from exactmerge.server.gateway.scores.desk import MOST_WRITES, Desk
from tests.rounds.common.restoring import restore_in_place
from tests.rounds.common.scores import Programme, sheet
from tests.rounds.toy import Toy


def test_the_latest_value_of_each_metric_counts_once_in_any_order():
    model = Toy().model()

    def batch(site, at, examples, **metrics):
        line = Line(model.sites[site].number, at, examples, tuple(metrics.values()))
        return Batch(Subject(0, "manifest", True, tuple(metrics)), [line])

    first = batch("x", 1, 10, loss=3.0, f1=0.5)
    for order in itertools.permutations([first, first, batch("x", 2, 10, loss=2.0), batch("y", 1, 30, loss=6.0)]):
        (found,) = sheets_of(model, order)
        assert [(row.site, row.metrics) for row in found.scores()] == [
            ("x", {"loss": 2, "f1": 0.5}),
            ("y", {"loss": 6}),
        ]
        assert report(model, [found], None, None, None).versions[0].means == {"loss": 5, "f1": 0.5}


@pytest.mark.parametrize(
    ("metric", "against", "worse"), [("f1", None, ["y"]), ("f1:min", None, ["z", "x"]), ("f1", 1, ["x"])]
)
def test_a_report_lists_first_the_sites_that_got_worse(metric, against, worse):
    sheets = [sheet(0, "f1", x=1, y=5), sheet(1, "f1", x=3, y=2, z=1), sheet(2, "f1", x=2, y=4, z=9)]
    found = report(Toy().model(), sheets, metric, against, None)
    assert [row.site for row in found.sites if row.worse] == [row.site for row in found.sites[: len(worse)]] == worse
    assert found.worse == found.versions[-1].worse == len(worse)


def test_a_report_has_one_value_for_each_version_that_it_shows_and_judges_by_all():
    sheets = [sheet(version, x=version, y=20 - version) for version in range(1, 12)]
    found = report(Toy().model(), sheets, None, None, None, shown={3, 10, 11})
    assert [(each.version, each.worst) for each in found.versions] == [(3, 17), (10, 10), (11, 11)]
    assert [(row.values, row.baseline) for row in found.sites] == [([3, 10, 11], 1), ([17, 10, 9], 1)]


def test_the_best_version_outlasts_the_retention_and_a_plateau_longer_than_that_ends_the_programme():
    programme = Programme(plateau=5)
    model = programme.go(3, 1, 2, 2, 1, 2)
    assert (model.best, sorted(model.versions), model.has_ended) == (2, [0, 2, 5, 6], False)
    assert programme.go(2).has_ended
    with pytest.raises(Refused, match="ended at version 7"):
        programme.toy.accepting("x", "late")

    assert programme.toy.commit(admin.set_policy(programme.toy.view(), "m", {"ended": False}, 99))
    assert programme.toy.model().round.opened_at == 99
    assert not programme.score(7, x=2, y=3, z=12).has_ended
    model = programme.go(2, 2, 2, 2, 0, 1, 1)
    assert (model.best, sorted(model.versions), model.has_ended) == (12, [0, 12, 13, 14], False)


def test_a_version_does_not_win_by_the_absence_of_the_site_with_the_hardest_records():
    programme = Programme()
    programme.go(2, 1)
    programme.toy.round()
    assert programme.score(3, x=0).best == 2
    assert programme.score(3, x=1.5, y=2.5).best == 2
    assert programme.score(3, x=0.5, y=1.5).best == 3


def test_late_scores_can_give_the_lead_back_to_a_version_that_would_have_expired():
    programme = Programme()
    programme.go(1, 2, 2, 2)
    programme.toy.round()
    assert programme.score(5, x=0, y=1).best == 5
    assert programme.score(5, x=0, y=1, z=99).best == 1


def test_versions_that_other_sites_scored_are_compared_by_their_means():
    programme = Programme(sites="wxyz")
    programme.score(0, w=3, x=5)
    programme.toy.round()
    assert programme.score(1, y=1, z=6).best == 1


def test_a_version_ends_no_programme_while_its_scores_may_still_come():
    programme = Programme(plateau=1, keep_versions=8)
    programme.go(2, 1)
    for is_over in (False, False, True):
        programme.toy.round()
        assert programme.score(3, x=5, y=5).has_ended == is_over


def test_no_version_expires_before_it_has_been_ranked():
    programme = Programme()
    for _ in range(40):
        programme.toy.round()
    assert programme.toy.commit(programme.collecting())
    assert sorted(programme.toy.model().versions) == list(range(41))
    programme.score(1, x=1)
    assert sorted(programme.score(1, x=1).versions) == [0, 1, 39, 40]


def test_a_round_that_has_an_upload_is_finished_before_the_end():
    toy = Toy()
    ending, racing = admin.set_policy(toy.view(), "m", {"ended": True}, 0), toy.accepting("y", "racing")
    assert toy.commit(toy.accepting("x", "first")) and toy.commit(ending) and not toy.commit(racing)
    assert not toy.model().has_ended
    assert toy.commit(toy.accepting("y", "racing")) and toy.commit(toy.closing())
    toy.finish()
    assert toy.model().has_ended


@pytest.fixture
def held():
    toy = Toy(hold=True)
    for site in "xyz":
        assert toy.commit(toy.accepting(site, site))
    assert toy.commit(toy.closing())
    toy.finish()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["x"], 0))
    return toy


def test_of_a_fetch_and_an_exclusion_that_race_only_the_first_lands(held):
    before = dict(held.keys)
    showing, excluding = asking.show(held.view(), "m", "x", 1, 0), admin.exclude(held.view(), "m", 1, ["z"], 0)
    assert held.commit(excluding) and not held.commit(showing)
    held.finish()
    with pytest.raises(Refused, match="no version 1"):  # The request was for the first merge.
        filing.shown_to(held.model(), "x", 1)

    held.keys = before
    assert held.commit(showing) and not held.commit(excluding)
    assert held.commit(asking.cancel(held.view(), "m", 0))
    with pytest.raises(Refused, match="--accept-exposure"):
        admin.exclude(held.view(), "m", 1, ["z"], 0)
    assert held.commit(admin.exclude(held.view(), "m", 1, ["z"], 0, accepts_exposure=True))
    assert "fetched a merge" in exposure.told_to(held.model(), "z")


def test_dropping_a_lost_upload_after_a_fetch_is_refused_too(held):
    assert held.commit(asking.show(held.view(), "m", "x", 1, 0))
    held.stop("a")
    held.stop("b")
    with pytest.raises(Refused, match="--accept-exposure"):
        admin.drop(held.view(), "m", 1, ["z"], 0)


def test_a_backup_takes_a_held_version_that_was_asked_for_as_fetched(held):
    (saved,) = backup.snapshot(held.view(), 0).models
    assert (held.model().asked.shown, saved.asked.shown) == (0, 1)


def test_an_erasure_does_not_slip_past_a_fetch(held):
    erasing = erasure.begin(held.view(), "m", "z", 0)
    assert held.commit(asking.show(held.view(), "m", "x", 1, 0)) and not held.commit(erasing)


def test_a_publish_does_not_miss_a_request_whose_scores_it_must_mark_as_published(held):
    assert held.commit(asking.cancel(held.view(), "m", 0))
    approving = admin.approve(held.view(), "m", 1, None, 0)
    assert held.commit(asking.request(held.view(), "m", ["held"], ["x"], 0)) and not held.commit(approving)


@pytest.mark.parametrize("slips", [["los:min"], ["loss:max"], ["loss:max", "los:min"]])
def test_a_mistyped_goal_does_not_cost_the_best_version(slips):
    programme = Programme()
    programme.go(3, 1, 2, 2, 2)
    for goal in (*slips, "loss"):
        assert programme.toy.commit(admin.set_policy(programme.toy.view(), "m", {"best": goal}, 0))
        model = programme.go(2)
    assert model.best == 2


def test_a_best_version_is_kept_for_a_fleet_that_has_outgrown_its_scores():
    programme = Programme()
    for version, loss in ((1, 1), (2, 2)):
        programme.toy.round()
        assert programme.score(version, x=loss).best == 1
    assert programme.go(2, 2, 2, 2).best == 3
    assert programme.score(1, x=1, y=2, z=11).best == 1


def test_a_version_that_all_scored_outlasts_a_better_one_that_few_did():
    programme = Programme(sites="uvwxyz", keep_versions=8)
    for version in range(1, 21):
        programme.toy.round()
        loss = {1: 0.5, 3: 0.45}.get(version, 0.8 + version / 100)
        model = programme.score(version, **dict.fromkeys("xy" if 2 <= version <= 13 else "uvwxyz", loss))
    assert (model.best, sorted(model.versions)) == (1, [0, 1, 3, *range(13, 21)])


@pytest.mark.parametrize("seed", range(30))
def test_no_deleted_version_is_better_than_the_best_and_scored_by_as_many(seed):
    """The sites agree on each version, but come and go, and score in any order. The ranker may lag the collector."""
    chance, sites = random.Random(seed), "stuvwxyz"[seed % 5 :]
    toy = (programme := Programme(sites=sites)).toy
    losses, scored, coming, present = {}, {}, [], sites
    for version in range(1, 31):
        toy.round()
        losses[version], scored[version] = chance.random() + version * (seed % 3 - 1) / 30, {}
        if chance.random() < 0.3:
            present = chance.sample(sites, chance.randint(1, len(sites)))
        coming += [(version + chance.choice((0, 0, 0, 1, 3)), version, site) for site in present]
        chance.shuffle(coming)
        for due, number, site in coming:
            if due != version or number not in toy.model().versions:
                continue
            scored[number][site] = losses[number]
            best = programme.score(number, **scored[number]).best
            assert losses[best] == min(losses[each] for each in scored if len(scored[each]) >= len(scored[best]))
        if change := admin.set_policy(toy.view(), "m", {"keep_versions": chance.randint(2, 5)}, 0):
            assert toy.commit(change)
        if collecting := programme.collecting():
            assert toy.commit(collecting)


def score_every_fifth(programme, loss):
    """All six sites score version 1, and three of them every fifth version."""
    for version in range(1, 30):
        programme.toy.round()
        if version == 1 or version % 5 == 0:
            programme.score(version, **dict.fromkeys("uvwxyz" if version == 1 else "xyz", loss(version)))
        yield programme.settle()


def test_one_old_version_does_not_set_the_bar_for_a_programme_that_is_seldom_scored():
    programme = Programme(sites="uvwxyz", keep_versions=8)
    bests = [model.best for model in score_every_fifth(programme, lambda version: -version)]
    assert bests[9:] == [version - version % 5 for version in range(10, 30)]


def test_a_plateau_ends_a_programme_that_is_seldom_scored():
    programme = Programme(sites="uvwxyz", keep_versions=8, plateau=3)
    models = score_every_fifth(programme, lambda version: abs(version - 10))
    assert next(((model.best, model.version) for model in models if model.has_ended), None) == (10, 27)


def test_a_bar_that_keeps_moving_does_not_put_off_the_end_for_ever():
    """All six sites prefer version 1 to every later one. Only two have scored version 2, which they like more."""
    programme = Programme(sites="uvwxyz", plateau=12)
    bests = set()
    for version in range(1, 61):
        programme.toy.round()
        sites = "uvwxyz" if version == 1 or version % 12 > 5 else "xy"
        if (model := programme.score(version, **dict.fromkeys(sites, {1: 2, 2: 1}.get(version, 3)))).has_ended:
            break
        bests.add(model.best)
    assert bests == {1, 2} and model.has_ended


@pytest.mark.parametrize("unpins", [False, True])
@pytest.mark.parametrize("do_agree", [True, False])
@pytest.mark.parametrize("seed", range(15))
def test_only_a_score_changes_the_best_however_long_versions_are_kept(seed, do_agree, unpins):
    """Sites that disagree make comparisons go in circles. Their scores come before the version is old."""
    chance, sites = random.Random(seed), "stuvwxyz"[seed % 5 :]
    brief, lasting = both = Programme(sites=sites), Programme(sites=sites, keep_versions=50)
    scored, coming, present, best = {}, [], sites, None
    for version in range(1, 31):
        for programme in both:
            programme.toy.round()
        if change := admin.set_policy(brief.toy.view(), "m", {"keep_versions": chance.randint(2, 5)}, 0):
            assert brief.toy.commit(change)
        if chance.random() < 0.1:
            brief.toy.put(f"pin/m/{version}", 1)
        if unpins:
            number = chance.choice(sorted(brief.toy.model().versions))
            assert brief.toy.commit(
                admin.set_pin(brief.toy.view(), "m", number, number not in brief.toy.model().pins, 0)
            )
            if collecting := brief.collecting():  # It may come before the ranker.
                assert brief.toy.commit(collecting)
        assert brief.settle().best == brief.settle().best == best  # The first may delete some.
        if chance.random() < 0.5:
            present = chance.sample(sites, chance.randint(1, len(sites)))
        if version % (1 + seed % 3) == 0:
            loss, delays = chance.random(), (0, 0, 1, 3 * do_agree)
            for site in present:
                coming.append((version + chance.choice(delays), version, site, loss if do_agree else chance.random()))
        chance.shuffle(coming)
        for due, number, site, loss in coming:
            if due == version and number in brief.toy.model().versions:
                scored.setdefault(number, {})[site] = loss
                best = lasting.score(number, **scored[number]).best
                assert brief.score(number, **scored[number]).best == best
    assert scored.keys() - brief.toy.model().versions.keys()


def test_a_version_stays_while_only_it_links_the_best_to_an_older_one():
    """Each version is better at every site, but sites with harder records take the place of the first ones."""
    fleet = "klmnopqrstuvwxyz"
    programme = Programme(sites=fleet)
    for version in range(1, 13):
        programme.toy.round()
        sites = fleet[:5] if version == 1 else fleet[version : version + 4]
        assert programme.score(version, **{site: ord(site) - version / 10 for site in sites}).best == version


def test_the_scores_of_erased_sites_leave_no_bar_that_nothing_reaches():
    programme = Programme(sites="uvwxyz")
    for version in range(1, 13):
        programme.toy.round()
        model = programme.score(version, **dict.fromkeys("uvwxyz", version))
    programme.sheets = {version: sheet(version, x=version, y=version) for version in model.versions if version}
    assert programme.settle().best == 1


@pytest.mark.xfail(strict=True, reason="any version may be the best after a correction, and not all can be kept")
def test_a_corrected_score_gives_the_lead_to_a_version_that_has_expired():
    programme = Programme()
    programme.go(2, 1, 3, 3, 3)
    assert programme.score(2, x=9, y=10, z=19).best == 1


def test_a_version_whose_scores_are_still_coming_costs_no_other_its_place():
    programme = Programme()
    programme.go(1, 2)
    programme.toy.round()
    programme.go(2)
    programme.toy.round()
    assert programme.score(3, x=0, y=1).best == 3
    assert programme.score(3, x=0, y=1, z=99).best == 1


def test_a_fleet_that_dwindles_while_the_model_improves_keeps_few_versions():
    sites = [*"xyz", *(f"site{number}" for number in range(125))]
    programme = Programme(sites=sites)
    for version, count in enumerate(range(72, 31, -1), 1):
        programme.toy.round()
        model = programme.score(version, **dict.fromkeys(sites[:count], -version))
    assert model.best == version and len(model.versions) <= 1 + 2 + 10


def test_a_rollback_or_a_discard_does_not_count_toward_the_plateau():
    programme = Programme(plateau=2)
    programme.go(1, 5)
    for number, restored in ((3, 1), (4, 3)):
        assert programme.toy.commit(admin.rollback(programme.toy.view(), "m", number, restored, True, 0))
        programme.toy.finish()
        assert not programme.score(number, x=1, y=2, z=11).has_ended
    assert not programme.go(5).has_ended  # Nor does version 2, which the rollback has undone.
    assert programme.go(5).has_ended


def ask(programme, *versions):
    assert programme.toy.commit(asking.request(programme.toy.view(), "m", versions, None, 0))


@pytest.mark.parametrize("leader", [0, 1, 3])
def test_the_best_version_outlasts_the_brief_lead_of_one_that_is_kept_anyway(leader):
    programme = Programme()
    for number, loss in enumerate((3, 1, 2, 2, 2, 2), 1):
        programme.go(loss)
        if number == leader:
            programme.toy.put(f"pin/m/{leader}", 1)
    assert programme.score(leader, x=0, y=1).best == leader
    assert programme.score(leader, x=0, y=1, z=99).best == 2


def test_no_version_expires_while_it_is_scored_again():
    programme = Programme()
    programme.go(2, 1, 3)
    ask(programme, 1, 2, 3)
    programme.score(3, x=8, y=9, z=18)
    assert programme.score(2, x=6, y=7, z=16).best == 1
    programme.go(9)
    assert programme.score(1, x=7, y=8, z=17).best == 2
    assert sorted(programme.go(9).versions) == [0, 2, 4, 5]


@pytest.mark.parametrize("is_asked", [False, True])
def test_the_first_site_to_score_old_versions_ends_no_programme(is_asked):
    programme = Programme(plateau=3, keep_versions=8)
    for _ in range(6):
        programme.toy.round()
    if is_asked:
        ask(programme, 0, 1, 2, 3)
    assert not any(programme.score(version, x=version).has_ended for version in (3, 2, 1, 0))
    ends = [programme.score(version, x=version, y=1, z=1).has_ended for version in (3, 2, 1, 0)]
    assert ends == [False, False, False, True]


def test_a_new_version_is_not_counted_against_scores_of_the_best_that_are_being_replaced():
    programme = Programme(plateau=1, keep_versions=8)
    programme.go(4, 3, 2)
    ask(programme, 1, 2, 3)
    assert not programme.go(6).has_ended
    assert programme.go(6).has_ended  # No answer has come in two rounds.


def test_scores_that_are_being_replaced_end_no_programme():
    programme = Programme(plateau=2, keep_versions=8)
    programme.go(4, 3, 2, 1)
    ask(programme, 1, 2, 3, 4)
    for version in (4, 3, 2, 1):
        model = programme.score(version, x=10 - version, y=11 - version, z=20 - version)
    assert (model.best, model.has_ended) == (4, False)


@pytest.mark.parametrize("step", [-0.01, 0.01])
def test_under_a_sample_only_the_same_sites_scores_end_a_programme(step):
    programme = Programme(sites="wxyz", plateau=2, keep_versions=1)
    for version, sites in zip(range(12), itertools.cycle(["wx", "yz", "xz"]), strict=False):
        model = programme.score(version, **{site: "wxyz".index(site) + step * version for site in sites})
        if model.has_ended:
            break
        programme.toy.round()
    assert model.has_ended == (step > 0)


def test_means_that_differ_only_by_rounding_are_a_tie():
    programme = Programme(best="loss:max")
    programme.score(0, x=0.3, y=0.0)
    programme.toy.round()
    assert programme.score(1, x=0.1, y=0.2).best == 0


def test_a_site_is_compared_only_with_its_later_scores():
    sheets = [sheet(1, x=3, y=3), sheet(2, x=2, y=2), sheet(3, x=1)]
    found = report(Toy().model(), sheets, None, 2, None)
    assert [(row.site, row.change) for row in found.sites] == [("x", -1), ("y", None)]
    assert not (found.worse or any(each.worse for each in found.versions))


def test_a_score_in_flight_does_not_outlive_its_sites_erasure():
    toy = Toy()
    lines = [Line(toy.model().sites[site].number, 0, 1, (value,)) for site, value in (("x", 7.25), ("y", 1.5))]

    def filed():
        subject = Subject(0, "manifest", True, ("loss",))
        return filing.file(toy.view(), "m", toy.view().generation(toy.model()), subject, lines)

    racing = filed()
    assert toy.commit(erasure.begin(toy.view(), "m", "x", 0)) and not toy.commit(racing)
    assert toy.commit(filed())
    stored = b"".join(toy.view().rows.values())
    assert b"1.5" in stored and b"7.25" not in stored


def test_a_books_rows_are_counted_without_a_walk_and_through_a_restore():
    def turn():
        view = toy.view()
        view.rows = view.volumes = None
        return filing.turn(view, view.models["m"])

    toy = Toy()
    before = turn()
    toy.put("volume/m/scores/0", Volume(1, "hash", 1, 100, "a", "b"))
    toy.put("row/m/scores/c", 1)
    assert turn() == before + 101
    restore_in_place(toy, backup.snapshot(toy.view(), 0))  # The snapshot lacks that volume.
    assert turn() > before + 101


@pytest.mark.xfail(strict=True, reason="the same scores fit a model that got worse, if the sites were alike")
def test_the_draw_does_not_choose_the_best_version():
    programme = Programme()
    programme.score(0, x=1.0)  # It would give version 1 a loss of 0.9, and y would give version 0 one of 5.
    programme.toy.round()
    assert programme.score(1, y=4.9).best == 1


def doubts_of(programme):
    model, sheets = programme.toy.model(), list(programme.sheets.values())
    standing = ranking.standing_by(model, sheets, ranking.Comparisons())
    assert standing.best == model.best
    return ranking.doubts(model.ranked(standing))


def test_an_expired_version_that_a_correction_puts_ahead_is_named():
    programme = Programme()
    programme.go(2, 1, 3, 3, 3)
    assert 1 in ranking.expired_rivals(programme.toy.model()) and doubts_of(programme) == ()
    best = programme.score(2, x=9, y=10, z=19).best
    assert doubts_of(programme) == (f"Version 1 now scores better than version {best}, but it has expired.",)
    programme.score(1, x=0)  # Too few sites for a kept version, too.
    assert doubts_of(programme) == ()


def test_a_best_that_shares_no_site_with_an_older_rival_is_called_doubtful_until_it_does():
    programme = Programme()
    programme.score(0, y=4.9)
    programme.toy.round()
    assert programme.score(1, x=1.0).best == 1
    doubt, _of_too_few_sites = doubts_of(programme)
    assert doubt.startswith("Version 1 shares no site with the older version 0")
    programme.score(0, x=1.5, y=4.9), programme.score(1, x=1.0, y=4.0)
    assert doubts_of(programme) == ()


def test_any_node_ranks_the_scores_that_the_first_in_turn_has_not(monkeypatch):
    toy = Toy(best="loss")
    node = next(node for node in "abc" if placement.rank_of(toy.view(), "ranking/m", node))
    toy.round()

    async def transact(decide, _):
        assert toy.commit(decide(toy.view()))

    async def read_sheets(*_, skips_lost, metric):
        return [sheet(0, x=2), sheet(1, x=1)]

    monkeypatch.setattr(ranker, "read_sheets", read_sheets)
    store = SimpleNamespace(node=node, mirror=SimpleNamespace(view=toy.view(), transact=transact))
    asyncio.run(ranker.Ranker(SimpleNamespace(store=store), "m").step())
    assert toy.model().best == 1


def test_of_two_unordered_scores_that_were_checked_together_only_one_lands():
    view = (toy := Toy()).view()

    async def transact(decide, *_, **__):
        assert (transaction := decide(toy.view())) is None or toy.commit(transaction)

    async def send(*scores):
        desk, subject = Desk(SimpleNamespace(view=view, transact=transact)), Subject(0, "manifest", True, ("f1",))
        lines = (Line(site, 0, 1, (value,), 1) for site, value in scores)
        filings = (desk.file(view.model("m"), subject, line, "x", view.revision) for line in lines)
        return await asyncio.gather(*filings)

    assert asyncio.run(send((1, 0.8))) == [True]
    assert asyncio.run(send((1, 0.2), (2, 0.2), (3, 0.2))) == [False, True, True]
    assert len(toy.view().rows) == len(view.rows) + 2  # The others still share a row.
    assert asyncio.run(send((4, 0.8), (4, 0.2))) == [True, False]


def test_only_one_of_them_lands_though_the_second_node_has_not_seen_the_first():
    view = (toy := Toy()).view()

    async def transact(decide, *_, **__):
        assert any((transaction := decide(each)) is None or toy.commit(transaction) for each in (view, toy.view()))

    for measured_at, value in ((1, 0.2), (600, 0.8)):
        desk, subject = Desk(SimpleNamespace(view=view, transact=transact)), Subject(0, "manifest", True, ("f1",))
        asyncio.run(desk.file(view.model("m"), subject, Line(1, measured_at, 1, (value,), 1), "x", view.revision))
    assert len(toy.view().rows) == len(view.rows) + 1


async def test_scores_of_many_small_models_wait_only_for_a_turn_to_be_written(monkeypatch):
    view, writing, most = Toy().view(), [], []

    async def transact(*_):
        writing.append(None)
        most.append(len(writing))
        await asyncio.sleep(0.001)
        writing.pop()

    async def send(version):
        for site in range(3):
            subject, line = Subject(version, "manifest", True, ("f1",)), Line(site, 0, 1, (0.5,), 1)
            assert await desk.file(view.model("m"), subject, line, "x", view.revision)

    monkeypatch.setattr("exactmerge.server.gateway.scores.desk.GATHER_S", 3600)
    desk = Desk(SimpleNamespace(view=view, transact=transact))
    await asyncio.wait_for(asyncio.gather(*map(send, range(25))), 30)
    assert (len(most), max(most)) == (75, MOST_WRITES)


def test_sites_do_not_race_each_other_and_a_deletion_takes_their_marks():
    view = (toy := Toy()).view()
    generation, subject = view.generation(view.model("m")), Subject(0, "manifest", True, ("f1",))
    for site in (1, 2, 3):
        assert toy.commit(filing.file(view, "m", generation, subject, [Line(site, 0, 1, (0.5,), 1)]))
    assert toy.commit(admin.delete_model(toy.view(), "m", generation.model_id, 0))
    assert not [key for key in toy.view().raw if "/m/" in key]


def test_callers_share_a_ranking_and_none_is_given_while_the_scores_cannot_be_read(monkeypatch):
    (toy := Toy(best="loss")).round()
    assert toy.commit(ranking.rank(toy.view(), "m", 1, [sheet(0, x=1), sheet(1, x=2)], 0))
    view, answers = toy.view(), [Unavailable("no holder is up"), [sheet(0, x=2), sheet(1, x=1)]]

    async def read_sheets(*_):
        if isinstance(answer := answers.pop(0), Exception):
            raise answer
        return answer

    async def read_alone(model, work):
        return work(model)

    async def transact(decide, _):
        assert toy.commit(decide(view))

    async def ask():
        model, store = view.model("m"), SimpleNamespace(mirror=SimpleNamespace(view=view, transact=transact))
        asked = standings.Standings(SimpleNamespace(store=store, reporter=SimpleNamespace(read_alone=read_alone)))
        for expected in ((None, True), (1, False), (1, False)):
            for found in await asyncio.gather(*(asked.if_readable(model) for _ in range(9))):
                told = status.model_status(view, model.ranked(found), None, 0)
                assert (told.best, told.unranked) == expected

    monkeypatch.setattr(ColumnCache, "sheets", read_sheets)
    asyncio.run(ask())
    assert toy.model().best == 1  # So it cannot expire.


def test_no_number_of_scores_makes_a_node_rest_for_longer_than_a_status_waits(monkeypatch):
    (toy := Toy(best="loss")).round()
    sheets = [sheet(0, x=2), sheet(1, x=1)]
    assert toy.commit(ranking.rank(toy.view(), "m", 1, sheets, 0))
    mirror, reads = SimpleNamespace(view=toy.view()), []

    async def read_sheets(_, model, versions, metric):
        reads.append(metric)
        return sheets

    async def read_alone(model, work):
        return work(model)

    async def ask():
        store, reporter = SimpleNamespace(mirror=mirror), SimpleNamespace(read_alone=read_alone)
        asked = standings.Standings(SimpleNamespace(store=store, reporter=reporter))
        return [(await asked.if_readable(toy.model())).best for _ in range(2)]

    monkeypatch.setattr(ColumnCache, "sheets", read_sheets)
    monkeypatch.setattr(standings, "REST", 1e9)
    monkeypatch.setattr(filing, "turn", lambda *_: object())  # A new score at each look.
    assert (asyncio.run(ask()), len(reads)) == ([1, 1], 2)


def test_no_models_status_waits_for_that_of_another(monkeypatch):
    waiting, all_wait = [], asyncio.Event()

    async def prepare_status(_, name):
        waiting.append(name)
        if len(waiting) == 3:
            all_wait.set()
        await asyncio.wait_for(all_wait.wait(), 30)
        if name == "deleted":
            raise Refused("there is no such model", "not_found")
        return lambda _: name

    async def read(work):
        return work(None)

    monkeypatch.setattr(cluster, "prepare_status", prepare_status)
    services = SimpleNamespace(reporter=SimpleNamespace(read=read), view=SimpleNamespace(models=["z", "deleted", "a"]))
    assert asyncio.run(cluster.status_of_models(services)) == ["a", "z"]


def test_a_best_that_few_of_the_sites_have_scored_is_called_doubtful():
    programme = Programme()
    programme.toy.round()
    programme.score(0, x=2.0), programme.score(1, x=1.0)
    (doubt,) = doubts_of(programme)
    assert doubt.startswith("Only 1 of 3 sites scored version 1")
    programme.score(0, x=2.0, y=2.0), programme.score(1, x=1.0, y=1.0)
    assert doubts_of(programme) == ()
