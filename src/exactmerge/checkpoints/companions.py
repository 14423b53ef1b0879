"""The files that travel with a model's weights.

Every site receives them, and a model's folder often holds notes, data and logs too. So a file travels only under a
name that the libraries look for, or because one of the model's configs names it.
"""

import glob
import json
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path, PurePosixPath
from typing import Any

from exactmerge import limits
from exactmerge.checkpoints.tensorfile import open_file, read_json
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import FILE_PATH

KNOWN = (
    *("config.json", "generation_config.json", "processor_config.json", "*preprocessor_config.json"),
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json", "normalizer.json"),
    *("vocab.json", "vocab-src.json", "vocab-tgt.json", "target_vocab.json", "entity_vocab.json", "tekken.json"),
    *("vocab.txt", "merges.txt", "bpe.codes", "*.tiktoken", "*.spm", "chat_template.json", "chat_template.jinja"),
    *("tokenizer.model", "spiece.model", "sentencepiece.model", "sentencepiece.bpe.model", "spm.model"),
    *("prophetnet.tokenizer", "emoji.json", "byte_maps.json", "word_shape.json", "word_pronunciation.json"),
    *("audio_tokenizer_config.json", "additional_chat_templates/*.jinja"),
    *(f"{name}{ending}" for name in ("LICEN[CS]E", "NOTICE", "USE_POLICY") for ending in ("", ".txt", ".md")),
)
MODULES, ROUTER = "modules.json", "router_config.json"  # An embedder's steps, and the steps within one that branches.
EMBEDDER = (MODULES, "config_sentence_transformers.json", "sentence_*_config.json")
STEP_WEIGHTS, STEP_PICKLE = "model.safetensors", "pytorch_model.bin"
NAMING = ("config.json", "tokenizer_config.json", "preprocessor_config.json", "processor_config.json")
# Not any key that ends in "file": trainers also leave their `train_file` in a config.
FILE_KEY = re.compile(r".*(vocab|merges|bpe|spm|sp_model|tokenizer|normalizer|configuration|class_info)_files?")
POINTERS = (b"version https://git-lfs.", b"/annex/objects/")
SENTENCEPIECE = (".model", ".spm")
PIECE = b"\n"  # the tag of a piece in such a file
FIELD = re.compile(rb"([\n\x12\x1a])([\x80-\xff]{0,4}[\x00-\x7f]?)")  # a tag, and as much as is left of its length
IMPORT = re.compile(r"^\s*from\s+\.(?:(\w+)|\s+import\s+(\w+))", re.MULTILINE)


def patterns(folder: Path, embedder: bool = True) -> list[str]:
    """For all that the model is made of, as far as the files now in the folder show."""
    wanted = [*KNOWN, *(f"qformer_tokenizer/{name}" for name in KNOWN), *(EMBEDDER if embedder else ())]
    seen: set[str] = set()
    while new := _matching(folder, wanted) - seen:
        seen |= new
        wanted += [pattern for name in sorted(new) for pattern in _named_by(folder, PurePosixPath(name))]
    return list(dict.fromkeys(wanted))


def travelling(folder: Path, embedder: bool = True) -> list[str]:
    names = _matching(folder, patterns(folder, embedder))
    pickles = {name for name in names if PurePosixPath(name).name == STEP_PICKLE}
    for name in sorted(pickles):
        if name.replace(STEP_PICKLE, STEP_WEIGHTS) not in names:
            raise Refused(
                f"{MODULES} names a step whose weights, {name}, are a pickle, which can run code when it is loaded. "
                "Convert them with SentenceTransformer(source).save(folder)"
            )
    return sorted(names - pickles)


def check_whole(folder: Path, names: Iterable[str]) -> None:
    """Refuses a file that was not fetched, or only in part. A model's files can never be changed."""
    for name in names:
        with open_file(folder / name) as file:
            data = file.read(-1 if name.endswith((".json", *SENTENCEPIECE)) else 64)
        if data.startswith(POINTERS):
            raise Refused(f"{name} is only a pointer to the real file; fetch that, as with `git lfs pull`")
        if name.endswith(SENTENCEPIECE) and _is_cut_short(data):
            raise Refused(f"{name} is cut short; fetch it again")
        try:
            if name.endswith(".json"):
                json.loads(data)
        except (ValueError, RecursionError) as error:
            raise Refused(f"{name} is cut short or damaged ({error}); fetch it again") from None


