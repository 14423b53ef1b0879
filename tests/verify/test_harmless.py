"""The verifier's passes neither hang a script, nor use up what its hooks and patches need."""

import contextlib
import itertools
import threading
from pathlib import Path

import pytest
import torch

from exactmerge.verify.trainer import lending
from exactmerge.verify.trainer.verifier import Verifier
from tests.train.architectures import TOKENS
from tests.verify.test_hidden_changes import beside_a_trained_head, patched, steps
from tests.verify.test_matching import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
WAYS = pytest.mark.parametrize("way", ["hook", "patch"])


def calling(way, call):
    """A model that calls this once in each pass, and that is tried again at later steps."""
    beside_a_trained_head(model := Pulled(LLAMA).load())
    mlp = model.get_base_model().model.layers[0].mlp
    if way == "hook":
        mlp.register_forward_hook(lambda *_: call())
    else:
        patched(mlp, lambda output: call() or output)
    return model


def taking(lock):
    def take():
        if not lock.acquire(timeout=10):
            pytest.fail("it would hang")
        lock.release()

    return take


@WAYS
def test_a_script_may_save_under_a_lock_that_its_code_takes(way):
    verifier = steps(model := calling(way, taking(lock := threading.Lock())), 3)
    with lock:
        model.save_pretrained("trained")
        assert verifier.verdict().state == "verified"


@WAYS
@pytest.mark.parametrize(("locked", "expected"), [(1, "unverified"), (2, "verified")])
def test_a_step_under_such_a_lock_goes_on_without_a_try(way, locked, expected, monkeypatch):
    monkeypatch.setattr(lending, "LOCK_WAIT_S", 0.01, raising=False)
    model = calling(way, taking(lock := threading.Lock()))
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for step in (1, 2):
        model(TOKENS)[0].square().mean().backward()
        with lock if step == locked else contextlib.nullcontext():
            optimizer.step()
    assert Verifier.of(model.get_base_model()).verdict().state == expected


@WAYS
def test_a_log_may_be_closed_before_the_save(way):
    with open("log", "w") as log:
        verifier = steps(model := calling(way, lambda: print("called", file=log)), 3)
    model.save_pretrained("trained")
    assert verifier.verdict().state == "verified"


@pytest.mark.parametrize(("way", "expected"), [("hook", "verified"), ("patch", "unverified")])
@pytest.mark.parametrize(("mode", "read"), [("r", next), ("r+", lambda file: file.readline())], ids=["next", "a line"])
def test_no_line_of_a_scripts_file_is_used_up(way, expected, mode, read):
    Path("lines").write_text("".join(f"{number}\n" for number in range(99)))
    with open("lines", mode) as file:
        seen = []
        verifier = steps(calling(way, lambda: seen.append(int(read(file)))), 5)
    assert (seen, verifier.verdict().state) == ([0, 1, 2, 3, 4], expected)


@pytest.mark.parametrize(("way", "expected"), [("hook", "verified"), ("patch", "unverified")])
def test_a_log_is_not_closed_under_the_script(way, expected):
    def rotate():
        print("called", file=logs[-1])
        logs[-1].close()
        logs.append(Path(f"log{len(logs)}").open("w"))  # noqa: SIM115

    logs = [Path("log0").open("w")]  # noqa: SIM115
    verifier = steps(calling(way, rotate), 5)
    logs[-1].close()
    assert (len(logs), verifier.verdict().state) == (6, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a patch must be called, and an iterator cannot go back")
def test_no_item_of_a_patchs_iterator_is_used_up():
    numbers, seen = itertools.count(), []
    steps(calling("patch", lambda: seen.append(next(numbers))), 3)
    assert seen == [0, 1, 2]
