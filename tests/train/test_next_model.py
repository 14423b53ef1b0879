"""What `exactmerge train` does when a new model takes its site over."""

import itertools

import pytest

from exactmerge import Refused, Site
from exactmerge.train.command import shifts
from exactmerge.train.command.options import Options
from exactmerge.train.evaluator import Evaluator
from tests.train.common.command import after_each_push, command
from tests.train.common.scoring import evaluate, held_out
from tests.train.common.spending import PRIVATE, charged
from tests.train.federation import Federation

__all__ = ["command", "evaluate", "held_out"]


@pytest.fixture
def successor(federation, cluster, tmp_path, tiny_model, monkeypatch):
    """Of another architecture. It takes over after the site's first push."""
    new = Federation(cluster, tmp_path / f"next-{tmp_path.name}", tiny_model("gpt2"), close_at=1)
    after_each_push(monkeypatch, lambda: new.admin.take_over_sites(new.model, federation.model))
    return new


@pytest.mark.usefixtures("always_short_of_time")
def test_train_goes_on_with_the_new_base(successor, command):
    code, lines, _ = command("--until", 2, "--steps", 2)
    assert (code, [line["round"] for line in lines if line["accepted"]]) == (0, [1, 1, 2])
    assert successor.admin.sites(successor.model)[0].receipt.round == 2


def test_the_rounds_are_counted_over_both_models(successor, command):
    code, lines, _ = command("--rounds", 2, "--steps", 1, "--no-overlap")
    assert (code, [line["round"] for line in lines]) == (0, [1, 1])


def test_one_budget_pays_for_the_rounds_of_both_models(federation, successor, command, tmp_path):
    code, lines, _ = command(*PRIVATE)
    assert (code, [(line["round"], line["private_rounds"]) for line in lines]) == (0, [(1, 1), (1, 2), (2, 3)])
    assert charged(tmp_path / "site") == 3 and lines[-1]["epsilon"] <= 3


def test_a_new_folder_cannot_start_afresh_at_the_new_model(successor, command):
    command(*PRIVATE, "--rounds", 1)
    for options, cause in ((PRIVATE, "has pushed before"), (["--rounds", 1], "trained privately")):
        code, _, said = command(*options, folder="elsewhere")
        assert code == 3 and cause in said
    assert successor.admin.sites(successor.model)[0].receipt is None


def test_a_private_site_sends_the_new_model_no_score_without_noise(federation, successor, command, tmp_path):
    command(*PRIVATE, "--rounds", 1)
    site = Site(federation.url, federation.token("site"), tmp_path / "elsewhere")
    with pytest.raises(Refused, match="trains privately"):
        site.report(site.latest().version, {"loss": 1.0}, 5)
    assert not successor.admin.scores(successor.model)


def test_a_site_that_waits_for_its_hours_follows_too(federation, successor, command, monkeypatch):
    def is_on(_):
        if next(looks):  # The first comes before the site has heard from any model.
            successor.admin.take_over_sites(successor.model, federation.model)
        return False

    successor.admin.set_policy(successor.model, ended=True)
    looks = itertools.count()
    monkeypatch.setattr(shifts, "is_on", is_on)
    monkeypatch.setattr(Options, "is_over", lambda _, latest: latest.ended)
    code, _, said = command("--hours", "20:00-06:00")
    assert code == 0, said


def test_evaluate_follows_too(federation, successor, evaluate, monkeypatch):
    def take_over_and_wait(*arguments):
        successor.admin.take_over_sites(successor.model, federation.model)
        wait(*arguments)

    successor.admin.set_policy(successor.model, ended=True)
    wait = Evaluator._wait
    monkeypatch.setattr(Evaluator, "_wait", take_over_and_wait)
    assert evaluate("--follow") == [0, 0]
    assert [score.site for score in successor.admin.scores(successor.model)] == ["site"]
