"""A sample of each start that a site has had, since a checkpoint that its trainer resumes began at one of them.

The cluster compares a pack with two older versions at most, and only while it keeps them.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec import DecodeError, msgpack

from exactmerge.arithmetic.ancestry import FEW_ROWS, SAMPLED_COLUMNS, SAMPLED_VALUES, Ancestry, began_at
from exactmerge.arithmetic.types import Factors, Head
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client.files import write_whole
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.errors import Refused

STARTS_KEPT = 64
Sample = dict[int, bytes]  # by matrix, a corner of the head's A in float32


class EarlierStarts:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def note(self, version: Unfolded, stamp: Stamp) -> None:
        sample: Sample = {}
        learnt = version.published.manifest.learnt  # The others have the same rows in every version.
        for matrix in sorted(stamp.matrices, key=lambda matrix: matrix not in learnt) if stamp.rank else ():
            if sum(map(len, sample.values())) >= 4 * SAMPLED_VALUES:
                break
            if rank := stamp.start_rank(version.layout, matrix):
                sample[matrix] = version.start_of(matrix, rank).a[:, :SAMPLED_COLUMNS].astype("<f4").tobytes()
        if sample:
            self._folder.mkdir(exist_ok=True)
            write_whole(self._folder / f"{stamp.model_id}.r{stamp.rank}.{stamp.version}", [msgpack.encode(sample)])
            own = [path for _, path in self._listed(f"{stamp.model_id}.*")][-STARTS_KEPT:]
            for path in {path for _, path in self._listed("*")}.difference(own):
                path.unlink(missing_ok=True)
        if stamp.rank <= FEW_ROWS and (restores := version.published.manifest.restores) is not None:
            # Later rounds retrace the undone ones too, and their versions no longer say which those were.
            for number, path in self._listed(f"{stamp.model_id}.r{stamp.rank}"):
                if restores < number < stamp.version:
                    path.unlink(missing_ok=True)

    def check(self, records: Sequence[Factors | None], version: Unfolded, stamp: Stamp, vouched: bool) -> None:
        """Refuse factors that descend from an earlier start of their rank."""
        if not (stamp.rank or vouched):
            self._check_fresh(records, stamp)
        by_matrix: dict[int, dict[int, bytes]] = {}
        for number, sample in self._before(stamp, stamp.rank):
            for matrix, data in sample.items():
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
                with np.errstate(all="ignore"):  # The cluster names values that are not finite.
                    ancestry.compare(factors, head, older)
        ancestry.check_descent()

    @np.errstate(all="ignore")
    def _check_fresh(self, records: Sequence[Factors | None], stamp: Stamp) -> None:
        """A site that has changed to rank 0 may have resumed a checkpoint of an adapter that it pulled."""
        corners = {matrix: each.a[:, :SAMPLED_COLUMNS] for matrix, each in enumerate(records) if each}
        for number, sample in self._before(stamp, "*"):
            alike = [at for at, data in sample.items() if at in corners and len(data) == 4 * corners[at].size]
            pulled = np.frombuffer(b"".join(sample[at] for at in alike), "<f4")
            if alike and began_at(np.hstack([corners[at].astype(np.float32).ravel() for at in alike]), pulled):
                raise Refused(
                    f"the factors descend from the adapter that was pulled at version {number}, and are not fresh, so "
                    "an old update would count again. A Trainer does this when it resumes an earlier round's "
                    "checkpoint. Train again with an empty output_dir. Only if B began at zero on this pull, push "
                    "with --assume-start (assume_start=True)",
                    "wrong_start",
                )

    def _listed(self, prefix: str) -> list[tuple[int, Path]]:
        paths = self._folder.glob(f"{prefix}.*")
        return sorted((int(path.suffix[1:]), path) for path in paths if path.suffix[1:].isdecimal())

    def _before(self, stamp: Stamp, rank: int | str) -> Iterator[tuple[int, Sample]]:
        for number, path in self._listed(f"{stamp.model_id}.r{rank}"):
            try:
                if number < stamp.version:
                    yield number, msgpack.decode(path.read_bytes(), type=Sample)
            except (FileNotFoundError, DecodeError):
                continue
