"""The coders' loops for each kind of processor write and read the same bytes as the portable ones."""

import importlib.util
import subprocess
import sysconfig
from pathlib import Path

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Steps, place
from exactmerge.codec import _entropy, guided
from exactmerge.codec.patch import apply_patch, encode_patch, is_guided
from tests.codec.common.guided import rounds

SOURCE = Path(__file__).parents[2] / "src/exactmerge/codec/_entropy.c"
BUILDS = {
    "portable": "-DPORTABLE",
    "no AVX-512": '-D__builtin_cpu_supports(name)=(strcmp(name, "x86-64-v4") && __builtin_cpu_supports(name))',
}
SHAPE, MATRIX = (301, 333), 9


@pytest.mark.parametrize("build", BUILDS)
def test_every_build_writes_and_reads_the_same_moves(build, tmp_path, monkeypatch):
    include, made = f"-I{sysconfig.get_path('include')}", tmp_path / "_entropy.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-fwrapv", include, BUILDS[build], SOURCE, "-o", made], check=True)
    other = importlib.util.module_from_spec(importlib.util.spec_from_file_location("_entropy", made))
    for old, new, spill in rounds(SHAPE, 3 * 2.0**-8):
        data = encode_patch(old, new, MATRIX, spill)
        with monkeypatch.context() as built:
            built.setattr(guided, "_entropy", other)
            assert is_guided(data) and encode_patch(old, new, MATRIX, spill) == data
            assert np.array_equal(apply_patch(old, data, MATRIX).cells, new.cells)
    random, steps = np.random.default_rng(0), Steps(1.0, *(np.zeros(side, np.int8) for side in SHAPE))
    for before, moved in [
        (0, 1e-4),
        (0.02, 0.02),
        (0.3, 0.02),
        (1, 1),
        (1, 9),
        (30, 0.05),
        (30, 30),
        (1e5, 0.1),
        (1e7, 1e7),
    ]:
        residual = random.normal(0, before, SHAPE)
        cells = [place(residual, steps, None, MATRIX)[0].cells]
        for _ in range(9):
            residual += random.normal(0, moved / 3, SHAPE)
            cells.append(place(residual, steps, cells[-1], MATRIX)[0].cells)
        for old, new in [(None, cells[-1]), cells[:2], cells[-2:]]:
            streams = _entropy.encode_moves(old, new, new.size, MATRIX)
            assert other.encode_moves(old, new, new.size, MATRIX) == streams
            for module in (_entropy, other):
                decoded = np.empty_like(new)
                assert module.decode_moves(*streams, old, decoded, new.size, MATRIX) is not None
                assert old is new or np.array_equal(decoded, new)
                assert module.decode_moves(streams[0][:-2], streams[1], old, decoded, new.size, MATRIX) is None
