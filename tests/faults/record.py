"""What clients sent and got back during a run. Times are seconds on the recording process's monotonic clock."""

import math
import pickle
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np

from exactmerge.formats.manifest import Manifest, Receipt

Outcome = Literal["done", "refused", "unknown"]
Weights = dict[str, np.ndarray]  # by module
NEWCOMER = "newcomer"  # the client that pulls a start again, once its fold has ended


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
    start: float = 0.0
    code: str = ""  # of the error


@dataclass(frozen=True)
class Newest:
    """The cluster's answer when a client asked which version is newest."""

    client: str
    start: float
    end: float
    version: int
    manifest: str | None  # None where the answer does not name it
    fold: str | None = ""  # the exact manifest; None while the fold is under way, and empty if the answer does not say


@dataclass(frozen=True)
class Start:
    """What a site found in its folder after a pull."""

    client: str
    version: int
    settings: str  # sites that asked for the same settings must hold the same bytes
    digest: str  # of the base's and the adapter's tensors
    shared: dict[str, str]  # by module, the hash of each base matrix that has no tail folded in
    weights: Weights  # base + s B A
    end: float = math.inf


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
    shared: frozenset[str] = frozenset()  # the hash of each matrix's shared base, as the published files give it
    folded: tuple[str, Manifest] | None = None  # the digest of its exact manifest, and that, if it deferred a shard

    @property
    def exact(self) -> tuple[str, Manifest]:
        """The digest of the manifest that names the residual, and that manifest."""
        return self.folded or (self.digest, self.manifest)

    def naming(self, kind: str) -> tuple[str, Manifest]:
        """The one manifest that a download of this kind must match, with its digest."""
        return self.exact if kind == "residual" else (self.digest, self.manifest)


@dataclass(frozen=True)
class Change:
    """An admin's try at giving a subject, such as ("cap", site), a value. It is written down before it is sent."""

    subject: tuple
    value: object
    start: float
    end: float = math.inf
    outcome: Outcome = "unknown"


@dataclass(frozen=True)
class Reading:
    """The cluster's answer showed that a subject had this value, or with `holds` false that it had another."""

    subject: tuple
    value: object
    start: float
    end: float
    holds: bool = True


@dataclass(frozen=True)
class Saved:
    """One model, as a backup's folder or a cluster has it."""

    name: str
    version: int
    manifest: str
    uploads: frozenset[tuple[str, str]]  # the sites and uploads that count in the next round, and are there whole
    set_aside: frozenset[str] = frozenset()
    lost: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Backup:
    """A folder after a try at backing up into it, whether that was done or not."""

    folder: str
    start: float
    end: float
    outcome: Outcome
    models: dict[str, Saved]  # by id, each from the last snapshot that has it
    snapshots: dict[str, dict[str, Saved]] = field(default_factory=dict)
    history: int = 0


@dataclass(frozen=True)
class Restore:
    saved: Saved
    found: Saved | None  # on the cluster, once the restore had said that it was done


@dataclass(frozen=True)
class Pulled:
    folder: str
    model_id: str
    version: int
    manifest: str


@dataclass(frozen=True)
class Standing:
    """What the cluster said of a round: in its status, or in refusing to close it."""

    round: int
    start: float
    end: float
    obstacles: tuple[str, ...] = ()  # their codes
    open: bool = False  # False where the answer does not say


@dataclass(frozen=True)
class Span:
    start: float
    end: float


@dataclass(frozen=True)
class Healed:
    """From `time` on there was no fault that may stop a round, so a whole new round is due by `deadline`."""

    time: float
    deadline: float
    sites: frozenset[str] = frozenset()  # each of which must have a new upload acknowledged by then


class Violation(NamedTuple):
    rule: str
    detail: str


@dataclass
class Record:
    """Clients append from many threads. Each list is in the order of its appends."""

    base: Weights
    min_sites: int
    keep_versions: int = 1
    calls: list[Call] = field(default_factory=list)
    uploads: list[Upload] = field(default_factory=list)
    pushes: list[Push] = field(default_factory=list)
    newest: list[Newest] = field(default_factory=list)
    starts: list[Start] = field(default_factory=list)
    downloads: list[Download] = field(default_factory=list)
    versions: list[Version] = field(default_factory=list)  # from version 0, with no gap
    outages: list[Span] = field(default_factory=list)  # in which the ledger or the storage certainly had no quorum
    storms: list[Span] = field(default_factory=list)  # in which more than one machine may have been failing
    calm_until: float = -math.inf  # the first fault, where nothing else can delay a call
    closes: dict[int, float] | None = None  # when each round's close was first asked for, if nothing else closes one
    standings: list[Standing] = field(default_factory=list)
    healed: list[Healed] = field(default_factory=list)
    drops: list[tuple[str, int]] = field(default_factory=list)  # (site, round) that the admin set aside as lost
    changes: list[Change] = field(default_factory=list)
    readings: list[Reading] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    pulled: list[Pulled] = field(default_factory=list)  # of models that are restored

    def complain(self, subject: str, detail: str) -> None:
        """Write down something wrong that the harness saw on the servers, where no client could."""
        now = time.monotonic()
        self.calls.append(Call("harness", subject, now, now, "unknown", detail, unexpected=True))

    @contextmanager
    def outage(self) -> Iterator[None]:
        start = time.monotonic()
        yield
        self.outages.append(Span(start, time.monotonic()))

    @contextmanager
    def storm(self) -> Iterator[None]:
        start = time.monotonic()
        yield
        self.storms.append(Span(start, time.monotonic()))

    def served(self, healed: Healed) -> set[str]:
        """The sites that have had an upload acknowledged which they made after the healing."""
        made = {(upload.site, upload.examples) for upload in self.uploads if upload.time >= healed.time}
        pushes = (push for push in self.pushes if push.outcome == "done" and push.end <= healed.deadline)
        return {push.site for push in pushes if (push.site, push.examples) in made}

    def save(self, path: Path) -> None:
        path.write_bytes(pickle.dumps(self))

    @staticmethod
    def load(path: Path) -> "Record":
        """Only for files that `save` wrote: a pickle can run code."""
        return pickle.loads(path.read_bytes())
