"""How a Learner's loop ends: its exit code, and what the admin sees."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from exactmerge import Refused
from tests.train.federation import TOKENS

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]
CODE_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python tells no exit handler the code")


def step(round):
    round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.AdamW(round.model.parameters(), 1e-3).step()


def listed(federation):
    (site,) = federation.admin.sites(federation.model)
    return site.state, bool(site.last_error)


def start(federation, *command, **options):
    environment = os.environ | {"EXACTMERGE_URL": federation.url, "EXACTMERGE_TOKEN": federation.token("site")}
    return subprocess.Popen(
        [sys.executable, *map(str, command)], env=environment, stdout=subprocess.PIPE, text=True, **options
    )


@pytest.mark.parametrize(
    ("way", "max_update", "code", "state"),
    [
        ("breaks", 1e-6, 3, ("stopped", True)),
        ("holds", 1e-6, 3, ("stopped", True)),
        ("holds", 10, 0, ("finished", False)),
        ("crashes", 10, 1, ("stopped", True)),
        pytest.param("has a code of its own", 1e-6, 7, ("stopped", True), marks=CODE_UNSEEN),
        ("forks", 1e-6, 3, ("stopped", True)),
        ("mistypes in a notebook", 10, 0, ("finished", False)),
    ],
)
def test_a_programs_end_shows_in_its_exit_code_and_in_the_list_of_sites(federation, way, max_update, code, state):
    federation.admin.set_policy(federation.model, max_update=max_update)
    command = Path(__file__).with_name("ends_early.py"), federation.folder / "site", way
    with start(federation, *command, stderr=subprocess.PIPE) as process:
        said = process.communicate(timeout=400)[1]
    assert process.returncode == code, said
    assert said.count("the last push has failed") == (max_update < 1), said
    assert listed(federation) == state
    assert (federation.folder / "site/notes.txt").read_text() == ("" if way == "crashes" else "still in the buffer")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a library installs no signal handler in a program")
def test_a_program_that_a_signal_kills_is_listed_as_stopped(federation):
    with start(
        federation, Path(__file__).with_name("ends_early.py"), federation.folder / "site", "is killed"
    ) as process:
        if process.wait(400) != -signal.SIGTERM:
            pytest.fail("it ended in another way")
    assert listed(federation)[0] == "stopped"


@pytest.mark.parametrize(("way", "state"), [("runs out", "finished"), ("pushes", "finished"), ("gives up", "stopped")])
def test_a_loop_that_has_ended_is_not_listed_as_alive(federation, way, state):
    for round in federation.learner("site", rank=2).rounds(1):
        if way != "gives up":
            step(round)
            round.push(4)
        if way != "runs out":
            break
    assert listed(federation) == (state, False)


@pytest.mark.parametrize("call", ["rounds", "load_newest", "receipt"])
def test_a_refusal_after_a_break_is_raised_by_the_next_call_and_only_once(federation, call):
    federation.admin.set_policy(federation.model, max_update=1e-6)
    learner = federation.learner("site", rank=2)
    for round in learner.rounds(overlap=True):
        step(round)
        assert round.push(4) is None
        break
    with pytest.raises(Refused, match="max_update"):
        _ = round.receipt if call == "receipt" else getattr(learner, call)()
    assert next(learner.rounds()).number == 1


def test_two_processes_that_go_by_the_seconds_left_stop_at_the_same_step_for_a_pause(federation):
    torchrun = ["-m", "torch.distributed.run", "--standalone", "--nproc-per-node", 2]
    with start(federation, *torchrun, Path(__file__).with_name("two_paused.py"), federation.folder / "site") as process:
        try:
            assert process.stdout.readline() == "inf\n"
            federation.admin.set_policy(federation.model, paused=True)
            assert process.wait(400) == 0
        finally:
            process.terminate()
    assert federation.admin.round_report(federation.model).sites[0].examples >= 3


def test_two_processes_get_the_same_seconds_left_however_long_after_the_step_they_ask(federation):
    federation.admin.set_policy(federation.model, round_every_s=600)
    torchrun = ["-m", "torch.distributed.run", "--standalone", "--nproc-per-node", 2]
    with start(
        federation, *torchrun, Path(__file__).with_name("two_accumulate.py"), federation.folder / "site"
    ) as process:
        assert process.wait(400) == 0
