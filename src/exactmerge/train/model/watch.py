"""Notices any change to a tensor, by the hash of all its bytes. See journal/training-state.md."""

import functools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
import torch
from blake3 import blake3

from exactmerge.client.workers import in_runs
from exactmerge.train.model.weights import quantized_bits, shape_of, unthreaded

State = Mapping[str, torch.Tensor]
NEW, GONE, RESIZED, CHANGED = "is not in the checkpoint", "was removed", "has another shape", "has changed"
ROUNDED = "was cast to a narrower dtype"
CASTS = (torch.float32, torch.bfloat16, torch.float16)
# Each half can lose what the other keeps. A third cast loses nothing more, and so neither does a second from a half.
TWO_CASTS = ((torch.bfloat16, torch.float16), (torch.float16, torch.bfloat16))
CPU_STEP_ENTRIES, STEP_ENTRIES = 1 << 18, 1 << 23  # that are cast and summed at once
ROW_WORDS = 1 << 12
SAMPLED_ENTRIES = 256


class Seen(NamedTuple):
    """A tensor as it was. Its values are not kept, so each cast that it may yet undergo is hashed now."""

    shape: tuple[int, ...]
    dtype: torch.dtype
    hashes: Mapping[tuple[torch.dtype, ...], bytes]  # by the dtypes that it goes through
    sample: bytes

    @classmethod
    def of(cls, tensor: torch.Tensor) -> "Seen":
        casts = CASTS if tensor.is_floating_point() and not quantized_bits(tensor) else ()
        dtypes = dict.fromkeys([tensor.dtype, *(cast for cast in casts if cast.itemsize <= tensor.dtype.itemsize)])
        ways = [*((dtype,) for dtype in dtypes), *(TWO_CASTS if casts and tensor.dtype.itemsize > 2 else ())]
        hashes = {} if tensor.is_meta else {way: hash_of(tensor, *way) for way in ways}
        return cls(shape_of(tensor), tensor.dtype, hashes, _sample(tensor))

    def change(self, tensor: torch.Tensor) -> str | None:
        if shape_of(tensor) != self.shape:
            return RESIZED
        if tensor.is_meta or not self.hashes:  # An offloaded tensor has no values here, and cannot be trained.
            return None
        # A cast may have been widened since: QLoRA loads in half precision, and then widens what it does not quantize.
        for way, known in self.hashes.items():
            if hash_of(tensor, way[-1]) == known and _fits(tensor, way[-1]):
                return None if way == (self.dtype,) else ROUNDED
        return CHANGED


class Watch:
    """Notices tensors that come, go or change. A move to another device or a wider dtype is no change."""

    def __init__(self, state: State) -> None:
        with unthreaded(), in_runs() as spread:
            self._seen: dict[str, Seen] = dict(zip(state, spread(Seen.of, state.values()), strict=True))

    def note(self, state: State) -> None:
        self._seen.update({name: Seen.of(tensor) for name, tensor in state.items()})

    def changes(self, state: State, by_sample: bool = False) -> dict[str, str]:
        """`by_sample` passes over the tensors whose sampled entries are as they were."""

        def looks_the_same(name: str) -> bool:
            return name in self._seen and self._seen[name].sample == _sample(state[name])

        def change(name: str) -> str | None:
            return self._seen[name].change(state[name]) if name in self._seen else NEW

        with unthreaded(), in_runs() as spread:
            names = [name for name in state if not (by_sample and looks_the_same(name))]
            found = {name: each for name, each in zip(names, spread(change, names), strict=True) if each}
        return {name: GONE for name in self._seen if name not in state} | found


def hash_of(tensor: torch.Tensor, *casts: torch.dtype) -> bytes:
    """The same on any device, and only a 2,048th of the bytes leave it.

    Each row of 32-bit words is summed with random odd weights, modulo 2^64. That shows any change to one word, and
    misses another with a chance of 2^-32 at most.
    """
    sums = [_row_sums(functools.reduce(_cast, casts, step)) for step in _steps(tensor)]
    return blake3(torch.cat(sums).cpu().numpy().tobytes() if sums else b"").digest()


def _sample(tensor: torch.Tensor) -> bytes:
    """The same on any device and in any wider dtype. An odd stride does not keep to a few columns."""
    if tensor.is_meta:
        return b""
    flat = _flat(tensor)
    return flat[:: len(flat) // SAMPLED_ENTRIES | 1].cpu().double().numpy().tobytes()


def _flat(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.data.as_subclass(torch.Tensor).contiguous().view(-1)


def _cast(step: torch.Tensor, dtype: torch.dtype) -> torch.Tensor:
    """On a CPU torch casts one half to the other entry by entry. Through float32 the bits are the same."""
    return (step.float() if step.is_cpu and (step.dtype, dtype) in TWO_CASTS else step).to(dtype)


def _row_sums(step: torch.Tensor) -> torch.Tensor:
    data = step.view(torch.uint8)
    if (lacking := -len(data) % (4 * ROW_WORDS)) or data.storage_offset() % 4 or data.data_ptr() % 4:
        data = torch.cat([data, data.new_zeros(lacking)])
    words, weights = data.view(torch.int32).view(-1, ROW_WORDS), _row_weights(step.device)
    if step.is_cpu:  # One pass in place of three.
        return torch.from_numpy(np.einsum("ij,j->i", words.numpy(), weights.numpy()))
    return words.long().mul_(weights).sum(1)


@functools.cache
@torch.inference_mode(False)
def _row_weights(device: torch.device) -> torch.Tensor:
    drawn = torch.frombuffer(bytearray(blake3(b"row weights").digest(8 * ROW_WORDS)), dtype=torch.int64)
    return (drawn | 1).to(device)


def _fits(tensor: torch.Tensor, dtype: torch.dtype) -> bool:
    """Whether this dtype holds every value of the tensor."""
    return tensor.dtype == dtype or all(
        bool(((step.to(dtype).to(step.dtype) == step) | step.isnan()).all()) for step in _steps(tensor)
    )


def _steps(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    flat = _flat(tensor)
    size = CPU_STEP_ENTRIES if flat.is_cpu else STEP_ENTRIES
    return (flat[first : first + size] for first in range(0, len(flat), size))
