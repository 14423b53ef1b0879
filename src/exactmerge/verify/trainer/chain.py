"""Notices whatever changes a model between two optimizer steps, without waiting for its devices.

The host sees new memory and most writes. A write through `.data` shows only in the values, so each device sums the bits
of all that the model holds, and keeps a flag of any difference. The flags are read when a proof is made.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

import torch
from torch import Tensor

from exactmerge.formats.proof import Casts
from exactmerge.verify.trainer.comparing import CPU_STEP_ENTRIES, STEP_ENTRIES, casts_between
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight

JOINED_WEIGHTS = 64  # of the base, whose rows' sums are held at once
BITS = {8: torch.int64, 4: torch.int32, 2: torch.int16, 1: torch.int8}

ByKind = dict[tuple[torch.device, torch.dtype], Tensor]
Look = tuple[tuple[int, int], list[int]]  # a weight's identity, and its print


class Chain:
    def __init__(self, held: Held) -> None:
        self._held, self._weights = held, list(held.trained_weights())
        self._identities, self._surroundings = self._identities_now(), self._surroundings_now()
        self._scales = held.scales()
        self._hold_memory()
        self._sums, self._prints = _sums(self._batches), _prints(held.base.values())
        self._flags = {
            device: torch.zeros((), dtype=torch.bool, device=device) for device, _ in self._sums | self._prints
        }

    def looks_undisturbed(self) -> bool:
        return self._identities == self._identities_now() and self._surroundings == self._surroundings_now()

    def before_step(self) -> None:
        self._flag(self._sums, _sums(self._batches))
        self.watch_base()

    def watch_base(self) -> None:
        """Only while it looks undisturbed."""
        self._flag(self._prints, _prints(self._held.base.values()))

    def _flag(self, last: ByKind, now: ByKind) -> None:
        for kind, values in now.items():
            self._flags[kind[0]].logical_or_((values != last[kind]).any())

    def after_step(self) -> None:
        before, self._identities = self._identities, self._identities_now()
        if any(old[0] != new[0] for old, new in zip(before, self._identities, strict=True)):
            self._hold_memory()
        self._sums = _sums(self._batches)
        # No later step would show what the last one did to the base.
        if any(getattr(weight.parameter, "requires_grad", False) for weight in self._held.base.values()):
            self.watch_base()

    def is_as_left(self, held: Held) -> bool:
        """Whether nothing at all has changed since the last step. This waits for the devices."""
        same_weights = [weight.identity() for _, weight in held.trained_weights()] == self._identities
        if not (same_weights and self.looks_undisturbed() and self._has_the_sums(self._batches)):
            return False
        return _are_equal(_prints(self._held.base.values()), self._prints)

    def casts_into(self, held: Held) -> dict[int, Casts] | None:
        """How each extra has been cast since the last step. None if more than steps and casts has happened."""
        weights = list(held.trained_weights())
        if any(self._flags.values()) or held.scales() != self._scales:
            return None
        if [matrix for matrix, _ in weights] != [matrix for matrix, _ in self._weights]:
            return None
        if self._has_the_sums(_batches(weight.values() for _, weight in weights)):
            return {}
        # FSDP frees a gathered weight's memory under its tensors, and reading that would end the process.
        is_freed = any(last.numel() and not last.untyped_storage().nbytes() for last in self._memory)
        if is_freed or not self._has_the_sums(self._batches):
            return None
        found = {}
        for (matrix, weight), last in zip(weights, self._memory, strict=True):
            if (casts := casts_between(last, weight.values())) is not None:
                found[matrix] = casts
            elif matrix in held.extras or casts_between(weight.values(), last) is None:  # A cast may be undone.
                return None
        return found

    def _hold_memory(self) -> None:
        """A cast gives a tensor new memory, so the old still has what the last step left."""
        self._memory = [weight.values() for _, weight in self._weights]
        self._batches = _batches(self._memory)

    def _has_the_sums(self, batches: list[list[Tensor]]) -> bool:
        return _are_equal(_sums(batches), self._sums)

    def _identities_now(self) -> list[tuple[int, int]]:
        return [weight.identity() for _, weight in self._weights]

    def _surroundings_now(self) -> tuple[object, object]:
        return self._held.settings(), [weight.identity() for weight in self._held.base.values()]


def look_at(weight: Weight) -> Look:
    return weight.identity(), [int(each) for each in _prints([weight]).values()]


def _are_equal(one: ByKind, other: ByKind) -> bool:
    return one.keys() == other.keys() and all(torch.equal(one[kind], other[kind]) for kind in one)


def _prints(weights: Iterable[Weight]) -> ByKind:
    """They show a change of any entry, and of the order of the rows, for one read of the weights and no copy."""
    by_kind = defaultdict(list)
    for values in (weight.values() for weight in weights):
        if values.numel() and not values.is_meta:
            by_kind[values.device, values.dtype].append(values)
    return {
        kind: torch.stack([print_of(each[at : at + JOINED_WEIGHTS]) for at in range(0, len(each), JOINED_WEIGHTS)])
        for kind, each in by_kind.items()
    }


def print_of(tensors: list[Tensor]) -> Tensor:
    sums = torch.cat([_row_sums(values) for values in tensors])
    return (sums * torch.arange(1, 2 * len(sums), 2, device=sums.device)).sum()


def _row_sums(values: Tensor) -> Tensor:
    """Of its bytes, as the widest integers that they can be read as. The sums wrap around."""
    shape = values.shape
    is_plain = 0 < len(shape) < 3 and shape[-1] > 1 and values.is_contiguous() and not values.storage_offset()
    if is_plain and not (values.data_ptr() | shape[-1] * values.itemsize) % 8:  # The same, in half the calls.
        return values.view(torch.int64).sum(-1, keepdim=len(shape) == 1)
    rows = len(values) if values.ndim > 1 and values.shape[-1] > 1 else 1
    data = values.contiguous().as_strided((values.numel(),), (1,)).view(torch.uint8).view(rows, -1)
    words = BITS[math.gcd(8, data.shape[1], data.data_ptr(), int(data.storage_offset()))]
    return data.view(words).sum(1, dtype=words)


def _batches(tensors: Iterable[Tensor]) -> list[list[Tensor]]:
    """Each is of one device and dtype, and takes a few kernels where each tensor by itself would."""
    batches: dict[object, list[Tensor]] = defaultdict(list)
    filled: dict[object, int] = defaultdict(int)
    for tensor in filter(Tensor.numel, tensors):
        kind, size = (tensor.device, tensor.dtype), CPU_STEP_ENTRIES if tensor.is_cpu else STEP_ENTRIES
        for part in tensor.chunk(-(-tensor.numel() // size)) if tensor.numel() > size else [tensor]:
            batches[kind, filled[kind] // size].append(part.view(-1) if part.is_contiguous() else part)
            filled[kind] += part.numel()
    return list(batches.values())


def _sums(batches: list[list[Tensor]]) -> ByKind:
    """Of integers, so they are exact in any order."""
    sums = defaultdict(list)
    for flat in map(_joined, batches):
        sums[flat.device, flat.dtype].append(flat.view(BITS[flat.itemsize]).sum())
    return {kind: torch.stack(each) for kind, each in sums.items()}


def _joined(tensors: list[Tensor]) -> Tensor:
    return torch.cat([each if each.ndim == 1 else each.reshape(-1) for each in tensors])
