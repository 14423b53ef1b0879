"""A Learner's file of held-out records. Its loss covers what that of `train` and `evaluate` does."""

import logging
from collections.abc import Mapping, Sequence
from typing import Any

from exactmerge.errors import Refused
from exactmerge.rounds.recipe import Settings
from exactmerge.train.command import steps
from exactmerge.train.command.options import for_scoring
from exactmerge.train.data.records import Record
from exactmerge.train.group import Group

log = logging.getLogger(__name__)

BATCH_SIZE = 4


class HeldOutFile:
    def __init__(self, model: Any, records: Sequence[Record], tokenizer: Any, group: Group) -> None:
        self._records, self._tokenizer, self._group = records, tokenizer, group
        self._cut(model, Settings())

    def __call__(self, model: Any) -> float:
        return steps.evaluate(model, self._pieces, BATCH_SIZE, self._group)

    def follow(self, model: Any, admins: Mapping[str, Any]) -> bool:
        """False if the records have no loss under these settings. A slip of the admin's must not stop the training."""
        try:
            if (settings := Settings(**for_scoring({}, admins))) != self._settings:
                self._cut(model, settings)
        except Refused as refusal:
            log.warning("the held-out file gives no loss under the admin's settings: %s", refusal)
            return False
        return True

    def _cut(self, model: Any, to: Settings) -> None:
        self._pieces = steps.pieces_for(model, self._records, self._tokenizer, to.length, to.completions_only)
        self._settings = to
