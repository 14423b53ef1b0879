"""The code that a model brings along or names, where a library may run it without asking."""

import json

from exactmerge.checkpoints.companions import MODULES, code_among
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout


def refuse_unasked_code(layout: Layout, steps: bytes, consent: str) -> None:
    """Transformers wants `trust_remote_code`. Older releases of sentence-transformers trust any local folder.

    `steps` is the content of an embedder's MODULES, and empty for any other model.
    """
    names = [file.name for file in layout.files]
    if MODULES in names and (code := code_among(names) + _classes_of_other_repositories(steps)):
        raise Refused(
            f"this embedder comes with Python code from its admin: {', '.join(map(quote, code))}. Older releases of "
            f"sentence-transformers run it unasked as they load the model. To take it, {consent}, and read it first"
        )


def _classes_of_other_repositories(steps: bytes) -> list[str]:
    """They are named as `repository--module.Class`, and the library fetches them from the hub."""
    try:
        classes = [step.get("type") for step in json.loads(steps) if isinstance(step, dict)]
    except (ValueError, TypeError, RecursionError):  # Then the library cannot read it either.
        return []
    return [name for name in classes if isinstance(name, str) and "--" in name]
