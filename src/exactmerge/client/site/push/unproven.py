"""What the files of an adapter without proof state of its start. See journal/bugs/unproven-stale-base.md."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints.peft.adapter import weights_path
from exactmerge.checkpoints.peft.copies import same_values
from exactmerge.checkpoints.peft.model_card import named_base
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import saved_whole
from exactmerge.checkpoints.tensorfile import LONGEST_HEADER_BYTES, TensorFile
from exactmerge.client.site.history import Pulled
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import Refused, quote

WEIGHT_FILES = ("*.safetensors", "*model*.bin", "*.gguf", "*.npz")
OF_A_PULL = re.compile(r"/\.exactmerge/starts/version-(\d+)-\w+/base/?\Z")  # `base`, with its links resolved


def check_stated_start(folder: Path, space: Workspace, version: Unfolded, stamp: Stamp, is_stamped: bool) -> None:
    """Until a round has counted, every start has the original base."""
    if not version.published.manifest.learnt:
        return
    name, layout, saved = named_base(folder), version.layout, weights_path(folder).stat()
    held = None if is_stamped else _held_when(saved, space, version)
    if layout.revision and name == layout.source and not os.path.isdir(name):
        problem = f"names the original {quote(name)} as its base"
    elif (pulled := OF_A_PULL.search(name)) and int(pulled[1]) < stamp.version and not is_stamped:
        problem = f"names the base of version {pulled[1]}"
    elif module := _differing(copy := _copy_of_base(name, saved, space), version, stamp):
        problem = f"names {quote(name, 300)} as its base, whose {module} is not the pulled one"
    elif _is_an_older_copy(copy, space, version):
        problem = f"names {quote(name, 300)} as its base, which was written before this version was pulled"
    elif held and held.version < stamp.version:
        problem = f"was saved while {space.folder} still held an earlier version than {stamp.version}"
    elif held and held.version == stamp.version and held.rank and not stamp.rank and space.stamp() == stamp:
        problem = f"was saved while {space.folder} held a pull at rank {held.rank}, whose base lacks a part"
    else:
        return
    raise Refused(
        f"the adapter {problem}, so it would teach earlier rounds again. Load {space.base} after each pull, and train "
        "again. Only if it was trained on this pull's weights, push with --assume-start",
        "wrong_start",
    )


def _copy_of_base(name: str, saved: os.stat_result, space: Workspace) -> list[Path]:
    """The weights in a folder of this name. One that has changed since the save, as by a later pull, cannot tell."""
    if not os.path.isdir(name) or Path(name).resolve() == space.base.resolve():
        return []
    with contextlib.suppress(OSError):
        paths = [path for pattern in WEIGHT_FILES for path in Path(name).glob(pattern)]
        return paths if all(path.stat().st_ctime_ns <= saved.st_mtime_ns for path in paths) else []
    return []


def _comparable(copy: list[Path], version: Unfolded) -> Iterator[tuple[int, TensorFile]]:
    """The matrices that rounds have trained, and that it holds unquantized."""
    for path in (each for each in copy if each.suffix == ".safetensors"):
        with contextlib.suppress(Refused, OSError):
            file = TensorFile(path, LONGEST_HEADER_BYTES)
            for matrix in version.published.manifest.learnt:
                entry = file.entries.get(key := version.layout.matrices[matrix].key)
                if entry and entry.dtype in FLOATS and entry.shape == version.layout.by_key[key].shape:
                    yield matrix, file


def _differing(copy: list[Path], version: Unfolded, stamp: Stamp) -> str | None:
    specs, found = version.layout.matrices, dict(_comparable(copy, version))
    if all(specs[matrix].whole for matrix in found):  # Quantizing may move a matrix's scales into a norm or a bias.
        return None
    for matrix in sorted(found.keys() - (saved_whole(version.layout) if stamp.rank else ())):
        spec, pulled = specs[matrix], version.folded(matrix, stamp)
        stored = found[matrix].floats(spec.key)
        if not same_values(stored, (pulled.T if spec.transposed else pulled).reshape(stored.shape)):
            return spec.module
    return None


def _is_an_older_copy(copy: list[Path], space: Workspace, version: Unfolded) -> bool:
    """Of one that cannot be compared."""
    if not copy or any(not version.layout.matrices[matrix].whole for matrix, _ in _comparable(copy, version)):
        return False
    pulls, device = space.history(version.published.manifest.origin).pulls, space.folder.stat().st_dev
    pulled_ns = min((pull.at_ns for pull in pulls if pull.version == version.version), default=0)
    return all(each.st_dev == device and each.st_mtime_ns < pulled_ns for each in map(os.stat, copy))


def _held_when(saved: os.stat_result, space: Workspace, version: Unfolded) -> Pulled | None:
    """Only within one file system, which has one clock."""
    pulls = space.history(version.published.manifest.origin).pulls if saved.st_dev == space.folder.stat().st_dev else ()
    return next((pull for pull in reversed(pulls) if pull.at_ns <= saved.st_mtime_ns), None)
