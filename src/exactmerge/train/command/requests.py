"""The admin's requests for scores, as `train` answers them while it holds no model of its own."""

import copy
import logging
from typing import Any

from exactmerge.client.site.site import Site
from exactmerge.formats.api import Latest
from exactmerge.train.command.options import Options
from exactmerge.train.data.source import Source
from exactmerge.train.evaluator import Evaluator, Recipe
from exactmerge.train.model.loading import language_loader

log = logging.getLogger(__name__)


class Requests:
    """A site that is private, or has no held-out records, answers none."""

    def __init__(self, site: Site, options: Options, held_out: Source | None) -> None:
        self._evaluator: Evaluator | None = None
        self._held_out = held_out
        if held_out and options.epsilon is None:
            own = ("batch_size", "length", "completions_only")
            settings = {name: options.settings[name] for name in own if name in options.settings}
            recipe = Recipe(["loss", *(options.metrics or ())], settings, sends=True, public_records=False)
            load = language_loader(options.device, options.dtype, options.quantize)
            self._evaluator = Evaluator(site, held_out, recipe, load, _log_score)

    def are_open(self, latest: Latest) -> bool:
        return bool(self._evaluator and self._evaluator.open_requests(latest))

    def answer(self) -> None:
        """In the first process. It reads the file into a copy, or the other processes would not hear of a change."""
        if self._evaluator and self._held_out:
            self._evaluator.source = copy.copy(self._held_out)
            self._evaluator.answer_requests()


def _log_score(score: dict[str, Any]) -> None:
    figures = ", ".join(f"{name} {value:.4f}" for name, value in score["metrics"].items())
    log.info("version %d, as the admin asked: %s", score["version"], figures)
