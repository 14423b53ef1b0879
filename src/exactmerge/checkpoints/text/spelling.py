"""Whether two chat templates, or two tokenizers, that are spelled differently do the same.

Each release of a library spells them in its own way, so only the library can tell. It is imported once they differ.
"""

import itertools
import json
from collections.abc import Mapping
from typing import Any

STEPS = ("normalizer", "pre_tokenizer", "model")
# What a normalizer or a first split may treat in more than one way
TEXTS = (
    "The patient's BP was 128/84 mmHg, HbA1c 7.25%; DON'T stop (1234567 IU)!",
    "  two spaces,\ta tab\n\nand line breaks \r\n",
    "Ödem, naïve, e\u0301, \ufb01brosis, 5 \u00b5g, 37.5\u2103, \u00a0\u200b高血压 болит",
)


def same_template(one: str, other: str) -> bool:
    """White space counts where the template writes it."""
    try:
        return one == other or _lexed(one) == _lexed(other)
    except ImportError:
        return False


def _lexed(template: str) -> list[tuple[str, str]]:
    import jinja2

    try:
        tokens = list(jinja2.Environment(trim_blocks=True, lstrip_blocks=True).lex(template))  # as transformers does
    except jinja2.TemplateSyntaxError:
        return [("invalid", template)]
    kept = [
        (kind, "" if kind.endswith(("_begin", "_end")) else text)
        for _, kind, text in tokens
        if kind != "whitespace" and not kind.startswith("comment")
    ]
    runs = itertools.groupby(kept, lambda token: token[0])
    return [(kind, ("" if kind == "data" else " ").join(text for _, text in run)) for kind, run in runs]


def splitting(saved: Mapping[str, Any]) -> dict[str, Any]:
    """The parts of a tokenizer.json that split a text.

    Dropout acts only in training. Which special tokens stand around a text is the site's choice, as the text is.
    """
    steps = {step: saved.get(step) for step in STEPS} | {"decoder": saved.get("decoder")}
    if saved["model"].get("dropout"):
        steps["model"] = saved["model"] | {"dropout": None}
    return steps | {"added_tokens": [token for token in saved.get("added_tokens", ()) if not token.get("special")]}


def _spaced(step: Any) -> bool:
    """Whether this first split of bytes, or one inside it, puts a space before the text."""
    if not step:
        return False
    inner = any(map(_spaced, step.get("pretokenizers", ())))
    return inner or (step.get("type") == "ByteLevel" and bool(step.get("add_prefix_space")))


def _without_space(step: Any) -> Any:
    if step and "pretokenizers" in step:
        return step | {"pretokenizers": list(map(_without_space, step["pretokenizers"]))}
    return step | {"add_prefix_space": False} if _spaced(step) else step


def split_otherwise(one: Mapping[str, Any], other: Mapping[str, Any]) -> str | None:
    """A text that a site's `splitting` and the model's make different tokens of. Every word of the vocabulary is tried.

    A site may put a space before its texts, as a tagger does for words that are already split.
    """
    if not _spaced(other["pre_tokenizer"]):
        one = {**one, "pre_tokenizer": _without_space(one["pre_tokenizer"])}
    if all(one[part] == other[part] for part in (*STEPS, "added_tokens")):
        return None
    from tokenizers import Tokenizer

    try:
        first, second = (Tokenizer.from_str(json.dumps(each)) for each in (one, other))
        added = (token["content"] for each in (one, other) for token in each["added_tokens"])
        words = (second.decode([number]) for number in range(second.get_vocab_size()))
        texts = itertools.chain(TEXTS, (f"a {word} a{word}a" for word in added), words)
        return next((text for text in texts if first.encode(text).tokens != second.encode(text).tokens), None)
    except Exception as error:  # The library raises nothing narrower.
        raise ValueError(str(error)) from error
