"""Earlier releases, each built from the repository's history."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from exactmerge.client import files

ROOT = Path(__file__).parents[2]
ROUNDING = "41410cf"  # 0.4.0, with ledger and backup 3, and the first that could round an upload
UNSHARDED = "1e64b1e"  # 0.6.0, with ledger and backup 5, and the last without shards and positions
SHARDED = "e14ea7f"  # 0.7.0, with ledger and backup 6
LAST = "54fc1d9"  # It calls itself 0.7.0 too, and has ledger and backup 7.
UNFOLDED = "e7e0089"  # 0.8.0, with ledger and backup 8, and the last without folds
FOLDED = "6a059f3"  # 0.9.0, with ledger and backup 9, and the last whose every fold renews the grid
COUNTING = "682e6ff"  # 0.10.1, with ledger and backup 10, and the last that counts withdrawals and gives them no ids

needs_history = pytest.mark.skipif(not (ROOT / ".git").exists(), reason="a source archive lacks the earlier releases")


def built(commit):
    """The environment in which Python runs that commit."""
    folder = ROOT / "build" / "releases" / commit
    folder.mkdir(parents=True, exist_ok=True)
    with files.locked(folder / "lock"):
        if not (folder / "built").exists():
            source = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=source, cwd=folder, check=True)
            subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=folder, check=True)
            (folder / "built").touch()
    return os.environ | {"PYTHONPATH": str(folder / "src")}


def run_as(release, url, token, *command):
    command = [sys.executable, "-m", "exactmerge", *command, "--url", url, "--token", token]
    return subprocess.run(command, env=release, capture_output=True, text=True, timeout=120)
