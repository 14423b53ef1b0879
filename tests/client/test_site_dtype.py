import io
import json
import tarfile

import numpy as np
import pytest
from safetensors.numpy import load_file

from exactmerge import Admin, Refused, Site
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.cli.main import run
from exactmerge.client.admin.audit import audit
from tests.arithmetic.twin import units_off
from tests.client.federation import contents, make_base, weights, with_adapter
from tests.client.roles import auditor
from tests.ops.tools import request
from tests.upgrade.earlier import train


@pytest.mark.parametrize("dtype", ["float16", "float32"])
def test_sites_get_bfloat16_and_the_merge_stays_exact(cluster, tmp_path, capsys, dtype):
    base, admin = (
        make_base(tmp_path / "base", width=256, layers=1, dtype=dtype),
        Admin(cluster.url, cluster.admin_token),
    )
    patch_bytes, exports = {}, {}
    for name, options in ((f"own-{dtype}", []), (f"narrow-{dtype}", ["--site-dtype", "bfloat16"])):
        connection = ["--url", cluster.url, "--token", cluster.admin_token]
        assert not run(["model", "create", name, "--base", str(base), "--max-rank", "4", *options, *connection])
        said = capsys.readouterr().out
        assert "A round will cost a site about" in said and ("--site-dtype" in said) == (not options)
        sites = [Site(cluster.url, admin.add_site(name, site), tmp_path / name / site) for site in "ab"]
        for number in range(3):
            for seed, site in enumerate(sites):
                site.push(train(site.pull(rank=2), tmp_path / "trained", (number, seed)), examples=1)
            admin.close_round(name, wait=True)
        admin.export(name, tmp_path / "export", dtype="float64")
        exports[name], results = weights(tmp_path / "export"), sites[0].fetch().published.manifest.shards
        patch_bytes[name] = sum(result.patch.size for result in results)
        assert audit(auditor(admin), name).verdict == "passed"
    assert patch_bytes[name] < patch_bytes[f"own-{dtype}"] / 2

    start = sites[0].pull(rank=2)
    assert {values.dtype for values in load_file(start.base / "model.safetensors").values()} == {BFLOAT16}
    assert json.loads((start.base / "config.json").read_text())["dtype"] == "bfloat16"
    held = with_adapter(start.base, start.adapter)
    assert max(units_off(held[key], exact, BFLOAT16) for key, exact in exports[name].items()) <= 1
    answer = request(cluster.url, "GET", f"/v1/models/{name}/versions/3/pull.tar?rank=2", cluster.admin_token)
    with tarfile.open(fileobj=io.BytesIO(answer.body)) as archive:
        found = {file: archive.extractfile(f"base/{file}").read() for file in contents(start.base)}
    assert found == contents(start.base)
    admin.export(name, tmp_path / "export")
    assert {values.dtype.name for values in load_file(tmp_path / "export" / "model.safetensors").values()} == {dtype}


@pytest.mark.parametrize("dtype", ["float64", "int8"])
def test_another_dtype_is_refused(cluster, tmp_path, dtype):
    with pytest.raises(Refused, match="dtype"):
        Admin(cluster.url, cluster.admin_token).create_model("bad", make_base(tmp_path / "base"), site_dtype=dtype)


def test_a_site_follows_through_new_steps_and_a_new_base(cluster, tmp_path):
    """Rounds nearly erase a float32 matrix, so that its units shrink, and then bring it back."""
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model("erased", make_base(tmp_path / "base", 32, 1, np.float32), max_rank=32, max_update=2)
    site, updates = Site(cluster.url, admin.add_site("erased", "a"), tmp_path / "a"), []
    version = site.fetch()
    spec, original = version.layout.matrices[0], version.base(0).astype(np.float64)
    for share in (-0.0099, -0.0101, -0.6, -0.3799, 0.9999):
        change = Factors((share * original).astype(np.float32), np.eye(32, dtype=np.float32), 1.0, 0)
        site.push_factors([change, None], 1, version.stamp(0), assume_start=True)
        admin.close_round("erased", wait=True)
        version, start = site.fetch(), site.pull(rank=0)
        admin.export("erased", tmp_path / "export", dtype="float64")
        assert units_off(weights(start.base)[spec.key], weights(tmp_path / "export")[spec.key], np.float32) <= 1
        assert audit(auditor(admin), "erased").verdict == "passed"
        updates.append(version.published.manifest.shards[0].update[1:])
    assert updates == [("grid",), ("patch",), ("grid",), ("base", "grid"), ("base", "grid")]
