"""What sites say of how good a version is, what the admin asks them to score, and what the admin reads."""

import csv
import io
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Refused
from exactmerge.formats.review import METRICS_A_PUSH, Bounded, Key
from exactmerge.formats.text import as_cell

HELD: Literal["held"] = "held"
BEST: Literal["best"] = "best"
OPEN_REQUESTS = 16  # of one model
FEWEST_VERSIONS, MOST_VERSIONS = 4, 500  # that one report may cover, by the number of sites
CSV_HEADINGS = "version,manifest,state,site,metric,value,examples\n"

Which = Annotated[int, Meta(ge=0, le=1 << 53)] | Literal["held", "best"]
State = Literal["published", "held", "withdrawn"]  # An exclusion or a discard withdraws a held merge.


class NewScore(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    metrics: Annotated[dict[Key, Bounded], Meta(min_length=1, max_length=METRICS_A_PUSH)]
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]  # that were scored: the site's weight in each mean
    manifest: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")] | None = None  # by default the published version's
    measured_at: Annotated[float, Meta(ge=0)] | None = None  # Of a site's values for one metric, the latest counts.
    public_records: bool = False  # They need no privacy, so a site that trains privately may send this.


class Score(Struct, frozen=True):
    """Metrics that a site measured on different numbers of examples are in different rows."""

    site: str
    version: int
    metrics: dict[str, float]
    examples: int
    manifest: str
    state: State
    measured_at: float


class ScorePage(Struct, frozen=True):
    scores: list[Score]  # by version, and then by site
    next: int | None  # the `first` version of the next page, if there is one


class NewRequest(Struct, frozen=True, forbid_unknown_fields=True):
    versions: Annotated[list[Which], Meta(min_length=1, max_length=OPEN_REQUESTS)]
    sites: Annotated[list[str], Meta(min_length=1)] | None = None  # by default all; a held version needs their names


class ScoreRequest(Struct, frozen=True):
    """A version that the admin wants scored. The request ends when the version expires or is withdrawn."""

    version: int
    manifest: str
    asked_at: float


class VersionScores(Struct, frozen=True):
    version: int
    manifest: str
    state: State
    sites: int  # that scored it by the report's metric
    means: dict[str, float]  # each weighted by examples
    worst: float | None = None  # of any site
    worse: int = 0  # sites for which it is worse than their baseline
    senders: dict[str, int] = {}  # how many sites are behind each of the `means`


class SiteScores(Struct, frozen=True):
    site: str
    values: list[float | None]  # one for each of the report's versions
    baseline: int | None  # the version that the site's last value is compared with
    change: float | None
    worse: bool


class ScoreReport(Struct, frozen=True):
    """One metric, by site and version."""

    metric: str | None  # None if nothing has been scored
    lower_is_better: bool
    metrics: list[str]  # all that these versions were scored by
    versions: list[VersionScores]
    sites: list[SiteScores]  # from the one that lost most to the one that gained most
    site_count: int  # of which `sites` may be only the first
    worse: int
    best: int | None  # by the model's policy


class Goal(NamedTuple):
    metric: str
    lower_is_better: bool

    @classmethod
    def of(cls, text: str) -> "Goal":
        """NAME:min or NAME:max. Of a bare name, only a loss is better lower."""
        name, _, side = text.partition(":")
        return cls(name, side == "min" if side else "loss" in name.lower())

    def gain(self, before: float, after: float) -> float:
        return before - after if self.lower_is_better else after - before


GoalText = Annotated[str, Meta(pattern=r"^[A-Za-z_][A-Za-z0-9_./-]{0,39}(:min|:max)?\Z")]


def uncompared_text(best: int, versions: Sequence[int]) -> str:
    which = f"{len(versions)} versions up to version {versions[-1]}" if versions[1:] else f"version {versions[-1]}"
    return f"{which} may be better than version {best}, but too few sites have scored both; ask with `scores request`"


def check_not_private(why_private: str) -> None:
    if why_private:
        raise Refused(
            f"{why_private}, and a score has no noise. If the scored records need no privacy, say so with "
            "--public-records (public_records=True). `evaluate --no-send` only prints the score",
            "not_private",
        )


def scores_csv(scores: Iterable[Score]) -> str:
    """A line for each value, without the headings."""
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows(
        (score.version, score.manifest, score.state, as_cell(score.site), name, value, score.examples)
        for score in scores
        for name, value in score.metrics.items()
    )
    return text.getvalue()
