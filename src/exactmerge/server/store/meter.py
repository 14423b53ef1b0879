"""Counts what a node moves. Used from the event loop only."""

from collections.abc import Iterator
from contextlib import contextmanager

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

    def tick(self) -> None:
        for meter in (self.received, self.sent, self.written, self.for_sites):
            meter.rate.observe(host.now(), meter.bytes)
