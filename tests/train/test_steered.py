"""How `train` and a Learner take a pause, a decaying rate and the round's number, and what they say of their pace."""

import time
from functools import partial

import pytest

from exactmerge import Site
from exactmerge.formats.documents import encode
from exactmerge.formats.proof import Verdict
from exactmerge.formats.review import PRIVATE_ROUNDS
from exactmerge.formats.upload import Cover
from exactmerge.rounds.recipe import Settings
from exactmerge.train import Learner, Round
from exactmerge.train.command import steps
from exactmerge.train.private import payments, privacy
from exactmerge.train.schedule import Schedule
from tests.train.common.command import command, optimizer_steps
from tests.train.common.spending import PRIVATE, after_first_steps
from tests.train.federation import train

__all__ = ["command", "optimizer_steps"]
pytestmark = pytest.mark.usefixtures("always_short_of_time")


def pause_during_the_first_steps(federation, monkeypatch, trainer):
    """The site is resumed once it waits. Returns the rounds in which it has waited."""
    waits, sit_out = [], Schedule._sit_out

    def resume(schedule, latest):
        waits.append(latest.version + 1)
        federation.admin.resume_site(federation.model, "site")
        sit_out(schedule, latest)

    federation.admin.set_policy(federation.model, close_at=1)
    after_first_steps(monkeypatch, trainer, partial(federation.admin.pause_site, federation.model, "site"))
    monkeypatch.setattr(Schedule, "_sit_out", resume)
    return waits


@pytest.mark.parametrize("options", [[], ["--no-overlap"]])
def test_a_site_that_is_resumed_joins_the_round_that_refused_it(federation, command, monkeypatch, options):
    waits = pause_during_the_first_steps(federation, monkeypatch, steps)
    code, lines, said = command("--until", 2, "--steps", 2, *options)
    assert (code, waits, "paused this site" in said) == (0, [1], True)
    assert [(line["round"], line["accepted"]) for line in lines] == [(1, False), (1, True), (2, True)]
    assert lines[1]["examples"] == lines[0]["examples"]


def test_a_private_site_pays_nothing_for_steps_from_before_a_withdrawal(federation, command, monkeypatch, tmp_path):
    federation.admin.set_policy(federation.model, close_at=1)
    after_first_steps(
        monkeypatch, privacy, Site(federation.url, federation.token("site"), tmp_path / "office").withdraw
    )
    code, lines, _ = command(*PRIVATE, "--rounds", 1)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, False), (1, True)])
    assert federation.admin.round_report(federation.model, 1).sites[0].metrics[PRIVATE_ROUNDS] == 1


@pytest.mark.parametrize("is_private", [False, True])
def test_a_site_without_proof_tries_the_round_of_its_withdrawal_once_and_pays_nothing(
    federation, command, monkeypatch, tmp_path, is_private
):
    federation.admin.set_policy(federation.model, allow_unverified=True)
    (office := Site(federation.url, federation.token("site"), tmp_path / "office")).withdraw()
    monkeypatch.setattr(Round, "_verdict", lambda _: Verdict("unverified", "of a reason"))
    monkeypatch.setattr(Cover, "with_verdict", lambda cover, *_: cover)
    code, lines, said = command(*(PRIVATE if is_private else []), "--steps", 2, "--until", 1)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (3, [(1, False)]), said
    assert payments.standing(office).charge is None


def test_a_paused_private_site_pays_nothing(federation, command, monkeypatch):
    waits = pause_during_the_first_steps(federation, monkeypatch, privacy)
    code, lines, _ = command(*PRIVATE, "--rounds", 1)
    assert (code, waits, [(line["round"], line["accepted"]) for line in lines]) == (0, [1], [(1, False), (1, True)])


@pytest.mark.parametrize("options", [[], PRIVATE])
def test_the_rate_decays_by_the_rounds_number(federation, command, optimizer_steps, options):
    recipe = {"learning_rate": 1e-3, "decay_rounds": 3, "decay_to": 0.2}
    federation.admin.set_policy(federation.model, close_at=1, settings=recipe)
    assert command(*options, "--rounds", 4, "--steps", 1)[0] == 0
    assert [rate for rate, *_ in optimizer_steps] == pytest.approx([1e-3, 6e-4, 2e-4, 2e-4])


def test_a_recipe_without_decay_keeps_its_digest():
    assert b"decay_rounds" not in encode(Settings())
    assert Settings(learning_rate=1, decay_rounds=2).in_round(2).learning_rate == pytest.approx(0.1)


def test_the_settings_tell_the_rounds_number_and_still_suit_a_trainer(federation):
    federation.admin.set_policy(federation.model, close_at=1, settings={"learning_rate": 1e-3})
    learner, numbers = federation.learner("site", rank=2), []
    for round in learner.rounds(3, overlap=True):
        numbers.append((round.settings["current_round"], round.settings.get("current_round")))
        assert {**round.settings} == {"learning_rate": 1e-3}
        train(learner, round)
        round.push(5)
    assert numbers == [(1, 1), (2, 2), (3, 3)]


def test_a_slow_link_and_a_slow_gpu_show_apart(federation, command, monkeypatch):
    ahead_s, real = [0.0], time.monotonic

    def taking(seconds, function):
        def slowed(*arguments, **options):
            ahead_s[0] += seconds
            return function(*arguments, **options)

        return slowed

    clock = type("Clock", (), {"monotonic": staticmethod(lambda: real() + ahead_s[0])})
    for module in ("idle", "upload", "deadline"):
        monkeypatch.setattr(f"exactmerge.train.{module}.time", clock)
    monkeypatch.setattr(steps, "train", taking(1000, steps.train))
    monkeypatch.setattr(Site, "push_factors", taking(2000, Site.push_factors))
    monkeypatch.setattr(Learner, "load", taking(3000, Learner.load))
    federation.admin.set_policy(federation.model, close_at=1)
    assert command("--rounds", 2, "--steps", 3, "--no-overlap")[0] == 0
    sent = federation.admin.round_report(federation.model, round=2).sites[0].metrics
    assert (sent["steps"], *(sent[name] // 1000 for name in ("training_s", "last_push_s", "pull_s"))) == (3, 1, 2, 3)


def test_a_private_site_says_nothing_of_its_pace(federation, command):
    federation.admin.set_policy(federation.model, close_at=1)
    assert command(*PRIVATE, "--rounds", 2)[0] == 0
    sent = federation.admin.round_report(federation.model, round=2).sites[0].metrics
    assert sent.keys() == {"epsilon", "private_rounds"}
