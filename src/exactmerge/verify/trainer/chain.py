"""Notices whatever changes a model between two optimizer steps, without waiting for its devices.

The host sees new memory and most writes. A write through `.data` shows only in the values, so each device sums the bits
of all that is trained, samples the base, and keeps a flag of any difference. The flags are read when a proof is made.
"""

from collections import defaultdict, deque
from collections.abc import Iterable

import torch
from torch import Tensor
from torch._utils import _flatten_dense_tensors

from exactmerge.formats.proof import Casts
from exactmerge.verify.trainer.comparing import CPU_STEP_ENTRIES, STEP_ENTRIES, casts_between
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight

SAMPLED_ENTRIES = 64
SAMPLED_WEIGHTS = 64  # of the base in one step. They take turns, since each costs 10 microseconds.
BITS = {2: torch.int16, 4: torch.int32, 8: torch.int64}

ByKind = dict[tuple[torch.device, torch.dtype], Tensor]
Look = tuple[tuple[int, int], bytes]  # a weight's identity, and its sample


class Chain:
    def __init__(self, held: Held) -> None:
        self._held, self._weights = held, list(held.trained_weights())
        self._identities, self._surroundings = self._identities_now(), self._surroundings_now()
        self._scales = held.scales()
        self._hold_memory()
        base = list(held.base.values())
        turns = -(-len(base) // SAMPLED_WEIGHTS)
        parts = (base[len(base) * turn // turns : len(base) * (turn + 1) // turns] for turn in range(turns))
        self._sums, self._samples = _sums(self._batches), deque((part, _samples(part)) for part in parts)
        devices = {weight.values().device for weight in base} | {device for device, _ in self._sums}
        self._flags = {each: torch.zeros((), dtype=torch.bool, device=each) for each in devices if each.type != "meta"}

    def looks_undisturbed(self) -> bool:
        return self._identities == self._identities_now() and self._surroundings == self._surroundings_now()

    def before_step(self) -> None:
        self._samples.rotate()
        part, samples = self._samples[0]
        for last, now in ((self._sums, _sums(self._batches)), (samples, _samples(part))):
            for kind, values in now.items():
                self._flags[kind[0]].logical_or_((values != last[kind]).any())

    def after_step(self) -> None:
        before, self._identities = self._identities, self._identities_now()
        if any(old[0] != new[0] for old, new in zip(before, self._identities, strict=True)):
            self._hold_memory()
        self._sums = _sums(self._batches)

    def is_as_left(self, held: Held) -> bool:
        """Whether nothing at all has changed since the last step. This waits for the devices."""
        same_weights = [weight.identity() for _, weight in held.trained_weights()] == self._identities
        if not (same_weights and self.looks_undisturbed() and self._has_the_sums(self._batches)):
            return False
        return all(torch.equal(now, last[kind]) for part, last in self._samples for kind, now in _samples(part).items())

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
        sums = _sums(batches)
        return sums.keys() == self._sums.keys() and all(torch.equal(sums[kind], self._sums[kind]) for kind in sums)

    def _identities_now(self) -> list[tuple[int, int]]:
        return [weight.identity() for _, weight in self._weights]

    def _surroundings_now(self) -> tuple[object, object]:
        return self._held.settings(), [weight.identity() for weight in self._held.base.values()]


def look_at(weight: Weight) -> Look:
    sample = _sample(weight.values())
    copy = torch.empty(sample.shape, dtype=sample.dtype, device="cpu").copy_(sample)
    return weight.identity(), copy.view(torch.uint8).numpy().tobytes()


def _sample(values: Tensor) -> Tensor:
    entries = values.numel()
    return values.as_strided((min(entries, SAMPLED_ENTRIES),), (max(1, (entries - 1) // SAMPLED_ENTRIES),))


def _samples(weights: Iterable[Weight]) -> ByKind:
    samples = defaultdict(list)
    for weight in weights:
        if (values := weight.values()).numel() and not values.is_meta:
            samples[values.device, values.dtype].append(_sample(values))
    return {kind: torch.cat(each).view(torch.uint8) for kind, each in samples.items()}


def _batches(tensors: Iterable[Tensor]) -> list[list[Tensor]]:
    """Each is of one device and dtype, and takes a few kernels where each tensor by itself would."""
    batches: dict[object, list[Tensor]] = defaultdict(list)
    filled: dict[object, int] = defaultdict(int)
    for tensor in filter(Tensor.numel, tensors):
        kind, size = (tensor.device, tensor.dtype), CPU_STEP_ENTRIES if tensor.is_cpu else STEP_ENTRIES
        for part in tensor.chunk(-(-tensor.numel() // size)) if tensor.numel() > size else [tensor]:
            batches[kind, filled[kind] // size].append(part)
            filled[kind] += part.numel()
    return list(batches.values())


def _sums(batches: list[list[Tensor]]) -> ByKind:
    """Of integers, so they are exact in any order."""
    sums = defaultdict(list)
    for flat in map(_joined, batches):
        sums[flat.device, flat.dtype].append(flat.view(BITS[flat.itemsize]).sum())
    return {kind: torch.stack(each) for kind, each in sums.items()}


def _joined(tensors: list[Tensor]) -> Tensor:
    flat: Tensor = _flatten_dense_tensors(tensors)  # type: ignore[no-untyped-call]
    return flat
