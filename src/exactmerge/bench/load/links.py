"""The sites' own links: which site has which, and the least time that a round needs on them. No I/O."""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import Struct

Links = Literal["none", "clinic", "mixed", "national"]

PAYLOAD_SHARE = 1448 / 1514  # What TCP with timestamps leaves of an Ethernet frame.
ROUND_TRIPS_S = (0.02, 0.08)  # The sites' are spread evenly between these.
# The share of the sites, and Mbit/s down and up.
MIXES: dict[Links, tuple[tuple[float, int, int], ...]] = {
    "clinic": ((1.0, 100, 20),),
    "mixed": ((0.5, 100, 20), (0.3, 300, 100), (0.1, 1000, 1000), (0.1, 25, 5)),
    "national": ((0.7, 100, 20), (0.2, 300, 50), (0.1, 1000, 1000)),
}
# Besides those, a few sites that keep to low ranks. They are too few for any percentile of the report to reach.
RARE: dict[Links, tuple[float, int, int]] = {"national": (31 / 5000, 25, 5)}
RARE_RANK = 16


class SiteLink(Struct, frozen=True):
    down_mbit: float
    up_mbit: float
    round_trip_s: float
    rare: bool = False

    def scaled(self, scale: float) -> "SiteLink":
        return SiteLink(self.down_mbit * scale, self.up_mbit * scale, self.round_trip_s, self.rare)

    @property
    def down_bytes_per_s(self) -> float:
        return self.down_mbit * 1e6 / 8 * PAYLOAD_SHARE

    @property
    def up_bytes_per_s(self) -> float:
        return self.up_mbit * 1e6 / 8 * PAYLOAD_SHARE

    def upload_s(self, size: int) -> float:
        return size / self.up_bytes_per_s + self.round_trip_s / 2

    def download_s(self, size: int) -> float:
        return size / self.down_bytes_per_s + self.round_trip_s / 2


def deal_links(links: Links, sites: int, seed: int) -> Sequence[SiteLink | None]:
    """By site. Each kind of link has its exact share, and goes to sites drawn without regard to their ranks."""
    if links == "none":
        return [None] * sites
    random, mix = np.random.default_rng([seed, sites]), MIXES[links]
    ends = [math.fsum(share for share, _, _ in mix[: count + 1]) * sites for count in range(len(mix))]
    kinds = np.searchsorted(ends, random.permutation(sites) + 0.5).tolist()
    round_trips_s = random.uniform(*ROUND_TRIPS_S, sites).tolist()
    return [SiteLink(mix[kind][1], mix[kind][2], trip_s) for kind, trip_s in zip(kinds, round_trips_s, strict=True)]


def with_rare(links: Links, ranks: Sequence[int], seed: int) -> list[SiteLink | None]:
    """Like `deal_links`, with the rare links of the mix as well."""
    dealt = list(deal_links(links, len(ranks), seed))
    if links in RARE:
        share, down_mbit, up_mbit = RARE[links]
        modest = [site for site, rank in enumerate(ranks) if rank <= RARE_RANK]
        for site in np.random.default_rng(seed).permutation(modest)[: int(share * len(ranks))]:
            dealt[site] = SiteLink(down_mbit, up_mbit, max(ROUND_TRIPS_S), rare=True)
    return dealt


def sample_link(links: Links, number: int) -> SiteLink | None:
    """The kinds of link in turn, the commonest first."""
    if links == "none":
        return None
    _, down_mbit, up_mbit = MIXES[links][number % len(MIXES[links])]
    return SiteLink(down_mbit, up_mbit, sum(ROUND_TRIPS_S) / 2)
