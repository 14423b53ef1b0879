"""Verifies an adapter's start in the process that trains it. Only `trainer/` needs torch. See docs/starts.md."""
