"""Trainers save their tokenizer beside the adapter. No upload carries it, so it must be the model's own."""

import functools
import json
from pathlib import Path
from typing import Any

from exactmerge.checkpoints.tensorfile import open_file
from exactmerge.errors import Refused, quote
from exactmerge.limits import MIB

FILE_BYTES = 256 * MIB
# Trainers and transformers itself fill these in where a model has none, and no text is encoded as them.
FILLERS = ("pad_token", "unk_token", "mask_token", "sep_token", "cls_token")


class _Tokenizer:
    """What decides the tokens of a text, however the release of transformers that saved it has spelled that."""

    def __init__(self, folder: Path) -> None:
        self._read = read = functools.partial(_read, folder)
        self._settings = self._json("special_tokens_map.json") | self._json("tokenizer_config.json")
        self.vocabulary = read("tokenizer.json") or read("vocab.json") or read("vocab.txt")
        self.present = bool(self._settings or self.vocabulary)

    def special(self, role: str) -> str | None:
        token = self._settings.get(role)
        return token["content"] if isinstance(token, dict) else token

    def template(self) -> str | None:
        if text := self._read("chat_template.jinja"):
            return " ".join(text.decode().split())
        found = (self._settings | self._json("chat_template.json")).get("chat_template")
        if isinstance(found, list):
            found = {each["name"]: each["template"] for each in found}.get("default")
        return " ".join(found.split()) if found else None

    def tokens(self) -> dict[int, str]:
        main, lines = self._json("tokenizer.json"), (self._read("vocab.txt") or b"").splitlines()
        words = main["model"]["vocab"] if main else self._json("vocab.json") or [(line.decode(), 0) for line in lines]
        ids = words if isinstance(words, dict) else {word: number for number, (word, _) in enumerate(words)}
        added = {int(number): each for number, each in self._settings.get("added_tokens_decoder", {}).items()}
        added |= {each["id"]: each for each in main.get("added_tokens", ())}
        known = {number: word for word, number in (ids | self._json("added_tokens.json")).items()}
        return known | {number: each["content"] for number, each in added.items()}

    def stops_at(self, token: str) -> bool:
        ends = (self._json("generation_config.json") or self._json("config.json")).get("eos_token_id")
        stops = ends if isinstance(ends, list) else [ends]
        return any(known == token and number in stops for number, known in self.tokens().items())

    def classifies(self) -> bool:
        classes = self._json("config.json").get("architectures") or ()
        return any(name.endswith("ForSequenceClassification") for name in classes)

    def _json(self, name: str) -> dict[str, Any]:
        return dict(json.loads(self._read(name) or b"{}"))


def check_tokenizer(folder: Path, base: Path) -> None:
    """Refuse a folder whose tokenizer shows that the site trained on other tokens than the merged model will get."""
    try:
        saved = _Tokenizer(folder)
        difference = saved.present and (own := _Tokenizer(base)).present and _difference(saved, own)
    except (ValueError, TypeError, LookupError, AttributeError, RecursionError) as error:
        raise Refused(
            f"the tokenizer in the adapter's folder cannot be compared with the model's: {error!r}"
        ) from error
    if difference:
        raise Refused(
            f"the tokenizer in the adapter's folder is not the model's: {difference}. Other sites and every export use "
            "the model's. Train with the tokenizer of the pull, or ask the admin to create the model with this one"
        )


def _read(folder: Path, name: str) -> bytes | None:
    if not (path := folder / name).exists():
        return None
    with open_file(path) as file:
        data = file.read(FILE_BYTES + 1)
    if len(data) > FILE_BYTES:
        raise Refused(f"{path.name} is over the limit of {FILE_BYTES} bytes", "too_large")
    return data


def _difference(saved: _Tokenizer, own: _Tokenizer) -> str | None:
    if (template := saved.template()) and template != own.template():
        return "it has another chat template" if own.template() else "it has a chat template, and the model has none"
    # A classifier finds the end of a text by its padding.
    for role in ("bos_token", "eos_token", *(["pad_token"] if own.classifies() else [])):
        if (new := saved.special(role)) and (old := own.special(role)) and new != old:
            # Trainers make the end of a turn the end token. A template that writes that would now write another.
            if role == "eos_token" and own.stops_at(new) and role not in (own.template() or ""):
                continue
            return f"its {role} is {quote(new)}, not {quote(old)}"
    if saved.vocabulary and own.vocabulary and saved.vocabulary != own.vocabulary:
        known, fillers = own.tokens(), {saved.special(role) for role in FILLERS} - {saved.special("eos_token")}
        for number, token in saved.tokens().items():
            if token != known.get(number) and (number in known or token not in fillers):
                return f"its token {number} is {quote(token)}, " + ("not the same" if number in known else "a new one")
    return None
