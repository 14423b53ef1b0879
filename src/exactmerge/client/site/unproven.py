"""What the files of an adapter without proof state of its start. See journal/bugs/unproven-stale-base.md."""

import contextlib
import os
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints.adapter import weights_path
from exactmerge.checkpoints.copies import same_values
from exactmerge.checkpoints.model_card import named_base
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.tensorfile import LONGEST_HEADER_BYTES, TensorFile
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import Refused, quote


def check_stated_start(folder: Path, space: Workspace, version: Unfolded, stamp: Stamp, is_stamped: bool) -> None:
    """Until a round has counted, every start has the original base."""
    if not version.published.manifest.learnt:
        return
    name, layout = named_base(folder), version.layout
    if layout.revision and name == layout.source and not os.path.isdir(name):
        problem = f"names the original {quote(name)} as its base"
    elif module := _differing(name, weights_path(folder).stat().st_mtime_ns, space, version, stamp):
        problem = f"names {quote(name, 300)} as its base, whose {module} is not the pulled one"
    elif not is_stamped and _was_saved_earlier(folder, space, version):
        problem = f"was saved while {space.folder} still held an earlier version than {stamp.version}"
    else:
        return
    raise Refused(
        f"the adapter {problem}, so it would teach earlier rounds again. Load {space.base} after each pull, and train "
        "again. Only if it was trained on this pull's weights, push with --assume-start",
        "wrong_start",
    )


def _differing(name: str, saved_ns: int, space: Workspace, version: Unfolded, stamp: Stamp) -> str | None:
    """A layer that rounds have trained, and that a folder of this name holds otherwise.

    A quantized file cannot tell, nor can one that has changed since the adapter was saved, as by a later pull.
    """
    if not os.path.isdir(name) or Path(name).resolve() == space.base.resolve():
        return None
    for path in Path(name).glob("*.safetensors"):
        with contextlib.suppress(Refused, OSError):
            if path.stat().st_ctime_ns > saved_ns:
                continue
            file = TensorFile(path, LONGEST_HEADER_BYTES)
            for matrix in version.published.manifest.learnt:
                entry = file.entries.get((spec := version.layout.matrices[matrix]).key)
                if entry and entry.dtype in FLOATS and entry.shape == spec.stored_shape and not spec.whole:
                    pulled = version.folded(matrix, stamp)
                    if not same_values(file.floats(spec.key), pulled.T if spec.transposed else pulled):
                        return spec.module
    return None


def _was_saved_earlier(folder: Path, space: Workspace, version: Unfolded) -> bool:
    """Only within one file system, which has one clock."""
    saved, pulls = weights_path(folder).stat(), space.history(version.published.manifest.origin).pulls
    held = [pull.version for pull in pulls if pull.at_ns <= saved.st_mtime_ns]
    return saved.st_dev == space.folder.stat().st_dev and max(held, default=version.version) < version.version
