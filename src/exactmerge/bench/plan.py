"""What a benchmark is asked to do, and which process does which share of it."""

import hmac
import math
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.bench.load.links import Links, SiteLink, sample_link, with_rare
from exactmerge.bench.load.shapes import SHORTEST_SIDE, Shapes
from exactmerge.bench.load.workload import HEAD_RANK, WEIGHT_SIGMA, Workload, site_name
from exactmerge.client.http.download import LANES
from exactmerge.client.http.transport import Transport
from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.names import check_name, new_site_token
from exactmerge.formats.shards import TILE_WEIGHTS

Arrivals = Literal["rush", "spread"]
Moment = Literal["uploads", "close"]

AGEING_SITES = 20
_CUT, _REPEATED = range(2)


class Access(Struct, frozen=True):
    url: str  # one, or several with commas between
    token: str  # the admin's
    ca: str | None = None

    def site_token(self, model: str, site: int) -> str:
        """Derived from the admin's token, so every machine and every later run knows it, and it is never passed on."""
        names = new_site_token(model, site_name(site)).rpartition(".")[0]
        return f"{names}.{hmac.new(self.token.encode(), names.encode(), 'sha256').hexdigest()}"


class Plan(Struct, frozen=True, kw_only=True):
    """The same on every load machine."""

    sites: int  # that upload
    shapes: Shapes
    scale: float = 1.0  # of the sites' links, in a slice of a model
    absent: int = 0  # further sites, which are only enrolled
    rank: int = 0
    heavy_sites: int = 0
    weight_sigma: float = WEIGHT_SIGMA
    age: int = 1
    tile_weights: int = TILE_WEIGHTS  # or 0 for one whole matrix in each shard
    rounds: int = 2
    no_pause: bool = False  # whether each round follows the last at once, and all are checked at the end
    residual: float = 1e-5
    upload_tolerance: float = 0.0
    seed: int | None = None
    model: str | None = None
    arrivals: Arrivals = "rush"
    links: Links = "none"
    spread_s: float = 60.0
    ordered: bool = False
    dense: int = 0  # sites that fetch the whole base in place of the patch
    lanes: int = LANES
    full_checks: int = 2
    keep_uploads: int = Policy().keep_uploads
    keep_versions: int = Policy().keep_versions
    cut: float = 0.0  # the share of the uploads whose connection is cut once
    repeated: float = 0.0  # and of those that are sent again after their receipt
    scores: bool = False  # whether each synthetic site scores the version that it trained from
    lose_node: Moment | Literal["never", "turns"] = "never"
    node_cores: int = 0  # to which a node is held, or 0
    node_gib: float = 0.0
    # Codes uploads before the clock starts, and charges each site its own time for that. Rounded uploads then take a
    # tenth of the memory. Off, since the figures of earlier releases include the coding. Turn it on where the factors
    # do not fit, or the load's own queueing shows. See journal/ready-benchmark.md.
    code_ahead: bool = False
    # In a slice, a site waits while the other layers would be sent, and then sends at its link's whole rate. Its last
    # byte leaves no sooner, and a node has far fewer uploads open at once. Off, since it makes the intake bursty. Turn
    # it on in a thin slice, whose nodes each face many times their real crowd. See journal/ready-benchmark.md.
    late_uploads: bool = False
    patience_s: float = 120.0
    timeout_s: float = 1800.0  # of one round
    parts: int = 1
    processes: int = 2  # that make load, in each part
    pulls: int = 3
    real: bool = False  # whether those push too, in place of the synthetic sites
    site_weights: Literal["folders", "memory"] = "folders"
    site_cores: float = 0.0  # to which a site is held, or 0
    pull_parts: tuple[int, ...] = (0,)
    pulls_alone: bool = False

    def check(self) -> None:
        if self.model is not None:
            check_name(self.model, "model")
        rules = {
            "--sites must be from 3 to 100000": 3 <= self.sites <= 100_000,
            f"--matrices must be from 1 to {limits.MATRICES}": 1 <= self.matrices <= limits.MATRICES,
            f"--width, and each side of --shapes, must be {SHORTEST_SIDE} or more": all(
                min(shape) >= SHORTEST_SIDE for shape in self.shapes
            ),
            f"--width and --shapes cannot give a matrix over {limits.MATRIX_ENTRIES} entries": all(
                math.prod(shape) <= limits.MATRIX_ENTRIES for shape in self.shapes
            ),
            f"--tile-weights must be from 0 to {limits.MATRIX_ENTRIES}": 0
            <= self.tile_weights
            <= limits.MATRIX_ENTRIES,
            "--absent must be from 0 to 100000": 0 <= self.absent <= 100_000,
            f"--rank must be from 1 to {HEAD_RANK}, or 0 for the mix": 0 <= self.rank <= HEAD_RANK,
            "--heavy-sites must be 0 or more, and fewer than --sites": 0 <= self.heavy_sites < self.sites,
            "--weight-sigma must be from 0 to 3": 0 <= self.weight_sigma <= 3,
            "--no-pause checks all rounds at the end, so --keep-versions must be more than --rounds": (
                not self.no_pause or self.keep_versions > self.rounds
            ),
            "--age must be from 1 to 10000": 1 <= self.age <= 10_000,
            "--cut and --repeated must be from 0 to 1": 0 <= self.cut <= 1 and 0 <= self.repeated <= 1,
            "--keep-versions must be 2 or more, since the checks read two": self.keep_versions >= 2,
            "--node-cores, --node-gib and --site-cores must be from 0 to 65536": all(
                0 <= limit <= 1 << 16 for limit in (self.node_cores, self.node_gib, self.site_cores)
            ),
            "--ordered, --dense, --cut, --repeated and --late-uploads cannot go with --real": not (
                self.real and (self.ordered or self.dense or self.cut or self.repeated or self.late_uploads)
            ),
            "--residual must be from 1e-9 to 1e-2": 1e-9 <= self.residual <= 1e-2,
            "--upload-tolerance must be from 0 to 0.5": 0 <= self.upload_tolerance <= 0.5,
            "--rounds, --processes and --lanes must be 1 or more": min(self.rounds, self.processes, self.lanes) >= 1,
            "--seed, --keep-uploads and --full-checks cannot be negative": (
                min(self.seed or 0, self.keep_uploads, self.full_checks) >= 0
            ),
            "--seed must be under 2**63": (self.seed or 0) < 1 << 63,
            "--dense and --pulls must be from 0 to the number of sites": all(
                0 <= count <= self.sites for count in (self.dense, self.pulls)
            ),
            f"--pull-parts must be from 0 to {self.parts - 1}": set(self.pull_parts) <= set(range(self.parts)),
            "--pulls-alone leaves no part to make the load": bool(self.load_parts),
            "--ordered sends one upload at a time, so it cannot go with --arrivals spread": not (
                self.ordered and self.arrivals == "spread"
            ),
        }
        for rule, holds in rules.items():
            if not holds:
                raise Refused(rule)

    @property
    def matrices(self) -> int:
        return len(self.shapes)

    def of_round(self, round: int) -> "Plan":
        """The round that ages a new model is not timed, so a few sites play it, as fast as they can."""
        if round > 1 or self.age == 1:
            return self
        sites = min(self.sites, max(AGEING_SITES, self.pulls))
        return replace(self, sites=sites, heavy_sites=0, links="none", arrivals="rush", site_cores=0.0)

    def checks_after(self, index: int) -> bool:
        """Whether the rounds that are still unchecked are checked after this one, counted from 0."""
        return not self.no_pause or index == self.rounds - 1

    def loss_in(self, round: int) -> Moment | None:
        """When this round loses a node. A warm-up never does."""
        if round == 1 or self.lose_node == "never":
            return None
        if self.lose_node == "turns":
            return "close" if round % 2 else "uploads"
        return self.lose_node

    def cuts(self, seed: int, round: int) -> dict[int, float]:
        """By site, the share of its upload after which the connection is cut."""
        random = np.random.default_rng([_CUT, round, seed])
        return {site: random.random() for site in self._draw(random, self.cut)}

    def repeats(self, seed: int, round: int) -> set[int]:
        return set(self._draw(np.random.default_rng([_REPEATED, round, seed]), self.repeated))

    def _draw(self, random: np.random.Generator, share: float) -> list[int]:
        return [int(site) for site in random.permutation(self.sites)[: math.ceil(share * self.sites)]]

    def site_links(self, seed: int) -> list[SiteLink | None]:
        dealt = with_rare(self.links, self.workload(seed).ranks.tolist(), seed)
        return [link and link.scaled(self.scale) for link in dealt]

    def real_link(self, seed: int, number: int) -> SiteLink | None:
        if self.real:
            return self.site_links(seed)[number]
        link = sample_link(self.links, number)
        return link and link.scaled(self.scale)

    @property
    def load_parts(self) -> list[int]:
        return [part for part in range(self.parts) if not (self.pulls_alone and part in self.pull_parts)]

    @property
    def loaders(self) -> int:
        return len(self.load_parts) * self.processes

    def members(self, part: int) -> list[int]:
        """The processes of one part. The first `loaders` numbers make load, and each later one is a real site."""
        homes = [home for home in self.load_parts for _ in range(self.processes)]
        homes += [self.pull_parts[pull % len(self.pull_parts)] for pull in range(self.pulls)]
        return [member for member, home in enumerate(homes) if home == part]

    def key(self, access: Access) -> bytes:
        """Equal only for parts that may work together."""
        return access.token.encode() + encode(self)

    def connect(self, access: Access, token: str | None = None, first: int | None = None) -> Transport:
        return Transport(access.url, token or access.token, access.ca, self.patience_s, first)

    def workload(self, seed: int) -> Workload:
        sites = (self.rank, self.heavy_sites, self.age, self.tile_weights, self.weight_sigma)
        return Workload(self.sites, self.shapes, self.residual, seed, *sites)

    def policy(self, workload: Workload) -> Policy:
        first = self.of_round(1).workload(workload.seed)
        return Policy(
            min_sites=1,
            allow_unverified=True,
            close_at=self.sites if self.arrivals == "rush" else None,
            max_update=workload.max_update,
            # Some seeds give one site most of the weight.
            max_examples=int(max(workload.examples.max(), first.examples.max())),
            upload_tolerance=self.upload_tolerance,
            keep_versions=self.keep_versions,
            keep_uploads=self.keep_uploads,
        )

    def delays_s(self, seed: int, round: int) -> list[float]:
        """When each site finishes training. In a spread half of them do so in the last fifth, and one at the end."""
        if self.arrivals == "rush":
            return [0.0] * self.sites
        turns = np.random.default_rng([seed, round]).permutation(self.sites) + 1
        return [self.spread_s * math.cbrt(turn / self.sites) for turn in turns]

    def is_dense(self, site: int) -> bool:
        """The sample is evenly spaced, so that every load process has its share of it."""
        return site * self.dense % self.sites < self.dense

    def full_check_rows(self, loader: int, round: int) -> list[tuple[int, slice]]:
        """This loader's share of the full checks: which matrices, other ones each round, and which rows."""
        checks = min(self.full_checks, self.matrices)
        blocks = max(1, min(16, self.loaders // max(1, checks)))
        matrices = [(round * self.full_checks + check) % self.matrices for check in range(checks)]
        shares = [(matrix, self.shapes[matrix][0], block) for matrix in matrices for block in range(blocks)]
        return [
            (matrix, slice(rows * block // blocks, rows * (block + 1) // blocks))
            for index, (matrix, rows, block) in enumerate(shares)
            if index * self.loaders // len(shares) == loader
        ]
