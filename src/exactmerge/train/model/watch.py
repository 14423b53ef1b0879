"""Notices any change to a tensor, by the hash of all its bytes. See journal/training-state.md."""

import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np
import torch
from blake3 import blake3

from exactmerge.client.workers import in_runs
from exactmerge.train.model.weights import quantized_bits, shape_of, unthreaded
from exactmerge.verify.trainer.comparing import read_all

State = Mapping[str, torch.Tensor]
Way = tuple[torch.dtype, ...]  # that a tensor is cast to, in turn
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
    hashes: Mapping[Way, bytes]
    sample: bytes

    @classmethod
    def of(cls, tensor: torch.Tensor) -> "Seen":
        return _read({"": _Unread.of(tensor)})[""]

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


class _Unread(NamedTuple):
    """What makes a `Seen`, still on the tensor's device."""

    shape: tuple[int, ...]
    dtype: torch.dtype
    sums: Mapping[Way, torch.Tensor]
    sample: torch.Tensor

    @classmethod
    def of(cls, tensor: torch.Tensor) -> "_Unread":
        casts = CASTS if tensor.is_floating_point() and not quantized_bits(tensor) else ()
        dtypes = dict.fromkeys([tensor.dtype, *(cast for cast in casts if cast.itemsize <= tensor.dtype.itemsize)])
        ways = [*((dtype,) for dtype in dtypes), *(TWO_CASTS if casts and tensor.dtype.itemsize > 2 else ())]
        sums = {} if tensor.is_meta else {way: _sums(tensor, *way) for way in ways}
        return cls(shape_of(tensor), tensor.dtype, sums, _sample(tensor))


def _read(unread: Mapping[str, _Unread]) -> dict[str, Seen]:
    hashes = iter(_hashes(sums for each in unread.values() for sums in each.sums.values()))
    samples = iter(_read_samples(each.sample for each in unread.values()))
    return {
        name: Seen(each.shape, each.dtype, {way: next(hashes) for way in each.sums}, next(samples))
        for name, each in unread.items()
    }


class Watch:
    """Notices tensors that come, go or change. A move to another device or a wider dtype is no change."""

    def __init__(self, state: State) -> None:
        with unthreaded(), in_runs() as spread:
            self._seen = _read(dict(zip(state, spread(_Unread.of, state.values()), strict=True)))
        self._unread: dict[str, _Unread] = {}

    def note(self, state: State) -> None:
        """It waits for no device. Several threads may call it, but not beside `changes`."""
        self._unread.update({name: _Unread.of(tensor) for name, tensor in state.items()})

    def changes(self, state: State, by_sample: bool = False) -> dict[str, str]:
        """`by_sample` passes over the tensors whose sampled entries are as they were."""
        self._seen |= _read(self._unread)
        self._unread.clear()

        def change(name: str) -> str | None:
            return self._seen[name].change(state[name]) if name in self._seen else NEW

        with unthreaded(), in_runs() as spread:
            known = {name: seen for name, seen in self._seen.items() if name in state}
            if by_sample:
                now = _read_samples(_sample(state[name]) for name in known)
                same = {name for name, sample in zip(known, now, strict=True) if sample == known[name].sample}
            else:
                alike = [name for name, seen in known.items() if _is_like(state[name], seen)]
                now = _hashes(spread(lambda name: _sums(state[name]), alike))
                same = {
                    name for name, it in zip(alike, now, strict=True) if it == known[name].hashes[known[name].dtype,]
                }
            names = [name for name in state if name not in same]
            found = {name: each for name, each in zip(names, spread(change, names), strict=True) if each}
        return {name: GONE for name in self._seen if name not in state} | found


def _is_like(tensor: torch.Tensor, seen: Seen) -> bool:
    return bool(seen.hashes) and not tensor.is_meta and (shape_of(tensor), tensor.dtype) == (seen.shape, seen.dtype)


def hashes_of(tensors: Iterable[torch.Tensor], *casts: torch.dtype) -> list[bytes]:
    return _hashes(_sums(tensor, *casts) for tensor in tensors)


def hash_of(tensor: torch.Tensor, *casts: torch.dtype) -> bytes:
    """The same on any device, and only a 2,048th of the bytes leave it.

    Each row of 32-bit words is summed with random odd weights, modulo 2^64. That shows any change to one word, and
    misses another with a chance of 2^-32 at most.
    """
    return hashes_of([tensor], *casts)[0]


def _sums(tensor: torch.Tensor, *casts: torch.dtype) -> torch.Tensor:
    sums = [_row_sums(functools.reduce(_cast, casts, step)) for step in _steps(tensor)]
    return sums[0] if len(sums) == 1 else torch.cat(sums) if sums else torch.empty(0, dtype=torch.int64)


def _hashes(sums: Iterable[torch.Tensor]) -> list[bytes]:
    return [blake3(each.numpy().tobytes()).digest() for each in read_all(sums)]


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    """A copy. An odd stride does not keep to a few columns."""
    if tensor.is_meta:
        return torch.empty(0)
    flat = _flat(tensor)
    return flat[:: len(flat) // SAMPLED_ENTRIES | 1].clone(memory_format=torch.contiguous_format)


def _read_samples(samples: Iterable[torch.Tensor]) -> list[bytes]:
    """The same on any device and in any wider dtype."""
    return [each.double().numpy().tobytes() for each in read_all(samples)]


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
