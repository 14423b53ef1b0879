"""What sites say of their training, what an admin tells them, and what the admin reads about a round."""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

# Metrics as JSON. They are no part of the upload, so a repeat with others is the same upload. They are not in the URL,
# which proxies write to their logs.
METRICS_HEADER = "Exactmerge-Metrics"
BASE_BITS = "base_bits"  # the metric by which a site says that its base is quantized
PRIVATE_ROUNDS = "private_rounds"  # and by which it says how many rounds of its privacy budget it has spent
METRICS_A_PUSH = 16
SETTINGS = 32

Key = Annotated[str, Meta(pattern=r"^[A-Za-z_][A-Za-z0-9_./-]{0,39}\Z")]
Bounded = Annotated[float, Meta(ge=-1e30, le=1e30)]
Metrics = Annotated[dict[Key, Bounded], Meta(max_length=METRICS_A_PUSH)]
Setting = bool | Annotated[int, Meta(ge=-(1 << 53), le=1 << 53)] | Bounded | Annotated[str, Meta(max_length=200)]
Settings = Annotated[dict[Key, Setting], Meta(max_length=SETTINGS)]


class Measures(Struct, frozen=True, omit_defaults=True):
    """What the cluster knows of an accepted upload beyond its receipt. Releases before 0.4.0 noted none of it."""

    rank: int | None = None  # the largest over its matrices
    update_norm: float | None = None  # Frobenius, over all its matrices
    changes: bytes | None = None  # a bit for each matrix that it changes, first matrix in the highest bit
    metrics: Metrics = {}
    rounding_error: float = 0.0  # these two as in the upload's cover
    rounding_norm: float = 0.0
    factors: str = ""  # the digest of the exact factors, by which a repeat is known


class Obstacle(Struct, frozen=True):
    """Why a round's uploads may not make a version as they stand."""

    code: Literal["too_few_sites", "exposed_update", "over_cap", "dominant_site"]
    message: str
    sites: tuple[str, ...] = ()  # whose exclusion would remove it
    matrices: tuple[int, ...] = ()  # by position in the layout


class RoundMetrics(Struct, frozen=True):
    round: int
    sites: int  # that counted
    examples: int
    means: dict[str, float]  # each weighted by examples, over the counted sites that sent it


class SiteReport(Struct, frozen=True):
    site: str
    examples: int
    share: float  # of the round's weight; 0 if it is excluded
    rank: int | None
    update_norm: float | None
    metrics: dict[str, float]
    quantized: bool  # whether it trained on a quantized base
    flagged: bool
    flags: list[str]  # why, in words
    excluded: bool  # set aside by an admin
    upload: str
    suspect: bool = False  # flagged for more than being exposed, which is no fault of the upload


class RoundReport(Struct, frozen=True):
    model: str
    round: int
    state: Literal["open", "merging", "blocked", "held", "published"]
    manifest: str | None  # of the held or published version
    means: dict[str, float]
    obstacles: list[Obstacle]
    sites: list[SiteReport]  # the suspect first, then the other flagged, and otherwise by name
    exposed: dict[str, str] = {}  # by site, why the version gives its update away; the site need not be in the round


class Refusal(Struct, frozen=True):
    time: float
    site: str
    round: int | None  # None if the request was refused before it named an upload
    upload: str | None
    code: str
    message: str
    number: int  # among the site's refusals, from 1


def metrics_csv(rounds: Sequence[RoundMetrics]) -> str:
    """A row for each round. No name needs quoting, and none can begin a spreadsheet's formula."""
    fixed, names = ("round", "sites", "examples"), sorted({name for item in rounds for name in item.means})
    rows: list[Sequence[object]] = [(*fixed, *(f"mean {name}" if name in fixed else name for name in names))]
    rows += [(item.round, item.sites, item.examples, *(item.means.get(name, "") for name in names)) for item in rounds]
    return "".join(",".join(map(str, row)) + "\n" for row in rows)
