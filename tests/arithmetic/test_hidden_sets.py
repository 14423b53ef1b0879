"""A hypervisor can hide any one instruction set, and the integer kernel must then stand back."""

import platform
import re
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from exactmerge.arithmetic import _integers

SOURCE = Path(__file__).parents[2] / "src/exactmerge/arithmetic"


def build(folder, *options):
    command = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", *options, SOURCE / "_integers.c"]
    subprocess.run([*command, "-o", folder / "_integers.so"], check=True)


def sets_of(header):
    return set(re.search(r'target\("(.+?)"', (SOURCE / "native" / header).read_text())[1].split(","))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel is built for x86-64 alone")
def test_the_integer_kernel_is_available_only_with_every_set_that_it_is_compiled_for(tmp_path):
    build(tmp_path, '-D__builtin_cpu_supports(name)=strcmp(name, getenv("HIDDEN"))')

    def level(hidden):
        ask = [sys.executable, "-c", "import _integers; print(_integers.IS_AVAILABLE)"]
        return int(subprocess.check_output(ask, cwd=tmp_path, env={"HIDDEN": hidden}))

    assert level("nothing") == max(2, _integers.IS_AVAILABLE)
    assert set(map(level, sets_of("integers_vnni.h") - sets_of("integers.h"))) == {1}
    assert set(map(level, sets_of("integers.h"))) == {0}


@pytest.mark.skipif(_integers.IS_AVAILABLE < 3, reason="this processor has no AMX")
@pytest.mark.parametrize(("refused", "level"), [(0x1021, 2), (0x1023, 3)], ids=["unknown", "forbidden"])
def test_a_system_that_does_not_grant_amx_gets_its_products_from_vnni(tmp_path, refused, level):
    """A process that touches a tile without the grant is killed."""
    (tmp_path / "system.h").write_text(
        "#define PY_SSIZE_T_CLEAN\n#include <Python.h>\n"
        f"#define syscall(call, code, value) (code == {refused} ? -1 : syscall(call, code, value))\n"
    )
    build(tmp_path, "-include", tmp_path / "system.h")
    program = """
import numpy as np, _integers
side, total = (np.full((2, 1), 3, np.int8), 1, 0, 1), np.zeros((1, 1))
side[0][0] = 0
_integers.multiply(side, side, (np.ones(32, np.int32), np.ones(2, np.int16), 1.0, False), total, False)
print(_integers.IS_AVAILABLE, total.item())
"""
    assert subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True) == f"{level} 288.0\n"
