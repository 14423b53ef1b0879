"""The verifier's passes neither hang a script, nor use up what its hooks and patches need."""

import contextlib
import fcntl
import itertools
import multiprocessing
import queue
import threading
from pathlib import Path

import pytest
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from exactmerge.verify.trainer import lending
from exactmerge.verify.trainer.verifier import Verifier, WrongStart
from tests.train.architectures import TOKENS
from tests.verify.test_hidden_changes import beside_a_trained_head, patched, steered, steps
from tests.verify.test_matching import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
WAYS = pytest.mark.parametrize("way", ["hook", "patch"])
LOCKS = pytest.mark.parametrize(
    "kind",
    [threading.Lock, threading.Semaphore, lambda: threading.Condition(threading.Lock()), multiprocessing.Lock],
    ids=["lock", "semaphore", "condition", "between processes"],
)


@pytest.fixture(autouse=True)
def impatient(monkeypatch):
    monkeypatch.setattr(lending, "LOCK_WAIT_S", 0.01)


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
@LOCKS
def test_a_script_may_save_under_a_lock_that_its_code_takes(way, kind):
    verifier = steps(model := calling(way, taking(lock := kind())), 3)
    with lock:
        model.save_pretrained("trained")
        assert verifier.verdict().state == "verified"


@WAYS
@LOCKS
@pytest.mark.parametrize("locked", [1, 2])
def test_a_step_under_such_a_lock_goes_on_without_a_try(way, kind, locked):
    expected = "unverified" if locked == 1 else "verified"
    model = calling(way, taking(lock := kind()))
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for step in (1, 2):
        model(TOKENS)[0].square().mean().backward()
        with lock if step == locked else contextlib.nullcontext():
            optimizer.step()
    assert Verifier.of(model.get_base_model()).verdict().state == expected


