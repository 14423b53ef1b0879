"""A hypervisor can hide any one instruction set, and the integer kernel must then stand back."""

import platform
import re
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[2] / "src/exactmerge/arithmetic"


def sets_of(header):
    return set(re.search(r'target\("(.+?)"', (SOURCE / "native" / header).read_text())[1].split(","))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the kernel is built for x86-64 alone")
def test_the_integer_kernel_is_available_only_with_every_set_that_it_is_compiled_for(tmp_path):
    processor = '-D__builtin_cpu_supports(name)=strcmp(name, getenv("HIDDEN"))'
    build = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", processor, SOURCE / "_integers.c"]
    subprocess.run([*build, "-o", tmp_path / "_integers.so"], check=True)

    def level(hidden):
        ask = [sys.executable, "-c", "import _integers; print(_integers.IS_AVAILABLE)"]
        return int(subprocess.check_output(ask, cwd=tmp_path, env={"HIDDEN": hidden}))

    assert level("nothing") == 2
    assert set(map(level, sets_of("integers_vnni.h") - sets_of("integers.h"))) == {1}
    assert set(map(level, sets_of("integers.h"))) == {0}
