"""A site says when a pause, a signal or a late start has cut its round short."""

import math
import time

import pytest

from exactmerge import Refused
from exactmerge.cli.main import run
from exactmerge.train.deadline import Pace
from tests.train.federation import train

pytestmark = pytest.mark.filterwarnings("ignore")


def test_only_a_round_with_under_half_of_its_steps_and_of_its_time_is_short():
    pace = Pace()
    assert pace.is_cut_short(0.1, 49, 100, is_told=False) and pace.is_cut_short(0.1, 500, math.inf, is_told=True)
    assert not pace.is_cut_short(0.1, 50, 100, is_told=True) and not pace.is_cut_short(0.5, 1, 100, is_told=True)


def test_a_site_whose_transfers_take_most_of_each_round_is_not_always_short():
    pace = Pace()
    pace.note_stop(30)
    assert not pace.is_cut_short(0.1, 25, 100, is_told=False)
    assert pace.is_cut_short(0.1, 10, 100, is_told=False) and pace.is_cut_short(0.1, 25, 100, is_told=True)


def push(learner, examples):
    train(learner, round := next(learner.rounds()))
    return round.push(examples)


@pytest.mark.parametrize("loop", ["time_is_up", "seconds_left"])
def test_a_pause_that_is_over_before_the_uploads_come_blocks_no_site(federation, loop):
    learners = [federation.learner(name, rank=2) for name in "ab"]
    turns = [learner.rounds(1) for learner in learners]
    rounds, limit = [next(each) for each in turns], time.monotonic() + 120
    federation.admin.set_policy(federation.model, paused=True)
    for learner, round in zip(learners, rounds, strict=True):
        train(learner, round)
        while not (round.time_is_up() if loop == "time_is_up" else round.seconds_left == 0):
            assert time.monotonic() < limit
            time.sleep(0.01)
    federation.admin.set_policy(federation.model, paused=False)
    assert all(round.push(4) for round in rounds)
    federation.close()
    assert all(push(learner, 3000) for learner in learners)


def test_a_round_that_was_finished_sets_the_measure_until_the_admin_clears_it(federation, cluster):
    learners, admin = [federation.learner(name, rank=2) for name in "ab"], federation.admin
    assert all(push(learner, 4) for learner in learners)
    federation.close()
    with pytest.raises(Refused, match="going by the last round"):
        push(learners[0], 3000)
    assert "1 site had a claim refused" in admin.model_status(federation.model).waiting_for
    command = ["round", "clear-precedent", federation.model, "--url", cluster.url, "--token", cluster.admin_token]
    assert run(command) == run(command) == 0
    cleared = [line.detail for line in admin.log() if line.action == "clear_precedent"]
    assert cleared.count(f"{federation.model}: round 2") == 1
    assert all(push(learner, 3000) for learner in learners)


def test_train_says_so_when_a_signal_stops_it(federation, cluster, tmp_path, monkeypatch):
    (tmp_path / "notes.txt").write_text("".join(f"Triage: arrived by ambulance {at}\n" for at in range(400)))
    for name in "ab":
        with monkeypatch.context() as patched:
            patched.setattr("exactmerge.train.command.job.Job._is_to_stop", lambda _: True)
            command = ["train", str(tmp_path / "notes.txt"), "--dir", str(tmp_path / name), "--rounds", "1"]
            command += ["--no-overlap", "--batch-size", "1", "--rank", "2", "--seed", str(ord(name))]
            assert run([*command, "--url", cluster.url, "--token", federation.token(name)]) == 0
    federation.close()
    assert [row.examples for row in federation.admin.round_report(federation.model).sites] == [1, 1]
    assert push(federation.learner("a", rank=2), 400)