def xfail(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@WAYS
@xfail("it may take any lock that it can reach")
def test_a_lock_that_the_code_does_not_take_may_be_held_all_along(way):
    job = {"calls": [], "busy": threading.Lock()}
    with job["busy"]:
        assert steps(calling(way, lambda: job["calls"].append(1)), 3).verdict().state == "verified"


def test_a_hook_that_steers_does_not_pass_because_a_lock_is_held():
    job, model = {"strength": 1, "busy": threading.Lock()}, Pulled(LLAMA).load()
    model.get_base_model().model.norm.register_forward_hook(lambda _, __, output: output + job["strength"])
    with job["busy"]:
        assert steps(model, 3).verdict().state == "unverified"


def with_rounded_weights(job, is_in_place=False):
    """One hook swaps a layer's rounded weight in, and another swaps it out. Neither changes what it is given."""

    def swap(layer, *_):
        next(job["calls"]) if "calls" in job else None
        other, job["other"] = job["other"], layer.weight.data.clone()
        layer.weight.data = layer.weight.data.copy_(other) if is_in_place else other

    head = (model := Pulled(LLAMA).load()).get_base_model().lm_head
    job["other"] = head.weight.data.sign()
    head.register_forward_pre_hook(swap), head.register_forward_hook(swap)
    return model


@pytest.mark.parametrize("is_in_place", [False, True])
def test_hooks_that_swap_weights_do_not_pass_because_a_lock_is_held(is_in_place):
    model = with_rounded_weights(job := {"busy": threading.Lock()}, is_in_place)
    with job["busy"]:
        verdict = steps(model, 3).verdict()
    assert verdict.state == "unverified" and "lock" in verdict.reason


@pytest.mark.parametrize("is_in_place", [False, pytest.param(True, marks=xfail("the weights' values are not watched"))])
def test_hooks_that_swap_weights_do_not_pass_because_they_cannot_be_tried(is_in_place):
    model = with_rounded_weights({"calls": itertools.count()}, is_in_place)
    assert steps(model, 3).verdict().state == "unverified"


def after_a_pass_under_vmap(times):
    calls, norm = itertools.count(), (model := Pulled(LLAMA).load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: output + times * (next(calls) >= 3))
    verifier = steps(model, 3)
    assert verifier.verdict().state == "verified"
    states = torch.randn(2, 3, len(norm.weight))
    torch.testing.assert_close(torch.func.vmap(norm)(states), norm.forward(states) + times)
    return verifier.verdict().state


def test_a_watched_hook_neither_crashes_nor_acts_unseen_under_vmap():
    assert after_a_pass_under_vmap(1) == "unverified"


@xfail("tensors cannot be compared under vmap")
def test_a_watched_logger_may_be_called_under_vmap():
    assert after_a_pass_under_vmap(0) == "verified"


@xfail("each call of a watched hook counts, whether or not a step follows")
def test_a_watched_hook_may_act_once_training_is_over():
    calls, norm = itertools.count(), (model := Pulled(LLAMA).load()).get_base_model().model.norm
    with norm.register_forward_hook(lambda _, __, output: output + (next(calls) >= 3)):
        verifier = steps(model, 3)
        model.eval()(TOKENS)
    assert verifier.verdict().state == "verified"


@xfail("a semaphore at zero looks like a held lock")
@WAYS
def test_a_semaphore_may_be_a_signal(way):
    def signal():
        ready.release()
        ready.acquire()  # in place of the thread that it wakes

    ready = threading.Semaphore(0)
    assert steps(calling(way, signal), 3).verdict().state == "verified"


@xfail("the try at a save judges only the hooks that are there and still work")
@pytest.mark.parametrize("is_removed", [False, True], ids=["its log is closed", "it is removed"])
def test_a_trained_hook_is_judged_though_it_cannot_run_at_the_save(is_removed):
    model, strength = Pulled(LLAMA).load(), torch.zeros((), requires_grad=True)
    with open("log", "w") as log:
        norm = model.get_base_model().model.norm
        handle = norm.register_forward_hook(lambda _, __, output: print("called", file=log) or output + strength)
        verifier = steps(model, 6, lambda step: strength.data.fill_(step >= 5))
        handle.remove() if is_removed else log.close()
        assert verifier.verdict().state == "unverified"


@xfail("a patch must be called, and nothing shows what it will wait for")
def test_no_pass_waits_for_a_thread_that_has_ended():
    def hand_over():
        if not writer_runs.is_set():
            Path("it would hang").touch()

    (writer_runs := threading.Event()).set()
    verifier = steps(calling("patch", hand_over), 3)
    writer_runs.clear()
    verifier.verdict()
    assert not Path("it would hang").exists()


@pytest.mark.parametrize("way", ["hook", pytest.param("patch", marks=xfail("no pass can leave a patch out"))])
def test_a_save_under_a_loggers_lock_still_tries_the_other_hooks(way):
    model, take = steered(strength := torch.zeros((), requires_grad=True)), taking(lock := threading.Lock())
    if way == "hook":
        model.get_base_model().lm_head.register_forward_hook(lambda *_: take())
    else:
        patched(model.get_base_model().lm_head, lambda output: take() or output)
    verifier = steps(model, 6, lambda step: strength.data.fill_(step >= 5))
    with lock:
        assert verifier.verdict().state == "unverified"


@xfail("only the locks of threading and multiprocessing are known")
def test_no_pass_waits_for_a_lock_on_a_file():
    def take():
        with open("lock") as own:
            try:
                fcntl.flock(own, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                Path("it would hang").touch()

    with open("lock", "w") as file:
        verifier = steps(calling("hook", take), 3)
        fcntl.flock(file, fcntl.LOCK_EX)
        verifier.verdict()
    assert not Path("it would hang").exists()


class Log:
    def __enter__(self):
        self.file = Path("log").open("a")
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.file.close()

    def add(self):
        with torch.no_grad():
            print("called", file=self.file)


@WAYS
def test_a_log_may_be_open_in_a_with_around_the_run(way):
    with Log() as log:
        (model := calling(way, log.add)).get_input_embeddings().register_forward_hook(
            lambda layer, _, output: log.add() or output + layer.training * torch.randn_like(output)
        )
        assert steps(model, 3).verdict().state == "verified"


def test_what_a_with_in_a_hook_keeps_is_taken_back():
    class Section(contextlib.AbstractContextManager):
        def __exit__(self, *_):
            ended.append(1)

    def call():
        with Section():
            pass

    ended = []
    steps(calling("hook", call), 3).verdict()
    assert len(ended) == 3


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


@xfail("a patch must be called, and an iterator cannot go back")
def test_no_item_of_a_patchs_iterator_is_used_up():
    numbers, seen = itertools.count(), []
    steps(calling("patch", lambda: seen.append(next(numbers))), 3)
    assert seen == [0, 1, 2]


@xfail("a patch must be called, and nothing is put back into a queue")
def test_no_item_of_a_patchs_queue_is_used_up():
    numbers, seen = queue.SimpleQueue(), []
    for number in range(99):
        numbers.put(number)
    steps(calling("patch", lambda: seen.append(numbers.get())), 3)
    assert seen == [0, 1, 2]


@xfail("tensors under torch.func have no memory whose place can be compared")
def test_a_watched_logger_may_be_called_under_func_grad():
    calls, norm = itertools.count(), (model := Pulled(LLAMA).load()).get_base_model().model.norm
    norm.register_forward_hook(lambda _, __, output: output + 0 * next(calls))
    verifier, states = steps(model, 3), torch.randn(3, len(norm.weight))
    torch.func.grad(lambda weight: torch.func.functional_call(norm, {"weight": weight}, states).sum())(norm.weight)
    assert verifier.verdict().state == "verified"


@pytest.mark.xfail(strict=True, raises=WrongStart, reason="in memory it is the same as a wrong start")
def test_a_site_may_train_a_model_of_its_own_on_the_pulled_base():
    Pulled(LLAMA)
    own = LoraConfig(r=2, target_modules=["q_proj"], modules_to_save=["lm_head"])
    steps(get_peft_model(AutoModelForCausalLM.from_pretrained("base"), own), 1)
