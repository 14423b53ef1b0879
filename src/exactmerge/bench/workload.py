"""The synthetic model and what its sites train. Every value follows from the seed, whichever process makes it.

A site moves both of its factors by noise of its own. The mean of such updates is a matrix of the head's rank,
which the next head takes up, plus the covariance of the noise, which goes to the residual. `noise_gain` gives that
covariance in closed form, so the noise can be scaled to leave a residual of any chosen size.
"""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head
from exactmerge.codec.upload import code_record, decoded
from exactmerge.formats.layout import File, Layout, Matrix, Tensor
from exactmerge.formats.upload import Cover, record_digest

HEAD_RANK = 64
# Repeated over the sites. The mean is 16, and any run of sites has nearly the same mix.
RANKS = (4, 16, 64, 8, 16, 8, 4, 32, 8, 16, 4, 16, 32, 8, 16, 8, 4, 32, 8, 16)
SCALE = 2.0
BASE_RMS = 0.02
REFERENCE_RESIDUAL = 1e-5
ROW_MOVE = 0.25  # How far training moves each unit row of A.
# The head's RMS in residuals. It must tower over the noise, yet its own rounding, 0.2% of it, must stay well below.
HEAD_RMS = 50.0
RAREST_SHARE = 1 / 16  # Keeps a site that is nearly alone at its rank within the model's max_update.
POOL_ENTRIES = 1 << 20
CONFIG = b'{"model_type": "bench", "dtype": "bfloat16"}\n'

_BASE, _WEIGHTS, _NOISE, _SIGNAL, _PROBES = range(5)


@dataclass(frozen=True)
class Workload:
    sites: int
    matrices: int
    width: int
    residual: float
    seed: int

    def _random(self, *purpose: int) -> np.random.Generator:
        return np.random.default_rng([*purpose, self.seed])

    @cached_property
    def layout(self) -> Layout:
        modules = [f"model.layers.{index}.proj" for index in range(self.matrices)]
        shape = (self.width, self.width)
        return Layout(
            tensors=tuple(Tensor(f"{module}.weight", "BF16", shape, "model.safetensors") for module in modules),
            files=(File("config.json", len(CONFIG)),),
            matrices=tuple(Matrix(f"{module}.weight", module, "linear", "BF16", *shape) for module in modules),
            max_rank=HEAD_RANK,
        )

    @cached_property
    def ranks(self) -> NDArray[np.int64]:
        return np.resize(RANKS, self.sites)

    @cached_property
    def examples(self) -> NDArray[np.int64]:
        """Log-normal: the largest tenth of the sites has nearly half of the weight."""
        return np.ceil(self._random(_WEIGHTS).lognormal(math.log(2000), 1.2, self.sites)).astype(np.int64)

    @cached_property
    def shares(self) -> NDArray[np.float64]:
        return self.examples / int(self.examples.sum())

    def moment(self, power: int) -> NDArray[np.float64]:
        """For each component of the head, the sum of share ** power over the sites that train it."""
        return np.array([math.fsum(self.shares[self.ranks > index] ** power) for index in range(HEAD_RANK)])

    @property
    def max_update(self) -> float:
        return max(1.0, self.residual / REFERENCE_RESIDUAL)

    def base(self, matrix: int) -> Array:
        values = self._random(_BASE, matrix).standard_normal((self.width, self.width), np.float32)
        values *= np.float32(BASE_RMS)
        return values.astype(BFLOAT16)

    def probes(self, count: int) -> NDArray[np.float64]:
        """Two sets of `count` random vectors, as rows."""
        return self._random(_PROBES).standard_normal((2, count, self.width))

    def noise_gain(self, first: bool) -> float:
        """The residual's RMS if every entry of s * B and of A moves by noise of RMS 1."""
        share, second, third = (self.moment(power) for power in (1, 2, 3))
        # What the head takes up is the product of the mean moves. An empty head has only its trainers to average over.
        taken = 1 / np.maximum(share, 1e-30) if first else 1.0
        variance = math.fsum(second - 2 * taken * third + (taken * second) ** 2)
        # The head also takes up all that lies in its own rows and columns.
        return math.sqrt(variance) * (1 - HEAD_RANK / self.width)


