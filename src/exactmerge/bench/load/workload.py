"""The synthetic model and what its sites train. Every value follows from the seed, whichever process makes it.

A site moves both of its factors by noise of its own. The mean of such updates is a matrix of the head's rank,
which the next head takes up, plus the covariance of the noise, which goes to the residual. `noise_gain` gives that
covariance in closed form, so the noise can be scaled to leave a residual of any chosen size.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head
from exactmerge.bench.load.shapes import Shape, Shapes
from exactmerge.codec.upload import code_record, decoded
from exactmerge.formats.layout import File, Layout, Matrix, Tensor
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import Cover, record_digest

HEAD_RANK = 64
# Repeated over the sites. The mean is 16, and any run of sites has nearly the same mix.
RANKS = (4, 16, 64, 8, 16, 8, 4, 32, 8, 16, 4, 16, 32, 8, 16, 8, 4, 32, 8, 16)
SCALE = 2.0
BASE_RMS = 0.02
REFERENCE_RESIDUAL, REFERENCE_SITES = 1e-5, 2000  # At these, the largest update is about a third of the base.
ROW_MOVE = 0.25  # How far training moves each unit row of A.
# The head's RMS in residuals. It must tower over the noise, yet its own rounding, 0.2% of it, must stay well below.
HEAD_RMS = 50.0
RAREST_SHARE = 1 / 16  # Keeps a site that is nearly alone at its rank within the model's max_update.
HEAVY_SHARE = 1 / 3  # of the weight, which the heavy sites hold together
WEIGHT_SIGMA = 1.2  # of the logarithm of a site's examples. The largest tenth of a crowd has nearly half of them.
POOL_ENTRIES = 1 << 20
CONFIG = b'{"model_type": "bench", "dtype": "bfloat16"}\n'

_BASE, _WEIGHTS, _NOISE, _SIGNAL, _PROBES = range(5)

Start = dict[int, tuple[Array, Array]]  # by rank, B and A before a site's own noise


@dataclass(frozen=True)
class Workload:
    sites: int
    shapes: Shapes
    residual: float
    seed: int
    rank: int = 0  # of every site, or 0 for the mix
    heavy_sites: int = 0
    age: int = 1  # Round 1 leaves as large a residual as so many rounds would.
    tile_weights: int = 0  # or 0 for one whole matrix in each shard
    weight_sigma: float = WEIGHT_SIGMA

    @property
    def matrices(self) -> int:
        return len(self.shapes)

    @property
    def weights(self) -> int:
        return sum(map(math.prod, self.shapes))

    @property
    def values_a_rank(self) -> int:
        return sum(map(sum, self.shapes))

    @property
    def longest_side(self) -> int:
        return max(map(max, self.shapes))

    def _random(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng([*purpose, self.seed])

    @cached_property
    def layout(self) -> Layout:
        shapes = {f"model.layers.{index}.proj": shape for index, shape in enumerate(self.shapes)}.items()
        layout = Layout(
            tensors=tuple(Tensor(f"{module}.weight", "BF16", shape, "model.safetensors") for module, shape in shapes),
            files=(File("config.json", len(CONFIG)),),
            matrices=tuple(Matrix(f"{module}.weight", module, "linear", "BF16", *shape) for module, shape in shapes),
            max_rank=HEAD_RANK,
        )
        return layout.sharded(self.tile_weights) if self.tile_weights else layout

    @cached_property
    def ranks(self) -> NDArray[np.int64]:
        return np.resize(self.rank or RANKS, self.sites)

    @cached_property
    def examples(self) -> NDArray[np.int64]:
        """Log-normal. Heavy sites come on top."""
        examples = self._random(_WEIGHTS).lognormal(math.log(2000), self.weight_sigma, self.sites)
        if heavy := self.heavy_sites:
            examples[:heavy] = examples[heavy:].sum() * HEAVY_SHARE / (1 - HEAVY_SHARE) / heavy
        return np.ceil(examples).astype(np.int64)

    @cached_property
    def shares(self) -> NDArray[np.float64]:
        return self.examples / int(self.examples.sum())

    def moment(self, power: int) -> NDArray[np.float64]:
        """For each component of the head, the sum of share ** power over the sites that train it."""
        return np.array([math.fsum(self.shares[self.ranks > index] ** power) for index in range(HEAD_RANK)])

    @property
    def max_update(self) -> float:
        """For the same residual, each site's noise grows as the root of their number."""
        crowd = max(1.0, self.sites / REFERENCE_SITES)
        return max(1.0, self.residual * math.sqrt(self.age * crowd) / REFERENCE_RESIDUAL)

    def base(self, matrix: int) -> Array:
        values = self._random(_BASE, matrix).standard_normal(self.shapes[matrix], np.float32)
        values *= np.float32(BASE_RMS)
        return values.astype(BFLOAT16)

    def probes(self, count: int) -> NDArray[np.float64]:
        """Two sets of `count` random vectors, as rows."""
        return self._random(_PROBES).standard_normal((2, count, self.longest_side))

    def noise_gain(self, shape: Shape, first: bool) -> float:
        """The residual's RMS if every entry of s * B and of A moves by noise of RMS 1."""
        share, second, third = (self.moment(power) for power in (1, 2, 3))
        # What the head takes up is the product of the mean moves. An empty head has only its trainers to average over.
        taken = 1 / np.maximum(share, 1e-30) if first else 1.0
        variance = math.fsum(second - 2 * taken * third + (taken * second) ** 2)
        # The head also takes up all that lies in its own rows and columns.
        return math.sqrt(variance * math.prod(1 - HEAD_RANK / side for side in shape))


