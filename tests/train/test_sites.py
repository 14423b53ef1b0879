"""`exactmerge train` as real processes: quantized, shared between two, private and plain."""

import json
import os
import subprocess
import sys
from pathlib import Path

import dp_accounting
import pytest
import torch
from opacus.accountants import PRVAccountant
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.cli.main import run
from exactmerge.deploy.ports import take_ports
from exactmerge.train.command import steps
from exactmerge.train.command.job import Job
from examples.clinic_notes import CLINICS, held_out_notes, training_notes
from tests.train.federation import TOKENS, Federation

BIN = Path(sys.executable).parent
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", "2"]


@pytest.fixture
def launch(cluster):
    processes = []

    def start(token, *command):
        environment = {**os.environ, "EXACTMERGE_URL": cluster.url, "EXACTMERGE_TOKEN": token}
        processes.append(subprocess.Popen(list(map(str, command)), env=environment, stdout=subprocess.PIPE, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.terminate()
        process.communicate()


def lines_of(process):
    output, _ = process.communicate(timeout=400)
    assert process.returncode == 0
    return [json.loads(line) for line in output.splitlines()]


def independent_epsilon(budget):
    """From the releases that are on disk. Opacus shares no code with the product, and Google's leaves no slack."""
    opacus, google, delta = PRVAccountant(), dp_accounting.pld.PLDAccountant(), budget["goal"]["delta"]
    opacus.history = [(each["noise"], each["rate"], each["steps"]) for each in (budget["count"], *budget["rounds"])]
    for noise, rate, count in opacus.history:
        google.compose(dp_accounting.PoissonSampledDpEvent(rate, dp_accounting.GaussianDpEvent(noise)), count)
    return max(opacus.get_epsilon(delta, eps_error=0.001) - 0.002, google.get_epsilon(delta) - 1e-8)


@pytest.mark.long
def test_a_four_bit_a_two_process_a_private_and_a_plain_site_train_together(cluster, tiny_model, tmp_path, launch):
    settings = {"learning_rate": 5e-3, "steps": 4, "rank": 4}
    federation = Federation(cluster, tmp_path, tiny_model(), close_at=4, settings=settings)
    (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:200]))
    (tmp_path / "held.txt").write_text("\n".join(held_out := held_out_notes(CLINICS[0], 9)))

    def site(name, *options, launcher=()):
        command = [BIN / "exactmerge", "train", tmp_path / "notes.txt", "--dir", tmp_path / name, "--json"]
        command += ["--held-out", tmp_path / "held.txt", "--rounds", 3, *options]
        return launch(federation.token(name), *launcher, *command)

    privately = ["--epsilon", 3, "--delta", 1e-5, "--steps", 4, "--gradient-checkpointing"]
    others = {
        "plain": site("plain", "--no-overlap"),
        "small": site("small", "--quantize", "4bit", "--gradient-checkpointing"),
        "two": site("two", "--no-overlap", launcher=[*TORCHRUN, "--no-python"]),
    }
    private = site("private", *privately)
    first = json.loads(private.stdout.readline())
    private.kill()
    private.wait()
    later = lines_of(site("private", *privately))
    lines = {name: lines_of(process) for name, process in others.items()}

    assert all([line["accepted"] for line in each] == [True] * 3 for each in lines.values())
    for one, two in zip(lines["plain"], lines["two"], strict=True):  # Two processes take the steps of one.
        assert two == pytest.approx(one | {"idle_share": two["idle_share"]}, rel=1e-4)
    budget = json.loads((tmp_path / "private" / "privacy.json").read_text())
    assert [line["round"] for line in (first, *later)] == [1, 2, 3]
    assert len(budget["rounds"]) == 3
    assert 2.9 < independent_epsilon(budget) <= later[-1]["epsilon"] <= 3
    assert later[-1]["epsilon"] == pytest.approx(independent_epsilon(budget), rel=0.01)
    assert lines_of(site("private", *privately)) == []

    rows = {row.site: row for row in federation.admin.round_report(federation.model, round=3).sites}
    assert rows["private"].metrics == {"epsilon": later[-1]["epsilon"], "private_rounds": 3}
    assert rows["private"].examples == budget["records"]
    assert all(rows["plain"].metrics.pop(name) > 0 for name in ("training_s", "pull_s", "last_push_s"))
    told = ("loss", "eval_loss", "idle_share", "steps")
    assert rows["plain"].metrics == {name: lines["plain"][-1][name] for name in told}
    assert rows["small"].metrics["base_bits"] == 4
    pieces = steps.tokenize(held_out, AutoTokenizer.from_pretrained(tiny_model()), 64)
    original = steps.evaluate(AutoModelForCausalLM.from_pretrained(tiny_model()), pieces)
    assert lines["plain"][0]["eval_loss"] == pytest.approx(original, rel=1e-5)
    federation.learner("observer").site.wait(after=2)
    assert steps.evaluate(federation.merged(), pieces) < original - 0.3


