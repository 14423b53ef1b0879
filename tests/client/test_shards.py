"""Models whose matrices are cut and grouped, on a real cluster, against float64."""

import io
import json
import secrets
import tarfile

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Refused, Site
from exactmerge.arithmetic.types import Factors
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import CONFIG, WEIGHTS, Federation, contents, weights
from tests.client.roles import auditor
from tests.ops.tools import logs_of, request

EMBEDDING, LARGE = "model.embed_tokens", "model.layers.0.mlp.up_proj"
EXPERTS = [f"model.layers.1.mlp.experts.{number}.up_proj" for number in range(7)]
SHAPES = {EMBEDDING: (150, 70), LARGE: (300, 64)} | dict.fromkeys(EXPERTS, (33, 35))  # as they are stored
TILE_WEIGHTS, RANK = 5000, 8


def as_sent(adapter):
    return {
        module: Factors(*(np.ascontiguousarray(each, "f4") for each in pair), 1.0, 0)
        for module, pair in adapter.items()
    }


class Model:
    """It keeps the exact weights, as (out, in), and the sum of the norms of each matrix's updates."""

    def __init__(self, cluster, folder, dtype=ml_dtypes.bfloat16):
        self.cluster, self.folder, self.name, self.dtype = cluster, folder, f"m{secrets.token_hex(4)}", dtype
        self.random, self.admin = np.random.default_rng(0), Admin(cluster.url, cluster.admin_token)
        shapes = SHAPES | {f"model.layers.{number}.norm": (7,) for number in range(200)}
        (base := folder / "base").mkdir()
        (base / "config.json").write_text(json.dumps({"tie_word_embeddings": False}))
        tensors = {f"{key}.weight": self.random.normal(0, 0.02, shape).astype(dtype) for key, shape in shapes.items()}
        save_file(tensors, base / "model.safetensors")
        options = {"tile_weights": TILE_WEIGHTS, "group_weights": TILE_WEIGHTS, "min_sites": 1, "max_update": 5000}
        self.admin.create_model(self.name, base, ["embed_tokens", "up_proj"], max_rank=RANK, **options)
        self.tokens = self.admin.add_sites(self.name, ["a", "b"])
        self.exact, self.moved = self.matrices(base), dict.fromkeys(SHAPES, 0.0)

    def site(self, folder, name="a"):
        return Site(self.cluster.url, self.tokens[name], self.folder / folder)

    @staticmethod
    def matrices(folder):
        found = weights(folder)
        return {key: found[f"{key}.weight"].T if key == EMBEDDING else found[f"{key}.weight"] for key in SHAPES}

    def noise(self, modules=SHAPES, size=0.02):
        shapes = {module: self.exact[module].shape for module in modules}
        return {
            module: (self.random.normal(0, size, (rows, RANK)), self.random.normal(0, 0.02, (RANK, columns)))
            for module, (rows, columns) in shapes.items()
        }

    def push(self, *adapters):
        for name, adapter in zip("ab", adapters, strict=False):
            version = (site := self.site(name, name)).fetch()
            records = [as_sent(adapter).get(spec.module) for spec in version.layout.matrices]
            site.push_factors(records, 10, version.stamp(0), assume_start=True)

    def expect(self, *adapters):
        mean = {module: np.zeros_like(values) for module, values in self.exact.items()}
        for module, sent in (item for adapter in adapters for item in as_sent(adapter).items()):
            mean[module] += sent.b.astype("f8") @ sent.a / len(adapters)
        self.exact = {module: self.exact[module] + mean[module] for module in SHAPES}
        self.moved = {module: self.moved[module] + np.linalg.norm(mean[module]) for module in SHAPES}

    def round(self, *adapters):
        self.push(*adapters)
        self.admin.close_round(self.name, wait=True, timeout=120)
        self.expect(*adapters)
        return self.check()

    def check(self):
        """Promises 4 and 6, for a site that follows the patches, a newcomer and curl. Returns the version."""
        merged = self.matrices(self.admin.export(self.name, self.folder / "export", dtype="float64").folder)
        start = self.site("follower").pull(rank=4, alpha=4, targets=["up_proj"])
        held, factors = self.matrices(start.base), load_file(start.adapter / WEIGHTS)
        for module, exact in self.exact.items():
            assert np.linalg.norm(merged[module] - exact) <= 1e-6 * self.moved[module], module
            if module != EMBEDDING:
                b, a = (factors[f"base_model.model.{module}.lora_{side}.weight"].astype("f8") for side in "BA")
                held[module] += b @ a
            unit = float(ml_dtypes.finfo(self.dtype).eps) * np.linalg.norm(exact)
            assert np.linalg.norm(held[module] - merged[module]) <= unit, module
        new = self.site(secrets.token_hex(4)).pull(rank=4, alpha=4, targets=["up_proj"])
        path = f"/v1/models/{self.name}/versions/{start.version}/pull.tar?rank=4&targets=up_proj"
        with tarfile.open(fileobj=io.BytesIO(request(self.cluster.url, "GET", path, self.tokens["a"]).body)) as archive:
            by_curl = archive.extractfile("base/model.safetensors").read()
        assert contents(start.base) == contents(new.base) and contents(new.base)["model.safetensors"] == by_curl
        report = audit(auditor(self.admin), self.name)
        assert (report.problems, report.verdict, len(report.matrices)) == ([], "passed", len(SHAPES))
        assert "Traceback" not in logs_of(self.cluster)
        return self.site("a").fetch()


