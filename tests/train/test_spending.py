"""A running `train` releases no more than its budget allows, and pays for nothing that it knows will not count."""

import json
import shutil
import ssl
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from exactmerge import ExactMergeError, Refused, Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.transport import route
from exactmerge.train import Round
from exactmerge.train.command import steps
from exactmerge.train.private import payments, privacy
from tests.train.common.command import after_each_push, command, interrupt, when_blocked
from tests.train.common.privacy import GOAL
from tests.train.common.spending import PRIVATE, after_first_steps, charged, push_as

__all__ = ["command"]


@pytest.fixture(autouse=True)
def fresh_machine(tmp_path_factory, monkeypatch):
    """A budget without an id goes by its noisy count, which that of an earlier test may share by chance."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.mark.parametrize(("options", "cause"), [(PRIVATE, "an old copy"), (["--rounds", 3], "trained privately")])
@pytest.mark.parametrize("vouched", [[], ["--new-records"]])
def test_a_running_train_notices_what_another_has_spent(federation, command, monkeypatch, options, cause, vouched):
    waiting = [lambda: (federation.close(), push_as(federation, "site", private_rounds=2))]
    after_each_push(monkeypatch, lambda: waiting and (waiting.pop()(), federation.close()))
    code, lines, said = command(*options, *vouched, "--until", 3, folder="first")
    assert (code, len(lines)) == (3, 1)
    assert cause in said


def test_an_epsilon_that_is_set_during_a_round_stops_its_plain_push(federation, command, monkeypatch):
    def ask():
        federation.admin.set_policy(federation.model, settings={"epsilon": 2})

    after_first_steps(monkeypatch, steps, ask)
    when_blocked(monkeypatch, interrupt)
    code, _, said = command("--rounds", 1)
    assert (code, federation.admin.round_report(federation.model).sites) == (130, [])
    assert "give --epsilon" in said


def test_pulls_at_other_alphas_during_a_private_round_do_not_waste_its_charge(
    federation, command, tmp_path, monkeypatch
):
    site = Site(federation.url, federation.token("site"), tmp_path / "site")

    def look():
        for alpha in (3.999, 4):
            (site.pull(rank=2, alpha=alpha).adapter / "adapter_model.safetensors").read_bytes()

    assert command(*PRIVATE, "--until", 1)[0] == 0
    federation.close()
    after_first_steps(monkeypatch, privacy, look)
    code, lines, _ = command(*PRIVATE, "--until", 2)
    assert (code, [line["accepted"] for line in lines], charged(tmp_path / "site")) == (0, [True], 2)


def test_a_round_that_closes_under_a_hold_is_not_charged(federation, command, tmp_path, monkeypatch):
    federation.admin.set_policy(federation.model, hold=True)
    push_as(federation, "other")
    after_first_steps(monkeypatch, privacy, federation.close)
    assert command(*PRIVATE, "--until", 1)[0] == 3
    assert charged(tmp_path / "site") == 0


def test_a_folder_that_is_put_back_gives_no_round_back_whatever_the_cluster_says(tmp_path):
    (folder := tmp_path / "work").mkdir()
    path = folder / "privacy.json"
    budget = privacy.open_budget(path, GOAL, 500)
    shutil.copytree(folder, tmp_path / "backup")
    privacy.charge(path, budget)
    with pytest.raises(Refused, match="an old copy"):
        privacy.charge(tmp_path / "backup" / "privacy.json", budget)
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    with pytest.raises(Refused, match="an old copy"):
        privacy.open_budget(path, GOAL, 500, charged=0)


def test_a_budget_from_before_they_had_ids_keeps_what_was_spent(tmp_path):
    path = tmp_path / "privacy.json"
    spent = privacy.charge(path, privacy.open_budget(path, GOAL, 500))
    path.write_text(json.dumps({name: value for name, value in json.loads(path.read_text()).items() if name != "id"}))
    opened = privacy.open_budget(path, GOAL, 500)
    assert (opened.rounds, opened.plan, opened.records) == (spent.rounds, spent.plan, spent.records)
    assert opened.id


def test_a_copy_from_before_budgets_had_ids_gives_no_round_back(tmp_path):
    path = tmp_path / "privacy.json"
    privacy.open_budget(path, GOAL, 500)
    saved = json.dumps({name: value for name, value in json.loads(path.read_text()).items() if name != "id"})
    path.write_text(saved)
    privacy.charge(path, privacy.open_budget(path, GOAL, 500))
    path.write_text(saved)
    with pytest.raises(Refused, match="an old copy"):
        privacy.open_budget(path, GOAL, 500)


@pytest.mark.xfail(strict=True, reason="nothing remembers a round if all the site's disks go back and the cluster lies")
def test_a_machine_that_is_put_back_gives_no_round_back_whatever_the_cluster_says(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(machine := tmp_path / "machine"))
    machine.mkdir()
    budget = privacy.open_budget(path := machine / "privacy.json", GOAL, 500)
    shutil.copytree(machine, tmp_path / "image")
    privacy.charge(path, budget)
    shutil.copytree(tmp_path / "image", machine, dirs_exist_ok=True)
    with pytest.raises(Refused):
        privacy.open_budget(path, GOAL, 500, charged=0)


def test_noise_is_drawn_in_parts_that_openssl_will_give(monkeypatch):
    draw, sizes = ssl.RAND_bytes, []
    monkeypatch.setattr(ssl, "RAND_bytes", lambda size: sizes.append(size) or draw(size))
    next(privacy.poisson_batches([steps.Piece([], [], 2_499_999)], 0.5, privacy.Group()))
    assert sum(sizes) == 8 * 2_500_000
    assert max(sizes) <= 8 << 20


def test_a_site_over_its_cap_claims_the_cap(federation, command, monkeypatch):
    monkeypatch.setattr(privacy.random.SystemRandom, "normalvariate", lambda _, mean, deviation: mean)
    federation.token("site")
    federation.admin.cap_site(federation.model, "site", 3)
    code, (line,), _ = command(*PRIVATE, "--until", 1)
    assert (code, line["examples"], line["accepted"]) == (0, 3, True)


def test_a_dominant_claim_is_refused_before_it_is_charged(federation, command, tmp_path, monkeypatch):
    monkeypatch.setattr(privacy.random.SystemRandom, "normalvariate", lambda *_: 10_000)
    push_as(federation, "other")
    federation.close()
    when_blocked(monkeypatch, interrupt)
    code, _, said = command(*PRIVATE, "--until", 2)
    assert (code, charged(tmp_path / "site")) == (130, 0)
    assert "ask the admin for a cap" in said


def test_a_round_that_was_never_accepted_stays_spent_on_another_machine(command, tmp_path, monkeypatch):
    def lost(*_):
        raise Refused("the push was lost")

    monkeypatch.setattr(Round, "push", lost)
    after_first_steps(monkeypatch, privacy, lambda: shutil.copytree(tmp_path / "site", tmp_path / "backup"))
    assert "was lost" in command(*PRIVATE)[2]
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other machine"))
    assert "an old copy" in command(*PRIVATE, folder="backup")[2]
    assert "has pushed before" in command(*PRIVATE, folder="empty")[2]


def test_the_count_of_records_stays_at_the_site_until_it_is_charged(federation, command, monkeypatch):
    monkeypatch.setattr(privacy.random.SystemRandom, "normalvariate", lambda *_: 7919)
    asked, real = [], Attempt.read
    monkeypatch.setattr(
        Attempt, "read", lambda self, *words, **more: (asked.append(words), real(self, *words, **more))[1]
    )
    monkeypatch.setattr(privacy, "train", mock.Mock(side_effect=Refused("killed in its first round")))
    assert "killed" in command(*PRIVATE[:-2])[2]
    assert any("/charge" in str(words) for words in asked)
    assert not any("=7919" in str(words) for words in asked)


def pay(federation, budget, rounds):
    with Site(federation.url, federation.token("site"), federation.folder / "private") as site:
        payments.tell(site, budget, rounds, 1)


def test_a_plain_run_is_refused_after_a_charge_whose_upload_did_not_count(federation, command):
    pay(federation, "0" * 32, 1)
    code, _, said = command("--rounds", 1, "--steps", 1)
    assert (code, federation.admin.round_report(federation.model).sites) == (3, [])
    assert "trained privately" in said
    for vouched in (["--new-records"], []):  # From then on, its last upload is a plain one.
        assert command("--rounds", 1, "--steps", 1, *vouched)[0] == 0
        federation.close()


def test_a_charge_during_a_plain_round_stops_its_push(federation, command, monkeypatch):
    after_first_steps(monkeypatch, steps, lambda: pay(federation, "0" * 32, 1))
    assert command("--rounds", 1, "--steps", 1)[0] == 3
    assert federation.admin.round_report(federation.model).sites == []


def test_a_private_run_stops_if_it_cannot_learn_its_charges(command, monkeypatch):
    monkeypatch.setattr(payments, "route", lambda *parts: route(*parts[:-1], "absent"))
    code, lines, said = command(*PRIVATE)
    assert (code, "no such route" in said, any(line.get("accepted") for line in lines)) == (3, True, False)


def test_an_old_copy_stays_old_after_a_budget_for_new_records_has_paid(federation, command, tmp_path):
    budget = privacy.open_budget(path := tmp_path / "old.json", privacy.Goal(3, 1e-5, 3, 8, 1), 500)
    pay(federation, budget.id, 2)  # on another machine
    pay(federation, "0" * 32, 1)
    code, _, said = command(*PRIVATE, "--until", 1, "--budget", path, "--new-records")
    assert (code, federation.admin.round_report(federation.model).sites) == (3, [])
    assert "has paid for 2 rounds" in said
    assert json.loads(path.read_text())["rounds"] == []


def test_a_copy_that_is_being_planned_anew_does_not_lower_the_machines_count(tmp_path, monkeypatch):
    budget = privacy.open_budget(path := tmp_path / "privacy.json", GOAL, 500)
    copy = shutil.copy(path, tmp_path / "copy.json")
    monkeypatch.setattr(privacy, "_least_noise", lambda *_: privacy.charge(path, budget).plan)
    for goal in (replace(GOAL, rounds=GOAL.rounds + 1), GOAL):
        with pytest.raises(Refused, match="an old copy"):
            privacy.open_budget(copy, goal, 500)


def test_the_accountant_does_not_run_between_a_charge_and_its_push(command, monkeypatch):
    events = []

    def note(owner, name):
        real = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: (events.append(name), real(*arguments))[1])

    note(privacy, "epsilon_of"), note(privacy, "charge"), note(Round, "push")
    assert command(*PRIVATE, "--until", 1)[0] == 0
    assert events[events.index("charge") + 1] == "push"


def test_a_budget_from_before_ids_that_passes_for_another_is_told_the_way_out(tmp_path):
    saved = {**msgspec.to_builtins(privacy.open_budget(tmp_path / "new.json", GOAL, 500)), "id": ""}
    for path in (one := tmp_path / "one.json", other := tmp_path / "other.json"):
        path.write_text(json.dumps(saved))
    budget = privacy.open_budget(other, GOAL, 500)
    privacy.charge(one, privacy.open_budget(one, GOAL, 500))
    with pytest.raises(Refused, match="32 hex digits"):
        privacy.charge(other, budget)
    with pytest.raises(Refused, match=r"name the newest with --budget$"):  # The cluster's count is this very site's.
        privacy.check_newest(other, budget, 1)
    other.write_text(json.dumps(saved | {"id": "1" * 32}))
    assert len(privacy.charge(other, privacy.open_budget(other, GOAL, 500)).rounds) == 1


@pytest.mark.xfail(strict=True, raises=Refused, reason="its file is byte for byte that of an old copy")
def test_of_two_budgets_from_before_ids_with_one_noisy_count_each_pays_for_itself(tmp_path):
    saved = {**msgspec.to_builtins(privacy.open_budget(tmp_path / "new", GOAL, 500)), "id": ""}
    for path in (tmp_path / "one", tmp_path / "other"):
        path.write_text(json.dumps(saved))
        assert len(privacy.charge(path, privacy.open_budget(path, GOAL, 500)).rounds) == 1


def test_a_count_that_cannot_be_looked_at_is_not_taken_for_none(tmp_path):
    budget = privacy.open_budget(path := tmp_path / "privacy.json", GOAL, 500)
    (count := privacy._spare(budget)).unlink()
    count.symlink_to(count)
    with pytest.raises(ExactMergeError, match="second count"):
        privacy.charge(path, budget)


def test_a_budget_that_cannot_be_looked_at_is_not_taken_for_none(command, tmp_path):
    (path := tmp_path / "site" / "privacy.json").parent.mkdir()
    path.symlink_to(path)
    for options in (PRIVATE, ["--steps", 1]):
        assert "the privacy budget cannot use" in command(*options, "--until", 1)[2]


def test_a_sites_own_marks_outrank_a_restored_cluster(federation, command, tmp_path, monkeypatch):
    federation.token("site")
    back_up(admin := federation.admin, tmp_path / "backup")
    assert command(*PRIVATE, "--until", 1, "--budget", tmp_path / "shared.json")[0] == 0
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model], accept_exposure=True)
    assert "has pushed before" in command(*PRIVATE, "--until", 1, folder="second")[2]
    assert "trained privately" in command("--rounds", 1, folder="third")[2]
    with pytest.raises(Refused, match="private"):
        Site(federation.url, federation.token("site"), tmp_path / "third").report(0, {"loss": 1}, 5, manifest="0" * 64)
    with monkeypatch.context() as patched:
        patched.setenv("XDG_STATE_HOME", str(tmp_path / "other machine"))
        shutil.rmtree(tmp_path / "site/.exactmerge")
        assert "trains-privately shows" in command("--rounds", 1)[2]
    assert admin.round_report(federation.model).sites == []
    for vouched in (["--new-records"], []):
        assert command("--rounds", 1, "--steps", 1, *vouched)[0] == 0
        federation.close()


def test_a_private_run_that_was_refused_at_its_start_does_not_bar_a_plain_one(federation, command):
    assert command("--rounds", 1, "--steps", 1)[0] == 0
    federation.close()
    assert "has pushed before" in command(*PRIVATE)[2]
    assert command("--rounds", 1, "--steps", 1)[0] == 0


def test_a_private_round_on_a_record_that_was_removed_is_not_charged(command, tmp_path, monkeypatch):
    path = tmp_path / "notes.txt"
    after_first_steps(monkeypatch, privacy, lambda: path.write_text(path.read_text().partition("\n")[2]))
    code, lines, said = command(*PRIVATE, "--until", 1)
    assert (code, len(lines), charged(tmp_path / "site"), said.count("training privately")) == (0, 1, 1, 2)
