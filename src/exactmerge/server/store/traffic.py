"""Counts the bytes that a cloud charges a node for: those to sites, and those between zones."""

import re
from collections import Counter

from exactmerge.rounds.reports.history import ROUNDS, Traffic

KEPT_ROUNDS = 4  # of each model, once they have been reported. The older ones have ended.
BLOB = re.compile(r"[/=,]([0-9A-Za-z]+)\.([0-9]+)\.")  # in the path of a call to a peer: its model's id and its round


class TrafficMeter:
    def __init__(self) -> None:
        self.site_bytes = 0
        self.cross_zone_bytes = Counter[tuple[str, str]]()  # in this node's own calls, both ways, by method and route
        self.by_round: dict[str, dict[int, Traffic]] = {}  # by the model's id

    def note_to_site(self, model_id: str, version: int, size: int) -> None:
        self.site_bytes += size
        self.add(model_id, version, Traffic(site_bytes=size))

    def note_cross_zone(self, method: str, path: str, size: int) -> None:
        self.cross_zone_bytes[method, path.partition("?")[0].partition("/")[0]] += size
        blobs = Counter(BLOB.findall(path))
        for (model_id, number), count in blobs.items():  # A batch of small uploads may be of several models.
            self.add(model_id, int(number), Traffic(cross_zone_bytes=size * count // blobs.total()))

    def report(self) -> dict[str, dict[int, Traffic]]:
        """The newest rounds, and all that have passed since the last report."""
        reported = self.by_round
        self.by_round = {model_id: dict(sorted(rounds.items())[-KEPT_ROUNDS:]) for model_id, rounds in reported.items()}
        return reported

    def add(self, model_id: str, number: int, more: Traffic) -> None:
        rounds = self.by_round.setdefault(model_id, {})
        rounds[number] = rounds.get(number, Traffic()) + more
        if len(rounds) > ROUNDS:
            del rounds[min(rounds)]
