"""No upload carries a tokenizer, so a site's must be the model's own: one that a trainer saved, or one in memory."""

import contextlib
import functools
import json
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from exactmerge.checkpoints.tensorfile import open_file
from exactmerge.checkpoints.text.spelling import same_template, split_otherwise, splitting
from exactmerge.errors import Refused, quote
from exactmerge.limits import MIB

FILE_BYTES = 256 * MIB
# Trainers and transformers itself fill these in where a model has none, and no text is encoded as them.
FILLERS = ("pad_token", "unk_token", "mask_token", "sep_token", "cls_token")
ENDS = ("bos_token", "eos_token")
SENTENCEPIECE = ("*.model", "*.spm")
DEFAULT = "default"


class Saved:
    """What decides the tokens of a text, however the release of transformers that saved it has spelled that."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._read = folder, functools.partial(_read, folder)
        self._settings = self._json("special_tokens_map.json") | self._json("tokenizer_config.json")
        self.vocabulary = self._read("tokenizer.json") or self._read("vocab.json") or self._read("vocab.txt")
        self.present = bool(self._settings or self.vocabulary)

    def special(self, role: str) -> str | None:
        token = self._settings.get(role)
        return token["content"] if isinstance(token, dict) else token

    @functools.cached_property
    def templates(self) -> Mapping[str, str]:
        paths = {path.stem: path for path in self.folder.glob("additional_chat_templates/*.jinja")}
        paths[DEFAULT] = self.folder / "chat_template.jinja"
        files = {name: text.decode() for name, path in paths.items() if (text := _read(path.parent, path.name))}
        return _named((self._settings | self._json("chat_template.json")).get("chat_template")) | files

    @functools.cached_property
    def tokens(self) -> Mapping[int, str]:
        main, lines = self._main, (self._read("vocab.txt") or b"").splitlines()
        words = main["model"]["vocab"] if main else self._json("vocab.json") or [(line.decode(), 0) for line in lines]
        ids = words if isinstance(words, dict) else {word: number for number, (word, _) in enumerate(words)}
        added = {int(number): each for number, each in self._settings.get("added_tokens_decoder", {}).items()}
        added |= {each["id"]: each for each in main.get("added_tokens", ())}
        known = {number: word for word, number in (ids | self._json("added_tokens.json")).items()}
        return known | {number: each["content"] for number, each in added.items()}

    @functools.cached_property
    def splitting(self) -> Mapping[str, Any] | None:
        return splitting(self._main) if self._main else None

    def stops(self) -> list[int]:
        ends = (self._json("generation_config.json") or self._json("config.json")).get("eos_token_id")
        return ends if isinstance(ends, list) else [ends]  # type: ignore[list-item]

    def classifies(self) -> bool:
        classes = self._json("config.json").get("architectures") or ()
        return any(name.endswith("ForSequenceClassification") for name in classes)

    @functools.cached_property
    def _main(self) -> dict[str, Any]:
        return self._json("tokenizer.json")

    def _json(self, name: str) -> dict[str, Any]:
        return dict(json.loads(self._read(name) or b"{}"))


class Loaded:
    """The same facts of a tokenizer in memory, as they are now."""

    def __init__(self, tokenizer: Any, templates: Any = None) -> None:
        """`templates` are those of a processor that holds the tokenizer."""
        self._specials = {role: getattr(tokenizer, role, None) for role in (*ENDS, *FILLERS)}
        self.templates = _named(templates or tokenizer.chat_template)
        self.tokens = {number: word for word, number in tokenizer.get_vocab().items()}
        self.splitting = None
        if backend := getattr(tokenizer, "backend_tokenizer", None):
            with contextlib.suppress(Exception):  # A step that is written in Python, as RoFormer's is, has no JSON.
                self.splitting = splitting(json.loads(backend.to_str()))

    def special(self, role: str) -> str | None:
        return self._specials[role] and str(self._specials[role])


def check_tokenizer(folder: Path, base: Path) -> None:
    """Refuse a folder whose tokenizer shows that the site trained on other tokens than the merged model will get."""
    with _comparing(which := "the tokenizer in the adapter's folder"):
        if (saved := Saved(folder)).present and (model := Saved(base)).present:
            _refuse(which, _other_template(saved, model) or _other_pieces(saved, model) or _in_files(saved, model))


def check_loaded_tokenizer(which: str, now: Loaded, published: Loaded, base: Path) -> None:
    with _comparing(which):
        model = Saved(base)
        # A processor gives its tokenizer the template that it has in a file of its own.
        template = _other_template(now, published) and _other_template(now, model)
        difference = template or _other_tokens(now, published, model)
    _refuse(which, difference, "wrong_start")


@contextlib.contextmanager
def _comparing(which: str) -> Iterator[None]:
    try:
        yield
    except (ValueError, TypeError, LookupError, AttributeError, RecursionError) as error:
        raise Refused(f"{which} cannot be compared with the model's: {error!r}") from error


def _refuse(which: str, difference: str | None, *code: str) -> None:
    if difference:
        raise Refused(
            f"{which} is not the model's: {difference}. Other sites and every export use the model's. Train with the "
            "tokenizer as it is published, or ask the admin to create the model with this one",
            *code,
        )


def _in_files(saved: Saved, model: Saved) -> str | None:
    """A class may add to what its files say, or read them from a format of its own. Then transformers is asked."""
    difference, decided = _other_ends(saved, model, model), bool(model.vocabulary)
    if model.vocabulary and saved.vocabulary != model.vocabulary:
        difference, decided = difference or _other_vocabulary(saved, model), bool(model.splitting)
    decided &= all(model.special(role) or not saved.special(role) for role in ENDS)
    if (difference or not decided) and (loaded := load_tokenizer(model.folder)):
        return _other_tokens(saved, loaded, model)
    return difference


def load_tokenizer(folder: Path) -> Loaded | None:
    if not (Saved(folder).present or any(any(folder.glob(pattern)) for pattern in SENTENCEPIECE)):
        return None  # transformers would make up an empty one.
    try:
        from transformers import AutoTokenizer

        from exactmerge.checkpoints.skeleton import quietly

        with quietly():
            return Loaded(AutoTokenizer.from_pretrained(folder, trust_remote_code=False))
    except Exception:  # It needs the model's own code, or a package that only the training machine has.
        return None


def _other_template(site: Saved | Loaded, own: Saved | Loaded) -> str | None:
    if site.templates and not own.templates:
        return "it has a chat template, and the model has none"
    same = (name in own.templates and same_template(text, own.templates[name]) for name, text in site.templates.items())
    return None if all(same) else "it has another chat template"


def _other_pieces(saved: Saved, model: Saved) -> str | None:
    """A SentencePiece model is saved as a copy."""
    names = (path.name for pattern in SENTENCEPIECE for path in model.folder.glob(pattern))
    other = (name for name in names if _read(saved.folder, name) not in (None, _read(model.folder, name)))
    return next((f"it has another {name}" for name in other), None)


def _other_tokens(site: Saved | Loaded, own: Saved | Loaded, model: Saved) -> str | None:
    return _other_ends(site, own, model) or _other_vocabulary(site, own)


def _other_ends(site: Saved | Loaded, own: Saved | Loaded, model: Saved) -> str | None:
    # A classifier finds the end of a text by its padding.
    for role in (*ENDS, *(["pad_token"] if model.classifies() else [])):
        if (new := site.special(role)) and (old := own.special(role)) and new != old:
            # Trainers make the end of a turn the end token. A template that writes that would now write another.
            stops = role == "eos_token" and new in map(own.tokens.get, model.stops())
            if not stops or role in model.templates.get(DEFAULT, ""):
                return f"its {role} is {quote(new)}, not {quote(old)}"
    return None


def _other_vocabulary(site: Saved | Loaded, own: Saved | Loaded) -> str | None:
    known, fillers = own.tokens, {site.special(role) for role in FILLERS} - {site.special("eos_token")}
    for number, token in site.tokens.items():
        if token != known.get(number) and (number in known or token not in fillers):
            kind = "not the same" if number in known else "a new one"
            return f"token {number} of its vocabulary is {quote(token)}, {kind}"
    with contextlib.suppress(ImportError):
        if site.splitting and own.splitting and (text := split_otherwise(site.splitting, own.splitting)) is not None:
            return f"it splits {quote(text)} into other tokens"
    return None


def _named(templates: Any) -> dict[str, str]:
    if isinstance(templates, list):
        return {each["name"]: each["template"] for each in templates}
    return dict(templates) if isinstance(templates, dict) else {DEFAULT: templates} if templates else {}


def _read(folder: Path, name: str) -> bytes | None:
    if not (path := folder / name).exists():
        return None
    with open_file(path) as file:
        data = file.read(FILE_BYTES + 1)
    if len(data) > FILE_BYTES:
        raise Refused(f"{path.name} is over the limit of {FILE_BYTES} bytes", "too_large")
    return data
