"""What clients sent and got back during a run. Times are seconds on the recording process's monotonic clock."""

import pickle
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import numpy as np

from exactmerge.formats.manifest import Manifest, Receipt

Outcome = Literal["done", "refused", "unknown"]
Weights = dict[str, np.ndarray]  # by module


@dataclass(frozen=True)
class Call:
    """Any call, by any client. `unexpected` marks an error that no fault excuses."""

    client: str
    action: str
    start: float
    end: float
    outcome: Outcome
    detail: str = ""
    unexpected: bool = False


@dataclass(frozen=True)
class Upload:
    """One trained adapter, written down before it is first sent. A site never claims the same `examples` twice."""

    site: str
    examples: int
    round: int
    time: float
    delta: dict[str, tuple[np.ndarray, np.ndarray]]  # by module: the update is left @ right


@dataclass(frozen=True)
class Push:
    site: str
    examples: int
    end: float
    outcome: Outcome
    receipt: Receipt | None = None


@dataclass(frozen=True)
class Newest:
    """The cluster's answer when a client asked which version is newest."""

    client: str
    start: float
    end: float
    version: int
    manifest: str | None  # None where the answer does not name it


@dataclass(frozen=True)
class Start:
    """What a site found in its folder after a pull."""

    client: str
    version: int
    settings: str  # sites that asked for the same settings must hold the same bytes
    digest: str  # of the base's and the adapter's tensors
    shared: dict[str, str]  # by module, the hash of each base matrix that has no tail folded in
    weights: Weights  # base + s B A


@dataclass(frozen=True)
class Download:
    """One file of a version, read over plain HTTP from one node and cut where its manifest says."""

    client: str
    version: int
    manifest: str
    kind: str
    hashes: tuple[str, ...]


@dataclass(frozen=True)
class Version:
    digest: str
    manifest: Manifest
    counted: tuple[Receipt, ...]
    dropped: tuple[Receipt, ...]
    weights: Weights  # the float64 export
    shared: frozenset[str]  # the hash of each matrix's shared base, as the published files give it


@dataclass(frozen=True)
class Outage:
    """A time during which the ledger or the storage certainly had no quorum."""

    start: float
    end: float


@dataclass(frozen=True)
class Healed:
    """From `time` on there was no fault that may stop a round, so a whole new round is due by `deadline`."""

    time: float
    deadline: float


@dataclass
class Record:
    """Clients append from many threads. Each list is in the order of its appends."""

    base: Weights
    min_sites: int
    calls: list[Call] = field(default_factory=list)
    uploads: list[Upload] = field(default_factory=list)
    pushes: list[Push] = field(default_factory=list)
    newest: list[Newest] = field(default_factory=list)
    starts: list[Start] = field(default_factory=list)
    downloads: list[Download] = field(default_factory=list)
    versions: list[Version] = field(default_factory=list)  # from version 0, with no gap
    outages: list[Outage] = field(default_factory=list)
    healed: list[Healed] = field(default_factory=list)
    drops: list[tuple[str, int]] = field(default_factory=list)  # (site, round) that the admin set aside

    def complain(self, subject: str, detail: str) -> None:
        """Write down something wrong that the harness saw on the servers, where no client could."""
        now = time.monotonic()
        self.calls.append(Call("harness", subject, now, now, "unknown", detail, unexpected=True))

    def save(self, path: Path) -> None:
        path.write_bytes(pickle.dumps(self))

    @staticmethod
    def load(path: Path) -> "Record":
        """Only for files that `save` wrote: a pickle can run code."""
        return pickle.loads(path.read_bytes())
