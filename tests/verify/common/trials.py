"""What test_trials.py shares with other tests."""

from pathlib import Path

ROOT = Path(__file__).parents[3]
DEEPSPEED = ROOT / "build/deepspeed"  # The Makefile installs it there.
