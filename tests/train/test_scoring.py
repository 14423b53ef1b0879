"""Learners, `train` and `evaluate` score each version itself, and file that under its number."""

import json
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torch
from opacus import GradSampleModule

from exactmerge.train import metrics, schedule
from exactmerge.train.command import steps
from exactmerge.train.data.records import read_records
from exactmerge.train.evaluator import Evaluator
from exactmerge.train.member import Member
from tests.ops.tools import until
from tests.train.common.command import PRIVATE, after_each_push, command, interrupt  # noqa: F401
from tests.train.common.overlap import push_for
from tests.train.common.scoring import NOTES, filed, true_loss
from tests.train.common.scoring import evaluate as evaluate
from tests.train.common.scoring import held_out as held_out
from tests.train.federation import Federation, take_version, train

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]


@pytest.mark.parametrize("overlap", [False, True])
def test_a_learner_scores_every_version_without_its_own_steps_and_the_last_one_too(federation, overlap):
    def score(model):
        return {"own": metrics.loss(model, learner.tokenizer, NOTES)}, len(NOTES)

    learner, began_ahead = federation.learner("site", rank=4, evaluate=score), []
    for round in learner.rounds(overlap=overlap):
        began_ahead.append(round.is_ahead)
        train(learner, round)
        take_version(round)
        train(learner, round)
        round.push(10)
        if round.receipt:
            federation.admin.set_policy(federation.model, ended=round.number == 3)
            federation.close()
    assert began_ahead[:3] == [False, overlap, overlap]
    assert filed(federation) == {version: {"own": true_loss(federation, version)} for version in range(4)}
    assert {row.examples for row in federation.admin.scores(federation.model)} == {len(NOTES)}


def test_a_learner_files_its_score_only_once_its_upload_is_out_of_the_way(federation, monkeypatch):
    learner, receipts = federation.learner("site", rank=4, evaluate=lambda model: 1.0), []
    file = learner.scorer.file
    monkeypatch.setattr(learner.scorer, "file", lambda score: file(score if receipts else None))
    round = next(learner.rounds())
    round.after_upload = receipts.append
    train(learner, round, count=1)
    assert round.push(10)
    assert filed(federation) == {0: {"score": 1.0}}


def test_a_learner_under_opacus_files_no_score(federation):
    learner = federation.learner("site", rank=4, evaluate=lambda model: 1.0)
    for round in learner.rounds():
        assert round.score == {"score": 1.0}
        wrapped = GradSampleModule(round.model.train())
        train(learner, round, count=1)
        wrapped.to_standard_module()
        assert round.push(10)
        federation.admin.set_policy(federation.model, ended=True)
        federation.close()
    assert filed(federation) == {}


@pytest.mark.parametrize("private", [False, True])
def test_train_scores_up_to_the_end_unless_it_is_private(federation, command, held_out, monkeypatch, private):  # noqa: F811
    def end():
        federation.admin.set_policy(federation.model, ended=True)
        federation.close()

    after_each_push(monkeypatch, end)
    options = ["--held-out", held_out, "--metric", f"{held_out.parent}/own.py:size"]
    code, lines, said = command(*options, *([*PRIVATE[:-1], 2] if private else []))
    assert (code, len(lines)) == (0, 1) and "ended at version 1" in said
    expected = {version: {"loss": true_loss(federation, version), "size": len(NOTES)} for version in (0, 1)}
    assert filed(federation) == ({} if private else expected)


def test_train_files_a_score_before_it_trains(federation, command, held_out, monkeypatch):  # noqa: F811
    train = steps.train

    def after_the_score(*arguments, **options):
        until(lambda: filed(federation), "the score of version 0")
        return train(*arguments, **options)

    monkeypatch.setattr(steps, "train", after_the_score)
    assert command("--held-out", held_out, "--rounds", 1)[0] == 0


def test_train_that_starts_after_the_end_scores_the_last_version(federation, command, held_out):  # noqa: F811
    federation.admin.set_policy(federation.model, ended=True)
    assert command("--held-out", held_out)[:2] == (0, [])
    assert filed(federation) == {0: {"loss": true_loss(federation, 0)}}


