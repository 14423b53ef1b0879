import msgspec
import pytest

from exactmerge import Refused
from exactmerge.formats.presence import Doing
from exactmerge.rounds import admin, participation, rules, settings
from exactmerge.rounds.reports import fleet
from exactmerge.rounds.reports.sightings import Sightings
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import Enrolment
from tests.rounds.toy import Toy

X = ("m1", "x")


def test_an_excluded_upload_does_not_count_and_nor_does_a_round_before_the_enrolment():
    toy = Toy()
    assert toy.commit(toy.accepting("y", "first")) and toy.commit(toy.accepting("z", "second"))
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["z"], 0))
    toy.round(), toy.round()
    assert toy.commit(admin.add_sites(toy.view(), "m", {f"new{n}": Enrolment("hash") for n in range(9)}, 0))
    toy.round()
    rows = books.loose(toy.view(), books.Title("m", participation.BOOK))
    parts = [msgspec.json.decode(row, type=participation.Part) for _, row in rows]
    found = [(site.counted, site.recent_rounds) for site in fleet.site_statuses(toy.model(), parts, {}, 0)]
    assert found == [(0, 1)] * 9 + [(3, 3), (1, 3), (0, 3)]


def test_a_sites_last_word_wins_whichever_node_or_request_is_late():
    here, there = Sightings(), Sightings()
    there.see(X, Doing("stopped", "failed", "run", 2), 9000, 70)
    here.see(X, Doing("training", None, "run", 1), 11, 80)
    here.hear(there.news(None, 9002), 12, 13)
    assert (here.known[X].at, here.known[X].doing.state) == (11, "stopped")
    here.see(X, Doing("starting", None, "next", 1), 14, 60)
    for now in range(15, 100, 2):  # Its copies go to and fro.
        here.hear(there.news(None, now + 8990.5), now, now + 1)
        there.hear(here.news(None, now + 1.5), now + 8991, now + 8992)
    assert (here.known[X].at, there.known[X].doing.state, there.known[X].trouble) == (14, "starting", "failed")
    assert here.news(50, 100).sightings == []


@pytest.mark.parametrize(
    ("said", "now", "state"), [("blocked", 9, "blocked"), ("blocked", 400, "active"), ("stopped", 9, "active")]
)
def test_another_command_of_the_site_hides_no_training_that_still_runs(said, now, state):
    seen = Sightings()
    seen.see(X, Doing(said, None, "run", 1), 5, 5)
    seen.see(X, Doing(), now, now)
    assert seen.known[X].doing.state == state


@pytest.mark.parametrize(("said", "later"), [("training", "silent"), ("off_hours", "silent"), ("stopped", "stopped")])
def test_a_site_that_goes_without_a_word_is_silent(said, later):
    model, seen = Toy().model(), Sightings()
    seen.see(X, Doing(said), 5, 1005)
    for steady_now, state in ((200, said), (400, later)):
        x, y, _ = fleet.site_statuses(model, [], seen.known, steady_now)
        assert (x.state, x.last_seen, y.state, y.last_seen) == (state, 1005, "unseen", None)


def test_a_paused_round_takes_uploads_is_never_due_and_gets_its_time_again():
    toy = Toy(close_at=1, round_every_s=60)
    assert toy.commit(toy.accepting("x", "first"))
    closing = toy.closing()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"paused": True}, 10))
    assert not toy.commit(closing)
    assert toy.commit(toy.accepting("y", "second"))
    assert (rules.is_due(toy.model(), 1000), toy.model().deadline) == (False, None)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"paused": False}, 1000))
    assert (rules.is_due(toy.model(), 0), toy.model().deadline) == (True, 1060)


def test_a_sites_own_setting_replaces_the_models_in_either_spelling():
    toy = Toy(settings={"batch-size": 8, "steps": 3})
    assert toy.commit(admin.set_site_settings(toy.view(), "m", "x", {"batch_size": 2}, 0))
    assert settings.of(toy.model(), "x") == {"steps": 3, "batch_size": 2}
    assert settings.of(toy.model(), "y") == {"batch-size": 8, "steps": 3}


@pytest.mark.parametrize("order", [1, -1])
def test_no_race_gives_a_site_more_settings_than_its_client_takes(order):
    toy = Toy()
    first, second = [
        lambda: admin.set_site_settings(toy.view(), "m", "x", {f"own{n}": 1 for n in range(17)}, 0),
        lambda: admin.set_policy(toy.view(), "m", {"settings": {f"all{n}": 1 for n in range(16)}}, 0),
    ][::order]
    late = second()
    assert toy.commit(first())
    assert not toy.commit(late)
    with pytest.raises(Refused, match="33 settings"):
        second()


def test_a_sites_last_trouble_is_not_chosen_by_the_time_of_day():
    fast, right = Sightings(), Sightings()
    fast.see(X, Doing("blocked", "diverged", "run", 1), 501, 86400)
    right.see(X, Doing("blocked", "out_of_memory", "run", 2), 2, 2)
    fast.see(X, Doing("training", None, "run", 3), 503, 86403)
    news = fast.news(None, 504)
    fast.hear(right.news(None, 4), 504, 504)
    right.hear(news, 4, 4)
    assert fast.known[X].trouble == right.known[X].trouble == "out_of_memory"
