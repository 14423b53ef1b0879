"""Builds the native modules. Everything else about the package is in pyproject.toml."""

import sys
from pathlib import Path

from setuptools import Extension, setup

if sys.platform == "win32":
    sys.exit(
        "exactmerge does not run on Windows itself. It runs in WSL 2, GPU included: run `wsl --install`, open the "
        "Linux that it installs, and install exactmerge there. Keep its folders under ~, not under /mnt/c."
    )

# Only nodes need it, so a site can install without Linux or OpenSSL's headers.
PUMP = Path("src/exactmerge/wire/_pump.c")
STABLE_ABI = "src/exactmerge/_stable_abi.h"

setup(
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            [str(source)],
            depends=[STABLE_ABI, "src/exactmerge/_runs.h", *map(str, source.parent.glob("*.h"))],
            # No contraction: a fused multiply-add must never change a byte from one processor to the next.
            extra_compile_args=["-O3", "-ffp-contract=off", "-include", STABLE_ABI],
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            py_limited_api=True,
            libraries=["ssl", "crypto"] if source == PUMP else [],
            optional=source == PUMP,
        )
        for source in sorted(Path("src").rglob("_*.c"))
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
