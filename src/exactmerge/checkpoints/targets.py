"""Finds the names among some targets that would train nothing in a model."""

import logging
from collections.abc import Mapping, Sequence

from exactmerge.checkpoints.architecture import ends_in
from exactmerge.checkpoints.base import ALL_LINEAR, select
from exactmerge.checkpoints.experts.naming import is_among, ways_to_name
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout

log = logging.getLogger(__name__)

SETTING = "targets"


def unmatched(layout: Layout, targets: str | Sequence[str] | None) -> str | None:
    """In words, which of the targets choose none of the model's matrices, if there are such."""
    given = targets.split(",") if isinstance(targets, str) else targets or ()
    names = [name for name in dict.fromkeys(map(str.strip, given)) if name and name != ALL_LINEAR]
    if not names:
        return None
    modules = [spec.module for spec in layout.matrices if not (spec.whole or spec.parameter)]
    stacks = {spec.parameter: spec for spec in layout.matrices if spec.parameter}
    ways = [way for spec in stacks.values() for way in ways_to_name(spec)]
    packed = [part for way in ways if all(is_among(part, names) for part in way) for part in way]
    trained = [*modules, *packed, *layout.extras]
    if not (missing := [name for name in names if not any(ends_in(module, name) for module in trained)]):
        return None
    endings = list(dict.fromkeys(module.rpartition(".")[2] for module in (*modules, *stacks)))
    return f"the model was not created to train {quote(','.join(missing))}; its targets are {', '.join(endings[:20])}"


def select_for_site(layout: Layout, targets: Sequence[str] | None) -> list[int]:
    """The matrices that a site's own targets choose. As in PEFT, one name that matches is enough."""
    chosen = select(layout, targets)
    if problem := unmatched(layout, targets):
        log.warning("some targets are skipped: %s", problem)
    return chosen


def check_setting(layout: Layout, settings: Mapping[str, object]) -> None:
    """Refuses a `targets` setting that sites could follow only in part."""
    if isinstance(targets := settings.get(SETTING), str) and (problem := unmatched(layout, targets)):
        raise Refused(f"the setting {SETTING} cannot be followed: {problem}")
