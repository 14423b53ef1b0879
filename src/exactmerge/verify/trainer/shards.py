"""The part of a weight that this process holds: all of it, or a shard under FSDP or ZeRO-3."""

import weakref
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, cast

import torch
import torch.distributed as dist
from torch import Tensor

from exactmerge.checkpoints.bypassing import is_rewritten
from exactmerge.verify.trainer.instances import instances_of


class Weight:
    is_shard = False
    is_saved = True  # in a checkpoint
    is_idle = False  # It may change in each pass, and no answer depends on it.
    is_rebound = False  # in each pass, as PEFT does to a bare parameter. Autograd counts that as a write.

    def __init__(self, owner: torch.nn.Module, leaf: str) -> None:
        self.owner = weakref.ref(owner)  # It may be the model, and a cycle would keep that on its device.
        self._table: dict[str, Any] = owner._buffers if leaf in owner._buffers else owner._parameters
        self.leaf = leaf

    @property
    def parameter(self) -> Any:
        return self._table.get(self.leaf)

    @property
    def shape(self) -> tuple[int, ...]:
        """Of the whole."""
        return tuple(self.parameter.shape)

    def values(self) -> Tensor:
        values: Tensor = self._table[self.leaf].data
        return values

    def cut(self, whole: Tensor) -> Tensor:
        """What `values` would be if the weight were this."""
        return whole

    def gradient(self) -> Tensor | None:
        """Of `values`."""
        gradient: Tensor | None = self.parameter.grad
        return None if gradient is None else gradient.to_dense()

    def zero_gradient(self) -> Tensor | None:
        """The same under DeepSpeed, with zeros for what other processes have. It takes no collective call."""
        parameter = self.parameter
        if (summed := getattr(parameter, "_hp_grad", None)) is not None:
            return cast(Tensor, summed.view_as(parameter))
        if parameter.grad is not None or not (place := getattr(parameter, "_hp_mapping", None)):
            return self.gradient()
        part, own = place.get_lp_grad_fragment(parameter._index_in_param_group), place.lp_fragment_address
        (whole := part.new_zeros(self.shape)).view(-1).narrow(0, own.start, own.numel).copy_(part.view(-1))
        return cast(Tensor, whole)

    def identity(self) -> tuple[int, int]:
        """Changes with new memory and with any write that autograd hears of. The device is not asked."""
        parameter = self._table[self.leaf]
        return parameter.data_ptr(), 0 if self.is_rebound else parameter._version


class Buffer(Weight):
    def __init__(self, owner: torch.nn.Module, leaf: str) -> None:
        super().__init__(owner, leaf)
        self.is_saved = leaf not in owner._non_persistent_buffers_set
        self.is_idle = vars(owner).get("quant_mode") is False  # I-BERT then gathers ranges, and uses none.

    def identity(self) -> tuple[int, int]:
        """DDP writes each buffer in each pass, and FSDP gives it new memory in each save. So its values must tell."""
        return self.parameter.numel(), hash((self.parameter.dtype, self.parameter.device))


class _Shard(Weight):
    is_shard = True

    def identity(self) -> tuple[int, int]:
        return self.values().data_ptr(), 0


class _Fsdp2(_Shard):
    def __init__(self, owner: torch.nn.Module, leaf: str) -> None:
        super().__init__(owner, leaf)
        self._table = {leaf: self.parameter}  # The module's own is swapped for the gathered one in each pass.

    def values(self) -> Tensor:
        values: Tensor = self.parameter._local_tensor.data
        return values

    def gradient(self) -> Tensor | None:
        return None if self.parameter.grad is None else self.parameter.grad._local_tensor

    def cut(self, whole: Tensor) -> Tensor:
        mesh = self.parameter.device_mesh
        for placement, size, position in zip(self.parameter.placements, mesh.shape, mesh.get_coordinate(), strict=True):
            if type(placement).__name__ == "Shard":
                chunks = whole.chunk(size, placement.dim)
                whole = chunks[position] if position < len(chunks) else whole.narrow(placement.dim, 0, 0)
            elif not placement.is_replicate():
                raise NotImplementedError(f"weights that are placed as {placement}")
        return whole


