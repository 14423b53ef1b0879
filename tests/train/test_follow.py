"""`evaluate --follow` through a takeover, a restore, a cut connection and a missed upload."""

import itertools
import json
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge import Site
from exactmerge.cli.main import run
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http.body import Body
from exactmerge.train import evaluator, metrics
from exactmerge.train.command import recoverable_refusals
from exactmerge.train.evaluator import Evaluator
from tests.client.roles import auditor
from tests.train.common.overlap import push_for
from tests.train.common.scoring import evaluate, filed, held_out
from tests.train.federation import Federation

__all__ = ["evaluate", "held_out"]

pytestmark = pytest.mark.filterwarnings("ignore")


def while_scoring(monkeypatch, *acts):
    """One act in each of the first scores."""
    left, score = list(acts), metrics.score

    def act_and_score(*arguments):
        if left:
            left.pop(0)()
        return score(*arguments)

    monkeypatch.setattr(metrics, "score", act_and_score)


def publish_and_end(federation, versions):
    learner = federation.learner("trainer", rank=4)
    for _ in range(versions):
        push_for(learner)
        federation.close()
    federation.admin.set_policy(federation.model, ended=True)


def put_back(federation, backup):
    admin, model = federation.admin, federation.model
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, backup, [model], accept_exposure=True)
    admin.confirm_sites(model)


def test_every_version_of_the_next_model_is_scored(federation, evaluate, cluster, tiny_model, tmp_path, monkeypatch):
    new = Federation(cluster, tmp_path / f"next-{tmp_path.name}", tiny_model())

    def publish():
        push_for(federation.learner("old-trainer", rank=4))
        federation.close()

    def take_over():
        new.admin.take_over_sites(new.model, federation.model)
        publish_and_end(new, 2)

    while_scoring(monkeypatch, publish, take_over)
    assert evaluate("--follow") == [0, 2, 1, 0]
    assert sorted(filed(new)) == [0, 1, 2]
    assert evaluate("--follow") == []


def test_scores_that_a_restore_lost_are_sent_again(federation, evaluate, tmp_path, monkeypatch):
    def end_and_back_up():
        publish_and_end(federation, 1)
        back_up(auditor(federation.admin), tmp_path / "backup")

    while_scoring(monkeypatch, end_and_back_up)
    assert evaluate("--follow") == [0, 1]
    put_back(federation, tmp_path / "backup")
    assert not filed(federation)
    assert evaluate("--follow") == [1, 0]
    assert sorted(filed(federation)) == [0, 1]
    assert evaluate("--follow") == []


def test_a_refusal_after_a_cut_score_does_not_end_it(federation, evaluate, monkeypatch):
    admin, model, send, cut = federation.admin, federation.model, Body.send, []

    async def cut_once(body, attempt, method, path, *rest, **options):
        if "/versions/1/score" in path and not cut:
            cut.append(path)
            raise ConnectionResetError
        return await send(body, attempt, method, path, *rest, **options)

    push_for(federation.learner("trainer", rank=4))
    admin.set_policy(model, hold=True, ended=True)
    federation.close()
    federation.token("site")
    admin.request_scores(model, "held", ["site"])
    while_scoring(monkeypatch, lambda: admin.cancel_requests(model))
    monkeypatch.setattr(Body, "send", cut_once)
    monkeypatch.setattr(Evaluator, "_wait", lambda *_: admin.approve(model))
    assert evaluate("--follow") == [0, 1] and cut


def test_it_pauses_while_the_cluster_misses_the_sites_upload(federation, evaluate, monkeypatch):
    latest, looks = Site.latest, itertools.count()

    def missing(site):
        assert next(looks) < 10, "it asks again and again without a pause"
        return replace(latest(site), resend=True)

    async def answer_at_once(*_, **__):
        pass

    def end(_):
        federation.admin.set_policy(federation.model, ended=True)

    monkeypatch.setattr(Site, "latest", missing)
    monkeypatch.setattr(evaluator, "wait_for_version", answer_at_once)
    monkeypatch.setattr(recoverable_refusals, "time", SimpleNamespace(monotonic=time.monotonic, sleep=end))
    assert evaluate("--follow") == [0]


def test_a_last_line_that_grew_is_scored_once_the_file_rests(federation, tmp_path, capsys, monkeypatch):
    def edit_and_publish():
        path.write_text("a fever\na cough and a rash")
        publish_and_end(federation, 2)

    (path := tmp_path / "held.txt").write_text("a fever\na cough")
    while_scoring(monkeypatch, edit_and_publish)
    where = ["--dir", str(tmp_path / "site"), "--url", federation.url, "--token", federation.token("site")]
    assert run(["evaluate", str(path), "--follow", "--json", *where]) == 0
    assert [json.loads(line)["examples"] for line in capsys.readouterr().out.splitlines()] == [2, 1, 2]
