"""`train` outlasts the admin's mistakes, a pause, SIGTERM and the day."""

import json
import multiprocessing
import pickle
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path

import pytest
import torch

from exactmerge import Refused, Site
from exactmerge.train import Round
from exactmerge.train.command import recoverable_refusals, shifts, steps, stopping
from exactmerge.train.command.hours import Hours
from exactmerge.train.private import privacy
from exactmerge.train.schedule import Schedule
from tests.ops.tools import until
from tests.train.common.command import after_each_push, command, interrupt, when_blocked
from tests.train.common.spending import PRIVATE, after_first_steps, charged, push_as
from tests.train.common.unattended import cluster as cluster
from tests.train.common.unattended import status
from tests.train.common.unattended import unhurried as unhurried

__all__ = ["command"]
pytestmark = pytest.mark.usefixtures("always_short_of_time")


def change(federation, site=None, **settings):
    federation.admin.change_settings(federation.model, settings, site=site)


@pytest.mark.parametrize(
    ("slip", "count", "error"),
    [
        ({"learning_rate": 20}, 1, "too large"),  # Whether further steps stay finite depends on the processor.
        ({"learning_rate": 1e30}, 3, "loss is not finite"),
        ({"learning_rate": 1e-300}, 3, "did not change"),
    ],
)
def test_a_mistyped_setting_is_reported_and_waited_out(federation, command, monkeypatch, slip, count, error):
    def mend():
        assert (status(federation).state, error in status(federation).last_error) == ("blocked", True)
        change(federation, **dict.fromkeys(slip))

    federation.admin.set_policy(federation.model, close_at=1, settings={"steps": count, **slip})
    waiting = when_blocked(monkeypatch, mend)
    code, lines, _ = command("--rounds", 2)
    assert (code, waiting, [(line["round"], line["steps"]) for line in lines]) == (0, [], [(1, count), (2, count)])
    assert (status(federation).state, error in status(federation).last_error) == ("finished", True)


def test_a_setting_that_is_passed_over_is_reported(federation, command):
    change(federation, learnin_rate=1)
    assert command("--rounds", 1, "--steps", 1)[0] == 0
    assert "cannot use one of the admin's settings" in status(federation).last_error


def test_a_setting_that_the_records_do_not_suit_is_waited_out(federation, command, monkeypatch):
    def without_answers(records, tokenizer, length, completions_only, most, real=steps.tokenize):
        if completions_only:
            raise Refused("the chat template hides the answers")
        return real(records, tokenizer, length)

    monkeypatch.setattr(steps, "tokenize", without_answers)
    assert command("--completions-only")[0] == 3  # No admin can mend that.
    change(federation, completions_only=True)
    waiting = when_blocked(monkeypatch, partial(change, federation, "site", completions_only=False))
    assert (command("--rounds", 1)[0], waiting) == (0, [])


def test_a_mend_that_comes_before_the_refusal_is_not_waited_for(federation, command, monkeypatch):
    change(federation, learning_rate=20)
    after_first_steps(monkeypatch, steps, partial(change, federation, "site", learning_rate=1e-3))
    when_blocked(monkeypatch)
    code, _, said = command("--rounds", 1, "--steps", 1)
    assert (code, "Waiting for the admin's change" in said) == (0, True)


def test_a_raised_cap_ends_the_wait_and_the_last_round_does_too(federation, command, monkeypatch):
    federation.token("site")
    (cap := partial(federation.admin.cap_site, federation.model, "site"))(3)
    when_blocked(monkeypatch, partial(cap, 40), lambda: (push_as(federation, "other"), federation.close()))
    assert command("--until", 1)[0] == 0
    assert "may claim 3" in status(federation).last_error
    federation.close()
    cap(3)
    code, _, said = command("--until", 2)
    assert (code, "refused: the upload claims 40" in said) == (3, True)


def test_a_blocked_site_hears_of_the_programmes_end(federation, command, monkeypatch):
    change(federation, learning_rate=1e30)
    when_blocked(monkeypatch, partial(federation.admin.set_policy, federation.model, ended=True, paused=True))
    assert (command()[0], status(federation).state) == (0, "finished")
    assert not federation.admin.set_policy(federation.model, ended=False, paused=False).paused