def site_name(site: int) -> str:
    return f"site-{site}"


class Training:
    """What the sites do to the head in one round. The first round also gives the head a direction that all share."""

    def __init__(self, workload: Workload, round: int, tolerance: float = 0.0) -> None:
        self.workload, self.round, self.tolerance = workload, round, tolerance
        random = workload._random(_NOISE, round)
        # Drawing every entry afresh would take longer than the round. The sum of two windows into one pool is ten
        # times quicker, and still differs for every site and matrix.
        pool = random.standard_normal(POOL_ENTRIES + HEAD_RANK * workload.longest_side, np.float32)
        pool *= np.float32(0.5**0.5)
        self._windows = random.integers(POOL_ENTRIES, size=(workload.matrices, workload.sites, 2, 2), dtype=np.int32)
        residual = workload.residual * math.sqrt(workload.age if round == 1 else 1)
        self._pools = {}
        for shape in set(workload.shapes):
            a_noise = ROW_MOVE / math.sqrt(shape[1])
            b_noise = residual / (workload.noise_gain(shape, first=round == 1) * SCALE * a_noise)
            self._pools[shape] = (pool * np.float32(b_noise), pool * np.float32(a_noise))

    def start(self, matrix: int, head: Head) -> Start:
        b, a = head.b.astype(np.float32), head.a.astype(np.float32)
        if self.round == 1:
            b += self._signal(matrix)
        return {rank: (b[:, :rank] / np.float32(SCALE), a[:rank]) for rank in {*RANKS, self.workload.rank} - {0}}

    def _signal(self, matrix: int) -> Array:
        work = self.workload
        (rows, columns), spectrum = work.shapes[matrix], np.linspace(3, 1, HEAD_RANK)
        spectrum *= HEAD_RMS * work.residual * math.sqrt(columns / math.fsum(spectrum**2))
        sizes = (spectrum / np.maximum(work.moment(1), RAREST_SHARE)).astype(np.float32)
        return work._random(_SIGNAL, matrix).standard_normal((rows, HEAD_RANK), np.float32) * sizes

    def train(self, matrix: int, site: int, start: Start, into: Factors) -> Factors:
        windows = self._windows[matrix, site].tolist()
        for factor, begun, pool, (one, other) in zip(
            (into.b, into.a), start[into.rank], self._pools[self.workload.shapes[matrix]], windows, strict=True
        ):
            np.add(pool[one : one + factor.size], pool[other : other + factor.size], out=factor.reshape(-1))
            factor += begun
        return into

    def records(self, site: int, starts: Sequence[Start]) -> list[Factors]:
        """One site's factors for every matrix."""
        rank, shapes = int(self.workload.ranks[site]), self.workload.shapes
        return [self.train(at, site, start, blank_factors(shapes[at], rank)) for at, start in enumerate(starts)]

    def id_of(self, site: int) -> str:
        """The id that the verifier would have given this site's training."""
        return digest(f"{self.workload.seed} {self.round} {site}".encode())[:16]

    def cover(self, site: int, manifest: str) -> Cover:
        """As that of a site that has trained under the verifier."""
        claims = (site_name(site), self.round - 1, manifest, int(self.workload.examples[site]))
        return Cover(*claims, stamped=True, verified=True, training=self.id_of(site))

    def as_sent(self, matrix: int, site: int, factors: Factors, head: Head) -> Factors:
        """The factors after the rounding that the site's upload will give them."""
        if not self.tolerance:
            return factors
        record, _ = code_record(factors, head, self.tolerance, self.cover(site, ""), record_digest(factors))
        return decoded(record, self.workload.layout, matrix, head)


def blank_uploads(workload: Workload, sites: range) -> dict[int, list[Factors]]:
    """Room for these sites' factors, by site and matrix. It is one allocation, which every round writes over."""
    room = np.empty(workload.values_a_rank * int(workload.ranks[sites].sum()), np.float32)
    uploads: dict[int, list[Factors]] = {site: [] for site in sites}
    for site, records in uploads.items():
        rank = int(workload.ranks[site])
        for rows, columns in workload.shapes:
            b, a, room = np.split(room, [rows * rank, (rows + columns) * rank])
            records.append(Factors(b.reshape(rows, rank), a.reshape(rank, columns), SCALE, rank))
    return uploads


def blank_factors(shape: Shape, rank: int) -> Factors:
    return Factors(np.empty((shape[0], rank), np.float32), np.empty((rank, shape[1]), np.float32), SCALE, rank)


def share_out(count: int, member: int, members: int) -> range:
    """One member's run of `count` things."""
    return range(-(-count * member // members), -(-count * (member + 1) // members))
