"""Makes an export stop at the end of a turn, if its model was created before `model create` saw to that."""

import json
import logging
from pathlib import Path

from exactmerge import limits
from exactmerge.checkpoints.base import CONFIG
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.checkpoints.text.tokenizer import DEFAULT, Saved
from exactmerge.errors import Refused

log = logging.getLogger(__name__)


def _may_run_on(saved: Saved) -> bool:
    """By the files alone, so that the export of a model that stops needs no transformers."""
    stops, end = {saved.tokens.get(each) for each in saved.stops()} - {None}, saved.special("eos_token")
    if end is not None and end not in stops:
        return True
    template = saved.templates.get(DEFAULT)
    return bool(template and "eos_token" not in template and not any(str(each) in template for each in stops))


def add_missing_stops(folder: Path) -> None:
    """To the generation config of the language model whose config and tokenizer are in this folder."""
    try:
        if not _may_run_on(Saved(folder)):
            return
    except (Refused, ValueError, KeyError, TypeError, AttributeError):  # Only transformers can read such a tokenizer.
        pass
    try:
        from exactmerge.checkpoints.text.stops import GENERATION_CONFIG, settle_stops

        changes, _ = settle_stops(folder, read_json(folder / CONFIG, dict, limits.JSON_BYTES).get("model_type", ""))
    except (ImportError, Refused) as error:
        log.warning(
            "this export may not stop at the end of a turn, and the token for that could not be found (%s). Export "
            "again after `pip install -U 'exactmerge[train]'`",
            error,
        )
        return
    if changes:
        (folder / GENERATION_CONFIG).write_text(json.dumps(changes, indent=2) + "\n")
