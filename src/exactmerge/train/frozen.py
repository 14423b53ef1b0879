"""The state that no upload carries. An adapter that was trained against any but the version's own makes a wrong model.

It is compared with the checkpoint once, when the model is loaded, and watched from then on.
"""

from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, cast

import torch
import transformers
from safetensors.torch import load_file

from exactmerge.errors import Refused

State = Mapping[str, torch.Tensor]
NEW, GONE, RESIZED, CHANGED = "is not in the checkpoint", "was removed", "has another shape", "has changed"
WHOLE_ENTRIES = 1 << 16  # A larger tensor is sampled, so that a look at 7B weights takes milliseconds.


def refuse(changes: Mapping[str, str]) -> None:
    if changes:
        name, more = next(iter(changes)), f" (and {len(changes) - 1} more)" if len(changes) > 1 else ""
        raise Refused(
            f"{name}{more} {changes[name]}, and no upload carries that, so the merged model would not be the one "
            "trained here. Start again with the model and tokenizer just as they are published. If all sites need "
            "this change, the admin must create the model with it: from a checkpoint that has it, with --task for "
            "a new head, or with --extras for modules that are trained whole",
            "wrong_start",
        )


def state_of(model: Any) -> dict[str, torch.Tensor]:
    return {name: each for name, each in model.state_dict(keep_vars=True).items() if isinstance(each, torch.Tensor)}


def vocabulary(tokenizer: Any) -> dict[str, Any]:
    return {"the tokenizer's vocabulary": len(tokenizer), "the chat template": str(tokenizer.chat_template)}


def hold_statistics(model: Any) -> None:
    """Batch norm uses the checkpoint's statistics in training too, as the merged model will."""
    for module in model.modules():
        if getattr(module, "track_running_stats", False):
            module.register_forward_pre_hook(_use_statistics)


def _use_statistics(module: torch.nn.Module, _: Any) -> None:
    module.training = False


def differences(model: Any, folder: Path, replaced: Collection[str]) -> dict[str, str]:
    """How a loaded model differs from the checkpoint in a folder, but for tensors that will be `replaced`."""
    state, published = state_of(model), _published(model, folder)
    watch = Watch({name: published[name] for name in state if name in published})
    return {name: change for name, change in watch.changes(state).items() if name not in replaced}


def _published(model: Any, folder: Path) -> State:
    """The checkpoint under the model's own names. Its files are mapped, not read."""
    if not isinstance(model, transformers.PreTrainedModel):
        return {key: tensor for path in folder.glob("*.safetensors") for key, tensor in load_file(path).items()}
    verbosity = transformers.logging.get_verbosity()
    transformers.logging.set_verbosity_error()  # type: ignore[no-untyped-call]
    try:
        # Only transformers knows how it renames, ties and fuses the keys.
        twin, found = cast(Any, type(model)).from_pretrained(folder, output_loading_info=True)
    finally:
        transformers.logging.set_verbosity(verbosity)
    missing = {name for name in found["missing_keys"] if not name.endswith("num_batches_tracked")}
    return {name: tensor for name, tensor in state_of(twin).items() if name not in missing}


class Watch:
    """Notices tensors that come, go or change. A move to another device or dtype is no change."""

    def __init__(self, state: State) -> None:
        self._seen: dict[str, tuple[torch.Size, torch.Tensor]] = {}
        for name, tensor in state.items():
            self.note(name, tensor)

    def note(self, name: str, tensor: torch.Tensor) -> None:
        self._seen[name] = tensor.shape, _sample(tensor)

    def changes(self, state: State) -> dict[str, str]:
        found = {name: GONE for name in self._seen if name not in state}
        for name, tensor in state.items():
            if name not in self._seen:
                found[name] = NEW
            elif tensor.shape != self._seen[name][0]:
                found[name] = RESIZED
            elif not _agree(self._seen[name][1], _sample(tensor)):
                found[name] = CHANGED
        return found


def _sample(tensor: torch.Tensor) -> torch.Tensor:
    """An entry of every row and of every column, so one changed token's row shows."""
    tensor = tensor.detach()
    if tensor.is_meta:  # An offloaded weight has no values here.
        return torch.empty(0)
    if tensor.numel() > WHOLE_ENTRIES and tensor.dim() > 1:
        tensor = tensor.flatten(1)
        steps = torch.arange(min(max(tensor.shape), max(len(tensor), WHOLE_ENTRIES)), device=tensor.device)
        tensor = tensor[steps % tensor.shape[0], steps % tensor.shape[1]]
    return tensor.to("cpu", copy=True)


def _agree(old: torch.Tensor, new: torch.Tensor) -> bool:
    if old.shape != new.shape or torch.equal(old, new):
        return True
    if not (old.is_floating_point() and new.is_floating_point()):
        return False
    coarser = max(torch.finfo(old.dtype), torch.finfo(new.dtype), key=lambda info: info.eps)
    old, new = (values.double().nan_to_num(0.0, 0.0, 0.0) for values in (old, new))
    # A cast rounds once. Merging an adapter and taking it out again rounds twice, at the size of the sum.
    return bool(((old - new).abs() <= 2 * coarser.eps * (old.abs() + old.abs().mean() + coarser.tiny)).all())
