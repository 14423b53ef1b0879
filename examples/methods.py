"""Ways to run the rounds. Each puts a site's start into one shared model, and takes what the site trained.

Those that exactmerge offers go through a real cluster. The others are worked out here, in float64.
"""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import ClassVar

import numpy as np
import torch
from msgspec.structs import replace
from transformers import AutoModelForCausalLM

from exactmerge import Admin, Site
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.starting import default_alpha
from exactmerge.deploy.local import down, up
from exactmerge.server.merger.results import seed_for
from exactmerge.train import Learner
from exactmerge.train.model.live import LiveModel, Lora
from exactmerge.verify.trainer.verifier import Verifier
from examples.small_model import Holder

TOP_RANK = 64
SCALE = 2.0
Uploads = dict[Holder, list[Factors]]


def wide(values: np.ndarray) -> torch.Tensor:
    return torch.from_numpy(values.astype(np.float64))


def shares(uploads: Uploads) -> dict[Holder, float]:
    return {holder: holder.records / sum(holder.records for holder in uploads) for holder in uploads}


def plain_bytes(uploads: Uploads) -> float:
    return float(np.mean([sum(factors.a.nbytes + factors.b.nbytes for factors in sent) for sent in uploads.values()]))


def load(folder: Path):
    """Every method computes in float32, so that only its starts and its merge set it apart."""
    return AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)


class ExactMerge:
    """Sites train the leading components of the merged update, with the rest of it frozen."""

    fresh = False
    policy: ClassVar = {}

    def __init__(self, base: Path, folder: Path, stack: ExitStack, holders: list[Holder]) -> None:
        stack.callback(down, folder / "cluster")
        cluster = up(folder / "cluster", nodes=1)
        self._base, self._folder, self._admin = base, folder, Admin(cluster.url, cluster.admin_token, patience_s=600)
        self._admin.create_model(
            "code", base, keep_versions=2, keep_uploads=0, max_update=100, accept_exposure=True, **self.policy
        )
        tokens = self._admin.add_sites("code", [holder.name for holder in holders])
        self._sites = {name: Site(cluster.url, token, folder / name, patience_s=600) for name, token in tokens.items()}
        # The sites take turns on one model, so one of them downloads for all.
        self._learner = Learner(self._sites[holders[0].name], load=load)
        self._stamps: dict[Holder, Stamp] = {}
        self._turn: Holder | None = None

    def scale(self, rank: int) -> float:
        return SCALE

    def start(self, holder: Holder):
        learner = self._learner
        learner.rank, learner.alpha, learner.fresh = holder.rank, self.scale(holder.rank) * holder.rank, self.fresh
        self._stamps[holder], self._turn = learner.load_newest(), holder
        return learner.model

    def factors(self) -> list[Factors]:
        Verifier.of(self._learner.model.get_base_model()).prove()  # They are pushed once the model has moved on.
        return self._learner.live.records(self._stamps[self._turn])

    def merge(self, uploads: Uploads) -> tuple[float, float]:
        """Returns the mean bytes that a site has uploaded, and that it downloads for the next round."""
        sizes = []
        for holder, records in uploads.items():
            site = self._sites[holder.name]
            # It was trained on the first site's pull, and only this site sends it.
            receipt = site.push_factors(records, holder.records, self._stamps[holder], assume_start=True)
            sizes.append(len(site.workspace.outbox.read(receipt.round, receipt.upload)))
        self._admin.close_round("code", wait=True)
        newest = max(self._admin.model_status("code").versions, key=lambda kept: kept.version)
        return float(np.mean(sizes)), newest.download_bytes

    def merged_model(self):
        self._learner.rank, self._learner.alpha, self._learner.fresh = TOP_RANK, None, False
        self._learner.load_newest()
        return self._learner.model

    def changes(self) -> Iterator[torch.Tensor]:
        """Merged less original weights, for each matrix."""
        self._admin.export("code", self._folder / "export", dtype="float64")
        original, merged = Checkpoint(self._base), Checkpoint(self._folder / "export")
        for spec in original.layout(None).matrices:
            yield wide(merged.matrix(replace(spec, dtype="F64"))) - wide(original.matrix(spec))


class ExactStarts(ExactMerge):
    """The same weights in a float32 checkpoint, whose grid is 65,536 times finer than that of bfloat16."""

    def __init__(self, base: Path, folder: Path, stack: ExitStack, holders: list[Holder]) -> None:
        load(base).save_pretrained(folder / "float32")
        super().__init__(folder / "float32", folder, stack, holders)


