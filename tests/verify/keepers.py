"""The places where a script may keep something of a pass. Each gives a function that keeps, and one that reads."""

import random
from collections import deque
from types import SimpleNamespace

import numpy as np
import torch

last = None


def attribute():
    state = SimpleNamespace(deep=SimpleNamespace(deeper=[SimpleNamespace()]))

    def keep(output):
        state.deep.deeper[0].shape = output.shape

    return keep, lambda: state


def computed_name():
    state = SimpleNamespace()
    return lambda output: setattr(state, f"of_{len(output)}", 1), lambda: state


def slot():
    class Meter:
        __slots__ = ("shape",)

        def __call__(self, output):
            self.shape = output.shape

    return (meter := Meter()), lambda: meter.shape


def of_the_class():
    class Meter:
        count = 0

        @classmethod
        def keep(cls, _):
            cls.count += 1

    return Meter.keep, lambda: Meter.count


def outer_variable():
    count = 0

    def keep(_):
        nonlocal count
        count += 1

    return keep, lambda: count


def global_variable():
    def keep(output):
        global last
        last = output.shape

    return keep, lambda: last


def recent():
    shapes = deque(maxlen=2)
    return lambda output: shapes.append(output.shape), lambda: shapes


def running_mean():
    mean = torch.zeros(())
    return torch.no_grad()(lambda output: mean.lerp_(output.mean(), 0.5)), lambda: mean


def assigned_data():
    mean = torch.zeros(())

    def keep(output):
        mean.data = 0.5 * mean + output.detach().mean()

    return keep, lambda: mean


def array():
    counts = np.zeros(3)
    return lambda output: np.add.at(counts, len(output), 1), lambda: counts


def generators():
    random.seed(0), np.random.seed(0)
    of_torch, of_numpy = torch.Generator().manual_seed(0), np.random.default_rng(0)

    def draw(_=None):
        return random.random(), np.random.rand(), of_numpy.random(), torch.rand((), generator=of_torch)

    return draw, draw


ALL = [attribute, computed_name, slot, of_the_class, outer_variable, global_variable, recent, running_mean, array]
ALL += [generators, assigned_data]
