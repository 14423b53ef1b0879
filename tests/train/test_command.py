"""`exactmerge train` over time: its file, the admin's settings, its folder and its budget."""

import json
import math
import os
import time
from unittest import mock

import pytest
import torch

from exactmerge import Refused, Site
from exactmerge.train import Round, carrier
from exactmerge.train.command import steps
from exactmerge.train.model import loading
from exactmerge.train.private import privacy
from examples.clinic_notes import CLINICS, training_notes
from tests.train.common.command import PRIVATE, after_each_push, interrupt, when_blocked
from tests.train.common.command import command as command
from tests.train.common.command import optimizer_steps as optimizer_steps
from tests.train.common.overlap import push_for
from tests.train.federation import Federation, gap, train

pytestmark = pytest.mark.usefixtures("always_short_of_time")


def test_a_pull_at_another_alpha_in_its_folder_does_not_stop_a_round(federation, command, tmp_path):
    assert command("--rounds", 1)[0] == 0
    federation.close()
    Site(federation.url, federation.token("site"), tmp_path / "site").pull(rank=2, alpha=1.9)
    assert command("--rounds", 1)[0] == 0


def test_accumulated_batches_make_the_step_of_one_large_batch(command, optimizer_steps):
    _, (whole,), _ = command("--rounds", 1, "--batch-size", 18)
    with mock.patch.object(steps, "mean_loss", wraps=steps.mean_loss) as passes:
        _, (parts,), _ = command("--rounds", 1, "--batch-size", 3, "--gradient-accumulation", 6, site="other")
    assert max(len(call.args[1]) for call in passes.call_args_list) == 3
    assert (parts["steps"], parts["examples"], parts["loss"]) == (3, 40, pytest.approx(whole["loss"]))
    for (*_, one), (*_, other) in zip(optimizer_steps[:3], optimizer_steps[3:], strict=True):
        assert (one - other).norm() < 1e-3 * one.norm()


@pytest.mark.parametrize("private", [[], PRIVATE[:4]])
def test_each_round_warms_up_and_decays_as_the_admin_has_set(federation, command, optimizer_steps, tmp_path, private):
    settings = {"warmup_steps": 2, "weight_decay": 0.1, "learning_rate": 1e-3}
    federation.admin.set_policy(federation.model, close_at=1, settings=settings)
    assert command("--rounds", 2, "--steps", 3, "--batch-size", 2, "--gradient-accumulation", 3, *private)[0] == 0
    assert [step[:2] for step in optimizer_steps] == [(5e-4, 0.1), (1e-3, 0.1), (1e-3, 0.1)] * 2
    if private:
        assert json.loads((tmp_path / "site" / "privacy.json").read_text())["goal"]["batch_size"] == 6


def test_each_round_trains_on_the_file_as_it_is_then(federation, command, tmp_path, monkeypatch):
    changes = [lambda path: path.write_text("Triage: arrived by ambulance"), lambda path: path.unlink()]
    after_each_push(monkeypatch, lambda: (federation.close(), changes.pop(0)(tmp_path / "notes.txt")))
    code, lines, said = command("--rounds", 3)
    assert (code, [line["examples"] for line in lines]) == (3, [40, 1])
    assert "cannot read" in said


@pytest.mark.parametrize(
    ("options", "overlaps"), [([], True), (["--no-overlap"], False), (["--epsilon", 3, "--delta", 1e-5], False)]
)
def test_it_trains_on_after_a_push_unless_it_is_told_not_to_or_is_private(federation, command, options, overlaps):
    federation.admin.set_policy(federation.model, close_at=1)
    code, lines, _ = command("--rounds", 3, "--steps", 4, *options)
    assert (code, [(line["round"], line["steps"], line["accepted"]) for line in lines]) == (
        0,
        [(1, 4, True), (2, 4, True), (3, 4, True)],
    )
    assert [line["steps_ahead"] > 0 for line in lines] == [False, overlaps, overlaps]
    sent = federation.admin.round_report(federation.model, round=2).sites[0].metrics
    assert sent.get("idle_share") == (None if "--epsilon" in options else lines[1]["idle_share"])