def test_an_outlier_joins_the_same_round_once_it_is_mended(federation, command, monkeypatch):
    for name in "abc":
        push_as(federation, name)
    federation.admin.set_policy(federation.model, refuse_outliers=True, settings={"learning_rate": 0.1, "steps": 2})
    when_blocked(monkeypatch, partial(change, federation, learning_rate=5e-3))
    code, lines, _ = command("--rounds", 1)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, False), (1, True)])


def test_a_batch_that_does_not_fit_is_waited_out(federation, command, monkeypatch):
    def small_gpu(model, batch, real=steps.mean_loss):
        if len(batch) > 4:
            raise torch.OutOfMemoryError
        return real(model, batch)

    monkeypatch.setattr(steps, "mean_loss", small_gpu)
    when_blocked(monkeypatch, partial(change, federation, "site", batch_size=4))
    assert command("--rounds", 1)[0] == 0
    assert "out of memory" in status(federation).last_error


def test_an_unmended_site_tries_again_ever_more_rarely(federation, command, monkeypatch):
    waits = []

    def watch(site, _, for_s):
        waits.append(for_s)
        return interrupt() if len(waits) == 3 else site.latest()

    change(federation, learning_rate=1e30)
    monkeypatch.setattr(recoverable_refusals, "watch", watch)
    command("--steps", 3)
    assert (waits, recoverable_refusals.retry_s(10_000)) == ([600, 1200, 2400], 12 * 3600)


def test_an_accepted_upload_makes_the_next_mistake_the_first_again(federation, command, monkeypatch):
    def watch(site, _, for_s):
        waits.append(for_s)
        change(federation, learning_rate=None)
        return site.latest()

    waits = []
    change(federation, learning_rate=1e30)
    monkeypatch.setattr(recoverable_refusals, "watch", watch)
    after_each_push(monkeypatch, lambda: (change(federation, learning_rate=1e30), federation.close()))
    assert (command("--steps", 3, "--rounds", 2, "--no-overlap")[0], waits) == (0, [600, 600])


def test_a_private_site_pays_once_for_a_mistake_however_often_it_is_restarted(
    federation, command, monkeypatch, tmp_path
):
    change(federation, learning_rate=200)
    when_blocked(monkeypatch, interrupt, interrupt, partial(change, federation, learning_rate=2e-4))
    for unrelated in range(2):
        change(federation, for_another_program=unrelated)
        assert (command(*PRIVATE)[0], charged(tmp_path / "site")) == (130, 1)
        assert "only its own log has" in status(federation).last_error
    code, (line,), _ = command(*PRIVATE, "--until", 1)
    assert (code, line["accepted"], charged(tmp_path / "site")) == (0, True, 2)


def test_an_error_that_ends_it_is_reported_without_its_text(federation, command, monkeypatch):
    def refuse(records, *_):
        raise Refused(f"cannot use {records[0]}")

    monkeypatch.setattr(steps, "tokenize", refuse)
    assert command()[0] == 3
    assert status(federation).state == "stopped"
    assert status(federation).last_error == "it cannot read or use its file of records; its own log says where"


def at_step(monkeypatch, round_number, share, action):
    time_is_up, waiting = Round.time_is_up, [action]

    def step(round):
        if waiting and round.number == round_number and round.progress >= share:
            waiting.pop()(round)
        return time_is_up(round)

    monkeypatch.setattr(Round, "time_is_up", step)


def terminate(*_):
    signal.raise_signal(signal.SIGTERM)


def test_a_pause_ends_the_steps_and_the_next_round_waits_for_its_end(federation, command, monkeypatch):
    def pause(round):
        federation.admin.pause(federation.model)
        until(round.time_is_up, "the news of the pause")

    def resume(schedule, latest, real=Schedule._sit_out):
        sat_out.append((latest.version, status(federation).state))
        federation.admin.resume(federation.model)
        real(schedule, latest)

    def close():
        until(lambda: federation.admin.model_status(federation.model).accepted, "the upload")
        federation.close()

    sat_out = []
    monkeypatch.setattr("exactmerge.train.deadline.ASK_EVERY_S", 0.1)
    monkeypatch.setattr("exactmerge.client.http.versions.POLL_S", 0.1)
    monkeypatch.setattr(Schedule, "_sit_out", resume)
    at_step(monkeypatch, 1, 0.4, pause)
    (closing := threading.Thread(target=close)).start()
    code, lines, said = command("--rounds", 2)
    closing.join()
    assert (code, [line["examples"] for line in lines], sat_out) == (0, [16, 40], [(1, "waiting")])
    assert "which is paused" in said


