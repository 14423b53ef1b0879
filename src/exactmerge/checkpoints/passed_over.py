"""Finds settings that a newer transformers has saved, and that the installed one passes over without a word.

Such a site trains another model than the others. See journal/bugs/older-transformers.md.
"""

import functools
import inspect
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import transformers

from exactmerge import limits
from exactmerge.checkpoints.config import FREE
from exactmerge.checkpoints.skeleton import RELEASE, release_of
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.checkpoints.training_settings import IN_TRAINING
from exactmerge.errors import quote
from exactmerge.formats.proof import Verdict

ROPE = "rope_parameters"
SCALED = "scale_decoder_outputs"
Settings = dict[str, Any]
# What a release that does not read a setting computes with. It goes by the model's type, or by "" for all types.
IN_ITS_PLACE: dict[tuple[str, str], Callable[[Any], object]] = {
    ("", SCALED): lambda config: config.tie_word_embeddings,
    ("", "num_local_experts"): lambda config: getattr(config, "num_experts", None),
    ("falcon", "num_key_value_heads"): lambda config: config.num_key_value_heads,  # No release computes with it.
    ("esm", "rope_theta"): lambda _: 10_000,
    ("gpt_oss", "swiglu_alpha"): lambda _: 1.702,
    ("gpt_oss", "swiglu_limit"): lambda _: 7,
}


def objections(base: Path) -> Iterator[Verdict]:
    """A setting that this release is known to read otherwise is wrong. What any other does cannot be known here."""
    path = base / "config.json"
    stated = read_json(path, Settings, limits.JSON_BYTES) if path.exists() else {}
    saved_by = str(stated.get("transformers_version") or "")
    if stated.get("model_type") not in transformers.CONFIG_MAPPING:
        return
    is_newer = release_of(saved_by) > RELEASE
    if not is_newer and RELEASE >= (5, 0):  # An admin may have copied RoPE's settings into an older config.
        return
    needed = saved_by if is_newer else "5"
    config = transformers.AutoConfig.from_pretrained(base, trust_remote_code=False)
    for place, value, holder in _unread(stated, config):
        passed = f"transformers {transformers.__version__} passes over {place} of the model's config, {quote(value)}"
        advice = f"Run `pip install 'transformers>={needed}'`"
        if not place.endswith(ROPE) or not isinstance(value, dict):
            yield from [Verdict("unverified", f"{passed}, and may so build another model. {advice}")] * is_newer
        elif not _has_rope(holder, value):
            state: Any = "wrong" if hasattr(holder, "rope_theta") else "unverified"
            yield Verdict(state, f"{passed}, and so does not build the published model. {advice}")


def _unread(stated: Settings, config: Any, within: str = "") -> Iterator[tuple[str, Any, Any]]:
    """Each with its value, and the config that should read it. A new setting that is off mostly asks for nothing."""
    if RELEASE < (5, 0) and config.model_type == "mt5":
        stated = {SCALED: False} | stated  # transformers 5 never scales its outputs, and saves no word of that.
    for name, value in stated.items():
        if isinstance(value, dict) and isinstance(part := getattr(config, name, None), transformers.PretrainedConfig):
            yield from _unread(value, part, f"{within}{name}.")
        elif built := IN_ITS_PLACE.get((config.model_type, name)) or IN_ITS_PLACE.get(("", name)):
            yield from [(within + name, value, config)] * (
                name not in _words_of(config.__class__) and value != built(config)
            )
        elif name == "tie_word_embeddings" and RELEASE < (5, 0) and config.is_encoder_decoder and SCALED not in stated:
            yield from [(within + name, value, config)] * (not value)  # Encoder and decoder may share a table anyway.
        elif value not in (None, False, "", [], {}) and not (FREE.fullmatch(name) or name in IN_TRAINING):
            is_unread = RELEASE < (5, 0) if name == ROPE else name not in _words_of(config.__class__)
            yield from [(within + name, value, config)] * is_unread


@functools.cache
def _words_of(kind: type) -> set[str]:
    """In the files of a config's class and of its models. A setting that none of them spells is not read."""
    files = {Path(inspect.getfile(each)) for each in kind.__mro__ if issubclass(each, transformers.PretrainedConfig)}
    files.update(Path(inspect.getfile(kind)).parent.glob("modeling_*.py"))
    return {word for file in files for word in re.findall(r"\w+", file.read_text("utf-8"))}


def _has_rope(config: Any, stated: Settings) -> bool:
    """Whether the settings by which transformers 4 makes RoPE say what `rope_parameters` does."""
    own = {"rope_theta": getattr(config, "rope_theta", None), **(getattr(config, "rope_scaling", None) or {})}
    own["partial_rotary_factor"] = getattr(config, "partial_rotary_factor", 1.0)
    if "full_attention" not in stated:
        return _plain(own) == _plain({"partial_rotary_factor": own["partial_rotary_factor"]} | stated)
    local_base = getattr(config, "rope_local_base_freq", None) or getattr(config, "local_rope_theta", None)
    local = {"rope_theta": local_base} if local_base else own
    return all(_plain(local if kind == "sliding_attention" else own) == _plain(each) for kind, each in stated.items())


def _plain(rope: Settings) -> Settings:
    kind = rope.get("rope_type") or rope.get("type") or "default"
    return {"partial_rotary_factor": 1.0} | rope | {"rope_type": kind, "type": kind}
