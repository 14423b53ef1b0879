"""A quantized copy shows whether it was made from the start or from earlier weights."""

import numpy as np
import pytest
import torch
from bitsandbytes import functional
from safetensors.torch import save_file

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.quantized import codes_in, is_from_before
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.formats.layout import Matrix

SPEC = Matrix("q.weight", "q", "linear", "BF16", 384, 512)
RANDOM = np.random.default_rng(0)
VERSIONS = np.cumsum([RANDOM.normal(0, rms, (384, 512)) for rms in (0.02, 1e-3, 1e-3, 1e-3)], axis=0).astype("f4")
ORIGINAL, *_, START = VERSIONS.astype(BFLOAT16)


def four_bits(kind, **options):
    def quantize(values):
        packed, state = functional.quantize_4bit(values, quant_type=kind, compress_statistics=True, **options)
        return {SPEC.key: packed} | {f"{SPEC.key}.{name}": each for name, each in state.as_dict(packed=True).items()}

    return quantize


def as_mlx(values):
    """Eight codes to a word, the first in the lowest bits. Half of the groups have a negative scale."""
    groups = values.numpy().reshape(-1, 64) * RANDOM.choice([-1, 1], (values.numel() // 64, 1))
    codes = np.rint(15 * (groups - groups.min(1, keepdims=True)) / np.ptp(groups, axis=1, keepdims=True))
    words = (codes.astype("u4").reshape(384, -1, 8) << 4 * np.arange(8, dtype="u4")).sum(axis=2, dtype="u4")
    return {SPEC.key: torch.from_numpy(words)}


FORMATS = {
    "nf4": four_bits("nf4"),
    "fp4": four_bits("fp4"),
    "nf4 stored as floats": four_bits("nf4", quant_storage=torch.bfloat16),
    "int8": lambda values: {SPEC.key: functional.int8_vectorwise_quant(values.half())[0]},
    "fp8": lambda values: {SPEC.key: (1000 * values).to(torch.float8_e4m3fn)},
    "mlx": as_mlx,
}


def is_stale(folder, kind, source):
    save_file(FORMATS[kind](torch.from_numpy(source.astype("f4"))), path := folder / "model.safetensors")
    return is_from_before(codes_in(TensorFile(path), SPEC), START, ORIGINAL)


@pytest.mark.parametrize("kind", FORMATS)
def test_a_copy_of_any_earlier_version_shows_and_one_of_the_start_or_its_export_passes(tmp_path, kind):
    assert [is_stale(tmp_path, kind, source) for source in (*VERSIONS, START)] == [True, True, True, False, False]


@pytest.mark.parametrize("rms", [1e-4, 1e-3, 1e-2])
def test_a_copy_that_was_tuned_or_rescaled_as_it_was_quantized_passes(tmp_path, rms):
    assert not is_stale(tmp_path, "int8", START.astype("f4") + RANDOM.normal(0, rms, START.shape))
    assert not is_stale(tmp_path, "int8", START.astype("f4") * np.exp(RANDOM.normal(0, 50 * rms, 512)))
