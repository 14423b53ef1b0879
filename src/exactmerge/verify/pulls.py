"""What a pull leaves for the verifier, in a workspace or in the folder that pull.tar was unpacked into."""

import os
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.verify import proofs, switch

PULL_FILE = "exactmerge-pull.json"  # beside `base` and `adapter`
CURRENT = Path(".exactmerge", "current")
SAMPLED_PAGES, PAGE_BYTES = 64, 4096


class Description(Document, frozen=True):
    stamp: str
    layout: Layout
    samples: dict[str, str]  # of each file of weights, by its path


@dataclass(frozen=True)
class Pull:
    work: Path
    folder: Path  # holds `base` and `adapter`
    stamp: Stamp
    layout: Layout
    samples: Mapping[str, str]

    def unchanged(self, name: str) -> Path:
        """A file of weights. What a user has saved over one would otherwise pass for the start."""
        if name in self.samples and self.samples[name] != _sample(self.folder / name):
            raise Refused(f"{self.work / name} has been overwritten since the pull; pull again")
        return self.folder / name


def describe(layout: Layout, stamp: Stamp, samples: Mapping[str, str] | None = None) -> bytes:
    """The content of PULL_FILE."""
    return encode(Description(stamp=stamp.text(), layout=layout, samples=dict(samples or {})))


def leave(work: Path, folder: Path, layout: Layout, stamp: Stamp) -> None:
    """Describe the pull that is being written into `folder`, and verify what this process trains from `work`."""
    samples = {path.relative_to(folder).as_posix(): _sample(path) for path in folder.glob("*/*.safetensors")}
    (folder / PULL_FILE).write_bytes(describe(layout, stamp, samples))
    proofs.drop_other_logs(work, stamp)
    switch.switch_on(work)


def pull_file(work: Path) -> Path | None:
    return next((path for path in (work / CURRENT / PULL_FILE, work / PULL_FILE) if path.is_file()), None)


def pull_in(work: Path) -> Pull | None:
    if not (path := pull_file(work)):
        return None
    path = path.resolve()  # The next pull moves the link.
    described = decode(path.read_bytes(), Description, str(path))
    if not (stamp := Stamp.parse(described.stamp)):
        raise Refused(f"{path} has no stamp; pull again")
    return Pull(work, path.parent, stamp, described.layout, described.samples)


def _sample(path: Path) -> str:
    with path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        offsets = range(0, size, max(PAGE_BYTES, size // SAMPLED_PAGES))
        return digest(*(os.pread(file.fileno(), PAGE_BYTES, offset) for offset in offsets))
