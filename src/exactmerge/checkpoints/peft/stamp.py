"""The stamp: where an adapter began, kept in its config's `revision`, which PEFT carries through load and save.

    exactmerge.MODELID.v7.r16.t223-7-44.MANIFEST.s2.wHEEDED

`t` gives the matrices as a row of bits: its length, its period, and one period in hex. Every layer of a model has the
same targets, so the period is short. `s`, which may be absent, is the scale that the pulled factors were made for.
`w` names the withdrawals of records that the site had made before the pull, if it had made any.
A stamp is also a valid name for a git branch, as a `revision` must be.
"""

import re
from dataclasses import dataclass, field
from functools import cached_property

from exactmerge import limits
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout
from exactmerge.formats.withdrawal import check_heeded

PREFIX = "exactmerge."
PATTERN = re.compile(
    r"exactmerge\.([\w-]{1,64})\.v(\d{1,18})\.r(\d{1,3})\.t(\d{1,5})-([1-9]\d{0,4})-([0-9a-f]{1,16384})\.(\w{1,64})"
    r"(?:\.s(\d{1,9}(?:\.\d{1,12})?(?:e[+-]\d\d)?))?(?:\.w([0-9a-f]{16}))?",
    re.ASCII,
)


@dataclass(frozen=True)
class Stamp:
    model_id: str
    version: int
    manifest: str  # the digest of that version's manifest
    rank: int
    matrices: tuple[int, ...]  # those that the site trains; the others are frozen whole
    scale: float | None = field(default=None, compare=False)
    heeded: str = ""  # see formats/withdrawal.py

    def __post_init__(self) -> None:
        object.__setattr__(self, "matrices", tuple(sorted(set(self.matrices))))

    @cached_property
    def _trained(self) -> frozenset[int]:
        return frozenset(self.matrices)

    def trains(self, matrix: int) -> bool:
        """Whether the pulled adapter has factors for this matrix."""
        return self.rank > 0 and matrix in self._trained

    def start_rank(self, layout: Layout, matrix: int) -> int:
        """How many components of the head are in the adapter, and so not in the site's base."""
        return min(self.rank, layout.head_rank(matrix)) if self.trains(matrix) else 0

    def text(self) -> str:
        bits = "".join("01"[matrix in self._trained] for matrix in range(max(self.matrices, default=0) + 1))
        period = next(size for size in range(1, len(bits) + 1) if bits.startswith(bits[size:]))
        targets = f"{len(bits)}-{period}-{int(bits[:period], 2):x}"
        scale = f".s{self.scale:.6g}" if self.scale else ""
        heeded = f".w{self.heeded}" if self.heeded else ""
        return f"{PREFIX}{self.model_id}.v{self.version}.r{self.rank}.t{targets}.{self.manifest}{scale}{heeded}"

    @classmethod
    def parse(cls, revision: str | None) -> "Stamp | None":
        """None for an ordinary revision, such as `main`."""
        if not revision or not revision.startswith(PREFIX):
            return None
        match = PATTERN.fullmatch(revision)
        if not match or int(match[3]) > limits.RANK or int(match[4]) > limits.MATRICES:
            raise Refused(f"the stamp in the adapter's `revision` is damaged: {quote(revision)}", "wrong_start")
        model_id, version, rank, length, period, mask, manifest, scale, heeded = match.groups()
        bits = f"{int(mask, 16):0{period}b}"
        matrices = tuple(matrix for matrix in range(int(length)) if bits[matrix % len(bits)] == "1")
        return cls(model_id, int(version), manifest, int(rank), matrices, float(scale) if scale else None, heeded or "")


def check_start(found: Stamp | None, start: Stamp, assume_start: bool) -> None:
    """Refuse an adapter whose stamp shows another start, or shows none and is not vouched for."""
    if found is None:
        if start.rank and not assume_start:
            raise Refused(
                f"the adapter has no stamp, so it looks like a fresh one, but this start's base lacks the {start.rank} "
                "components that the pulled adapter holds. Train the pulled adapter, or pull at rank 0 and train "
                "a fresh one on that base. If it did begin from the pulled adapter's factors, and your trainer "
                "rebuilt its config, push with --assume-start (assume_start=True)",
                "wrong_start",
            )
        return
    if found.model_id != start.model_id:
        raise Refused("the adapter started from another model; pull from this one and train again", "wrong_start")
    if (found.version, found.manifest) != (start.version, start.manifest):
        other = f"version {start.version}" if found.version != start.version else "another history of that version"
        raise Refused(
            f"the adapter started from version {found.version}, but it is pushed as if from {other}; "
            "train again from the newest pull",
            "wrong_start",
        )
    check_heeded(found.heeded, start.heeded)
    if found.rank != start.rank or (start.rank and found.matrices != start.matrices):
        difference = f"rank {found.rank}, not {start.rank}" if found.rank != start.rank else "other targets"
        raise Refused(
            f"the adapter's stamp shows that it started from a pull with {difference}; push it with the start that "
            "it was trained from",
            "wrong_start",
        )
