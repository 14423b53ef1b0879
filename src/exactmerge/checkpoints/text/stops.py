"""The tokens at which a model stops writing. A base model's often lack the one that ends a chat's turn."""

from pathlib import Path
from typing import Any

from exactmerge import limits
from exactmerge.checkpoints.skeleton import quietly, read_config
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.checkpoints.text.padding import tokenizer_in

GENERATION_CONFIG = "generation_config.json"
ANSWER = "qz7answerzq"  # a word that occurs nowhere else


def settle_stops(folder: Path, model_type: str) -> tuple[dict[str, Any], list[str]]:
    """What changes in the generation config so that the model stops where training ends a record, and the new stops."""
    with quietly():
        if (tokenizer := tokenizer_in(folder)) is None:
            return {}, []
        config = read_config(folder, model_type).get_text_config()
    if (folder / GENERATION_CONFIG).exists():
        settings = read_json(folder / GENERATION_CONFIG, dict[str, Any], limits.JSON_BYTES)
    else:
        settings = {name: getattr(config, name, None) for name in ("bos_token_id", "eos_token_id", "pad_token_id")}
    own = settings.get("eos_token_id")
    stops = own if isinstance(own, list) else [] if own is None else [own]
    ending = _turn_ending(tokenizer)
    wanted = [tokenizer.eos_token_id, *(ending[:1] if {*stops, tokenizer.eos_token_id}.isdisjoint(ending) else [])]
    if not (new := [token for token in wanted if token is not None and token not in stops]):
        return {}, []
    # With that mark, older releases of transformers put the config's own token back.
    changes = settings | {"eos_token_id": [*stops, *new], "_from_model_config": False}
    return changes, tokenizer.convert_ids_to_tokens(new)


def _turn_ending(tokenizer: Any) -> list[int]:
    """The markers after a last answer, with special tokens first. If there are none, those that open the next turn."""
    turns = [{"role": role, "content": text} for role, text in (("user", "a"), ("assistant", ANSWER), ("user", "a"))]
    added = {token: each for token, each in tokenizer.added_tokens_decoder.items() if each.content.strip()}
    for count in (2, 3) if tokenizer.chat_template else ():
        try:
            _, found, after = tokenizer.apply_chat_template(turns[:count], tokenize=False).rpartition(ANSWER)
        except Exception:  # A template may raise anything. `train` reports that, if it is given a conversation.
            return []
        if found and after.strip():
            markers = [token for token in added if added[token].content in after]
            return sorted(markers, key=lambda token: (not added[token].special, after.index(added[token].content)))
    return []