class RoundedUploads(ExactMerge):
    policy: ClassVar = {"upload_tolerance": 0.1}


class FreshAdapters(ExactMerge):
    """As FLoRA: everything merged is frozen, and each round starts new adapters. This is exactmerge's rank 0."""

    fresh = True


class ScaleByRank(ExactMerge):
    """The scale that a pull gives by default, at which equal training makes about equal updates at every rank."""

    def scale(self, rank: int) -> float:
        return default_alpha(rank, rslora=False) / rank


class EqualFactors(ExactMerge):
    """Each component starts with as much in B as in A, unless it is very weak."""

    def start(self, holder: Holder):
        model = super().start(holder)
        for matrix, factors in enumerate(self.factors()):
            shift = np.sqrt(np.maximum(np.linalg.norm(factors.b, axis=0), 0.25))
            self._learner.live.set_factors(matrix, factors.b / shift, factors.a * shift[:, None])
        return model


class OneAdapter:
    """The methods whose merged model is the original plus one adapter, of which a site gets the leading part."""

    def __init__(self, base: Path, folder: Path, stack: ExitStack, holders: list[Holder]) -> None:
        layout = Checkpoint(base).layout(None)
        self._live = LiveModel(load(base), layout)
        self._stamp = Stamp("local", 0, "none", 0, tuple(range(len(layout.matrices))))
        # The same first A as a cluster hands out, so that round 1 trains alike under every method that continues.
        heads = (first_head(m.rows, m.columns, TOP_RANK, seed_for(0, i)) for i, m in enumerate(layout.matrices))
        self._adapter = [(wide(head.b), wide(head.a)) for head in heads]  # The scale is part of b.

    def start(self, holder: Holder):
        return self._at(holder.rank)

    def factors(self) -> list[Factors]:
        return self._live.records(self._stamp)

    def merge(self, uploads: Uploads) -> tuple[float, float]:
        for matrix in range(len(self._adapter)):
            sent = {holder: records[matrix] for holder, records in uploads.items()}
            parts = [(share, SCALE * wide(sent[c].b), wide(sent[c].a)) for c, share in shares(uploads).items()]
            self._adapter[matrix] = self.combine(parts)
        return plain_bytes(uploads), plain_bytes(uploads)

    def combine(self, parts):
        """One matrix's (b, a), from each site's (share, b, a)."""
        raise NotImplementedError

    def merged_model(self):
        return self._at(len(self._adapter[0][1]))

    def changes(self) -> Iterator[torch.Tensor]:
        return (b @ a for b, a in self._adapter)

    def _at(self, rank: int):
        self._live.attach(Lora(rank, self._stamp.matrices), self._stamp)
        for matrix, (b, a) in enumerate(self._adapter):
            self._live.set_factors(matrix, (b[:, :rank] / SCALE).numpy(), a[:rank].numpy())
        return self._live.model


class PaddedAverage(OneAdapter):
    """Pads B and A with zeros to the largest rank, and averages each on its own."""

    def combine(self, parts):
        pad, rank = torch.nn.functional.pad, max(len(a) for _, _, a in parts)
        mean_b = sum(share * pad(b, (0, rank - len(a))) for share, b, a in parts)
        mean_a = sum(share * pad(a, (0, 0, 0, rank - len(a))) for share, _, a in parts)
        return mean_b, mean_a


class DroppedTail(OneAdapter):
    """As HLoRA: the SVD of the mean of the products. A site never sees the components past its rank."""

    def combine(self, parts):
        left, left_core = torch.linalg.qr(torch.hstack([share * b for share, b, _ in parts]))
        right, right_core = torch.linalg.qr(torch.vstack([a for _, _, a in parts]).T)
        u, values, vh = torch.linalg.svd(left_core @ right_core.T, full_matrices=False)
        return left @ u[:, :TOP_RANK] * values[:TOP_RANK], vh[:TOP_RANK] @ right.T


METHODS = {
    "exactmerge": ExactMerge,
    "exact-starts": ExactStarts,
    "rounded": RoundedUploads,
    "scale-by-rank": ScaleByRank,
    "equal-factors": EqualFactors,
    "fresh": FreshAdapters,
    "dropped-tail": DroppedTail,
    "padded": PaddedAverage,
}
