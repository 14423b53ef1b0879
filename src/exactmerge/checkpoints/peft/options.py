"""adapter_config.json: the options that decide the scale, and those under which the change is not s * B @ A."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any

import msgspec

from exactmerge import limits
from exactmerge.checkpoints.peft import mlx
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout

Rank = Annotated[int, msgspec.Meta(ge=0, le=1 << 30)]
Alpha = Annotated[float, msgspec.Meta(ge=-1e30, le=1e30)]


class Options(msgspec.Struct, frozen=True):
    """With PEFT's defaults."""

    r: Rank = 8
    lora_alpha: Alpha = 8
    use_rslora: bool | None = False
    rank_pattern: dict[str, Rank] | None = None
    alpha_pattern: dict[str, Alpha] | None = None
    revision: str | None = None
    target_modules: list[str] | str | None = None
    target_parameters: list[str] | None = None
    peft_version: str | None = None
    exclude_modules: list[str] | str | None = None
    layers_to_transform: list[int] | int | None = None
    modules_to_save: list[str] | None = None
    bias: str | None = None
    fan_in_fan_out: bool | None = None  # PEFT sets it to suit the last layer that it adapted
    base_model_name_or_path: Any = None
    from_mlx: bool = False
    mlx_resumed: str | None = None  # the file whose factors it began with

    @property
    def picks_layers(self) -> bool:
        """Whether a module may lack factors although `target_modules` names it."""
        return bool(self.exclude_modules) or self.layers_to_transform is not None


# These choose modules, which the tensors show anyway, or act only before or during training.
HARMLESS = {
    *Options.__struct_fields__,
    "velora_config",  # VeLoRA compresses the inputs that the backward pass needs.
    "monteclora_config",  # MonteCLoRA adds noise to A in training, as dropout does to the inputs.
    *("peft_type", "task_type", "auto_mapping", "inference_mode", "layers_pattern"),
    *("lora_dropout", "ensure_weight_tying", "runtime_config", "megatron_core", "qalora_group_size"),
    *("init_lora_weights", "eva_config", "corda_config", "astra_config", "lora_ga_config", "loftq_config"),
}
REFUSED = {
    "use_dora": "DoRA rescales each row of the base, so its change is not low-rank",
    "lora_bias": "lora_B has a bias, which is no part of a weight",
    "alora_invocation_tokens": "aLoRA acts only after certain tokens, so it cannot be merged",
    "layer_replication": "the site ran a model with repeated layers, which is not the base",
    "use_qalora": "QA-LoRA pools the inputs of a quantized base",
    "use_bdlora": "BD-LoRA's factors are block-diagonal",
    "kasa_config": "KaSA alters the base and adds singular values",
    "arrow_config": "Arrow routes between several adapters",
}
HARMLESS_STARTS = ("gaussian", "eva", "orthogonal", "mica", "nora")
CONVERTIBLE_STARTS = ("pissa", "olora", "corda", "astra", "lora_ga")
# PEFT takes only a class that generates for these tasks. Any class can be given another task_type.
GENERATING_CLASSES = {"CAUSAL_LM": ".*(ForCausalLM|LMHeadModel)", "SEQ_2_SEQ_LM": ".*ForConditionalGeneration"}


def read_options(folder: Path) -> Options:
    return _convert(_read_config(folder))


def read_mergeable_options(folder: Path, layout: Layout) -> Options:
    config = _read_config(folder)
    if config.get("peft_type") != "LORA":
        raise Refused(f"the adapter's peft_type is {quote(config.get('peft_type'))}; only LORA can be merged")
    if config.get("trainable_token_indices"):
        raise Refused(
            "the adapter has trainable_token_indices set, and no upload carries single rows. To train new tokens, ask "
            "the admin for a model with the embedding and the head among its --extras, and use modules_to_save"
        )
    for option, reason in REFUSED.items():
        if _switched_on(option, config.get(option)):
            raise Refused(f"the adapter has {option} set: {reason}. Train without it")
    # Where the model has such extras, the tensors show whether they are the right ones.
    if config.get("modules_to_save") and not layout.extras:
        raise Refused(
            f"the adapter has modules_to_save={quote(config['modules_to_save'])}, and the model has no extras. "
            "Ask the admin for a model created with --extras, or with --task for a new head"
        )
    if config.get("bias") not in (None, "none") and not layout.biases:
        raise Refused(
            f"the adapter has bias={quote(config['bias'])}, and the model trains no biases. Train with bias='none', or "
            "ask the admin for a model created with --extras bias"
        )
    _check_class(config, layout)
    _check_initialisation(config.get("init_lora_weights"))
    for option, value in config.items():
        if option not in HARMLESS and _switched_on(option, value):
            raise Refused(
                f"the adapter has {quote(option)} set, and this release does not know what that does to the weights. "
                "Train without it"
            )
    return _convert(config)


