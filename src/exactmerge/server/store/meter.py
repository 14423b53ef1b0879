"""Counts what a node moves. Used from the event loop only."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

from exactmerge.flow.rates import Delays, Rate
from exactmerge.server import host


class Meter:
    def __init__(self) -> None:
        self.bytes = 0
        self.rate, self.delays = Rate(), Delays()

    @contextmanager
    def timing(self) -> Iterator[None]:
        self.delays.begin(began := host.now())
        try:
            yield
        finally:
            self.delays.end(began, host.now())


class Meters:
    def __init__(self) -> None:
        self.received, self.sent, self.written = Meter(), Meter(), Meter()
        self.uploads = Meter()  # from sites
        self.for_sites = Meter()  # the uploads, copies, merging and downloads that background work must yield to
        self.ended_at: dict[str, float] = {}

    def note_end(self, step: Literal["byte", "upload", "sum", "result", "fold"]) -> None:
        """So that a benchmark can tell which node a round waited for."""
        self.ended_at[step] = host.wall()

    def tick(self) -> None:
        for meter in (self.received, self.sent, self.written, self.for_sites):
            meter.rate.observe(host.now(), meter.bytes)
