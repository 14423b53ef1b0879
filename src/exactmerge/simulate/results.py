"""What a simulation measured, and its files."""

import csv
import io
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from exactmerge.client.files import disk_errors, write_whole
from exactmerge.formats.text import as_cell

Method = Literal["base", "federated", "alone", "pooled"]


class SiteRow(Struct, frozen=True):
    name: str
    rank: int
    records: int  # that it trains on
    held_out: int
    rounds: int
    steps: int  # in all of those


class Score(Struct, frozen=True):
    method: Method
    round: int
    trained_at: str | None  # the site, if it trained alone
    scored_at: str | None  # the site whose held-out records were used; None for those of all sites
    metrics: dict[str, float]


class Results(Struct, frozen=True):
    options: dict[str, object]
    rounds: int
    sites: list[SiteRow]
    scores: list[Score]
    seconds: dict[str, float]  # by activity

    def overall(self, method: Method) -> list[Score]:
        """On the held-out records of all sites: by round, or for `alone` by site."""
        return [score for score in self.scores if score.method == method and score.scored_at is None]

    def by_site(self, method: Method) -> dict[str, dict[str, float]]:
        """The last model's metrics on each site's own held-out records."""
        return {it.scored_at: it.metrics for it in self.scores if it.method == method and it.scored_at is not None}

    def final(self, method: Method) -> dict[str, float]:
        """On the held-out records of all sites. For `alone`, the mean over those sites' models."""
        last = [it.metrics for it in self.overall(method) if method == "base" or it.round == self.rounds]
        figures = {name: [each[name] for each in last if name in each] for name in self.metrics}
        return {name: sum(values) / len(values) for name, values in figures.items() if values}

    @property
    def metrics(self) -> list[str]:
        return list(dict.fromkeys(name for score in self.scores for name in score.metrics))

    def csv(self) -> str:
        writer, names = csv.writer(text := io.StringIO()), self.metrics
        writer.writerow(["method", "round", "trained_at", "scored_at", *names])
        for score in self.scores:
            places = (as_cell(site or "") for site in (score.trained_at, score.scored_at))
            writer.writerow([score.method, score.round, *places, *map(score.metrics.get, names)])
        return text.getvalue()

    def write(self, folder: Path) -> None:
        with disk_errors(folder, "the results"):
            folder.mkdir(parents=True, exist_ok=True)
            write_whole(folder / "results.json", [msgspec.json.format(msgspec.json.encode(self))])
            write_whole(folder / "scores.csv", [self.csv().encode("utf-8-sig")])
