"""Holds a config that a trainer has saved beside its adapter against the model's own."""

import inspect
import json
import tempfile
from pathlib import Path
from typing import Any

from exactmerge import limits
from exactmerge.checkpoints.config import Config, check_config, refusal_of
from exactmerge.checkpoints.tensorfile import read_json

RELEASE = "transformers_version"
ANSWERS = ("id2label", "problem_type")


def check_saved_config(folder: Path, base: Path) -> None:
    paths = [each / "config.json" for each in (folder, base)]
    if not all(path.exists() for path in paths):
        return
    own, published = (read_json(path, dict[str, Any], limits.JSON_BYTES) for path in paths)
    if own == published or "model_type" not in own or not isinstance(own.get("id2label", {}), dict):
        return
    spelled_alike = own.get(RELEASE) and all(own[name] == published.get(name) for name in (RELEASE, "model_type"))
    if not _check_loaded(folder, base) and spelled_alike:
        check_config(_shared(own, published), _shared(published, own), reads_padding=False)
    # Releases spell only these settings alike.
    own, published = ({name: each.get(name) for name in ANSWERS} for each in (own, published))
    check_config(own, published, reads_padding=False)


def check_held_config(config: Any, base: Path) -> None:
    """The same for a config in memory, on which a script may have left notes that its class never reads."""
    if not (path := base / "config.json").exists():
        return
    known = {*read_json(path, dict[str, Any], limits.JSON_BYTES), *inspect.signature(type(config)).parameters}
    settings = {name: value for name, value in config.to_dict().items() if name in known}
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, path.name).write_text(json.dumps(settings, default=str))
        check_saved_config(Path(folder), base)


def _check_loaded(folder: Path, base: Path) -> bool:
    """Compare the two in one spelling, with the defaults filled in. False if they cannot be loaded."""
    try:
        from exactmerge.checkpoints.loaded_config import Pair

        pair = Pair(folder, base)
    except Exception:  # transformers is not on this machine, or the config needs the model's own code.
        return False
    refusal = refusal_of(pair.saved, pair.published, pair.reads_padding)
    if refusal and all(refusal_of(pair.saved, built, pair.reads_padding) for built in pair.as_built()):
        raise refusal
    return True


def _shared(config: Config, other: Config) -> Config:
    return {name: value for name, value in config.items() if name in other}
