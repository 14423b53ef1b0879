"""Backs the cluster up, and takes a small model of its own through deletions and restores beside the busy one."""

import json
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from exactmerge import Admin, Site
from exactmerge.client.admin.backup import back_up, restore
from tests.client.roles import auditor
from tests.faults import model, stewards
from tests.faults.cluster import is_whole
from tests.faults.model import Adapter
from tests.faults.record import Backup, Pulled, Restore, Saved

if TYPE_CHECKING:
    from tests.faults.workload import Workload

NAME = "archivist"
FAIR_REFUSALS = {"create": {"conflict"}, "side pull": {"restored"}, "look": {"not_found", "conflict"}}


class Stopped(Exception):
    """The run has ended."""


def read_backup(folder: Path) -> dict[str, dict[str, Saved]]:
    """From the files themselves, by snapshot and by each model's id."""
    whole = {path.name for path in folder.glob("blobs/*") if path.suffix != ".draft" and is_whole(path)}
    return {path.stem: _read_snapshot(path, whole) for path in sorted(folder.glob("snapshots/*.json"))}


def _read_snapshot(path: Path, files: set[str]) -> dict[str, Saved]:
    found = {}
    for saved in json.loads(path.read_text())["backup"]["models"]:
        id, number = saved["round"]["model_id"], saved["round"]["number"]
        blobs = [blob for blob in saved["blobs"] if f"{id}.{blob['round']}.{blob['hash']}" in files]
        whole, set_aside = {blob["hash"] for blob in blobs}, frozenset(saved["round"].get("dropped", ()))
        uploads = {(site, entry["upload"]) for site, entry in saved["entries"].items() if entry["round"] == number}
        if saved["round"].get("restores") is not None:
            set_aside = frozenset(site for site, _ in uploads)
        uploads = frozenset((site, upload) for site, upload in uploads if upload in whole and site not in set_aside)
        if len(blobs) == len(saved["blobs"]):
            manifest = saved["versions"][str(number - 1)]["manifest"]
            found[id] = Saved(saved["name"], number - 1, manifest, uploads, set_aside, frozenset(saved["lost"]))
    return found


class Archivist:
    def __init__(self, load: "Workload", admin: Admin | None = None) -> None:
        self.load, self.admin, self.rng = load, admin or load.admin(), load.rng_for(NAME)
        self.folder, self.model, self.id = load.folder / NAME, f"{load.shape.model}-side", ""
        self.numbers = np.random.default_rng(self.rng.getrandbits(64))
        self.tokens: dict[str, str] = {}
        self._ended_tokens: list[tuple[str, str]] = []
        load.allow(FAIR_REFUSALS)
        if not (self.folder / "base").exists():
            model.write_base(self.folder / "base", self.numbers, 1, 16, 16)

    def turn(self) -> None:
        """The model goes on to a version that the backup lacks, is restored, and makes that version anew."""
        try:
            self.create()
            self.upload("a")
            self.back_up()
            self.close(1)
            self.pull("a")
            self.delete()
            if self.rng.random() < 0.5:
                self.back_up()
            if self.restore():
                self.upload("b")
                self.close(1)
                self.pull("a")
                self.back_up()
                self.delete()
        except Stopped:
            return

    def insist(self, action: str, function: Callable, *args, **options):
        while True:
            call, result = self.load.call(NAME, action, function, *args, **options)
            if self.load.stopped.is_set():
                raise Stopped
            if call.outcome != "unknown":
                return result

    def create(self) -> None:
        self.load.stopped.wait(self.rng.uniform(0, 4))
        options = {"base": self.folder / "base", "targets": ["q_proj"], "max_rank": 4, "min_sites": 1}
        self.insist("create", self.admin.create_model, self.model, **options)
        self.id = self.insist("status", self.admin.model_status, self.model).id
        for site in "ab":
            while not (token := self.enrol(site)):
                if self.load.stopped.is_set():
                    raise Stopped
            self.tokens[site] = token
        self.try_ended_tokens()

    def enrol(self, site: str) -> str | None:
        return stewards.issue_token(self.load, NAME, f"{self.id}/{site}", self.admin.add_site, self.model, site)

    def try_ended_tokens(self) -> None:
        """A deleted model's tokens must not open the next model of that name."""
        for holder, token in self._ended_tokens[-4:]:
            if not holder.startswith(self.id):
                stewards.try_token(self.load, NAME, self.rng.choice(self.load.target.urls), self.model, holder, token)

    def site(self, site: str) -> Site:
        urls, ca = self.admin.transport.nodes.urls, self.load.target.ca
        return Site(urls, self.tokens[site], self.folder / self.id / site, ca=ca, patience_s=3.0)

    def pull(self, site: str):
        with self.site(site) as client:
            start = self.insist("side pull", client.pull, rank=2)
        if start:
            self.load.record.pulled.append(Pulled(site, self.id, start.version, start.stamp.manifest))
        return start

    def upload(self, site: str) -> None:
        Adapter.read(self.pull(site).adapter).trained(self.numbers).write(self.folder / "trained")
        with self.site(site) as client:
            self.insist("side push", client.push, self.folder / "trained", 100)

    def close(self, round: int) -> None:
        self.insist("side close", self.admin.close_round, self.model, round, wait=True, timeout=3)

    def back_up(self, history: int = 0) -> None:
        """`history` counts the times that the cluster was knowingly given an older state than the folder has."""

        def attempt() -> None:
            start, outcome = time.monotonic(), "unknown"
            try:
                back_up(auditor(self.admin), self.folder / "backup")
                outcome = "done"
            finally:
                backups, snapshots = self.load.record.backups, read_backup(self.folder / "backup")
                in_order = dict.fromkeys([*(name for backup in backups for name in backup.snapshots), *snapshots])
                models = {id: saved for name in in_order for id, saved in snapshots.get(name, {}).items()}
                backups.append(Backup(NAME, start, time.monotonic(), outcome, models, snapshots, history))

        self.insist("backup", attempt)

    def delete(self) -> None:
        self.try_ended_tokens()
        self.insist("delete", self.admin.delete_model, self.model, self.id)
        for site, token in self.tokens.items():
            self.load.change(NAME, ("token", f"{self.id}/{site}"), None, lambda: None)
            self._ended_tokens.append((f"{self.id}/{site}", token))

    def restore(self) -> bool:
        saved = next(
            backup.models[self.id] for backup in reversed(self.load.record.backups) if self.id in backup.models
        )
        self.insist("restore", partial(restore, accept_exposure=True), self.admin, self.folder / "backup", [self.id])
        found = None
        if latest := self.insist("look", self.admin.latest, self.model):
            sites = self.insist("status", self.admin.sites, self.model)
            receipts = [site.receipt for site in sites if site.receipt and site.receipt.round > latest.version]
            uploads = frozenset((receipt.site, receipt.upload) for receipt in receipts)
            found = Saved(self.model, latest.version, latest.manifest, uploads)
        self.load.record.restores.append(Restore(saved, found))
        return found is not None
