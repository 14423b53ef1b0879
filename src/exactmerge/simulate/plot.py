"""A row for each metric: by round on all the held-out records, and at the end on each site's own."""

import math
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from exactmerge.simulate.results import Method, Results

STYLES: dict[Method, tuple[str, str]] = {
    "federated": ("#0072b2", "o"),
    "pooled": ("#009e73", "s"),
    "alone": ("#d55e00", "x"),
}


def plot(results: Results, path: Path) -> None:
    figure = Figure((11, 3.8 * len(results.metrics)), layout="constrained")
    rows = figure.subplots(len(results.metrics), 2, squeeze=False)
    for name, (left, right) in zip(results.metrics, rows, strict=True):
        _by_round(left, results, name)
        _by_site(right, results, name)
        for axes in (left, right):
            axes.xaxis.set_major_locator(MaxNLocator(integer=True))
            axes.grid(alpha=0.25)
    rows[0][0].legend()
    figure.savefig(path, dpi=120)


def _by_round(axes: Axes, results: Results, name: str) -> None:
    for method, (colour, marker) in STYLES.items():
        if scores := results.overall(method):
            scores, line = (scores, "") if method == "alone" else (results.overall("base") + scores, "-")
            values = [score.metrics.get(name, math.nan) for score in scores]
            axes.plot([score.round for score in scores], values, marker + line, color=colour, label=method, ms=4)
    axes.set(title="On all sites' held-out records", xlabel="round", ylabel=name)


def _by_site(axes: Axes, results: Results, name: str) -> None:
    sizes = {site.name: site.records for site in results.sites}
    for method, (colour, marker) in STYLES.items():
        scores = results.by_site(method)
        values = [metrics.get(name, math.nan) for metrics in scores.values()]
        axes.plot([sizes[site] for site in scores], values, marker, color=colour, alpha=0.8, ms=5)
    axes.set(title="At the end, on each site's own", xlabel="the site's training records")