@pytest.mark.parametrize("overlap", [[], ["--no-overlap"]])
def test_train_scores_a_held_version_when_asked_and_trains_on(federation, command, held_out, monkeypatch, overlap):  # noqa: F811
    def review():
        until(lambda: admin.model_status(model).accepted, "the upload")
        federation.close()
        admin.request_scores(model, ["held"], ["site"])
        try:
            until(lambda: 1 in filed(federation), "the held version's score")
        finally:
            admin.approve(model)

    def note_the_model(*arguments):
        live = load(*arguments)
        models.append(weakref.ref(live.model))
        return live

    def look_for_the_last_model(*arguments):
        assert not any(each() for each in models)
        return answer(*arguments)

    admin, model, models, load, answer = federation.admin, federation.model, [], Member._load_model, Evaluator._score
    admin.set_policy(model, hold=True)
    monkeypatch.setattr(schedule, "LOOK_AGAIN_S", 0.5)
    monkeypatch.setattr(Evaluator, "_score", look_for_the_last_model)
    monkeypatch.setattr(Member, "_load_model", note_the_model)
    with ThreadPoolExecutor() as pool:
        reviewed = pool.submit(review)
        code, lines, said = command("--held-out", held_out, "--rounds", 2, "--steps", 2, *overlap)
        reviewed.result()
    assert code == 0 and [(line["round"], line["accepted"]) for line in lines] == [(1, True), (2, True)], said
    assert said.count("as the admin asked") == 1 and len(models) == 2
    assert filed(federation)[1] == {"loss": true_loss(federation, 1)}


def test_a_request_that_train_cannot_answer_costs_no_round(federation, command, held_out, monkeypatch):  # noqa: F811
    def full(*_):
        raise torch.OutOfMemoryError("no room")

    federation.admin.request_scores(federation.model, 0)
    monkeypatch.setattr(metrics, "score", full)
    code, lines, said = command("--held-out", held_out, "--rounds", 1, "--steps", 1)
    assert (code, len(lines), said.count("version 0 gets no score: no room")) == (0, 1, 1)


@pytest.mark.parametrize("has_answers", [True, False])
def test_train_adds_the_policys_metric_if_it_fits_the_records(federation, command, held_out, has_answers):  # noqa: F811
    federation.admin.set_policy(federation.model, best="exact_match")
    if has_answers:
        (held_out := held_out.with_suffix(".jsonl")).write_text('{"prompt": "Which ward?", "completion": "Seven"}')
    code, lines, said = command("--held-out", held_out, "--rounds", 1, "--steps", 1)
    assert (code, len(lines)) == (0, 1) and ("cannot measure" in said) != has_answers
    assert filed(federation)[0].keys() == ({"loss", "exact_match"} if has_answers else {"loss"})


def test_evaluate_follows_the_versions_and_the_requests_until_the_end(federation, evaluate, monkeypatch):
    admin, model, learner = federation.admin, federation.model, federation.learner("trainer", rank=4)
    push_for(learner)
    federation.close()

    def hold():
        admin.set_policy(model, hold=True)
        push_for(learner)
        federation.close()
        admin.request_scores(model, ["held", 0], ["site"])

    def end():
        push_for(learner)
        admin.set_policy(model, hold=False, ended=True)
        federation.close()

    acts, wait = [hold, lambda: admin.approve(model), end], Evaluator._wait
    monkeypatch.setattr(Evaluator, "_wait", lambda *arguments: (acts.pop(0)(), wait(*arguments)))
    assert evaluate("--follow") == [1, 2, 0, 3]
    assert filed(federation) == {version: {"loss": true_loss(federation, version)} for version in range(4)}
    assert evaluate("--follow") == []
    admin.request_scores(model, 0)
    assert evaluate("--follow") == [0]


def test_evaluate_follows_versions_that_come_faster_than_it_scores(federation, evaluate, monkeypatch):
    learner = federation.learner("trainer", rank=4)

    def rounds(*_):
        for _ in range(3):
            push_for(learner)
            federation.close()
        federation.admin.set_policy(federation.model, ended=True)

    monkeypatch.setattr(Evaluator, "_wait", rounds)
    assert evaluate("--follow") == [0, 3, 2, 1]
    assert evaluate("--follow") == []


def test_evaluate_sends_a_private_sites_score_only_of_public_records(federation, evaluate, tmp_path):
    federation.admin.set_policy(federation.model, settings={"epsilon": 3})
    assert "--public-records" in evaluate(code=3)
    assert "no metric 'bleu'" in evaluate("--metric", "bleu", code=3)
    assert not (tmp_path / "site/scoring").exists()
    assert evaluate("--no-send") == [0] and filed(federation) == {}
    assert evaluate("--public-records", "--metric", f"{tmp_path}/own.py:size") == [0]
    assert filed(federation) == {0: {"size": len(NOTES)}}


