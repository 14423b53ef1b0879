"""Brings many tensors to the host at once, since each read waits for its device."""

from collections import defaultdict
from collections.abc import Iterable

import torch
from torch import Tensor

BATCH_BYTES = 1 << 26  # that are joined on a device, beside a model that may nearly fill it


def read_all(tensors: Iterable[Tensor]) -> list[Tensor]:
    """Contiguous copies, in the same order. Those of one batch share their memory."""
    listed = [tensor.detach() for tensor in tensors]
    batches: dict[object, list[int]] = defaultdict(list)
    filled: dict[object, int] = defaultdict(int)
    for at, tensor in enumerate(listed):
        kind = tensor.device, tensor.dtype
        filled[kind] += tensor.nbytes
        batches[kind, filled[kind] // BATCH_BYTES].append(at)
    for batch in batches.values():
        joined = torch.cat([listed[at].reshape(-1) for at in batch]).cpu()
        for at, values in zip(batch, torch.split(joined, [listed[at].numel() for at in batch]), strict=True):
            listed[at] = values.view(listed[at].shape)
    return listed
