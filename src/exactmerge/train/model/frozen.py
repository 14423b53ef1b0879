"""The state that no upload carries. An adapter that was trained against any but the version's own makes a wrong model.

It is compared with the checkpoint once, when the model is loaded, and watched from then on.
"""

import copy
import functools
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, cast

import torch
import transformers
from safetensors.torch import load_file

from exactmerge.checkpoints import config
from exactmerge.checkpoints.bypassing import built_in_tokens
from exactmerge.checkpoints.fused import rows_of_parts
from exactmerge.checkpoints.loaded_config import config_options, typed_like
from exactmerge.checkpoints.names import parameter_name
from exactmerge.checkpoints.skeleton import quietly
from exactmerge.checkpoints.text.padding import reads_padding
from exactmerge.checkpoints.text.tokenizer import Loaded, check_loaded_tokenizer, load_tokenizer
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.train.model import hooks
from exactmerge.train.model.precision import undo_cast_in_load
from exactmerge.train.model.watch import CHANGED, GONE, ROUNDED, Seen, State, Watch, hashes_of
from exactmerge.train.model.weights import dequantized, quantized_bits, shape_of, unthreaded
from exactmerge.verify.trainer.comparing import is_computed_as
from exactmerge.verify.trainer.shards import Weight, buffers_of
from exactmerge.verify.trainer.twin import computed, lacking, library_class, other_family

QUANTIZED_ERROR = 0.3  # Four bits leave about 0.1 of a weight's norm, and another weight differs by 1.4.


def refuse(changes: Mapping[str, str]) -> None:
    """A rounded tensor passes, since a model may as well be loaded in the narrower dtype."""
    if changes := {name: change for name, change in changes.items() if change != ROUNDED}:
        name, more = next(iter(changes)), f" (and {len(changes) - 1} more)" if len(changes) > 1 else ""
        raise Refused(
            f"{name}{more} {changes[name]}, and no upload carries that, so the merged model would not be the one "
            "trained here. Start again with the model and tokenizer just as they are published. If all sites need "
            "this change, the admin must create the model with it: from a checkpoint that has it, with --task for "
            "a new head, or with --extras for modules that are trained whole",
            "wrong_start",
        )


def state_of(model: Any) -> dict[str, torch.Tensor]:
    """What a checkpoint of it would hold, but for the scales of quantized weights."""
    state = dict(model.named_parameters(remove_duplicate=False))
    for prefix, module in model.named_modules(remove_duplicate=False):
        for name, buffer in module.named_buffers(recurse=False):
            if name not in module._non_persistent_buffers_set:
                state[f"{prefix}.{name}".lstrip(".")] = buffer
    return state


@unthreaded()
def fingerprint(tensors: Iterable[torch.Tensor]) -> str:
    """It differs after any step of training."""
    return digest(*hashes_of(tensors, torch.float32))


class Setup:
    """Notices changes to a model's config, and to its tokenizers once they are loaded from `folder`."""

    def __init__(self, model: Any, folder: Path) -> None:
        self._model, self._config, self._folder = model, _config_of(model), folder
        self._tokenizers: list[tuple[Any, Loaded]] = []
        self._tokens, self._unsaved = _tokens(model), _unsaved(model)
        self._watch = Watch({name: each.values() for name, each in self._unsaved.items()})

    def watch(self, holder: Any) -> None:
        """A tokenizer, or a processor."""
        if _tokenizer_in(holder) is not None:
            self._tokenizers.append((holder, _facts(holder)))

    def check(self, by_sample: bool = False) -> None:
        for holder, published in self._tokenizers:
            check_loaded_tokenizer("the Learner's tokenizer", _facts(holder), published, self._folder)
        _check_config(self._model, self._config)
        _check_tokens(self._model, self._tokens)
        refuse(self._watch.changes({name: each.values() for name, each in self._unsaved.items()}, by_sample))

    def check_other(self, holder: Any) -> None:
        """What a Trainer tokenizes with. It may have loaded that by itself."""
        watched = any(holder is each for each, _ in self._tokenizers)
        if not watched and (tokenizer := _tokenizer_in(holder)) is not None and (published := self._published):
            check_loaded_tokenizer("the Trainer's tokenizer", Loaded(tokenizer), published, self._folder)

    @functools.cached_property
    def _published(self) -> Loaded | None:
        return load_tokenizer(self._folder)


def _tokenizer_in(holder: Any) -> Any:
    found = (holder, getattr(holder, "tokenizer", None))
    return next((each for each in found if isinstance(each, transformers.PreTrainedTokenizerBase)), None)


def _facts(holder: Any) -> Loaded:
    return Loaded(_tokenizer_in(holder), getattr(holder, "chat_template", None))


def _config_of(model: Any) -> dict[str, Any]:
    return model.config.to_dict() if isinstance(model, transformers.PreTrainedModel) else {}


def _check_config(model: Any, published: Mapping[str, Any]) -> None:
    config.check_config(_config_of(model), published, reads_padding(type(model)))


def _tokens(model: Any) -> dict[str, Any]:
    return {parameter_name(place): token for place, token in built_in_tokens(model).items()}


def _check_tokens(model: Any, published: Mapping[str, Any]) -> None:
    refuse({place: CHANGED for place, own in _tokens(model).items() if own != published.get(place, own)})


