"""What a pull leaves for the verifier, in a workspace or in the folder that pull.tar was unpacked into."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from exactmerge.arithmetic.types import Array, raw_bytes
from exactmerge.checkpoints.fused import file_with_parts
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.starting import factor_keys
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.verify import proofs, switch

PULL_FILE = "exactmerge-pull.json"  # beside `base` and `adapter`
CURRENT = Path(".exactmerge", "current")
SPANS, SPAN_BYTES, SAMPLE_DIGITS = 4, 1024, 16


class Description(Document, frozen=True):
    stamp: str
    layout: Layout
    samples: dict[str, str]  # of each tensor that depends on the version, by its key
    site: str = ""  # that pulled. All sites share one pull.tar, which names none.


@dataclass(frozen=True)
class Pull:
    work: Path
    folder: Path  # holds `base` and `adapter`
    stamp: Stamp
    layout: Layout
    samples: Mapping[str, str]
    site: str

    def check_unchanged(self, name: str, key: str, values: Array) -> None:
        """Whatever a user has put in a pulled file's place would otherwise pass for the start."""
        if key in self.samples and self.samples[key] != sample(values):
            raise Refused(f"{self.work / name} is another pull's, or has been overwritten since the pull; pull again")


def describe(layout: Layout, stamp: Stamp, samples: Mapping[str, str], site: str = "") -> bytes:
    """The content of PULL_FILE."""
    return encode(Description(stamp=stamp.text(), layout=layout, samples=dict(samples), site=site))


def leave(work: Path, folder: Path, layout: Layout, stamp: Stamp, site: str = "") -> None:
    """Describe the pull that is being written into `folder`, and verify what this process trains from `work`."""
    samples: dict[str, str] = {}
    keys = set(layout.trained)
    keys |= {key for pair in factor_keys(layout, stamp.matrices).values() for key in pair}
    for path in folder.glob("*/*.safetensors"):
        file = file_with_parts(path, layout.tensors)
        samples |= {key: sample(file.raw(key)) for key in file.entries if key in keys}
    (folder / PULL_FILE).write_bytes(describe(layout, stamp, samples, site))
    proofs.drop_old_logs(work, stamp)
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
    return Pull(work, path.parent, stamp, described.layout, described.samples, described.site)


class Sampler:
    """Takes the sample of a tensor of `size` bytes, whose parts come in order."""

    def __init__(self, size: int) -> None:
        self._spans = [(size * span // SPANS, bytearray()) for span in range(SPANS)]
        self._seen = 0

    def add(self, data: memoryview) -> None:
        for start, taken in self._spans:
            taken += data[max(start - self._seen, 0) : max(start + SPAN_BYTES - self._seen, 0)]
        self._seen += len(data)

    def result(self) -> str:
        return digest(*(taken for _, taken in self._spans))[:SAMPLE_DIGITS]


def sample(values: Array) -> str:
    sampler = Sampler(values.nbytes)
    sampler.add(raw_bytes(values))
    return sampler.result()
