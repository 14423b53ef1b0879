"""What a benchmark is asked to do, and which process does which share of it."""

import hmac
import math
from typing import Literal

import numpy as np
from msgspec import Struct

from exactmerge import limits
from exactmerge.bench.links import Links
from exactmerge.bench.workload import HEAD_RANK, Workload, site_name
from exactmerge.client.http.download import LANES
from exactmerge.client.http.transport import Transport
from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.names import check_name, new_site_token

Arrivals = Literal["rush", "spread"]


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

    sites: int
    matrices: int
    width: int
    rounds: int = 2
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
    keep_uploads: int = 0
    patience_s: float = 120.0
    timeout_s: float = 1800.0  # of one round
    parts: int = 1
    processes: int = 2  # that make load, in each part
    pulls: int = 3
    pull_parts: tuple[int, ...] = (0,)
    pulls_alone: bool = False

    def check(self) -> None:
        if self.model is not None:
            check_name(self.model, "model")
        rules = {
            "--sites must be from 3 to 100000": 3 <= self.sites <= 100_000,
            f"--matrices must be from 1 to {limits.MATRICES}": 1 <= self.matrices <= limits.MATRICES,
            f"--width must be from {2 * HEAD_RANK} to 32768": 2 * HEAD_RANK <= self.width <= 32768,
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
        return Workload(self.sites, self.matrices, self.width, self.residual, seed)

    def policy(self, workload: Workload) -> Policy:
        return Policy(
            min_sites=1,
            allow_unverified=True,
            close_at=self.sites if self.arrivals == "rush" else None,
            max_update=workload.max_update,
            max_examples=int(workload.examples.max()),  # Some seeds give one site most of the weight.
            upload_tolerance=self.upload_tolerance,
            keep_versions=2,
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

    def full_check_rows(self, loader: int) -> list[tuple[int, slice]]:
        """This loader's share of the full checks: which of them, and which rows."""
        checks = min(self.full_checks, self.matrices)
        blocks = max(1, min(16, self.loaders // max(1, checks)))
        shares = [(check, block) for check in range(checks) for block in range(blocks)]
        return [
            (check, slice(self.width * block // blocks, self.width * (block + 1) // blocks))
            for index, (check, block) in enumerate(shares)
            if index * self.loaders // len(shares) == loader
        ]