def check_orientation(options: Options, layout: Layout, adapted: Iterable[int]) -> None:
    """Which way round a model with code of its own stores its weights was a guess, and a square one fits both ways."""
    specs = [layout.matrices[matrix] for matrix in adapted if layout.matrices[matrix].kind != "embedding"]
    square = [spec for spec in specs if spec.rows == spec.columns]
    flag = options.fan_in_fan_out
    if layout.model_class or flag is None or not square or any(spec.transposed == flag for spec in specs):
        return
    # Some releases of PEFT leave the flag false for a Conv1D, so a shape that fits outweighs that.
    if flag or square == specs:
        raise Refused(
            f"the adapter has fan_in_fan_out={flag}, but the model takes {square[0].module} for "
            f"{'a Linear' if flag else 'a Conv1D'} layer, so its change would be merged transposed. Ask the admin to "
            f'create the model again, with "fan_in_fan_out": {str(flag).lower()} in its config.json'
        )


def _read_config(folder: Path) -> dict[str, Any]:
    if not folder.is_dir():
        raise Refused(f"{quote(str(folder))} is not a folder; give the folder that save_pretrained wrote")
    if not (folder / ADAPTER_CONFIG).exists():
        nested = sorted(path.parent.name for path in folder.glob(f"*/{ADAPTER_CONFIG}"))
        advice = f"give one of its folders {quote(nested)}" if nested else "save the PEFT model with save_pretrained"
        raise Refused(f"the folder has no {ADAPTER_CONFIG}; {advice}")
    config = read_json(folder / ADAPTER_CONFIG, dict[str, Any], limits.ADAPTER_CONFIG_BYTES)
    return mlx.peft_config(config) | {"from_mlx": True} if mlx.is_mlx(config) else config


def _convert(config: dict[str, Any]) -> Options:
    try:
        return msgspec.convert({name: config[name] for name in Options.__struct_fields__ if name in config}, Options)
    except ValueError as error:
        raise Refused(f"{ADAPTER_CONFIG} is not valid: {str(error)[:300]}") from error


def _switched_on(option: str, value: object) -> bool:
    # An empty sub-config turns its feature on with the defaults.
    return bool(value) or (value == {} and (option.endswith("_config") or option == "use_bdlora"))


def _check_class(config: dict[str, Any], layout: Layout) -> None:
    """PEFT notes the class of the model that it was saved from, unless it was given a task_type."""
    mapping, kind = config.get("auto_mapping"), GENERATING_CLASSES.get(str(config.get("task_type")))
    loaded = mapping.get("base_model_class") if isinstance(mapping, dict) else None
    generates = layout.task_type or re.fullmatch("|".join(GENERATING_CLASSES.values()), layout.model_class or "")
    if loaded or generates or config.get("modules_to_save"):
        kind = None
    for name, weight in layout.partial_classes:
        if name == loaded or (kind and re.fullmatch(kind, name)):
            raise Refused(
                f"the adapter was trained in {name}, which drew {weight} at random because the model has no such "
                f"weight, and no upload carries it. Load the base as {layout.model_class} and train again, or ask the "
                "admin for a model created with --task"
            )


def _check_initialisation(method: object) -> None:
    name = method.lower() if isinstance(method, str) else method
    if name in (None, True, False, *HARMLESS_STARTS):
        return
    problem = f"the adapter has init_lora_weights={quote(method)}"
    if str(name).startswith(CONVERTIBLE_STARTS):
        raise Refused(
            f"{problem}, which took the starting factors out of the site's base. Convert it to an ordinary adapter "
            "with save_pretrained(folder, path_initial_model_for_weight_conversion=...)"
        )
    effect = "quantized the site's base" if name == "loftq" else "may have changed the site's base"
    raise Refused(f"{problem}, which {effect}. Train with the default initialisation")