@pytest.mark.parametrize(("changed", "steps"), [(None, 2), ("records", 5), ("settings", 5)])
def test_a_restart_takes_only_the_steps_that_are_left(command, tmp_path, monkeypatch, changed, steps):
    time_is_up = Round.time_is_up

    def interrupted(round):
        is_up = time_is_up(round)
        round._learner.carrier.flush()
        if round.progress > 0.5:
            raise SystemExit
        return is_up

    with monkeypatch.context() as patched, pytest.raises(SystemExit):
        patched.setattr(carrier, "SAVE_EVERY_S", 0)
        patched.setattr(carrier, "SAVING_SHARE", math.inf)
        patched.setattr(Round, "time_is_up", interrupted)
        command("--rounds", 1)
    if changed == "records":
        (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[1:41]))
    _, (line,), _ = command("--rounds", 1, *["--learning-rate", 1e-5] * (changed == "settings"))
    assert (line["steps"], line["examples"]) == (steps, 40)


@pytest.mark.parametrize(("records", "is_carried"), [(slice(41), True), (slice(1, 41), False)])
def test_late_work_on_a_record_that_was_removed_is_not_sent(
    federation, command, tmp_path, monkeypatch, records, is_carried
):
    other, push, moved = federation.learner("other", rank=2), Round.push, []

    def late_and_then_replaced(round, *arguments):
        if round.number == 1:
            push_for(other)
            federation.close()
        push(round, *arguments)
        if round.number == 1:
            assert round.receipt is None
            (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[records]))
            monkeypatch.setattr(steps, "new_optimizer", lambda model, *_: torch.optim.SGD(model.parameters(), 1e-6))
        other.load_newest()
        moved.append(gap(round.model, other.model))

    monkeypatch.setattr(
        Round, "push", lambda round, *rest: (push if round._learner is other else late_and_then_replaced)(round, *rest)
    )
    _, lines, _ = command("--rounds", 2)
    assert [line["accepted"] for line in lines] == [False, True]
    assert (moved[-1] > 1e-4) == is_carried


def test_a_setting_that_train_will_not_follow_is_named_to_the_admin(federation, caplog):
    federation.admin.set_policy(federation.model, settings={"batch-size": 4, "targets": "q_proj"})
    assert not caplog.records
    federation.admin.set_policy(federation.model, settings={"learningrate": 1, "epsilon": 3})
    misspelt, epsilon = caplog.messages
    assert "is learning_rate meant" in misspelt
    assert "refuses to run without --epsilon" in epsilon


def test_an_epsilon_in_the_settings_stops_training_without_noise(federation, command, monkeypatch):
    def ask_for_privacy():
        federation.admin.set_policy(federation.model, settings={"epsilon": 2})
        federation.close()

    after_each_push(monkeypatch, ask_for_privacy)
    when_blocked(monkeypatch, interrupt)
    for outcome in ((130, 1), (3, 0)):  # It waits if it is running, and does not start otherwise.
        code, lines, said = command("--rounds", 2)
        assert (code, len(lines)) == outcome
        assert "ask for an epsilon of 2" in said
    code, lines, said = command(*PRIVATE, "--steps", 1, site="private")
    assert (code, len(lines)) == (0, 1)
    assert "this site's is larger" in said
    assert "adds no noise" not in said


def test_a_second_train_in_one_folder_is_refused_and_the_first_goes_on(federation, command, cluster, monkeypatch):
    (folder := federation.folder / "second").mkdir()
    other, outcomes = Federation(cluster, folder, federation.admin.export(federation.model, folder / "m").folder), []
    after_each_push(monkeypatch, lambda: (outcomes.append(command("--rounds", 1, of=other)), federation.close()))
    assert command("--rounds", 2)[0] == 0
    assert [(code, "its own folder" in said) for code, _, said in outcomes] == [(3, True)] * 2


def test_a_budget_is_one_budget_through_any_link(command, tmp_path):
    for name in ("one", "other", "hard"):
        (tmp_path / name).mkdir()
    for name in ("one", "other"):
        (tmp_path / name / "privacy.json").symlink_to(tmp_path / "shared.json")
    assert [len(command(*PRIVATE, "--steps", 1, site=name)[1]) for name in ("one", "other")] == [1, 0]
    os.link(tmp_path / "shared.json", tmp_path / "hard" / "privacy.json")
    assert "hard link" in command(*PRIVATE, site="hard")[2]


