"""Scores each version that a Learner loads, and files the score once the round has shown that it is not private."""

import logging
import math
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NamedTuple

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.site.notes import checked_metrics
from exactmerge.client.site.site import Site
from exactmerge.client.threads import Threads
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.train.metrics import Value, figures_of

log = logging.getLogger(__name__)

Evaluate = Callable[[Any], Value | tuple[Value, int]]  # of the model; the number is how many examples it scored


ASKED = "asked"  # the code of the error that leaves the rounds, so that `train` can score other versions


class Measured(NamedTuple):
    stamp: Stamp
    metrics: dict[str, float]
    examples: int


class Scorer:
    def __init__(self, site: Site, evaluate: Evaluate | None) -> None:
        self.evaluate, self.examples = evaluate, 1
        self.may_file = False  # Only a push shows whether a round was trained privately.
        self.files_at_once = False  # for a trainer that knows beforehand that no round is
        self.best_by = ""  # the policy's metric, as the first process last heard of it
        self.has_requests: Callable[[Latest], bool] = lambda _: False  # for which the rounds are to be left
        self._last: Measured | None = None
        self._site, self._unsent = site, list[Measured]()
        self._sender = Threads(1, "exactmerge-score")
        weakref.finalize(self, self._sender.shutdown, wait=False).atexit = False  # A forked child could hang on it.

    def measure(self, model: Any, stamp: Stamp, loss: float | None) -> Measured:
        """The model must hold the version itself, with none of the site's own steps."""
        found, examples = self.evaluate(model) if self.evaluate else {}, self.examples
        if isinstance(found, tuple) and len(found) == 2:
            examples, found = whole_number(found[1], "the examples that `evaluate` returns", 1), found[0]
        figures = ({} if loss is None else {"loss": loss}) | figures_of(found, "score")
        finite = checked_metrics({name: value for name, value in figures.items() if math.isfinite(value)})
        if figures:
            log.info(
                "version %d: %s", stamp.version, ", ".join(f"{name} {value:.4f}" for name, value in figures.items())
            )
        measured = Measured(stamp, finite, examples)
        if self.files_at_once:
            self.file(measured)
        return measured

    def file(self, measured: Measured | None) -> "Future[bool]":
        """In the first process. It goes beside the caller's work, and tells whether nothing is left to send."""
        return self._sender.submit(self._send, measured if self.may_file or self.files_at_once else None)

    def _send(self, measured: Measured | None) -> bool:
        if measured and measured.metrics and measured != self._last:
            self._unsent.append(measured)
            self._last = measured
        while self._unsent:
            stamp, metrics, examples = self._unsent[0]
            try:
                self._site.report(stamp.version, metrics, examples, manifest=stamp.manifest)
            except Unavailable as error:
                log.warning("the score of version %d will be sent later: %s", stamp.version, error)
                return False
            except ExactMergeError as error:
                log.warning("the score of version %d is not filed: %s", stamp.version, error)
            del self._unsent[0]
        return True
