"""A sample of each start that a site has had, since a checkpoint that its trainer resumes began at one of them.

A fresh adapter is a start too, and the same seed draws it again.
The cluster compares a pack with two older versions at most, and only while it keeps them.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec import DecodeError, msgpack

from exactmerge.arithmetic.ancestry import SAMPLED_COLUMNS, SAMPLED_VALUES, Ancestry
from exactmerge.arithmetic.draws import (
    FEW_ROWS,
    LEAST_ROWS,
    Corners,
    check_fresh,
    check_pulled,
    is_foreign,
    replace_their_starts,
)
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.files import write_whole
from exactmerge.client.site.unfolded import Unfolded

STARTS_KEPT = 64
DRAWN = "drawn"  # in a sample's name, where that of a pulled start has its rank
LAYERS = ("linear", "conv1d")  # the kinds of matrix whose A is drawn, and which training turns least
Sample = dict[int, bytes]  # by matrix, a corner of A in float32


def _corner(a: Array) -> bytes:
    return a[:, :SAMPLED_COLUMNS].astype("<f4").tobytes()


def _leading(corners: Iterable[tuple[int, bytes]]) -> Sample:
    """The first few, which tell as much as all if a whole adapter was resumed. No more are taken from `corners`."""
    sample: Sample = {}
    for matrix, data in corners:
        sample[matrix] = data
        if sum(map(len, sample.values())) >= 4 * SAMPLED_VALUES:
            break
    return sample


def _sample_of_start(version: Unfolded, stamp: Stamp) -> Sample:
    """The leading matrices, and then enough rows of each target, since a later adapter may have fewer targets."""
    learnt = version.published.manifest.learnt  # The others have the same rows in every version.
    ordered = sorted(stamp.matrices, key=lambda matrix: matrix not in learnt)
    ranks = {matrix: rank for matrix in ordered if (rank := stamp.start_rank(version.layout, matrix))}
    sample = _leading((matrix, _corner(version.start_of(matrix, rank).a)) for matrix, rank in ranks.items())
    rows: Counter[str] = Counter()
    for matrix, rank in ranks.items():
        spec = version.layout.matrices[matrix]
        target = spec.module.rpartition(".")[2]
        if matrix not in sample and spec.kind in LAYERS and rows[target] < LEAST_ROWS:
            sample[matrix] = _corner(version.start_of(matrix, min(rank, LEAST_ROWS)).a)
        rows[target] += rank
    return sample


class EarlierStarts:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def note(self, version: Unfolded, stamp: Stamp) -> None:
        if sample := _sample_of_start(version, stamp):
            self._keep(sample, stamp, f"r{stamp.rank}")
        if stamp.rank <= FEW_ROWS and (restores := version.published.manifest.restores) is not None:
            # Later rounds retrace the undone ones too, and their versions no longer say which those were.
            for number, path in self._listed(f"{stamp.model_id}.r{stamp.rank}"):
                if restores < number < stamp.version:
                    path.unlink(missing_ok=True)

    @np.errstate(all="ignore")
    def note_draw(self, records: Sequence[Factors | None], version: Unfolded, stamp: Stamp) -> None:
        """Of an upload that began at a fresh adapter, in all its matrices or in some, whatever it claims."""
        layers = {
            matrix: factors
            for matrix, (factors, spec) in enumerate(zip(records, version.layout.matrices, strict=True))
            if factors and spec.kind in LAYERS and (factors.start_rank or not stamp.rank)
        }
        foreign = _leading(
            (at, _corner(each.a))
            for at, each in layers.items()
            if min(each.rank, each.start_rank) > FEW_ROWS and is_foreign(each, version.start_of(at, each.start_rank))
        )
        if sum(layers[at].rank for at in foreign) >= LEAST_ROWS:
            self._keep(foreign, stamp, DRAWN)
            return
        first = _leading((at, _corner(each.a)) for at, each in layers.items())
        pulled = [(layers[at], version.start_of(at, rank)) for at in first if (rank := layers[at].start_rank)]
        if first and (not pulled or replace_their_starts(pulled)):
            self._keep(first, stamp, DRAWN)

    @np.errstate(all="ignore")  # The cluster names values that are not finite.
    def check(self, records: Sequence[Factors | None], version: Unfolded, stamp: Stamp, vouched: bool) -> None:
        """Refuse factors that descend from an earlier start."""
        if stamp.rank:
            self._check_descent(records, version, stamp, vouched)
            check_pulled(records, version.head, self._corners(version, stamp, DRAWN), vouched)
        elif not vouched:
            check_fresh(records, self._corners(version, stamp, "r*"))

    def _check_descent(self, records: Sequence[Factors | None], version: Unfolded, stamp: Stamp, vouched: bool) -> None:
        by_matrix: dict[int, dict[int, bytes]] = {}
        for number, sample in self._before(stamp, f"r{stamp.rank}"):
            for matrix, data in _leading(sample.items()).items():
                by_matrix.setdefault(matrix, {})[number] = data
        ancestry = Ancestry(stamp.version, vouched, version.published.manifest.restores)
        for matrix, factors in enumerate(records):
            if factors and factors.rank >= factors.start_rank > 0 and matrix in by_matrix:
                head = version.start_of(matrix, factors.start_rank)
                corner = head.a[:, :SAMPLED_COLUMNS]
                older = {
                    number: Head(head.b, np.frombuffer(data, "<f4").reshape(corner.shape))
                    for number, data in by_matrix[matrix].items()
                    if len(data) == 4 * corner.size
                }
                ancestry.compare(factors, head, older)
        ancestry.check_descent()

    def _keep(self, sample: Sample, stamp: Stamp, kind: str) -> None:
        self._folder.mkdir(exist_ok=True)
        write_whole(self._folder / f"{stamp.model_id}.{kind}.{stamp.version}", [msgpack.encode(sample)])
        own = [path for _, path in self._listed(f"{stamp.model_id}.*")][-STARTS_KEPT:]
        for path in {path for _, path in self._listed("*")}.difference(own):
            path.unlink(missing_ok=True)

    def _corners(self, version: Unfolded, stamp: Stamp, kind: str) -> Iterator[tuple[int, Corners]]:
        widths = {at: min(spec.columns, SAMPLED_COLUMNS) for at, spec in enumerate(version.layout.matrices)}
        for number, sample in self._before(stamp, kind):
            whole = (at for at, data in sample.items() if at in widths and len(data) % (4 * widths[at]) == 0)
            yield number, {at: np.frombuffer(sample[at], "<f4").reshape(-1, widths[at]) for at in whole}

    def _listed(self, prefix: str) -> list[tuple[int, Path]]:
        paths = self._folder.glob(f"{prefix}.*")
        return sorted((int(path.suffix[1:]), path) for path in paths if path.suffix[1:].isdecimal())

    def _before(self, stamp: Stamp, kind: str) -> Iterator[tuple[int, Sample]]:
        for number, path in self._listed(f"{stamp.model_id}.{kind}"):
            try:
                if number < stamp.version:
                    yield number, msgpack.decode(path.read_bytes(), type=Sample)
            except (FileNotFoundError, DecodeError):
                continue
