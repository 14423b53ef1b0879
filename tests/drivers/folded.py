"""A small model whose rounds go through folds, on any cluster, with its exact weights worked out beside it."""

import json
import secrets

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

from exactmerge import Admin, Site
from exactmerge.arithmetic.types import Factors
from tests.client.federation import contents, weights

CUT, WHOLE = "model.layers.0.mlp.up_proj", "model.layers.1.mlp.up_proj"
GROUP = [f"model.layers.2.mlp.experts.{number}.up_proj" for number in range(2)]
SHAPES = {CUT: (384, 128), WHOLE: (128, 128)} | dict.fromkeys(GROUP, (96, 80))
TILE_WEIGHTS, RANK, SITES = 128 * 128, 8, "abc"
DEFERRABLE = 5  # shards: three tiles, a matrix and a group
USUAL, VIOLENT = 2e-3, 1.0  # sizes of B. The first needs a spill, and no spill is near enough to the second.
STEPS = [
    f"{side}_{step}" for step in ("fold", "record_fold", "exact_manifest", "end_fold") for side in ("before", "after")
]
STEPS.insert(0, "before_folding")


class Folded:
    """Its nodes need the patch `fold_small_matrices`."""

    name = "notes"

    def __init__(self, urls, token, folder, **policy):
        self.urls, self.folder, self.random = urls, folder, np.random.default_rng(0)
        self.admin = Admin(urls, token, progress=False)
        tensors = {key: self.random.normal(0, 0.02, shape).astype(ml_dtypes.bfloat16) for key, shape in SHAPES.items()}
        (base := folder / "base").mkdir()
        (base / "config.json").write_text(json.dumps({"tie_word_embeddings": False}))
        save_file({f"{key}.weight": values for key, values in tensors.items()}, base / "model.safetensors")
        sizes = {"tile_weights": TILE_WEIGHTS, "group_weights": TILE_WEIGHTS, "max_rank": RANK}
        self.admin.create_model(self.name, base, ["up_proj"], min_sites=1, max_update=5000, **sizes, **policy)
        self.tokens = self.admin.add_sites(self.name, list(SITES))
        self.exact = {0: self._matrices(base)}  # by version
        self._moved, self._sent, self._sites = dict.fromkeys(SHAPES, 0.0), {}, {}

    @staticmethod
    def _matrices(folder):
        return {key.removesuffix(".weight"): values for key, values in weights(folder).items()}

    def site(self, name="a", folder=None):
        return Site(self.urls, self.tokens[name], self.folder / (folder or name), progress=False)

    def _kept_site(self, name="a", folder=None):
        """One for each folder. In the simulator, a second would wait for ever for the lock of the first's fetch."""
        if (name, folder) not in self._sites:
            self._sites[name, folder] = self.site(name, folder)
        return self._sites[name, folder]

    def status(self):
        return self.admin.model_status(self.name)

    def is_folding(self):
        return bool(self.status().versions[-1].unfolded)

    def manifest(self):
        return self._kept_site().fetch().published.manifest

    def push(self, sites=SITES, size=USUAL):
        """Each site's weight is its place in the alphabet."""
        for name in sites:
            version = (site := self._kept_site(name)).fetch()
            sent = self._sent[name] = {
                key: (
                    self.random.normal(0, size, (rows, RANK)).astype("f4"),
                    self.random.normal(0, 0.02, (RANK, columns)).astype("f4"),
                )
                for key, (rows, columns) in SHAPES.items()
            }
            records = [Factors(*sent[spec.module], 1.0, 0) for spec in version.layout.matrices]
            site.push_factors(records, 1 + SITES.index(name), version.stamp(0), assume_start=True)

    def expect(self, without=""):
        """Of the next version."""
        sent = {1 + SITES.index(name): factors for name, factors in self._sent.items() if name not in without}
        last, self._sent = self.exact[max(self.exact)], {}
        mean = {
            key: sum(n * own[key][0].astype("f8") @ own[key][1] for n, own in sent.items()) / sum(sent)
            for key in SHAPES
        }
        self.exact[len(self.exact)] = {key: last[key] + mean[key] for key in SHAPES}
        self._moved = {key: self._moved[key] + np.linalg.norm(mean[key]) for key in SHAPES}

    def close(self, wait=True):
        self.admin.close_round(self.name, wait=wait, timeout=120)

    def round(self, size=USUAL):
        self.push(size=size)
        self.close()
        self.expect()

    def start(self, version=None):
        """Checks promise 6, and that a newcomer gets the bytes that a follower has. Returns those."""
        new = self._kept_site(folder=secrets.token_hex(4)).pull(rank=0, version=version)
        for key, held in self._matrices(new.base).items():
            exact = self.exact[new.version][key]
            unit = np.linalg.norm(np.spacing(np.abs(exact).astype(ml_dtypes.bfloat16)).astype("f8"))
            assert np.linalg.norm(held - exact) <= unit, key
        assert version is not None or contents(self._kept_site().pull(rank=0).base) == contents(new.base)
        return contents(new.base)

    def check_export(self, version=None):
        """Promise 4."""
        exported = self.admin.export(self.name, self.folder / "export", version=version, dtype="float64")
        for key, merged in self._matrices(exported.folder).items():
            assert np.linalg.norm(merged - self.exact[exported.version][key]) <= 1e-6 * self._moved[key], key
