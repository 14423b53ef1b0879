"""Finds a model's stacks, and where the checkpoint stores each of their matrices."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from exactmerge.checkpoints.architecture import MATRIX_DTYPES, Layer, Stack
from exactmerge.checkpoints.skeleton import Skeleton, in_loading_order
from exactmerge.formats.layout import Matrix, Tensor

ROUTERS = ("gate", "router")
STACKED, JOINED, SWAPPED = ("MergeModulelist", 0), ("Concatenate", 1), ("Transpose", 1, 2)
FOLLOWED = ((), (SWAPPED,), (STACKED,), (JOINED,), (STACKED, JOINED))  # of transformers' conversions


def packs_experts(model: Any, name: str) -> bool:
    owner, _, own = name.rpartition(".")
    module = model.get_submodule(owner)
    return "Expert" in type(module).__name__ and getattr(module, own).ndim == 3


def find_stacks(
    own: Skeleton, text: Skeleton, others: Sequence[Skeleton], tensors: Sequence[Tensor], bare: Sequence[Layer]
) -> list[Stack]:
    """In the model's order. `bare` are the layers with a weight that PEFT cannot adapt as modules."""
    sources: dict[str, list[Tensor]] = defaultdict(list)
    for tensor in tensors:
        if name := own.loaded_as(tensor.key):
            sources[name].append(tensor)
    packed = [name for name in own.twins if name in sources and packs_experts(own.model, name)]
    stacks = [stack for name in packed if len(own.twins[name]) == 1 and (stack := _experts(own, name, sources[name]))]
    blocks = {str(stack[0].parameter).rsplit(".", 2)[0]: len(stack) for stack in stacks}
    return [_with_names(stack, text, others) for stack in (*stacks, *_routers(bare, blocks))]


def _experts(own: Skeleton, name: str, tensors: Sequence[Tensor]) -> Stack:
    """Empty if transformers rearranges them in a way that is not followed here."""
    owner, _, leaf = name.rpartition(".")
    module, rule = own.model.get_submodule(owner), own.rules.get(name)
    count, rows, columns = getattr(module, leaf).shape
    steps = tuple(map(_step, rule.operations if rule else ()))
    if steps not in FOLLOWED or (rule and len(rule.target_patterns) > 1) or count == 1:
        return ()
    # Some are swapped only if their shape calls for it.
    is_swapped = SWAPPED in steps and not (
        rule and rule.operations[0].check_dims and tensors[0].shape == (count, rows, columns)
    )
    if is_swapped:
        rows, columns = columns, rows
    parts = _parts(tensors, own.patterns, rule.source_patterns if rule else [None])
    shape, each = (
        ((rows // len(parts), columns), count) if STACKED in steps else ((count, rows // len(parts), columns), 1)
    )
    dtype, is_transposed = tensors[0].dtype, is_swapped != getattr(module, "is_transposed", False)
    is_even = all(len(part) == each for part in parts) and {(it.shape, it.dtype) for it in tensors} == {(shape, dtype)}
    if not is_even or dtype not in MATRIX_DTYPES or (is_transposed and len(parts) > 1):
        return ()
    one = Layer(name, "conv1d" if is_transposed else "linear", replace(tensors[0], shape=(rows, columns))).matrix(None)

    def matrix(expert: int) -> Matrix:
        key, *then = (part[expert % each].key for part in parts)
        offset = expert // each * rows * columns // len(parts)
        return replace(one, key=key, module=f"{owner}.{expert}.{leaf}", then=tuple(then), offset=offset, parameter=name)

    return tuple(map(matrix, range(count)))


def _step(operation: Any) -> tuple[Any, ...]:
    axes = (getattr(operation, axis) for axis in ("dim", "dim0", "dim1") if hasattr(operation, axis))
    return (type(operation).__name__, *axes)


def _parts(tensors: Sequence[Tensor], patterns: Mapping[str, str], order: Sequence[str | None]) -> list[list[Tensor]]:
    """Such as every expert's gate, and then every expert's up."""
    ordered = sorted(tensors, key=lambda tensor: in_loading_order(tensor.key))
    parts = ([tensor for tensor in ordered if patterns.get(tensor.key) == pattern] for pattern in order)
    return [part for part in parts if part]


def _routers(bare: Sequence[Layer], blocks: Mapping[str, int]) -> Iterator[Stack]:
    """PEFT's 'all-linear' adapts these too. `blocks` gives the number of experts in each block that has any."""
    for layer in bare:
        block, _, own = layer.module.rpartition(".")
        tensor = layer.tensor
        if own in ROUTERS and tensor.shape[:-1] == (blocks.get(block),) and tensor.dtype in MATRIX_DTYPES:
            yield (replace(Layer(layer.module, "linear", tensor).matrix(None), parameter=f"{layer.module}.weight"),)


def _with_names(stack: Stack, text: Skeleton, others: Sequence[Skeleton]) -> Stack:
    key, parameter = stack[0].key, stack[0].parameter
    alias = name if (name := text.loaded_as(key)) != parameter else None
    names = dict.fromkeys(filter(None, (parameter, *(each.loaded_as(key) for each in others))))
    return tuple(replace(spec, alias=alias, names=() if at else tuple(names)) for at, spec in enumerate(stack))
