"""Builds the native modules. Everything else about the package is in pyproject.toml."""

import sys
import sysconfig
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

if sys.platform == "win32":
    sys.exit(
        "exactmerge does not run on Windows itself. It runs in WSL 2, GPU included: run `wsl --install`, open the "
        "Linux that it installs, and install exactmerge there. Keep its folders under ~, not under /mnt/c."
    )

# Only nodes need these, so a site can install without Linux or OpenSSL's headers.
PUMP, BATCH = Path("src/exactmerge/wire/_pump.c"), Path("src/exactmerge/server/_batch.c")
STABLE_ABI = "src/exactmerge/_stable_abi.h"
# A free-threaded Python does not have the stable ABI of the others, so it gets a wheel of its own.
IS_STABLE = not sysconfig.get_config_var("Py_GIL_DISABLED")


class BuildForAllPythons(build_ext):
    def get_ext_filename(self, fullname: str) -> str:
        """Python 3.15 would put the platform into the name, and no earlier one finds such a file."""
        return f"{Path(*fullname.split('.'))}.abi3.so"


setup(
    cmdclass={"build_ext": BuildForAllPythons if IS_STABLE else build_ext},
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            [str(source)],
            depends=[STABLE_ABI, "src/exactmerge/_runs.h", *map(str, source.parent.rglob("*.h"))],
            # No contraction: a fused multiply-add must never change a byte from one processor to the next.
            # Nothing reads the floating-point flags, and keeping them right stops some loops from using AVX2.
            extra_compile_args=["-O3", "-ffp-contract=off", "-fno-trapping-math", "-include", STABLE_ABI],
            define_macros=[("Py_LIMITED_API", "0x030B0000")] if IS_STABLE else [],
            py_limited_api=IS_STABLE,
            libraries=["ssl", "crypto"] if source == PUMP else [],
            optional=source in (PUMP, BATCH),
        )
        for source in sorted(Path("src").rglob("_*.c"))
    ],
    options={"build_ext": {"parallel": True}, "bdist_wheel": {"py_limited_api": "cp311"} if IS_STABLE else {}},
)
