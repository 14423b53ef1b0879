"""Five ways to run the rounds. Each puts a site's start into one shared model, and takes what the site trained.

The two that exactmerge offers go through a real cluster. The others are worked out here, in float64.
"""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import torch
from transformers import AutoModelForCausalLM

from exactmerge import Admin, Site
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.deploy.local import down, up
from exactmerge.server.merger.results import seed_for
from exactmerge.train import Learner
from exactmerge.train.live import LiveModel, Lora
from examples.clinic_notes import CLINICS, Clinic

TOP_RANK = 64
SCALE = 2.0
Uploads = dict[Clinic, list[Factors]]


def wide(values: np.ndarray) -> torch.Tensor:
    return torch.from_numpy(values.astype(np.float64))


def shares(uploads: Uploads) -> dict[Clinic, float]:
    return {clinic: clinic.records / sum(clinic.records for clinic in uploads) for clinic in uploads}


class ExactMerge:
    """Sites train the leading components of the merged update, with the rest of it frozen."""

    clinics = CLINICS
    fresh = False

    def __init__(self, base: Path, folder: Path, stack: ExitStack) -> None:
        stack.callback(down, folder / "cluster")
        cluster = up(folder / "cluster", nodes=1)
        self._base, self._folder, self._admin = base, folder, Admin(cluster.url, cluster.admin_token, patience_s=600)
        self._admin.create_model("notes", base, keep_versions=1, keep_uploads=0)
        tokens = self._admin.add_sites("notes", [clinic.name for clinic in CLINICS])
        self._sites = {name: Site(cluster.url, token, folder / name, patience_s=600) for name, token in tokens.items()}
        # The sites take turns on one model, so one of them downloads for all.
        self._learner = Learner(self._sites[CLINICS[0].name])
        self._stamps: dict[Clinic, Stamp] = {}
        self._turn: Clinic | None = None

    def start(self, clinic: Clinic):
        self._learner.rank, self._learner.fresh = clinic.rank, self.fresh
        self._stamps[clinic], self._turn = self._learner.load_newest(), clinic
        return self._learner.model

    def factors(self) -> list[Factors]:
        return self._learner.live.records(self._stamps[self._turn])

    def merge(self, uploads: Uploads) -> float:
        """Returns the mean bytes that a site downloads for the next round."""
        for clinic, records in uploads.items():
            self._sites[clinic.name].push_factors(records, clinic.records, self._stamps[clinic])
        self._admin.close_round("notes", wait=True)
        return max(self._admin.model_status("notes").versions, key=lambda kept: kept.version).download_bytes

    def merged_model(self):
        self._learner.rank, self._learner.fresh = TOP_RANK, False
        self._learner.load_newest()
        return self._learner.model

    def changes(self) -> Iterator[torch.Tensor]:
        """Merged less original weights, for each matrix."""
        self._admin.export("notes", self._folder / "export", dtype="float64")
        original, merged = Checkpoint(self._base), Checkpoint(self._folder / "export")
        for spec in original.layout(None).matrices:
            yield wide(merged.matrix(spec)) - wide(original.matrix(spec))


class FreshAdapters(ExactMerge):
    """As FLoRA: everything merged is frozen, and each round starts new adapters. This is exactmerge's rank 0."""

    fresh = True


class OneAdapter:
    """The methods whose merged model is the original plus one adapter, of which a site gets the leading part."""

    clinics = CLINICS

    def __init__(self, base: Path, folder: Path, stack: ExitStack) -> None:
        layout = Checkpoint(base).layout(None)
        self._live = LiveModel(AutoModelForCausalLM.from_pretrained(base), layout)
        self._stamp = Stamp("local", 0, "none", 0, tuple(range(len(layout.matrices))))
        # The same first A as a cluster hands out, so that round 1 trains alike under every method that continues.
        heads = (first_head(m.rows, m.columns, TOP_RANK, seed_for(0, i)) for i, m in enumerate(layout.matrices))
        self._adapter = [(wide(head.b), wide(head.a)) for head in heads]  # The scale is part of b.

    def start(self, clinic: Clinic):
        return self._at(clinic.rank)

    def factors(self) -> list[Factors]:
        return self._live.records(self._stamp)

    def merge(self, uploads: Uploads) -> float:
        for matrix in range(len(self._adapter)):
            sent = {clinic: records[matrix] for clinic, records in uploads.items()}
            parts = [(share, SCALE * wide(sent[c].b), wide(sent[c].a)) for c, share in shares(uploads).items()]
            self._adapter[matrix] = self.combine(parts)
        bytes_per_rank = 4 * sum(len(b) + a.shape[1] for b, a in self._adapter)
        return bytes_per_rank * float(np.mean([clinic.rank for clinic in uploads]))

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


class Alone(PaddedAverage):
    """One site of the median rank, on its own notes. The average of one adapter is that adapter."""

    clinics = tuple(clinic for clinic in CLINICS if clinic.name == "radiology")


METHODS = {
    "exactmerge": ExactMerge,
    "fresh": FreshAdapters,
    "dropped-tail": DroppedTail,
    "padded": PaddedAverage,
    "alone": Alone,
}