def test_a_held_version_whose_score_was_refused_is_scored_once_it_is_published(federation, evaluate, monkeypatch):
    admin, model, score = federation.admin, federation.model, metrics.score
    push_for(federation.learner("trainer", rank=4))
    admin.set_policy(model, hold=True, ended=True)
    federation.close()
    acts = [lambda: admin.request_scores(model, "held", ["site"]), lambda: admin.approve(model)]
    monkeypatch.setattr(metrics, "score", lambda *arguments: (admin.cancel_requests(model), score(*arguments))[1])
    monkeypatch.setattr(Evaluator, "_wait", lambda *_: acts.pop(0)())
    assert evaluate("--follow") == [0, 1]


def test_evaluate_sends_nothing_beside_a_private_train_that_has_yet_to_pay(
    federation,
    command,  # noqa: F811
    evaluate,
    monkeypatch,
    tmp_path,
):
    with monkeypatch.context() as patched:
        patched.setattr("exactmerge.train.command.job.run_job", lambda *_: interrupt())
        assert command(*PRIVATE, "--budget", tmp_path / "elsewhere.json")[0] == 130
    assert "trains privately" in evaluate(code=3) and filed(federation) == {}
    assert command("--rounds", 1, "--steps", 1)[0] == 0
    assert evaluate() == [0]


@pytest.mark.parametrize("options", [{"targets": ["q_proj"]}, {"fresh": True}])
def test_scores_stay_true_through_a_second_merge_and_a_rollback(cluster, tmp_path, tiny_model, options):
    federation = Federation(cluster, tmp_path, tiny_model(), extras=["norm"])
    admin, model, other = federation.admin, federation.model, federation.learner("other", rank=16)
    learner = federation.learner(
        "site", rank=2, held_out=lambda it: metrics.loss(it, learner.tokenizer, NOTES), **options
    )
    for round in learner.rounds(overlap=True):
        train(learner, round)
        take_version(round)
        if round.number == 4 and not round.is_put_off:
            admin.rollback(model, 1)
        train(learner, round)
        round.push(10)
        if round.receipt:
            push_for(other)
            admin.set_policy(model, hold=round.number == 2, ended=round.number == 5)
            if federation.close().held:
                admin.exclude(model, ["site"])
                admin.approve(model)
    assert filed(federation) == {version: {"loss": true_loss(federation, version)} for version in range(6)}


def test_the_time_for_a_score_is_not_taken_for_that_of_a_step(federation, monkeypatch):
    def slowly(_):
        clock.monotonic = lambda: time.monotonic() + 2000
        return 1.0

    monkeypatch.setattr("exactmerge.train.round.time", clock := SimpleNamespace(monotonic=time.monotonic))
    federation.admin.set_policy(federation.model, round_every_s=3600)
    for round in federation.learner("site", rank=4, evaluate=slowly).rounds(1):
        assert 0 < round.seconds_left < 1600 and not round.time_is_up()


def test_a_learners_held_out_file_follows_the_admins_settings_as_evaluate_does(federation, tmp_path):
    path = tmp_path / "chats.jsonl"
    path.write_text("".join(json.dumps({"prompt": note, "completion": NOTES[0][:40]}) + "\n" for note in NOTES))
    turns = (learner := federation.learner("site", rank=2, held_out=path)).rounds()
    for settings in ({"completions_only": True, "length": 512}, {"completions_only": False, "length": 4}):
        federation.admin.change_settings(federation.model, settings)
        round = next(turns)
        expected = metrics.loss(round.model, learner.tokenizer, read_records(path), **settings)
        assert round.score["loss"] == pytest.approx(expected, rel=1e-5)
        train(learner, round, count=1)
        round.push(1)
        federation.close()


def test_settings_under_which_the_file_has_no_loss_do_not_stop_a_learner(federation, tmp_path, caplog):
    path = tmp_path / "chats.jsonl"
    path.write_text(json.dumps({"messages": [{"role": "user", "content": NOTES[0]}]}) + "\n")
    federation.admin.change_settings(federation.model, {"completions_only": True})
    learner = federation.learner("site", rank=2, held_out=path)
    train(learner, round := next(learner.rounds()), count=1)
    assert round.push(1) and not round.score and not filed(federation)
    assert "no record has an answer" in caplog.text