def site_name(site: int) -> str:
    return f"site-{site}"


class Training:
    """What the sites do to the head in one round. The first round also gives the head a direction that all share."""

    def __init__(self, workload: Workload, round: int, tolerance: float = 0.0) -> None:
        self.workload, self.round, self.tolerance = workload, round, tolerance
        random = workload._random(_NOISE, round)
        # Drawing every entry afresh would take longer than the round. The sum of two windows into one pool is ten
        # times quicker, and still differs for every site and matrix.
        pool = random.standard_normal(POOL_ENTRIES + HEAD_RANK * workload.width, np.float32) * np.float32(0.5**0.5)
        self._windows = random.integers(POOL_ENTRIES, size=(workload.matrices, workload.sites, 2, 2), dtype=np.int32)
        a_noise = ROW_MOVE / math.sqrt(workload.width)
        b_noise = workload.residual / (workload.noise_gain(first=round == 1) * SCALE * a_noise)
        self._pools = (pool * np.float32(b_noise), pool * np.float32(a_noise))

    def start(self, matrix: int, head: Head) -> dict[int, tuple[Array, Array]]:
        """By rank, B and A before a site's own noise."""
        b, a = head.b.astype(np.float32), head.a.astype(np.float32)
        if self.round == 1:
            b += self._signal(matrix)
        return {rank: (b[:, :rank] / np.float32(SCALE), a[:rank]) for rank in set(RANKS)}

    def _signal(self, matrix: int) -> Array:
        work = self.workload
        spectrum = np.linspace(3, 1, HEAD_RANK)
        spectrum *= HEAD_RMS * work.residual * math.sqrt(work.width / math.fsum(spectrum**2))
        sizes = (spectrum / np.maximum(work.moment(1), RAREST_SHARE)).astype(np.float32)
        return work._random(_SIGNAL, matrix).standard_normal((work.width, HEAD_RANK), np.float32) * sizes

    def train(self, matrix: int, site: int, start: dict[int, tuple[Array, Array]], into: Factors) -> Factors:
        windows = self._windows[matrix, site].tolist()
        for factor, begun, pool, (one, other) in zip(
            (into.b, into.a), start[into.rank], self._pools, windows, strict=True
        ):
            np.add(pool[one : one + factor.size], pool[other : other + factor.size], out=factor.reshape(-1))
            factor += begun
        return into

    def as_sent(self, site: int, factors: Factors, head: Head) -> Factors:
        """The factors after the rounding that the site's upload will give them."""
        if not self.tolerance:
            return factors
        cover = Cover(site_name(site), self.round - 1, "", int(self.workload.examples[site]), stamped=True)
        record, _ = code_record(factors, head, self.tolerance, cover, record_digest(factors))
        return decoded(record, self.workload.layout, 0, head)


def blank_uploads(workload: Workload, sites: range) -> dict[int, list[Factors]]:
    """Room for these sites' factors, by site and matrix. It is one allocation, which every round writes over."""
    width = workload.width
    room = np.empty(2 * width * workload.matrices * int(workload.ranks[sites].sum()), np.float32)
    uploads = {}
    for site in sites:
        rank = int(workload.ranks[site])
        own, room = np.split(room, [2 * width * workload.matrices * rank])
        pairs = own.reshape(workload.matrices, 2, rank, width)
        uploads[site] = [Factors(b.reshape(width, rank), a, SCALE, rank) for a, b in pairs]
    return uploads


def blank_factors(width: int, rank: int) -> Factors:
    return Factors(np.empty((width, rank), np.float32), np.empty((rank, width), np.float32), SCALE, rank)


def share_out(count: int, member: int, members: int) -> range:
    """One member's run of `count` things."""
    return range(-(-count * member // members), -(-count * (member + 1) // members))
