"""Weights beyond float16's range are refused by name, never clipped."""

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Refused, Site
from exactmerge.arithmetic.types import Factors
from tests.client.federation import make_base


@pytest.mark.parametrize("earlier", [-1, -30000], ids=["in the head", "in the residual"])
def test_neither_a_start_nor_an_export_clips(cluster, tmp_path, earlier):
    base, name = make_base(tmp_path / "base", width=16, layers=1, dtype=np.float16), f"half{earlier}"
    tensors = load_file(base / "model.safetensors")
    save_file({key: np.full_like(values, 60000) for key, values in tensors.items()}, base / "model.safetensors")
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model(name, base=base, max_rank=1)
    site = Site(cluster.url, admin.add_site(name, "a"), tmp_path / "work")
    for change in (earlier, 7000):  # The head holds the larger of the two.
        version = site.fetch()
        spec = version.layout.matrices[0]
        b, a = np.zeros((spec.rows, 1), np.float32), np.zeros((1, spec.columns), np.float32)
        b[int(change > 0)], a[0, int(change > 0)] = change, 1
        records = [Factors(b, a, 1.0, 0)] + [None] * (len(version.layout.matrices) - 1)
        site.push_factors(records, 1, version.stamp(0))
        admin.close_round(name, wait=True)
    for action in (lambda: site.pull(rank=0), lambda: admin.export(name, tmp_path / "out")):
        with pytest.raises(Refused, match=f"{spec.module}.* too large for float16"):
            action()
    admin.export(name, tmp_path / "out", dtype="float32")
    assert load_file(tmp_path / "out" / "model.safetensors")[spec.key][1, 1] == pytest.approx(67000)
