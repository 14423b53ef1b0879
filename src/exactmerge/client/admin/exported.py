"""What an export returns. It is apart from exporting.py, which is slow to import."""

from pathlib import Path

import msgspec


class Exported(msgspec.Struct, frozen=True):
    version: int
    manifest: str
    folder: Path
    left_out: float | None = None  # with `lora`: the share of the change since version 0, in Frobenius norm
