"""What the commands that load a model share."""

import contextlib
import logging
from collections.abc import Iterator

from exactmerge.errors import Refused

EXTRAS = {"opacus": "privacy", "dp_accounting": "privacy", "bitsandbytes": "quantize"}
METRIC_HELP = "loss (the default), exact_match or FILE.py:FUNCTION; may be repeated. A classifier adds accuracy and f1"


@contextlib.contextmanager
def needing_torch() -> Iterator[None]:
    with needing_extra("train"):
        import transformers

        transformers.logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        yield


@contextlib.contextmanager
def needing_extra(usual: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        extra = EXTRAS.get(error.name or "", usual)
        raise Refused(
            f"this command needs {error.name}; in a checkout, run pip install '.[{extra}]' for exactmerge[{extra}]"
        ) from error


@contextlib.contextmanager
def telling_progress(part: str = "train") -> Iterator[None]:
    notes, ours = logging.StreamHandler(), logging.getLogger("exactmerge")
    notes.setFormatter(logging.Formatter("exactmerge: %(message)s"))
    logs = [log for log in map(ours.getChild, (part, "client")) if not log.handlers]
    for log in logs:
        log.addHandler(notes)
    ours.getChild(part).setLevel(logging.INFO)
    ours.propagate = False  # Opacus gives the root logger a handler, which would print each line again.
    try:
        yield
    finally:
        for log in logs:
            log.removeHandler(notes)
        ours.propagate = True
