"""Switches the verifier on in this process. It imports torch only once the program has imported PEFT.

`exactmerge run` loads this into every Python that it starts, so it needs nothing but the standard library.
"""

import importlib.util
import logging
import os
import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import ModuleType
from typing import Any

log = logging.getLogger("exactmerge.verify")

WORK_VARIABLE, SWITCH_VARIABLE = "EXACTMERGE_WORK", "EXACTMERGE_VERIFY"
OWN_CODE_VARIABLE = "EXACTMERGE_OWN_CODE"  # the patterns of `run --own-code`
HOOKS = "exactmerge.verify.trainer.hooks"

workspaces: dict[Path, None] = {}  # that this process may train from, the newest last
pulls = 0  # that this process has made
was_asked = False  # by `run` or the import, and not just by a pull. Then the user hears of every outcome.
trains_for_the_pull = False  # as `run` declares. Otherwise a model must show that itself before it may be stopped.


def switch_on(work: Path | None = None) -> None:
    global pulls
    if work:
        workspaces.pop(work, None)
        workspaces[work], pulls = None, pulls + 1
    if is_on() or is_unwanted():
        return
    sys.meta_path.insert(0, _FINDER)
    for name in AFTER_IMPORT:
        if name in sys.modules:
            _follow(name)


def is_on() -> bool:
    return _FINDER in sys.meta_path


def is_unwanted() -> bool:
    return os.environ.get(SWITCH_VARIABLE) == "0"


def warn_unverified(reason: str) -> None:
    log.warning("exactmerge cannot verify this run's start: %s. Training goes on, unverified", reason)


AFTER_IMPORT: dict[str, Callable[[], None]] = {
    "peft": lambda: importlib.import_module(HOOKS).install(),
    "deepspeed.runtime.engine": lambda: importlib.import_module(HOOKS).install_in_deepspeed(),
    "mlx.optimizers": lambda: warn_unverified("it cannot see into MLX"),
}
# The hooks import PEFT, so they cannot be imported before it, or in the middle of it.
WAITS_FOR = {"deepspeed.runtime.engine": "peft"}

_imported: set[str] = set()


def _follow(name: str) -> None:
    _imported.add(name)
    if WAITS_FOR.get(name, name) not in _imported:
        return
    try:
        AFTER_IMPORT[name]()
    except Exception as error:  # The program's import must not fail for the verifier's sake.
        warn_unverified(f"it does not work with this release of {name.partition('.')[0]} ({error!r})")
    for each in [each for each in _imported if WAITS_FOR.get(each) == name]:
        _follow(each)


class _Finder:
    """Python has no hook for the end of an import, so this adds one to what the other finders find."""

    def __init__(self) -> None:
        self._asking: set[str] = set()  # Another such finder would ask this one in its turn.

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name not in AFTER_IMPORT or name in self._asking:
            return None
        self._asking.add(name)
        try:
            spec = importlib.util.find_spec(name)
        finally:
            self._asking.remove(name)
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def execute_and_follow(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name:  # An archive has one loader for all its modules.
                    _follow(name)

            spec.loader.exec_module = execute_and_follow  # type: ignore[method-assign]
        return spec


_FINDER = _Finder()