class _Fsdp1(_Shard):
    def __init__(self, flat: Any, number: int) -> None:
        super().__init__(flat._param_infos[number].module, flat._param_infos[number].param_name)
        self._flat, self._shape, info = flat, tuple(flat._shapes[number]), flat._shard_param_infos[number]
        self._offset, self._first = info.offset_in_shard or 0, info.intra_param_start_idx or 0
        self._count = info.numel_in_shard or 0

    @property
    def shape(self) -> tuple[int, ...]:
        return self._shape

    def values(self) -> Tensor:
        values: Tensor = self._flat._local_shard.data[self._offset : self._offset + self._count]
        return values

    def gradient(self) -> Tensor | None:
        """With `use_orig_params`, the flat one is kept aside."""
        flat = self._flat.grad if self._flat.grad is not None else getattr(self._flat, "_saved_grad_shard", None)
        return None if flat is None else flat[self._offset : self._offset + self._count]

    def cut(self, whole: Tensor) -> Tensor:
        return whole.reshape(-1)[self._first : self._first + self._count]


class _Zero3(_Shard):
    def __init__(self, owner: torch.nn.Module, leaf: str) -> None:
        super().__init__(owner, leaf)
        size = self.parameter.ds_tensor.ds_numel
        self._first = size * dist.get_rank(self.parameter.ds_process_group)
        self._count = max(0, min(size, self.parameter.ds_numel - self._first))  # The rest is padding.

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.parameter.ds_shape)

    def values(self) -> Tensor:
        values: Tensor = self.parameter.ds_tensor.data.narrow(0, 0, self._count)
        return values

    def zero_gradient(self) -> Tensor | None:
        if not (parameter := self.parameter).requires_grad:
            return None
        return cast(Tensor, parameter._z3_optimizer.get_local_fp32_grad_for_param(parameter)[: self._count])

    def cut(self, whole: Tensor) -> Tensor:
        return whole.reshape(-1)[self._first : self._first + self._count]


def weights_of(model: torch.nn.Module) -> Iterator[tuple[str, Weight]]:
    flattened = _flattened() if any(hasattr(each, "_fsdp_flattened") for each in model.parameters()) else {}
    for path, owner in model.named_modules():
        own = flattened.get(owner, {})
        plain = (leaf for leaf, each in owner._parameters.items() if each is not None and leaf != "_flat_param")
        for leaf in dict.fromkeys([*own, *plain]):
            yield f"{path}.{leaf}".lstrip("."), own.get(leaf) or _kind(owner._parameters[leaf])(owner, leaf)


def buffers_of(model: torch.nn.Module) -> Iterator[tuple[str, Weight]]:
    """But for those that are a module's working memory."""
    for path, owner in model.named_modules():
        for leaf in (leaf for leaf, each in owner._buffers.items() if each is not None):
            if (buffer := Buffer(owner, leaf)).is_saved or not is_rewritten(owner, leaf):
                yield f"{path}.{leaf}".lstrip("."), buffer


def _kind(parameter: Any) -> type[Weight]:
    if hasattr(parameter, "ds_tensor"):
        return _Zero3
    return _Fsdp2 if hasattr(parameter, "device_mesh") else Weight


def _flattened() -> dict[torch.nn.Module, dict[str, Weight]]:
    """FSDP1's outermost unit is around the model, which has no reference to it."""
    from torch.distributed.fsdp import FullyShardedDataParallel

    found: dict[torch.nn.Module, dict[str, Weight]] = defaultdict(dict)
    for unit in instances_of(FullyShardedDataParallel):
        if (flat := unit._flat_param) is not None:
            for number, info in enumerate(flat._param_infos):
                found[info.module][info.param_name] = _Fsdp1(flat, number)
            for tied in flat._shared_param_infos:
                found[tied.module][tied.param_name] = found[tied.prim_module][tied.prim_param_name]
    return found