def test_a_private_round_that_ends_early_is_neither_pushed_nor_charged(federation, command, monkeypatch):
    other, has_ended, push, pushed = federation.learner("other"), Round.has_ended, Round.push, []

    def overtaken(round):
        if round.number == 1 and not pushed:
            train(other, theirs := next(other.rounds()))
            theirs.push(5)
            federation.close()
            while not has_ended(round):
                time.sleep(0.05)
        return has_ended(round)

    monkeypatch.setattr(Round, "has_ended", overtaken)
    monkeypatch.setattr(Round, "push", lambda round, *rest: pushed.append(round.number) or push(round, *rest))
    code, (cut, whole), _ = command(*PRIVATE, "--steps", 3)
    assert (code, pushed) == (0, [1, 2])
    assert (cut["steps"], cut["accepted"], "epsilon" in cut) == (1, False, False)
    assert (whole["steps"], whole["accepted"], whole["private_rounds"]) == (3, True, 1)


def test_private_steps_are_planned_for_the_deadline_and_never_cut_by_it(federation, command, tmp_path, monkeypatch):
    federation.admin.set_policy(federation.model, round_every_s=1000)
    step_s = privacy.step_s
    monkeypatch.setattr(privacy, "step_s", lambda *arguments: step_s(*arguments) + 100)
    monkeypatch.setattr(Round, "time_is_up", lambda _: True)
    _, (line,), _ = command(*PRIVATE, "--steps", 1000)
    assert line["steps"] == json.loads((tmp_path / "site" / "privacy.json").read_text())["plan"]["steps"] == 5


def test_each_process_loads_the_model_onto_its_own_gpu(monkeypatch):
    current = [0]

    class Two:
        size = 2

        def __init__(self):
            current[0] = 1

    def on_a_gpu(size, device):
        tensor = type("Tensor", (), {})()
        tensor.device = torch.device(device if ":" in device else f"cuda:{current[0]}")
        return tensor

    monkeypatch.setattr(loading, "own_group", Two)
    monkeypatch.setattr(torch, "empty", on_a_gpu)
    monkeypatch.setattr(torch.cuda, "current_device", lambda: current[0])
    loading.language_loader("cuda", None, None)  # It would be refused too, if it meant the first GPU.
    with pytest.raises(Refused, match="GPU of its own"):
        loading.language_loader("cuda:0", None, None)


def test_a_push_must_state_an_epsilon_while_the_settings_name_one(federation):
    federation.admin.set_policy(federation.model, settings={"epsilon": 2})
    learner = federation.learner("a", exact=True)
    train(learner, round := next(learner.rounds()))
    with pytest.raises(Refused, match="adds no noise"):
        round.push(5)
    assert round.push(5, {"epsilon": 1.5})


def test_a_long_prompt_reaches_the_model_whole_and_alone_or_is_refused(command, tmp_path):
    def train_on(words):
        records = [{"prompt": "Age " * count, "completion": "5 mg"} for count in (words, 2, 3)]
        (tmp_path / "notes.txt").write_text("\n".join(map(json.dumps, records)))
        return command("--rounds", 1, "--completions-only", "--length", 16)

    code, _, said = train_on(70)
    assert (code, "line 1" in said, "the model takes 64" in said) == (3, True, True)
    with mock.patch.object(steps, "mean_loss", wraps=steps.mean_loss) as passes:
        assert train_on(40)[0] == 0
    assert [43] in [[len(piece.tokens) for piece in call.args[1]] for call in passes.call_args_list]


def test_one_seed_repeats_a_run_with_dropout(command, cluster, tmp_path, tiny_model):
    gpt2 = Federation(cluster, tmp_path / "dropout", tiny_model("gpt2"))
    losses = [command("--rounds", 1, "--no-overlap", site=site, of=gpt2)[1][0]["loss"] for site in "ab"]
    assert losses[0] == losses[1]
