"""Where proofs are kept: in this process, in the workspace's log, and beside a saved adapter."""

import contextlib
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from pathlib import Path
from zipfile import BadZipFile

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.durable import sync, sync_tree
from exactmerge.errors import Refused
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.proof import PROOF_BYTES, PROOF_FILE, Proof, Verdict, mark
from exactmerge.limits import CARRIED_VERSIONS

LOGS = Path(".exactmerge", "proofs")

recent: deque[Proof] = deque(maxlen=1024)
unproven: deque[Path] = deque(maxlen=4)  # a Trainer's checkpoints that this process has loaded, and that had no proof
provers: list[Callable[[], None]] = []  # Each adds the proofs of the models that this process holds now.


def add(proof: Proof, stamp: Stamp, work: Path | None) -> None:
    recent.append(proof)
    if work:
        with contextlib.suppress(OSError):  # On a read-only mount, the copy beside the adapter serves.
            (work / LOGS).mkdir(parents=True, exist_ok=True)
            with _log(work, stamp).open("ab", buffering=0) as file:
                file.write(b"\n" + encode(proof))
            for path in (_log(work, stamp), work / LOGS, (work / LOGS).parent):  # Only this lets late work be carried.
                sync(path)


def known(stamp: Stamp, work: Path | None) -> list[Proof]:
    """Oldest first. Some may be of other pulls."""
    return [*(_read(_log(work, stamp)) if work else ()), *recent]


def logged(work: Path) -> list[Proof]:
    """Of the runs on this workspace's last few versions."""
    return [proof for path in sorted((work / LOGS).glob("*.jsonl")) for proof in _read(path)]


def beside(adapter: Path) -> list[Proof]:
    if not (adapter / PROOF_FILE).exists():
        return []
    proof = read_json(adapter / PROOF_FILE, Proof, PROOF_BYTES)
    if not Stamp.parse(proof.stamp):
        raise Refused(f"{PROOF_FILE} is not valid: it names no pull")
    return [proof]


def note_loaded(adapter: Path) -> None:
    recent.extend(own := beside(adapter))
    if not own and (adapter / "trainer_state.json").exists():
        unproven.append(adapter.absolute())


def is_of(proof: Proof, stamp: Stamp) -> bool:
    """At rank 0 the targets make no difference to what is pulled."""
    own = Stamp.parse(proof.stamp)
    return own == stamp or bool(own and own.rank == 0 and replace(own, matrices=stamp.matrices) == stamp)


def keep_carried(extras: Mapping[int, Array], stamp: Stamp, work: Path) -> str:
    """Store the extras that a carry has made, for as long as the pull's log. Returns their name in its proofs."""
    if not extras:
        return ""
    name = mark(extras)
    (work / LOGS).mkdir(parents=True, exist_ok=True)
    with _carried_file(work, stamp, name).open("wb") as file:
        np.savez(file, **{str(matrix): values for matrix, values in extras.items()})  # type: ignore[arg-type]
    sync_tree(work / LOGS)
    return name


def with_carried(verdict: Verdict, stamp: Stamp, work: Path) -> Verdict:
    """The verdict with the extras that it names, unless their file is lost or damaged."""
    if not verdict.carried:
        return verdict
    with contextlib.suppress(OSError, ValueError, EOFError, BadZipFile):
        with np.load(_carried_file(work, stamp, verdict.carried)) as file:
            extras = {int(matrix): file[matrix] for matrix in file}
        if mark(extras) == verdict.carried:
            return replace(verdict, carried_extras=extras)
    return verdict


def drop_old_logs(work: Path, stamp: Stamp) -> None:
    """Those stay whose work may still be carried."""
    for path in set((work / LOGS).glob("*.jsonl")) - {_log(work, stamp)}:
        with contextlib.suppress(OSError, Refused):  # A trainer in a container may have written it as another user.
            own = next((Stamp.parse(proof.stamp) for proof in _read(path)), None)
            if not (own and own.model_id == stamp.model_id and own.version >= stamp.version - CARRIED_VERSIONS):
                for each in (*path.parent.glob(f"{path.stem}.*.npz"), path):
                    each.unlink()


def _read(log: Path) -> Iterator[Proof]:
    with contextlib.suppress(OSError), log.open("rb") as lines:
        for line in lines:
            with contextlib.suppress(Refused):  # A crash can cut a line.
                yield decode(line, Proof, "a proof")


def _carried_file(work: Path, stamp: Stamp, name: str) -> Path:
    return work / LOGS / f"{stamp.manifest}.{name}.npz"


def _log(work: Path, stamp: Stamp) -> Path:
    return work / LOGS / f"{stamp.manifest}.jsonl"