def test_a_site_whose_steps_are_done_ahead_of_their_version_says_that_it_waits(federation, command, monkeypatch):
    def close():
        try:
            until(lambda: status(federation).receipt and status(federation).state == "waiting", "the site's word")
        finally:
            federation.close()

    federation.token("site")
    monkeypatch.setattr("exactmerge.client.http.versions.POLL_S", 0.1)
    with ThreadPoolExecutor() as pool:
        closing = pool.submit(close)
        assert command("--rounds", 2)[0] == 0
        closing.result()


def test_a_site_heeds_a_new_deadline_at_its_next_poll(federation, monkeypatch):
    monkeypatch.setattr("exactmerge.train.deadline.ASK_EVERY_S", 3600)
    monkeypatch.setattr("exactmerge.client.http.versions.POLL_S", 0.1)
    for round in federation.learner("site", rank=2).rounds(1):
        federation.admin.set_policy(federation.model, round_every_s=3600)
        until(lambda: not round.time_is_up() and round.seconds_left < 3600, "the news of the deadline")  # noqa: B023


@pytest.mark.parametrize("number", [1, 2])  # The second begins beside the first one's upload.
def test_sigterm_keeps_every_step(federation, command, monkeypatch, number):
    at_step(monkeypatch, number, 0.6, terminate)
    code, lines, _ = command()
    assert (code, len(lines), status(federation).state) == (143, number - 1, "stopped")
    if lines:
        federation.close()
    _, (line,), _ = command("--rounds", 1)
    assert (line["round"], line["steps"], line["examples"]) == (number, 2, 40)


@pytest.mark.parametrize("number", [1, 2])
def test_sigterm_in_the_last_step_has_no_step_taken_twice(federation, command, monkeypatch, number):
    def step(*arguments, real=steps.mean_loss):
        taken.append(arguments)
        if len(taken) == 5 * number:
            terminate()
        return real(*arguments)

    taken = []
    monkeypatch.setattr(steps, "mean_loss", step)
    code, lines, _ = command()
    assert (code, len(lines)) == (143, number - 1)
    if lines:
        federation.close()
    _, (line,), _ = command("--rounds", 1)
    assert (line["round"], line["accepted"], line["examples"], len(taken)) == (number, True, 40, 5 * number)
    assert not status(federation).receipt.unverified


def test_sigterm_lets_the_upload_of_a_round_that_began_ahead_end(federation, command, monkeypatch):
    def push(site, *arguments, real=Site.push_factors, **options):
        if (receipt := real(site, *arguments, **options)).round == 1:
            federation.close()
        else:
            terminate()
        return receipt

    def take_version(round, trip, real=Round._take_version):
        if is_pushing:
            real(round, trip)

    def begin_push(round, *arguments, real=Round.push):
        is_pushing.append(round.is_ahead)
        try:
            return real(round, *arguments)
        finally:
            was_ahead.append(is_pushing.pop())

    is_pushing, was_ahead = [], []
    monkeypatch.setattr(Site, "push_factors", push)
    monkeypatch.setattr(Round, "_take_version", take_version)  # However early the version comes.
    monkeypatch.setattr(Round, "push", begin_push)
    code, lines, _ = command("--rounds", 2)
    assert (code, [line["accepted"] for line in lines], was_ahead) == (143, [True, True], [False, True])


def test_sigterm_pushes_work_that_no_restart_would_resume(command, monkeypatch):
    at_step(monkeypatch, 1, 0.6, terminate)
    code, (line,), _ = command("--no-overlap")
    assert (code, line["steps"], line["examples"], line["accepted"]) == (143, 3, 24, True)


def test_sigterm_after_an_edit_starts_no_new_training(federation, command, monkeypatch, tmp_path):
    def edit_and_terminate(*_):
        (notes := tmp_path / "notes.txt").write_text(notes.read_text().partition("\n")[2])
        terminate()

    at_step(monkeypatch, 1, 0.6, edit_and_terminate)
    assert (*command("--no-overlap")[:2], status(federation).receipt) == (143, [], None)


