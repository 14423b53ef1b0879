"""Makes a model from a folder, in the class that its checkpoint was made for."""

import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import torch
import transformers

from exactmerge.checkpoints.loaded_config import config_options
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout
from exactmerge.hub import are_kernels_wanted
from exactmerge.train.data.labels import is_classifier
from exactmerge.train.group import own_group
from exactmerge.train.model import frozen, probing

Load = Callable[[Path], Any]
BY_TASK = {"CAUSAL_LM": "AutoModelForCausalLM", "SEQ_2_SEQ_LM": "AutoModelForSeq2SeqLM"}
OTHER_WAYS = "it needs a Learner, or --task text-classification for `model create` or `simulate`"
SEES_ITS_ANSWERS = "sees the tokens that it would be asked to predict"
OWN_CODE = "to allow custom code to be run"  # A kernel that cannot be fetched names `trust_remote_code` too.


def without_code(kind: Any, folder: Path, **options: Any) -> Any:
    """Left to itself, transformers asks whether to run the code that the admin sent, here beside the records."""
    try:
        return kind.from_pretrained(folder, trust_remote_code=False, **options)
    except ValueError as error:
        if OWN_CODE not in str(error):
            raise
        raise Refused(
            f"{kind.__name__} needs the model's own Python code, which exactmerge never runs. Read that code in "
            f"{folder}. If you trust it, load with trust_remote_code=True, after a pull or in a Learner's `load`"
        ) from None


def load_tokenizer(folder: Path) -> Any:
    if not any(path.name.startswith(("tokenizer", "vocab", "spiece")) for path in folder.iterdir()):
        raise Refused("the model was created from a folder with no tokenizer; create it from one that has it")
    try:
        return without_code(transformers.AutoTokenizer, folder)
    except (Refused, ImportError, OSError):
        raise
    except Exception as error:  # The tokenizers library raises no narrower kind.
        cause = str(error).strip().partition("\n")[0]
        raise Refused(f"the model's tokenizer does not load ({cause}); the admin must check its files") from error


@dataclass(frozen=True)
class LanguageLoader:
    """It is made before the model is known, and must then be told what it may not quantize."""

    load: Callable[[Path, Path, Sequence[str]], Any]
    extras: Sequence[str] = ()

    def __call__(self, folder: Path, configs: Path | None = None) -> Any:
        """`configs` is the folder of an adapter's own config, which may give the base another head."""
        return self.load(folder, configs or folder, self.extras)


def loader_for(layout: Layout, given: Load | None) -> Load:
    if isinstance(given, LanguageLoader):
        return replace(given, extras=layout.extras)
    return given or default_loader(layout)


def default_loader(layout: Layout) -> Load:
    name = layout.model_class or BY_TASK.get(layout.task_type or "", "AutoModel")
    kind = getattr(transformers, name, None)
    if not isinstance(kind, type):
        raise Refused(f"transformers {transformers.__version__} has no class {name}; upgrade it")
    return lambda folder: without_code(kind, folder, use_kernels=are_kernels_wanted(), **config_options(kind, folder))


def language_loader(device_name: str | None, dtype_name: str | None, quantize: str | None) -> LanguageLoader:
    """For `exactmerge train`."""
    several = own_group().size > 1  # This also chooses the process's GPU.
    try:
        device = torch.empty(0, device=device_name or ("cuda" if torch.cuda.is_available() else "cpu")).device
    except (RuntimeError, AssertionError, ImportError) as error:
        raise Refused(f"torch cannot use the device {device_name!r}: {str(error).splitlines()[0]}") from error
    if several and device.type == "cuda" and device.index != torch.cuda.current_device():
        raise Refused(f"each process needs a GPU of its own, not {device_name}; choose them with CUDA_VISIBLE_DEVICES")
    dtype = getattr(torch, dtype_name or ("float32" if device.type == "cpu" else "bfloat16"))
    options: dict[str, Any] = {"dtype": dtype, "device_map": {"": device}, "use_kernels": are_kernels_wanted()}
    if quantize:
        from exactmerge.train.model.quantizing import quantization

    def load(folder: Path, configs: Path, extras: Sequence[str]) -> Any:
        config = without_code(transformers.AutoConfig, configs)
        kind = _auto_class(config)
        if quantize:
            options["quantization_config"] = quantization(kind, config, quantize, dtype, extras)
        own = {} if configs == folder else {"config": config, "ignore_mismatched_sizes": True}
        model = without_code(kind, folder, **options, **own)
        frozen.keep_weights_in_evaluation(model)
        if is_classifier(config):
            probing.note_padding(model)
        elif probing.sees_later_tokens(model):
            raise Refused(f"{config.model_type} {SEES_ITS_ANSWERS}; {OTHER_WAYS}")
        return model

    return LanguageLoader(load)


def _auto_class(config: Any) -> Any:
    if is_classifier(config):
        if config.num_labels < 2 or config.problem_type not in (None, "single_label_classification"):
            raise Refused("a regression, or a classifier with several labels a record, needs a Learner")
        return transformers.AutoModelForSequenceClassification
    if config.is_encoder_decoder or not any(type(config) in mapping for mapping in _language_models()):
        raise Refused(f"{config.model_type} is neither a causal language model nor a text classifier; {OTHER_WAYS}")
    causal = type(config) in transformers.MODEL_FOR_CAUSAL_LM_MAPPING
    return transformers.AutoModelForCausalLM if causal else transformers.AutoModelForImageTextToText


def recompute_activations(model: Any) -> None:
    with warnings.catch_warnings(action="ignore", category=FutureWarning):  # Its new name is not in 5.0.
        model.gradient_checkpointing_enable({"use_reentrant": False})


def _language_models() -> tuple[Any, ...]:
    return transformers.MODEL_FOR_CAUSAL_LM_MAPPING, transformers.MODEL_FOR_IMAGE_TEXT_TO_TEXT_MAPPING
