"""Worker processes give a thread's bytes, and a node does not depend on them."""

import os
import signal
from contextlib import closing
from functools import partial

import numpy as np
import psutil
import pytest
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.accumulate import Accumulator
from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.codec.head import decode_head
from exactmerge.codec.patch import decode_grid
from exactmerge.codec.residual import unpack_residual
from exactmerge.formats.manifest import KINDS, Piece
from exactmerge.limits import MIB
from exactmerge.server import parcels
from exactmerge.server import workers as module
from exactmerge.server.merger.results import SiteState, Weights, from_sum
from exactmerge.server.workers import Workers
from tests.arithmetic.test_counts import counted
from tests.drivers.programs import wait_until


@pytest.fixture
def workers():
    with threadpool_limits(1), closing(Workers(1)) as started:
        yield started


def summed(head, precise):
    random, total = np.random.default_rng(0), Accumulator(head, 1, precise)
    for _ in range(20):  # More than one batch holds, so part of the sum is already multiplied.
        b, a = (part + random.normal(0, 1e-3, part.shape).astype("f4") for part in starting_factors(head, 16, 2.0, 0))
        total.add(Factors(b, a, 2.0, 16), 1)
    total.add(*counted(random, head, 16, 1))
    return total


def with_its_process(work):
    return work(), os.getpid()


def signal_if_a_worker(node, number):
    if os.getpid() != node:
        os.kill(os.getpid(), number)
    return os.getpid()


def fill(size):
    return int(np.ones(size, np.uint8).sum())


@pytest.mark.parametrize("precise", [False, True])
@pytest.mark.parametrize("shape", [(40, 24), (520, 330)])
def test_a_worker_makes_the_same_result_as_a_thread(workers, shape, precise):
    original, piece = np.random.default_rng(1).normal(0, 0.02, shape).astype(BFLOAT16), Piece(1, "")
    head, residual, grid = first_head(*shape, 16, 0), None, None
    for number in (1, 2, 3):
        earlier = Weights(head, residual, grid), SiteState(original, piece, piece, head, grid, BFLOAT16)
        work = partial(from_sum, summed(head, precise), 21, map, number, *earlier, 0)
        there, process = workers.call(partial(with_its_process, work))
        here = work()
        assert process != os.getpid()
        assert (there.result, there.header) == (here.result, here.header)
        assert list(map(bytes, there.parts)) == list(map(bytes, here.parts))
        parts = dict(zip(KINDS, there.parts, strict=True))
        head, grid = decode_head(parts["head"], *shape, 16), decode_grid(parts["grid"], *shape, 0)
        residual = unpack_residual(parts["residual"], original.size).reshape(shape)
    assert "patch" in there.result.update


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_caller_does_the_work_of_a_worker_that_dies_or_stalls(monkeypatch, caplog, number):
    monkeypatch.setattr(module, "SILENCE_S", 1)
    with closing(Workers(1)) as workers:
        assert workers.call(partial(signal_if_a_worker, os.getpid(), number)) == os.getpid()
        assert workers.call(os.getpid) == os.getpid()
        assert caplog.text.count("is lost") == 1


def test_a_worker_whose_answer_finds_no_memory_is_ended(workers, monkeypatch):
    """Or it would wait for good to be heard, and keep all that it holds."""

    def no_memory(_):
        raise MemoryError

    worker = psutil.Process(workers.call(os.getpid))
    monkeypatch.setattr(parcels, "receive", no_memory)
    assert workers.call(partial(bytes, 8 * MIB)) == bytes(8 * MIB)
    assert wait_until(lambda: worker.status() == psutil.STATUS_ZOMBIE, 10)


def test_an_error_reaches_the_caller_and_the_worker_goes_on(workers):
    with pytest.raises(ValueError, match="invalid literal"):
        workers.call(partial(int, "x"))
    assert workers.call(os.getpid) != os.getpid()


def test_what_workers_use_is_counted(workers):
    assert workers.call(partial(fill, 64 * MIB)) == 64 * MIB
    assert workers.cpu_s() > 0
    assert workers.memory().peak >= 32 * MIB