def number_of(version, module):
    return [spec.module for spec in version.layout.matrices].index(module)


@pytest.mark.parametrize("dtype", [ml_dtypes.bfloat16, np.float32])
def test_rounds_and_a_rollback_keep_the_promises(cluster, tmp_path, dtype):
    model = Model(cluster, tmp_path, dtype)
    shards = model.check().layout.shards
    assert [(len(one.heads), len(one.tiles)) for one in shards] == [
        *[(1, 0), *[(0, 1)] * 3],
        *[(1, 0), *[(0, 1)] * 4],
        *[(4, 4), (3, 3)],
    ]
    model.round(model.noise([LARGE, EXPERTS[1]]), model.noise([LARGE, EXPERTS[2]]))
    model.site("away").pull(rank=0)
    model.round(model.noise(), model.noise())
    exact, base = model.exact, contents(model.site("rolled").pull(rank=0).base)
    version = model.round(model.noise(), model.noise(EXPERTS[:2]))
    assert {kind for result in version.published.manifest.shards for kind in result.update} <= {
        "head_patch",
        "head",
        "patch",
    }
    assert contents(model.site("away").pull(rank=0).base) == contents(model.site("rolled").pull(rank=0).base)
    model.admin.rollback(model.name, 2)
    model.site("a").wait(after=3, timeout=120)
    model.exact = exact
    model.check()
    assert contents(model.site("rolled").pull(rank=0).base) == base
    model.round(model.noise(), model.noise())


def test_a_tile_that_nobody_trained_stays_as_it_was_while_its_head_moves(cluster, tmp_path):
    model = Model(cluster, tmp_path)
    model.round(model.noise(), model.noise())
    before = model.matrices(tmp_path / "export")[LARGE]
    adapters = model.noise([LARGE], 0.2), model.noise([LARGE], 0.2)
    for adapter in adapters:
        adapter[LARGE][0][64:] = 0
    model.round(*adapters)
    change = model.matrices(tmp_path / "export")[LARGE] - before
    assert np.linalg.norm(change[64:]) <= 1e-7 * np.linalg.norm(change)


def test_one_tile_makes_its_matrix_give_up_a_head_that_cancels_its_weights(cluster, tmp_path):
    """Round 1 makes the first tile's weights large, and round 2 pushes that out of the head. Round 3 takes it back."""
    model = Model(cluster, tmp_path)
    (b, a), (other_b, other_a) = (model.noise([LARGE], size)[LARGE] for size in (30, 300))
    b[64:], other_b[:64], a[:, 32:], other_a[:, :32] = 0, 0, 0, 0
    model.round({LARGE: (b, a)})
    model.round({LARGE: (other_b, other_a)})
    version = model.round({LARGE: (-2 * b, a)}, {LARGE: (-2 * other_b, other_a)})
    assert not version.head(number_of(version, LARGE)).b.any()
    exact = model.exact
    assert model.round(model.noise(), model.noise()).head(number_of(version, LARGE)).b.any()
    model.admin.rollback(model.name, 3)
    model.site("a").wait(after=4, timeout=120)
    model.exact = exact
    model.check()


