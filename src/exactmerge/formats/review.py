"""What sites say of their training, what an admin tells them, and what the admin reads about a round."""

from collections.abc import Mapping, Sequence
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

# Metrics as JSON. They are no part of the upload, so a repeat with others is the same upload. They are not in the URL,
# which proxies write to their logs.
METRICS_HEADER = "Exactmerge-Metrics"
EPSILON = "epsilon"  # the setting that asks for private training, and the metric that says what a site has spent
BASE_BITS = "base_bits"  # the metric by which a site says that its base is quantized
IDLE_SHARE = "idle_share"  # the metric for the share of the time since its last push in which a site did not compute
# The metric that marks an upload as private, and by which the cluster remembers for a site whose budget file is lost.
PRIVATE_ROUNDS = "private_rounds"
OF_START = "eval_loss"  # the metric that a site measures on the version that it pulled, before it trains
OF_START_PREFIX = "eval_"  # of every such metric
METRICS_A_PUSH = 16
SETTINGS = 32  # beside `epsilon`

Key = Annotated[str, Meta(pattern=r"^[A-Za-z_][A-Za-z0-9_./-]{0,39}\Z")]
Bounded = Annotated[float, Meta(ge=-1e30, le=1e30)]
Metrics = Annotated[dict[Key, Bounded], Meta(max_length=METRICS_A_PUSH)]
Setting = bool | Annotated[int, Meta(ge=-(1 << 53), le=1 << 53)] | Bounded | Annotated[str, Meta(max_length=200)]
Settings = Annotated[dict[Key, Setting], Meta(max_length=SETTINGS + 1)]
SettingChanges = Annotated[dict[Key, Setting | None], Meta(max_length=2 * SETTINGS)]  # None removes one


def plain(name: str) -> str:
    """A setting may be spelled as its option is."""
    return name.replace("-", "_")


def asked_epsilon(settings: Mapping[str, Any]) -> Any:
    return next((value for name, value in settings.items() if name.lower() == EPSILON), None)


def with_epsilon(settings: Settings, epsilon: Setting | None) -> Settings:
    """In the place of the one that they ask for, however that is spelled."""
    others = {name: value for name, value in settings.items() if name.lower() != EPSILON}
    if epsilon == asked_epsilon(settings):
        return settings
    return others if epsilon is None else others | {EPSILON: epsilon}


class Measures(Struct, frozen=True, omit_defaults=True):
    """What the cluster knows of an accepted upload beyond its receipt. Releases before 0.4.0 noted none of it."""

    rank: int | None = None  # the largest over its matrices
    update_norm: float | None = None  # Frobenius, over all its matrices
    changes: bytes | None = None  # a bit for each matrix that it changes, first matrix in the highest bit
    metrics: Metrics = {}
    rounding_error: float = 0.0  # these two as in the upload's cover
    rounding_norm: float = 0.0
    factors: str = ""  # the digest of the exact factors, by which a repeat is known
    start_rank: int | None = None  # the most of a head's components that it trained, from 0.6.0; 0 if it is fresh
    unverified: bool | None = None  # as in its receipt
    form: str = ""  # a name for its values and examples, if it came as a form
    own_code: tuple[str, ...] = ()  # as in its cover
    coasts: bytes = b""  # those bits of `changes` whose matrices had no gradient, and moved as by momentum
    values: str = ""  # as in its cover, from 0.8.0
    cut_short: bool = False  # Its cover says so, or it came during a pause. It then sets no measure for others.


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
    senders: dict[str, int] = {}  # how many sent it, for each metric that not all did
    restores: int | None = None  # only in the ledger, where a rollback has such a record, with no means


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
    excluded: bool  # set aside by an admin, or by a withdrawal
    upload: str
    suspect: bool = False  # flagged for more than being exposed, which is no fault of the upload
    unverified: bool | None = None  # as in its receipt
    own_code: tuple[str, ...] = ()  # the hooks and patches that the site trained with, and allowed
    withdrawn: bool = False  # by its site. Unless it is also excluded, a site had fetched the held version by then.


class RoundReport(Struct, frozen=True):
    model: str
    round: int
    state: Literal["open", "merging", "blocked", "held", "published"]
    manifest: str | None  # of the held or published version
    means: dict[str, float]
    obstacles: list[Obstacle]
    sites: list[SiteReport]  # the suspect first, then the other flagged, and otherwise by name
    exposed: dict[str, str] = {}  # by site, why the version gives its update away; the site need not be in the round
    senders: dict[str, int] = {}  # as in RoundMetrics
    restores: int | None = None  # the version whose weights it publishes again, after a discard or a rollback
    returned: bool = False  # It has come back with a restore or a recovery, and only an admin can publish it.
    missing: tuple[str, ...] = ()  # if so, the enrolled sites that do not count in it


class Refusal(Struct, frozen=True):
    time: float
    site: str
    round: int | None  # None if the request was refused before it named an upload
    upload: str | None
    code: str
    message: str
    number: int  # among the site's refusals, from 1
    adapter: str = ""  # the upload's `adapter_name`, if that was known


def mean_text(of: RoundMetrics, name: str) -> str:
    """A mean, with what a reader must know not to take it for the whole round's, or for the round's own version's."""
    notes = [f"of version {of.round - 1}"] * name.startswith(OF_START_PREFIX)
    notes += [f"{of.senders[name]:,} of {of.sites:,} sites"] if name in of.senders else []
    return f"{of.means[name]:.4g}" + (f" ({', '.join(notes)})" if notes else "")


def metrics_csv(rounds: Sequence[RoundMetrics]) -> str:
    """A row for each round. No name needs quoting, and none can begin a spreadsheet's formula."""
    fixed, names = ("round", "sites", "examples"), sorted({name for item in rounds for name in item.means})
    partial = sorted({name for item in rounds for name in item.senders})
    of_start = [name for name in names if name.startswith(OF_START_PREFIX)]
    headings = [*fixed, *(f"mean {name}" if name in fixed else name for name in names)]
    headings += [f"sites with {name}" for name in partial] + [f"version that {name} scores" for name in of_start]
    rows: list[Sequence[object]] = [headings]
    for item in rounds:
        means = (item.means.get(name, "") for name in names)
        senders = (item.senders.get(name, item.sites * (name in item.means)) for name in partial)
        rows.append((item.round, item.sites, item.examples, *means, *senders, *[item.round - 1] * len(of_start)))
    return "".join(",".join(map(str, row)) + "\n" for row in rows)
