"""Switches the verifier on in this process, without importing torch."""

from pathlib import Path

workspaces: dict[Path, None] = {}  # that this process may train from, the newest last


def switch_on(work: Path) -> None:
    workspaces.pop(work, None)
    workspaces[work] = None
