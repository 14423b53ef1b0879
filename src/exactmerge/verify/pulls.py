"""What a pull leaves for the verifier, in a workspace or in the folder that pull.tar was unpacked into."""

from dataclasses import dataclass
from pathlib import Path

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.layout import Layout
from exactmerge.verify import proofs, switch

PULL_FILE = "exactmerge-pull.json"  # beside `base` and `adapter`
CURRENT = Path(".exactmerge", "current")


class Description(Document, frozen=True):
    stamp: str
    layout: Layout


@dataclass(frozen=True)
class Pull:
    work: Path
    folder: Path  # holds `base` and `adapter`
    stamp: Stamp
    layout: Layout


def describe(layout: Layout, stamp: Stamp) -> bytes:
    """The content of PULL_FILE."""
    return encode(Description(stamp=stamp.text(), layout=layout))


def leave(work: Path, folder: Path, layout: Layout, stamp: Stamp) -> None:
    """Describe the pull that is being written into `folder`, and verify what this process trains from `work`."""
    (folder / PULL_FILE).write_bytes(describe(layout, stamp))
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
    return Pull(work, path.parent, stamp, described.layout)
