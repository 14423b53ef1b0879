"""What a pull leaves for the verifier, in a workspace or in the folder that pull.tar was unpacked into."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3
from msgspec import field

from exactmerge.arithmetic.types import Array, raw_bytes
from exactmerge.checkpoints.fused import file_with_parts
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import factor_keys
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, digest
from exactmerge.verify import proofs, switch

PULL_FILE = "exactmerge-pull.json"  # beside `base` and `adapter`
CURRENT = Path(".exactmerge", "current")
SPANS, SPAN_BYTES, SAMPLE_DIGITS = 4, 1024, 16
HASH_DIGITS = 32
HASHING_THREADS, THREADED_BYTES = 4, 1 << 22
IDLE_FILES = ("generation_config.json",)  # that no training reads


class Description(Document, frozen=True):
    stamp: str
    layout: Layout
    samples: dict[str, str]  # of each tensor that depends on the version, by its key
    site: str = ""  # that pulled. All sites share one pull.tar, which names none.
    # Of every tensor by its key, and of the base's other files by their paths. Earlier releases took only samples.
    hashes: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Pull:
    work: Path
    folder: Path  # holds `base` and `adapter`
    stamp: Stamp
    layout: Layout
    samples: Mapping[str, str]
    site: str
    hashes: Mapping[str, str]

    def check_unchanged(self, name: str, key: str, values: Array) -> None:
        """Whatever a user has put in a pulled file's place would otherwise pass for the start."""
        if key in self.hashes:
            is_changed = self.hashes[key] != hash_of(raw_bytes(values))
        else:
            is_changed = key in self.samples and self.samples[key] != sample(values)
        if is_changed:
            raise Refused(f"{self.work / name} is another pull's, or has been overwritten since the pull; pull again")

    def check_files(self) -> None:
        """The same for the config, the tokenizer and the model's own code."""
        for name in filter(self.hashes.__contains__, hashed_files(self.layout)):
            if not (path := self.folder / name).is_file() or hash_of(path.read_bytes()) != self.hashes[name]:
                raise Refused(
                    f"{self.work / name} has been overwritten since the pull, or deleted, and no upload carries that; "
                    "pull again. If all sites need the change, the admin must create the model with it"
                )


def hashed_files(layout: Layout) -> list[str]:
    return [f"base/{file.name}" for file in layout.files if file.name not in IDLE_FILES]


def hash_of(data: Buffer) -> str:
    return blake3(data, max_threads=HASHING_THREADS if len(data) > THREADED_BYTES else 1).hexdigest()[:HASH_DIGITS]


def describe(layout: Layout, stamp: Stamp, samples: dict[str, str], hashes: dict[str, str], site: str = "") -> bytes:
    """The content of PULL_FILE."""
    return encode(Description(stamp=stamp.text(), layout=layout, samples=samples, site=site, hashes=hashes))


def leave(work: Path, folder: Path, layout: Layout, stamp: Stamp, site: str = "") -> None:
    """Describe the pull that is being written into `folder`, and verify what this process trains from `work`."""
    changing = {*layout.trained, *(key for pair in factor_keys(layout, stamp.matrices).values() for key in pair)}
    tensors: dict[str, Array] = {}
    for path in folder.glob("*/*.safetensors"):
        file = file_with_parts(path, layout.tensors)
        tensors |= {key: file.raw(key) for key in file.entries if key in changing or key in layout.by_key}
    samples = {key: sample(values) for key, values in tensors.items() if key in changing}
    hashes = {key: hash_of(raw_bytes(values)) for key, values in tensors.items()}
    hashes |= {name: hash_of((folder / name).read_bytes()) for name in hashed_files(layout)}
    (folder / PULL_FILE).write_bytes(describe(layout, stamp, samples, hashes, site))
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
    return Pull(work, path.parent, stamp, described.layout, described.samples, described.site, described.hashes)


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
