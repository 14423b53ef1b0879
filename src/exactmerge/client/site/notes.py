"""What a site says with a push, and what it is told while it waits."""

import logging
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from exactmerge.checkpoints.companions import code_among
from exactmerge.errors import Refused, quote
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.review import EPSILON, METRICS_A_PUSH, Metrics, asked_epsilon

log = logging.getLogger(__name__)


def checked_metrics(metrics: Mapping[str, Any] | None) -> Metrics:
    """A value may be a number of Python's, numpy's or torch's."""
    try:
        plain = {name: value.item() if hasattr(value, "item") else value for name, value in dict(metrics or {}).items()}
        checked: Metrics = msgspec.convert(plain, Metrics)
    except (TypeError, ValueError, RuntimeError) as error:
        raise Refused(
            f"the metrics {quote(metrics)} are not valid: give up to {METRICS_A_PUSH} finite numbers, each under a "
            f"name of up to 40 ASCII letters, digits and _./- that starts with a letter ({str(error)[:200]})"
        ) from error
    return checked


def figures_among(metrics: Mapping[str, Any] | None) -> Metrics:
    """A trainer's results, such as those of Flower's `fit`, may also hold flags and texts, under any names."""
    if not isinstance(metrics, Mapping):
        return checked_metrics(metrics)
    figures: dict[str, Any] = {}
    for name, value in metrics.items():
        if isinstance(value, str | bytes) and name != EPSILON:
            log.warning("the metric %s is not a number, so it is not sent", quote(name))
            continue
        plain = re.sub(r"[^\w./-]", "_", str(name))
        is_taken = plain in metrics or plain in figures
        figures[name if is_taken else plain] = float(value) if isinstance(value, bool) else value
    return checked_metrics(figures)


def objection_to_plain(latest: Latest, metrics: Metrics) -> str | None:
    """Whether an adapter was trained with noise does not show in it, so the site is taken at its word."""
    if (asked := asked_epsilon(latest.settings)) is None or EPSILON in metrics:
        return None
    return (
        f"the admin's settings ask for an epsilon of {quote(asked)}, and a push adds no noise. Use `train --epsilon`, "
        "or, if this adapter was trained privately, send what was spent as the metric epsilon"
    )


def warn_of_new_code(layout: Layout, base: Path) -> None:
    """`base` is that of the pull before."""
    if code := [name for name in code_among(file.name for file in layout.files) if not (base / name).exists()]:
        log.warning(
            "this model comes with Python code from its admin: %s. Read it before you load the model, since "
            "trust_remote_code runs it, and older releases of sentence-transformers do so unasked",
            ", ".join(map(quote, code)),
        )


def news_in(latest: Latest) -> set[str]:
    news = set()
    if latest.withdrawn == latest.version:
        later = "only work with proof of a later pull" if latest.heeded else "no work on this version"
        news.add(f"this site has withdrawn records in this round, so {later} counts")
    if latest.set_aside and latest.receipt and not latest.took_back:
        news.add(f"an admin has set aside this site's upload for round {latest.receipt.round}, so it does not count")
    if latest.exposed:
        news.add(latest.exposed)
    if latest.ended:
        news.add(f"the programme has ended at version {latest.version}")
    if latest.stalled:
        news.add(f"round {latest.version + 1} is waiting for {latest.waiting_for}")
    return news


class Teller:
    """Logs each piece of news once."""

    def __init__(self) -> None:
        self._told: set[str] = set()

    def has_news(self, latest: Latest) -> bool:
        return news_in(latest) != self._told

    def tell(self, latest: Latest) -> None:
        before, self._told = self._told, news_in(latest)
        for news in sorted(self._told - before):
            log.warning("%s", news)
