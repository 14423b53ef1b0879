"""Which pulls a model may have been made from."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.errors import Refused
from exactmerge.verify import switch
from exactmerge.verify.pulls import pull_file, pull_in
from exactmerge.verify.starts import Start, start_of


class Candidate(NamedTuple):
    start: Start
    is_named: bool  # by the model's path or its adapter's stamp
    is_claimed: bool  # A program that pulls may also train other models, as for a comparison. None of those is stopped.


def candidates(model: Any) -> Iterator[Candidate]:
    """First the pull that its base was loaded from, and then this process's, the newest first."""
    own, stamps, seen = _loaded_from(model), _stamps(model), set()
    for work in filter(None, dict.fromkeys([own, *reversed(list(switch.workspaces))])):
        if not (pull := pull_in(work)) or pull.stamp in seen:
            continue
        seen.add(pull.stamp)
        if stamps and work != own and all(_is_beyond(stamp, pull.stamp) for stamp in stamps):
            continue
        # The work of an earlier pull of this version can still be pushed, but its files are gone.
        if stamps and all(stamp.manifest == pull.stamp.manifest and stamp != pull.stamp for stamp in stamps):
            continue
        is_named = work == own or pull.stamp in stamps
        yield Candidate(start_of(pull), is_named, is_named or bool(stamps) or switch.trains_for_the_pull)


def _is_beyond(stamp: Stamp, pulled: Stamp) -> bool:
    """Whether an adapter comes from a workspace that is ahead of this one, or that serves another model."""
    return stamp.model_id != pulled.model_id or stamp.version > pulled.version


def _loaded_from(model: Any) -> Path | None:
    base = Path(str(getattr(model, "name_or_path", ""))).absolute()
    if base.name != "base":
        return None
    # A resolved path leads through .exactmerge/starts/NAME.
    work = base.parents[3] if base.parent.parent.parent.name == ".exactmerge" else base.parent
    return work if pull_file(work) else None


def _stamps(model: Any) -> list[Stamp]:
    found = []
    for config in getattr(model, "peft_config", {}).values():
        with contextlib.suppress(Refused):  # The push says that it is damaged.
            found.append(Stamp.parse(config.revision))
    return [stamp for stamp in found if stamp]