def _is_cut_short(data: bytes) -> bool:
    """A SentencePiece model is a protobuf of pieces, and then settings. Other formats have its name too."""
    at, tag = 0, PIECE
    while data.startswith(PIECE) and (field := FIELD.match(data, at)):
        tag, length = field.groups()
        at = field.end() + sum((byte & 127) << (7 * place) for place, byte in enumerate(length))
    return at > len(data) or (at == len(data) and tag == PIECE)


def code_among(names: Iterable[str]) -> list[str]:
    return [name for name in names if name.endswith(".py")]


def is_of_steps(name: PurePosixPath) -> bool:
    """Older releases keep a router's steps in its config.json."""
    return name.name in (MODULES, ROUTER) or (name.name == "config.json" and bool(name.parent.parts))


def step_classes(config: object) -> list[str]:
    """Those that an embedder's list of steps names, or a router's config."""
    if isinstance(config, list):
        return _texts([step.get("type") for step in config if isinstance(step, dict)])
    return _texts(config.get("types")) if isinstance(config, dict) else []


def source(path: Path) -> str:
    with open_file(path) as file:
        return file.read(limits.JSON_BYTES).decode(errors="replace")


def left_behind(folder: Path, sent: Collection[str]) -> list[str]:
    """What is visible and not sent. A folder of which nothing is sent is one entry."""
    left = []
    for path in sorted(folder.glob("[!.]*")):
        if not path.is_dir():
            left += [] if path.name in sent else [path.name]
        elif inner := [name.partition("/")[2] for name in sent if name.startswith(f"{path.name}/")]:
            left += [f"{path.name}/{name}" for name in left_behind(path, inner)]
        elif any(path.glob("*")):
            left.append(f"{path.name}/")
    return left


def _matching(folder: Path, wanted: Collection[str]) -> set[str]:
    paths = (path for pattern in wanted for path in folder.glob(pattern))
    return {path.relative_to(folder).as_posix() for path in paths if path.is_file() and not path.name.startswith(".")}


def _named_by(folder: Path, name: PurePosixPath) -> Iterator[str]:
    path, here = folder / name, name.parent
    if name.suffix == ".py":
        yield from _beside(here, [f"{module or other}.py" for module, other in IMPORT.findall(source(path))])
    elif name.name in NAMING:
        config = read_json(path, dict[str, Any], limits.JSON_BYTES)
        yield from _beside(here, _texts([value for key, value in config.items() if FILE_KEY.fullmatch(key)]))
        yield from _code(here, _texts(config.get("auto_map")))
    if name.name == MODULES:
        steps = read_json(path, list[dict[str, Any]], limits.JSON_BYTES)
        yield from _code(here, step_classes(steps))
        yield from _steps(name, _texts([step.get("path") for step in steps]))
    elif is_of_steps(name):
        router = read_json(path, dict[str, Any], limits.JSON_BYTES)
        yield from _code(PurePosixPath(), step_classes(router))  # The library looks in the model's own folder.
        yield from _steps(name, _texts(router.get("structure")) if name.name == ROUTER or "types" in router else [])


def _steps(config: PurePosixPath, folders: list[str]) -> Iterator[str]:
    for folder in map(PurePosixPath, folders):
        if not folder.parts:
            continue  # The model itself.
        if not re.match(FILE_PATH, str(step := config.parent / folder / ROUTER)):
            raise Refused(f"{config} names {quote(str(folder))}, which is no plain folder within the model's")
        yield from (f"{step.parent}/{name}" for name in (*KNOWN, *EMBEDDER[1:], ROUTER, STEP_WEIGHTS, STEP_PICKLE))


def _code(here: PurePosixPath, classes: list[str]) -> list[str]:
    """A class is named as `module.Class`. Others are a library's, or another repository's."""
    return _beside(here, [f"{name.partition('.')[0]}.py" for name in classes if re.fullmatch(r"\w+\.\w+", name)])


def _beside(here: PurePosixPath, names: list[str]) -> list[str]:
    """Configs also keep paths on the machine that they were saved on, and those lead nowhere."""
    paths = (str(here / name) for name in names)
    return [glob.escape(path) for path in paths if re.match(FILE_PATH, path)]


def _texts(value: object) -> list[str]:
    if isinstance(value, dict | list):
        return [text for item in (value.values() if isinstance(value, dict) else value) for text in _texts(item)]
    return [value] if isinstance(value, str) else []
