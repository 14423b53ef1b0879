"""Matrices that are a part of a stored tensor, or are made of several."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.local import LocalCopy
from exactmerge.client.tiles import TileWriter
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout, Matrix, Tensor

SHAPES = {"gate.weight": (5, 6), "up.weight": (5, 6), "packed": (2, 7, 3), "flipped": (2, 4, 9)}
MATRICES = (
    Matrix("gate.weight", "fused", "linear", "F32", 10, 6, then=("up.weight",)),
    *(Matrix("packed", f"packed.{at}", "linear", "F32", 7, 3, offset=21 * at) for at in range(2)),
    *(Matrix("flipped", f"flipped.{at}", "conv1d", "F32", 9, 4, offset=36 * at) for at in range(2)),
)
TENSORS = tuple(Tensor(key, "F32", shape, "model.safetensors") for key, shape in SHAPES.items())
LAYOUT = Layout(tensors=TENSORS, files=(), matrices=MATRICES)


@pytest.mark.parametrize("tile_weights", [20, 1000])
def test_tiles_are_read_from_and_written_to_their_own_entries(tmp_path, tile_weights):
    random = np.random.default_rng(0)
    stored = {key: random.standard_normal(shape, np.float32) for key, shape in SHAPES.items()}
    wanted = [np.vstack([stored["gate.weight"], stored["up.weight"]]), *stored["packed"], *stored["flipped"].mT]
    save_file(stored, tmp_path / "model.safetensors")
    (layout := LAYOUT.sharded(tile_weights)).check()
    checkpoint, copy = Checkpoint(tmp_path), LocalCopy(tmp_path, layout)
    writer = TileWriter(tmp_path / "out", layout, None, tmp_path)
    for shard in layout.shards:
        for tile, data in zip(shard.tiles, checkpoint.read_shard(layout, shard), strict=True):
            rows = wanted[tile.matrix][tile.slice].copy()
            assert bytes(data) == (rows.T if MATRICES[tile.matrix].transposed else rows).tobytes()
            assert bytes(copy.tile(tile)) == rows.tobytes()
            writer.write_tile(tile, rows)
    np.testing.assert_equal(load_file(tmp_path / "out/model.safetensors"), stored)


@pytest.mark.parametrize(
    ("matrices", "words"),
    [
        (MATRICES[:2], "does not match"),
        (MATRICES[2:], "does not match"),
        ((*MATRICES[:2], replace(MATRICES[2], offset=24)), "does not match"),
        ((*MATRICES[:2], replace(MATRICES[2], offset=18)), "twice"),
        ((replace(MATRICES[0], then=("gate.weight",)),), "twice"),
        ((replace(MATRICES[0], then=("absent",)),), "does not match"),
    ],
)
def test_matrices_must_cover_their_tensors_once(matrices, words):
    with pytest.raises(Refused, match=words):
        replace(LAYOUT, matrices=matrices).sharded().check()


def test_a_release_that_knows_no_pieces_is_shut_out():
    with pytest.raises(Refused, match="must state format 3"):
        replace(LAYOUT.sharded(), format=2).check()
