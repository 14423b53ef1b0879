"""The code that a model brings along or names, where a library may run it without asking."""

import json
from collections.abc import Iterable
from pathlib import PurePosixPath

from exactmerge.checkpoints.companions import MODULES, code_among, is_of_steps, step_classes
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout


def naming_steps(layout: Layout) -> list[str]:
    """The files that can name the classes of an embedder's steps. Any other model has none."""
    names = [file.name for file in layout.files]
    return [name for name in names if is_of_steps(PurePosixPath(name))] if MODULES in names else []


def refuse_unasked_code(layout: Layout, configs: Iterable[bytes], consent: str) -> None:
    """Transformers wants `trust_remote_code`. Older releases of sentence-transformers trust any local folder.

    `configs` are the contents of the files of `naming_steps`.
    """
    names = [file.name for file in layout.files]
    foreign = [name for config in configs for name in _classes_of_other_repositories(config)]
    if MODULES in names and (code := code_among(names) + list(dict.fromkeys(foreign))):
        raise Refused(
            f"this embedder comes with Python code from its admin: {', '.join(map(quote, code))}. Older releases of "
            f"sentence-transformers run it unasked as they load the model. To take it, {consent}, and read it first"
        )


def _classes_of_other_repositories(config: bytes) -> list[str]:
    """They are named as `repository--module.Class`, and the library fetches them from the hub."""
    try:
        return [name for name in step_classes(json.loads(config)) if "--" in name]
    except (ValueError, RecursionError):  # Then the library cannot read it either.
        return []