def test_sigterm_does_not_come_between_a_charge_and_its_push(command, monkeypatch):
    charge = privacy.charge
    monkeypatch.setattr(privacy, "charge", lambda *arguments: (terminate(), charge(*arguments))[1])
    code, (line,), _ = command(*PRIVATE)
    assert (code, line["accepted"]) == (143, True)


def test_sigterm_ends_a_push_that_hangs(monkeypatch):
    monkeypatch.setattr(stopping, "GRACE_S", 0.01)
    with pytest.raises(stopping.Terminated), (stop := stopping.Stop()).on_sigterm(), stop.deferred():
        terminate()
        threading.Event().wait(120)


@pytest.mark.parametrize(
    ("text", "inside", "outside"),
    [("20:00-06:00", [20, 23, 0, 5], [6, 12, 19]), ("9:00 - 17:00", [9, 16], [8, 17]), ("18:00-24:00", [23], [0])],
)
def test_hours_may_pass_midnight(text, inside, outside):
    found = [Hours.parse(text).contain(datetime(2027, 1, 1, hour)) for hour in inside + outside]
    assert found == [True] * len(inside) + [False] * len(outside)


@pytest.mark.parametrize("text", ["20-6", "25:00-06:00", "20:60-06:00", "08:00-08:00", "00:00-24:00", "night", ""])
def test_other_hours_are_refused(text):
    with pytest.raises(Refused):
        Hours.parse(text)


def test_outside_its_hours_it_keeps_its_folder_and_fails_if_no_round_is_left(federation, command, monkeypatch):
    def is_on(_):
        while waiting and waiting.pop():
            push_as(federation, "other")
            federation.close()
            second.extend(command("--until", 1, *hours)[2] for hours in ([], ["--hours", "20:00-06:00"]))
        return False

    waiting, second = [True], []
    monkeypatch.setattr(shifts, "is_on", is_on)
    code, _, said = command("--hours", "20:00-06:00", "--until", 1)
    assert (code, "no round is left" in said) == (3, True)
    assert ["another `train`" in each for each in second] == [True, True]


@pytest.mark.long
def test_several_processes_count_their_rounds_alike_over_days(federation, command, tmp_path):
    federation.admin.set_policy(federation.model, close_at=1)
    launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", 2]
    words = ["train", tmp_path / "notes.txt", "--hours", "20:00-06:00", "--rounds", 2, "--json", "--no-overlap"]
    words += ["--dir", tmp_path / "site", "--url", federation.url, "--token", federation.token("site")]
    program = [*launcher, Path(__file__).with_name("short_days.py"), *words]
    with subprocess.Popen(list(map(str, program)), stdout=subprocess.PIPE, text=True, cwd=tmp_path) as process:
        try:
            out, _ = process.communicate(timeout=600)
        finally:
            process.terminate()
    assert (process.returncode, [json.loads(line)["round"] for line in out.splitlines()]) == (0, [1, 2])


@pytest.mark.long
def test_outside_its_hours_no_process_holds_the_model(federation, command, monkeypatch):
    def trainers():
        return set(multiprocessing.active_children()) - others

    def is_on(_):
        """The first night ends with the site's first upload, and the second begins once it has been seen to rest."""
        site = status(federation)
        if site.state == "off_hours" and not by_day:
            by_day.append(trainers())
        by_night.update(trainers())
        return site.receipt is None or (bool(by_day) and bool(federation.admin.close_round(federation.model, 1)))

    by_day, by_night, others = [], set(), set(multiprocessing.active_children())
    monkeypatch.setattr(shifts, "is_on", is_on)
    code, lines, _ = command("--hours", "20:00-06:00", "--rounds", 2, "--no-overlap")
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, True), (2, True)])
    assert (by_day, len(by_night)) == ([set()], 2)


def test_a_later_day_trains_on_a_last_line_that_has_long_been_finished(command, monkeypatch, tmp_path):
    def shift(work, *_):
        (notes := tmp_path / "notes.txt").write_text(notes.read_text() + "sis was ruled out")
        _, source, _ = pickle.loads(pickle.dumps(work)).args
        source.take(source.changed())
        return days.append(source.records) or True

    days = []
    (tmp_path / "notes.txt").write_text("fever\nsep")
    monkeypatch.setattr(shifts, "is_on", lambda _: True)
    monkeypatch.setattr(shifts, "_shift", shift)
    assert (command("--hours", "20:00-06:00")[0], days) == (0, [["fever", "sepsis was ruled out"]])
