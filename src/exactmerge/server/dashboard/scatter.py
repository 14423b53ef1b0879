"""The plot of each site's loss against its update, with one dot for those that would cover each other."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from exactmerge.server.dashboard.rows import STATES, Row, State, figure

MOST_DOTS = 2000
CELLS = [round(512 * 0.8**step) for step in range(17)]  # along each axis. The last leaves few enough in all states.


class Dot(Struct, frozen=True, gc=False):
    site: str
    state: State
    x: float
    y: float


class Scatter(Struct, frozen=True):
    loss: str | None  # the metric that is plotted; None for the rank
    dots: list[Dot]  # Later ones lie on top.
    covered: int  # sites for which a neighbour in the same state stands
    lacking: int  # uploads without one of the two figures


def _places(values: list[float]) -> np.ndarray:
    """From 0 to 1, by their logarithms where they all have one."""
    spread = np.log(values) if min(values) > 0 else np.array(values, float) / 2  # Halves cannot overflow a difference.
    return np.asarray((spread - spread.min()) / (np.ptp(spread) or 1))


def _thinned(dots: list[Dot]) -> list[Dot]:
    """One of each state in each cell of the finest grid that leaves few enough. So a dot that stands apart stays."""
    if len(dots) <= MOST_DOTS:
        return dots
    across, up = _places([dot.x for dot in dots]), _places([dot.y for dot in dots])
    states = np.array([STATES.index(dot.state) for dot in dots])
    for cells in CELLS:
        cell = np.rint(across * (cells - 1)) * cells + np.rint(up * (cells - 1))
        _, kept = np.unique(cell * len(STATES) + states, return_index=True)
        if len(kept) <= MOST_DOTS:
            break
    return [dots[index] for index in kept]


def of(rows: Sequence[Row], loss: str | None) -> Scatter:
    uploads, column = [row for row in rows if row.upload], f"metric.{loss}" if loss else "rank"
    placed = [
        Dot(row.site, row.state, x, y)
        for row in uploads
        if (x := figure(row, "update_norm")) is not None and (y := figure(row, column)) is not None
    ]
    shown = sorted(_thinned(placed), key=lambda dot: -STATES.index(dot.state))
    dots = [Dot(dot.site, dot.state, float(f"{dot.x:.4g}"), float(f"{dot.y:.4g}")) for dot in shown]
    return Scatter(loss, dots, len(placed) - len(dots), len(uploads) - len(placed))
