"""A classifier on a decoder reads the last token before the padding, so its padding token is part of the model."""

import inspect
from pathlib import Path
from typing import Any, NamedTuple

import transformers

from exactmerge import limits
from exactmerge.checkpoints.config import PADDING
from exactmerge.checkpoints.skeleton import quietly, read_config
from exactmerge.checkpoints.tensorfile import read_json

TOKENIZER_CONFIG = "tokenizer_config.json"


class Padding(NamedTuple):
    """What changes in the two configs, so that both name one token."""

    config: dict[str, Any]
    tokenizer: dict[str, Any]


def reads_padding(kind: Any) -> bool:
    if not getattr(kind, "__name__", "").endswith("ForSequenceClassification"):
        return False
    # Nothing but their code sets these classes apart from those that read the first token.
    forwards = (vars(each)["forward"] for each in kind.__mro__ if "forward" in vars(each))
    return any(PADDING in inspect.unwrap(forward).__code__.co_names for forward in forwards)


def settle_padding(folder: Path, model_type: str, changes: dict[str, Any]) -> Padding:
    """The tokenizer's padding token, or else the config's, or else the end token, as sites would choose."""
    with quietly():
        config = read_config(folder, model_type)
        classes = changes.get("architectures") or config.architectures or [""]
        if not reads_padding(getattr(transformers, classes[0], None)):
            return Padding({}, {})
        text, tokenizer = config.get_text_config(), tokenizer_in(folder)
    own, ends = getattr(text, PADDING, None), getattr(text, "eos_token_id", None)
    padding, end = (getattr(tokenizer, name, None) for name in (PADDING, "eos_token_id"))
    choices = (padding, own, end, *(ends if isinstance(ends, list) else [ends]))
    chosen = next((token for token in choices if token is not None and 0 <= token < text.vocab_size), None)
    if chosen is None:
        return Padding({}, {})
    in_config: dict[str, Any] = {} if chosen == own else {PADDING: chosen}
    if in_config and text is not config:
        stored = read_json(folder / "config.json", dict[str, Any], limits.JSON_BYTES)
        in_config["text_config"] = stored.get("text_config", {}) | in_config
    token = tokenizer.convert_ids_to_tokens(chosen) if tokenizer is not None and chosen != padding else None
    return Padding(in_config, {"pad_token": token} if token else {})


def tokenizer_in(folder: Path) -> Any:
    if not any(path.name.startswith(("tokenizer", "vocab", "spiece")) for path in folder.iterdir()):
        return None
    try:
        return transformers.AutoTokenizer.from_pretrained(folder, trust_remote_code=False)
    except Exception:  # It needs code or a package that only the sites have. The config's token then holds.
        return None
