"""A copy that was tuned and packed shows whether it was made from the start or from earlier weights."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.packed import lies_behind, weights_in
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.formats.layout import Matrix
from tests.checkpoints.packers import FORMATS

SPEC = Matrix("q.weight", "q", "linear", "BF16", 256, 384)
RANDOM = np.random.default_rng(0)
ROUNDS = [RANDOM.normal(0, 1e-2, (256, 4)) @ RANDOM.normal(0, 3e-2, (4, 384)) for _ in range(3)]
VERSIONS = np.cumsum([0.015 * RANDOM.standard_t(5, (256, 384)), *ROUNDS], axis=0).astype("f4")
ORIGINAL, *_, START = VERSIONS.astype(BFLOAT16)


def unpack(folder, parts):
    save_file({f"q.{name}": np.ascontiguousarray(part) for name, part in parts.items()}, folder / "model.safetensors")
    file = TensorFile(folder / "model.safetensors")
    return weights_in(dict.fromkeys(file.entries, file), SPEC)


@pytest.mark.parametrize("kind", FORMATS)
def test_a_copy_of_any_earlier_version_shows_and_one_of_the_start_or_its_export_passes(tmp_path, kind):
    copies = [unpack(tmp_path, FORMATS[kind](source)) for source in (*VERSIONS, START.astype("f4"))]
    assert [lies_behind(copy, START, ORIGINAL) for copy in copies] == [True, True, True, False, False]


@pytest.mark.parametrize("times", [0.5, 0.99, 1.01, 2])
def test_clipping_is_not_taken_for_age_where_the_rounds_rescaled_the_largest_weights(tmp_path, times):
    start = np.where(np.abs(VERSIONS[0]) > 0.03, times, 1).astype("f4") * VERSIONS[0] + ROUNDS[0].astype("f4") / 10
    assert not lies_behind(unpack(tmp_path, FORMATS["awq, clipped hard"](start)), start, VERSIONS[0])


def test_a_rotated_copy_and_other_formats_under_the_same_names_are_not_judged(tmp_path):
    turn = np.linalg.qr(np.random.default_rng(1).normal(size=(384, 384)))[0]
    assert not lies_behind(unpack(tmp_path, FORMATS["gptq"](VERSIONS[-1] @ turn)), START, ORIGINAL)
    for parts in (FORMATS["gptq"](VERSIONS[0]), FORMATS["awq"](VERSIONS[0]), FORMATS["compressed"](VERSIONS[0])):
        for name, part in parts.items():
            for other in (part.ravel(), part[:1], part[:0], part.astype("u1"), part.astype("f4")):
                weights = unpack(tmp_path, parts | {name: other})
                assert weights is None or weights.shape == START.shape
