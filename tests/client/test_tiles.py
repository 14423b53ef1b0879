"""Sites and exports of models whose matrices are cut into tiles or put into groups."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from exactmerge import Admin, Site
from exactmerge.client import tiles
from tests.client.federation import WEIGHTS, contents

BASES = Path(__file__).parents[1] / "fixtures" / "adapters" / "bases"


@pytest.mark.parametrize("room", [0, 1 << 30])
def test_tiles_of_transposed_matrices_and_of_extras_land_in_their_places(cluster, tmp_path, monkeypatch, room):
    pytest.importorskip("transformers")
    monkeypatch.setattr(tiles, "memory_bytes", lambda: room)
    admin, base = Admin(cluster.url, cluster.admin_token), shutil.copytree(BASES / "gpt2-hub", tmp_path / "base")
    found = []
    for name, cut in ((f"whole-{room}", {}), (f"cut-{room}", {"tile_weights": 100})):
        admin.create_model(name, base=base, extras=["wpe"], **cut)
        start = Site(cluster.url, admin.add_site(name, "a"), tmp_path / name).pull(rank=4)
        exported = admin.export(name, tmp_path / f"{name}-out").folder
        lora = admin.export(name, tmp_path / f"{name}-lora", lora=2).folder
        assert contents(start.base).items() <= contents(exported).items()
        found.append([contents(start.base), load_file(start.adapter / WEIGHTS), load_file(lora / WEIGHTS)])
    assert found[0][0] == found[1][0]
    for whole, cut in zip(found[0][1:], found[1][1:], strict=True):
        assert any("wpe" in key for key in whole) and all(np.array_equal(whole[key], cut[key]) for key in whole)
