"""Pins the formats. Published versions must stay readable, and every processor must write the same bytes.

The golden files hold the arrays as bits beside their coded bytes. They are never made again: a new format adds one.
"""

from pathlib import Path

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.head_patch import apply_head_patch
from exactmerge.codec.patch import apply_patch, decode_grid, encode_grid, encode_patch, parse_plain_grid
from tests.codec.samples import MATRIX, plain, same_bits

GOLDEN = {**np.load(Path(__file__).with_name("golden.npz")), **np.load(Path(__file__).with_name("golden2.npz"))}
SHAPE = (40, 90)


@pytest.mark.parametrize("dtype", ["bfloat16", "float16", "float32"])
def test_grid(dtype):
    old, new = (parse_plain_grid(GOLDEN[f"{dtype} {name}"].tobytes(), *SHAPE) for name in ("old", "new"))
    patch, whole = (GOLDEN[f"{dtype} {name}"].tobytes() for name in ("patch", "whole"))
    assert plain(apply_patch(old, patch, MATRIX)) == plain(decode_grid(whole, *SHAPE, MATRIX)) == plain(new)
    assert (encode_patch(old, new, MATRIX), encode_grid(new, MATRIX)) == (patch, whole)


@pytest.mark.parametrize("name", ["coarse", "fine"])
def test_head_patch(name):
    old, patch, new = (GOLDEN[f"{name} {part}"].tobytes() for part in ("old", "patch", "new"))
    assert encode_head(apply_head_patch(decode_head(old, *SHAPE, 6), patch)) == new


@pytest.mark.parametrize("name", ["head", "head on a grid"])
def test_head(name):
    b, a = GOLDEN[f"{name} b"].view(BFLOAT16), GOLDEN[f"{name} a"].view(BFLOAT16)
    decoded = decode_head(GOLDEN[name].tobytes(), len(b), a.shape[1], len(a))
    assert same_bits(decoded.b, b) and same_bits(decoded.a, a)
    assert encode_head(Head(b, a)) == GOLDEN[name].tobytes()