def _unsaved(model: Any) -> dict[str, Weight]:
    """The buffers that loading computes, such as RoPE's frequencies."""
    return {
        name: each for name, each in buffers_of(model) if not (each.is_saved or each.is_idle or each.values().is_meta)
    }


def _check_unsaved(model: Any, twin: Any) -> None:
    """The twin's own may have been computed in fewer bits."""
    with quietly(), torch.device("meta"):
        skeleton = type(twin)(copy.deepcopy(twin.config))
    own = _unsaved(model)
    right = computed(skeleton, ()) if own and library_class(model) else {}
    refuse({name: CHANGED for name in own if name in right and not is_computed_as(own[name], right[name])})


def keep_weights_in_evaluation(model: Any) -> None:
    for module in model.modules():
        if hasattr(module, "support_avx512bf16_for_cpu"):  # Evaluating would repack its weight for good.
            module.support_avx512bf16_for_cpu = False
        if hasattr(module, "_rescale_layers"):
            module._rescale_layers = _stay_unscaled


def _stay_unscaled() -> None:
    """To evaluate, RWKV would divide some weights in place, and neither their tails nor their factors."""


def hold_statistics(model: Any) -> None:
    """Batch norm uses the checkpoint's statistics in training too, as the merged model will."""
    for module in model.modules():
        if getattr(module, "track_running_stats", False):
            hooks.add(module, _use_statistics, is_before=True)


def _use_statistics(module: torch.nn.Module, _: Any) -> None:
    module.training = False


def check_loaded(model: Any, folder: Path, layout: Layout, matrices: Mapping[int, str]) -> None:
    """Refuse a model that is not the checkpoint in this folder. `matrices` names those that each version will set."""
    stored = {key: tensor for path in folder.glob("*.safetensors") for key, tensor in load_file(path).items()}
    state = state_of(model)
    published: State = stored
    settings, tokens = {}, {}
    if _config_of(model):
        if layout.model_class and (reason := other_family(model, folder)):
            raise Refused(reason, "wrong_start")
        twin, published = _published(model, folder, stored)
        if name := lacking(twin, state, dict(model.named_modules())):
            refuse({name: GONE})
        settings = _config_of(twin)
        if type(model.config) is not type(twin.config) and type(model.config) is model.config_class:
            settings = typed_like(settings, _config_of(model))  # It was loaded by a class that its type borrows.
        undo_cast_in_load(model, twin)
        tokens = built_in_tokens(twin)
        _check_unsaved(model, twin)
    stored |= {part.key: stored[part.stored_key][rows] for part, rows in rows_of_parts(layout.tensors)}
    set_anew = {id(state[name]) for name in matrices.values()}
    state = {name: tensor for name, tensor in state.items() if id(tensor) not in set_anew}
    plain = {name: tensor for name, tensor in state.items() if not (quantized_bits(tensor) and name in published)}
    changes = Watch({name: published[name] for name in plain if name in published}).changes(plain)
    refuse(
        {
            name: change
            for name, change in changes.items()
            if not (change == CHANGED and _is_stored(state[name], published[name], stored))
        }
    )
    refuse({name: CHANGED for name in state.keys() - plain if not _is_quantized_from(state[name], published[name])})
    _check_config(model, settings)
    _check_tokens(model, tokens)
    # A matrix under a name that is not known here would stay at this version for ever.
    absent = [spec for number, spec in enumerate(layout.matrices) if number not in matrices and not spec.whole]
    shapes = {spec.stored_shape for spec in absent}
    held = {
        (shape_of(each), fingerprint([each]))
        for name, each in published.items()
        if name in state and shape_of(each) in shapes
    }
    for spec in absent:
        if (spec.stored_shape, fingerprint([stored[spec.key]])) in held and stored[spec.key].any():
            raise Refused(f"{type(model).__name__} holds {spec.module} under an unknown name; load the config's class")


def _is_quantized_from(weight: torch.Tensor, original: torch.Tensor) -> bool:
    held, original = dequantized(weight).float().cpu(), original.float()
    sides = (side for side in (original, original.T) if side.shape == held.shape)  # A Conv1D becomes a Linear.
    return any((held - side).norm() <= QUANTIZED_ERROR * side.norm() for side in sides)


def _is_stored(tensor: torch.Tensor, published: torch.Tensor, stored: State) -> bool:
    """A checkpoint may hold a few tensors in another dtype than the rest, which the twin has rounded."""
    others = (each for each in stored.values() if each.shape == published.shape and each.dtype != published.dtype)
    return any(
        torch.equal(each.to(published.dtype), published) and Seen.of(each).change(tensor) != CHANGED for each in others
    )


def _published(model: Any, folder: Path, stored: State) -> tuple[Any, State]:
    """A twin of the model, and the checkpoint under its names. The files are mapped, not read."""
    dtype = max((each for each in stored.values() if each.is_floating_point()), key=torch.numel).dtype
    verbosity = transformers.logging.get_verbosity()
    transformers.logging.set_verbosity_error()  # type: ignore[no-untyped-call]
    try:
        # Only transformers knows how it renames, ties and fuses the keys.
        kind = cast(Any, type(model))
        twin, found = kind.from_pretrained(
            folder, dtype=dtype, output_loading_info=True, use_kernels=False, **config_options(kind, folder)
        )
    finally:
        transformers.logging.set_verbosity(verbosity)
    missing = {name for name in found["missing_keys"] if not name.endswith("num_batches_tracked")}
    return twin, {name: tensor for name, tensor in state_of(twin).items() if name not in missing}