@pytest.mark.parametrize("launcher", ["torchrun", "accelerate"])
def test_a_learner_in_two_processes_holds_each_version_in_both(launcher, cluster, tiny_model, tmp_path, launch):
    federation = Federation(cluster, tmp_path, tiny_model(), close_at=1)
    # accelerate starts processes on a CPU only through MPI, or when it is told that there are GPUs.
    accelerate = [BIN / "python", "-m", "accelerate.commands.launch", "--multi_gpu", "--num_processes", 2]
    command = TORCHRUN if launcher == "torchrun" else [*accelerate, "--main_process_port", *take_ports(1)]
    process = launch(
        federation.token("two"), *command, Path(__file__).with_name("two_processes.py"), tmp_path / "two", 3
    )
    process.communicate(timeout=400)
    assert process.returncode == 0
    expected = federation.merged()(input_ids=TOKENS).logits.float()
    saved = AutoPeftModelForCausalLM.from_pretrained(tmp_path / "two" / "saved")
    torch.testing.assert_close(saved(input_ids=TOKENS).logits, expected, rtol=0, atol=1e-4)
    for position in (0, 1):
        torch.testing.assert_close(torch.load(tmp_path / "two" / f"{position}.pt"), expected, rtol=0, atol=1e-4)


def test_a_program_that_fails_while_it_holds_its_rounds_sends_its_upload_and_ends(federation, tmp_path, launch):
    process = launch(federation.token("site"), sys.executable, Path(__file__).with_name("fails_ahead.py"), tmp_path)
    process.communicate(timeout=400)
    assert process.returncode == 7
    assert [row.examples for row in federation.admin.round_report(federation.model, round=1).sites] == [5]


def test_two_processes_switch_together_and_carry_the_same_work(cluster, tiny_model, tmp_path, launch):
    federation = Federation(cluster, tmp_path, tiny_model(), close_at=1, extras=["norm"], max_rank=4)
    process = launch(federation.token("two"), *TORCHRUN, Path(__file__).with_name("two_ahead.py"), tmp_path / "two")
    process.communicate(timeout=400)
    assert process.returncode == 0
    expected = federation.merged()(input_ids=TOKENS).logits.float()
    for position in (0, 1):  # A lone site's last push is the last version.
        torch.testing.assert_close(torch.load(tmp_path / "two" / f"{position}.pt"), expected, rtol=0, atol=1e-4)


def test_a_kept_trainer_in_two_processes_trains_on_after_it_has_cast_the_model(cluster, tiny_model, tmp_path, launch):
    federation = Federation(cluster, tmp_path, tiny_model(), close_at=1)
    process = launch(federation.token("two"), *TORCHRUN, Path(__file__).with_name("kept_trainer.py"), tmp_path / "two")
    output, _ = process.communicate(timeout=400)
    assert "refused: the processes hold different adapters" not in output
    if process.returncode or "refused" in output:
        pytest.fail(output)


def test_a_sites_own_options_come_before_the_admins_settings(cluster, tiny_model, tmp_path, capsys, monkeypatch):
    def adjust(job, admins, real=Job._adjust):
        real(job, {**admins, **stored})

    stored = {"batch_size": "many"}  # A node refuses these, but an earlier release may have stored them.
    monkeypatch.setattr(Job, "_adjust", adjust)
    settings = {"steps": 2, "rank": 2, "for_another_program": 1}
    federation = Federation(cluster, tmp_path, tiny_model(), close_at=1, settings=settings)
    (tmp_path / "notes.txt").write_text("Triage: arrived by ambulance")
    command = ["train", str(tmp_path / "notes.txt"), "--dir", str(tmp_path / "work"), "--rounds", "1", "--json"]
    command += ["--url", cluster.url, "--token", federation.token("site")]
    for number, (options, count) in enumerate([([], 2), (["--steps", "3"], 3)], 1):
        assert run([*command, *options]) == 0
        out, err = capsys.readouterr()
        assert json.loads(out)["steps"] == count
        assert "batch_size of 'many' is not used" in err
        assert federation.admin.round_report(federation.model, round=number).sites[0].rank == 2

    federation.admin.set_policy(federation.model, settings={})
    stored = {"rank": "999", "targets": 7, "batch-size": 0}
    assert run(command) == 0
    assert capsys.readouterr().err.count("is not used") >= 3
