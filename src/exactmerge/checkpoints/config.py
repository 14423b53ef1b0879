"""A config decides what the weights compute, and no upload carries it. So a site's must be the model's own."""

import json
import re
from collections.abc import Iterator, Mapping
from typing import Any

from exactmerge.checkpoints.training_settings import IN_TRAINING
from exactmerge.errors import Refused, quote

Config = Mapping[str, Any]
PADDING, LONGEST = "pad_token_id", "max_position_embeddings"
# Every other setting is compared, so one that is not known here is refused rather than lost.
FREE = re.compile(
    # How the model was saved, and how it is loaded and run
    r"_(name_or_path|commit_hash|(attn|experts)_implementation\w*|pre_quantization_dtype|is_quantized)"
    r"|architectures|transformers_version|(torch_)?dtype|quantization_config|pretraining_tp|chunk_size_feed_forward"
    r"|use_cache|cache_implementation|return_dict|output_(attentions|hidden_states|router_logits)|reference_compile"
    r"|unsloth_.*|name_or_path|keys_to_ignore_at_inference|(use_)?flash_att(n|ention)(_2)?|attn_implementation"
    # What acts only in training
    r"|ctc_zero_infinity|apply_spec_augment|gradient_checkpointing|initializer_(range|factor)|finetuning_task"
    # What acts only in generation. A Trainer copies these tokens from its tokenizer.
    r"|(bos|eos|pad)_token_id|forced_.*|.*suppress_tokens|max_length|task_specific_params"
    r"|(min_length|(max|min)_new_tokens|do_sample|temperature|top_p|early_stopping|num_(beams|return_sequences))"
    r"|(length|repetition)_penalty|no_repeat_ngram_size"
)
# By `model_type`, what is free elsewhere but acts on this type's answers.
ACTING = {
    "dory": ("initializer_range",),
    "phimoe": ("router_jitter_noise",),
    "tapas": ("temperature",),
    "audio-spectrogram-transformer": ("max_length",),
}


def check_config(own: Config, published: Config, reads_padding: bool) -> None:
    """`reads_padding` is for a classifier that takes its answer from the last token before the padding."""
    if refusal := refusal_of(own, published, reads_padding):
        raise refusal


def refusal_of(own: Config, published: Config, reads_padding: bool) -> Refused | None:
    own, published = (json.loads(json.dumps(config, default=str)) for config in (own, published))
    if own.get("label2id") == {name: int(number) for number, name in (own.get("id2label") or {}).items()}:
        # It says no more than `id2label`, and a published one may be missing or stale.
        own["label2id"] = published.get("label2id")
    found = list(_differences(_settled(own), _settled(published)))
    if reads_padding and (padding := _padding(own)) != _padding(published):
        found.append((PADDING, padding, _padding(published)))
    if found:
        name, here, there = found[0]
        return Refused(
            f"the config's {name} is {quote(here)} here and {quote(there)} in the published model. No upload carries "
            "that, so the merged model would not answer as the one trained here. Leave the config as it is published. "
            "If all sites need this change, the admin must create the model from a config.json that has it",
            "wrong_start",
        )
    return None


def _padding(config: Config) -> int | None:
    padding: int | None = (config.get("text_config") or config).get(PADDING)
    return padding


def _settled(config: dict[str, Any]) -> dict[str, Any]:
    """transformers fills in `problem_type` at the first loss, which changes nothing if the labels are of this kind."""
    labels = config.get("id2label") or {"0": "LABEL_0", "1": "LABEL_1"}  # It leaves its default out of a file.
    usual = "regression" if len(labels) == 1 else "single_label_classification"
    return config | {"id2label": labels, "problem_type": config.get("problem_type") or usual}


def _has_fixed_rope(config: Config) -> bool:
    """Other kinds, such as YaRN and dynamic RoPE, stretch the positions by the longest context."""
    rope = config.get("rope_parameters")
    if not (rope and isinstance(rope, dict)) or config.get("auto_map"):
        return False
    kinds = [each for each in rope.values() if isinstance(each, dict)] or [rope]  # by the type of layer
    return all(each.get("rope_type") in ("default", "linear", "llama3") for each in kinds)


def _differences(own: Config, published: Config, within: str = "") -> Iterator[tuple[str, Any, Any]]:
    for name in {**published, **own}:
        here, there = own.get(name), published.get(name)
        is_free = FREE.fullmatch(name) or name in IN_TRAINING or (name == LONGEST and _has_fixed_rope(published))
        if here == there or (is_free and name not in ACTING.get(str(published.get("model_type")), ())):
            continue
        if isinstance(there, dict) and "model_type" in there and isinstance(here, dict):
            yield from _differences(here, there, f"{within}{name}.")
        else:
            yield within + name, here, there


def is_fetched(attention: object) -> bool:
    """Whether transformers may download a kernel for this `attn_implementation`, as it does whatever its switches."""
    return isinstance(attention, str) and ("/" in attention or "flash" in attention)


def without_fetched_attention(config: Config) -> dict[str, Any]:
    """The changes that leave the choice of such a kernel to each site."""
    changes: dict[str, Any] = {}
    for name, value in config.items():
        if name == "attn_implementation" and is_fetched(value):
            changes[name] = None
        elif name == "attn_implementation" and isinstance(value, dict) and any(map(is_fetched, value.values())):
            changes[name] = {part: each for part, each in value.items() if not is_fetched(each)}
        elif isinstance(value, dict) and (inner := without_fetched_attention(value)):
            changes[name] = value | inner
    return changes