def test_one_matrix_of_a_group_gets_a_dense_base_and_new_steps_beside_its_neighbours(cluster, tmp_path):
    """A float32 matrix is erased, which no grid on the original weights can count."""
    model = Model(cluster, tmp_path, np.float32)
    left, values, right = np.linalg.svd(model.exact[EXPERTS[1]], full_matrices=False)
    for first in range(0, len(values), RANK):
        part = slice(first, first + RANK)
        version = model.round(model.noise(EXPERTS[2:]) | {EXPERTS[1]: (-left[:, part] * values[part], right[part])})
    shard = version.layout.head_shard(number_of(version, EXPERTS[1]))
    assert len(shard.tiles) > 1 and "base" in version.published.manifest.shards[shard.number].update
    exported = [
        model.site("a").export_lora(tmp_path / "own", 8),
        model.admin.export(model.name, tmp_path / "l", lora=8),
    ]
    assert exported[0].left_out == pytest.approx(exported[1].left_out, 1e-4)
    model.round(model.noise(EXPERTS[2:]))
    model.round(model.noise())
    model.round(model.noise())


def test_an_exclusion_from_a_held_version_merges_every_head_and_tile_again(cluster, tmp_path):
    model = Model(cluster, tmp_path)
    model.admin.set_policy(model.name, hold=True)
    model.push(kept := model.noise(), model.noise(size=0.2))
    model.admin.close_round(model.name, wait=True, timeout=120)
    model.admin.exclude(model.name, ["b"])
    model.admin.set_policy(model.name, hold=False)
    model.site("a").wait(after=0, timeout=120)
    model.expect(kept)
    model.check()


def test_a_form_counts_as_the_same_upload_as_the_clients_pack(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, tile_weights=20_000, group_weights=20_000)
    trained = federation.train((site := federation.site("a")).pull(rank=4))
    fields = ((b"config", CONFIG), (b"weights", WEIGHTS))
    lead = b'--x\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n'
    form = b"".join(lead % (field, (trained / name).read_bytes()) for field, name in fields) + b"--x--\r\n"
    path, kind = f"/v1/models/{federation.model}/adapters?examples=1", "multipart/form-data; boundary=x"
    receipt = request(cluster.url, "POST", path, federation.tokens["a"], form, {"Content-Type": kind}).json
    assert site.push(trained, examples=1).upload == receipt["upload"]
    federation.close()
    assert len(site.fetch().layout.parts) < 4 and audit(auditor(federation.admin), federation.model).verdict == "passed"


def test_updates_that_cancel_are_merged_exactly(cluster, tmp_path):
    model = Model(cluster, tmp_path)
    adapter = model.noise(size=1.0)
    model.round(adapter, {module: (-b * (1 + 1e-4), a) for module, (b, a) in adapter.items()})


def test_a_backup_is_restored_and_goes_on(cluster, start_cluster, tmp_path):
    model = Model(other := start_cluster(nodes=1), tmp_path)
    model.round(model.noise(), model.noise())
    assert model.admin.status().blobs < 40  # for 200 fixed tensors too
    back_up(auditor(model.admin), tmp_path / "backup")
    model.cluster, model.admin = cluster, Admin(cluster.url, cluster.admin_token)
    restore(model.admin, tmp_path / "backup", accept_exposure=True)
    model.admin.confirm_sites(model.name)
    model.round(model.noise(), model.noise())
    assert "Traceback" not in logs_of(other)


@pytest.mark.parametrize("size", [-1, 0, 1.5, "large", 1 << 40])
def test_a_size_that_makes_no_sense_is_refused(cluster, tmp_path, size):
    with pytest.raises(Refused, match="tile_weights"):
        Admin(cluster.url, cluster.admin_token).create_model("refused", tmp_path, tile_weights=size)
