"""A simulation from its options to its files. Whatever can be refused without torch is refused before that loads."""

import sys
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from exactmerge.client.admin.creating import base_folder
from exactmerge.client.files import disk_errors
from exactmerge.errors import Refused
from exactmerge.simulate import splits
from exactmerge.simulate.data import Data, read
from exactmerge.simulate.plan import Plan
from exactmerge.simulate.results import Results


def simulate(
    data: Data,
    base: str | Path,
    *,
    out: str | Path | None = None,
    export: str | Path | None = None,
    progress: bool | None = None,
    **options: Any,
) -> Results:
    """Share `data` out among sites, train them as a federation, and score that beside its baselines.

    `data` is a file of records, or the records themselves. `base` is a checkpoint's folder, or its name on the hub.
    `options` are those of `exactmerge simulate`, with `metrics` for a list of names and functions.
    The scores and a plot are written into the folder `out`, and the federation's last version into `export`.
    """
    return prepare(data, base, out, export, options)(sys.stderr.isatty() if progress is None else progress)


def prepare(
    data: Data, base: str | Path, out: str | Path | None, export: str | Path | None, options: Mapping[str, Any]
) -> Callable[[bool], Results]:
    """What it returns takes whether to show progress."""
    plan = Plan.of(options)
    split = splits.Split.parse(plan.split)
    draw = np.random.default_rng(plan.seed)
    records, labels = read(data, plan.field, plan.ignore, split, draw, plan.lines, classifies=bool(plan.task))
    plan.deal(labels)
    out, export = _writable(out), _writable(export)
    if export and export.exists() and any(export.iterdir()):
        raise Refused(f"{export} is not empty; export the model into a new folder")
    folder = base_folder(base)

    def simulation(progress: bool) -> Results:
        from exactmerge.simulate.plot import plot
        from exactmerge.simulate.trial import run

        results = run(plan, folder, records, labels, export, progress)
        results.options.update(base=str(base), data=str(data) if isinstance(data, str | Path) else None)
        if out:
            results.write(out)
            plot(results, out / "plot.png")
        return results

    return simulation


def _writable(path: str | Path | None) -> Path | None:
    """The folder is not made yet, so a run that fails leaves nothing."""
    if path is None:
        return None
    with disk_errors(folder := Path(path).expanduser(), "the simulation's results"):
        tempfile.TemporaryFile(dir=next(each for each in (folder, *folder.parents) if each.exists())).close()
    return folder
