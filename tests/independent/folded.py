"""Models with a matrix that is so large that nodes defer it as they come."""

import hashlib
import json
import shutil
from contextlib import contextmanager
from functools import partial

from tests.independent import tensors
from tests.independent.evidence import short_of_copies
from tests.independent.governed import Governed
from tests.independent.large import Large
from tests.independent.load import Load

PULLS = [{"rank": 16}, {"rank": 8, "alpha": 12}, {"rank": 16}, {"rank": 8, "alpha": 12}]


class Folded(Large):
    """The matrix is cut into three tiles. Uploads are lossless, and the policy keeps none once its round is over."""

    name, sites, modules, max_rank, pulls = "folded", 5, tensors.SMALL | tensors.DEFERRED, 16, PULLS
    files = ("manifest", "spill", "patch", "head", "grid")
    phases = ("folding", "folding", "folding", "uploading", "merging")
    tolerances, lags = (0,), (7, 1, 1)
    unexamined, is_resting = (), False

    @contextmanager
    def leaving_room(self):
        """The open round stays open. Rounds with no pause would expire each blob before its third copy is due."""
        self.is_resting = True
        try:
            yield
        finally:
            self.is_resting = False

    def watch_repair(self, seconds):
        """With no rest. The blobs that stay, those of version 0 and of a pinned one, must get all their copies."""
        pinned, began, copies = self.newest, self.now(), []
        self.insist("pin", lambda _: self.admin.pin(self.model, pinned))

        def check(_):
            found = [self.admin.check_copies(self.model, version) for version in (0, pinned)]
            copies[:] = [{"blob": each.blob, "node": each.node, "state": each.state} for own in found for each in own]

        self.insist("check", check)
        while short_of_copies(copies) and self.now() < began + seconds and not self.stopped.wait(2):
            self.insist("check", check)
        self.note("repair", began=began, copies=copies)
        self.insist("unpin", lambda _: self.admin.unpin(self.model, pinned))

    def create(self):
        super().create(tile_weights=1 << 20, keep_uploads=0)

    def decide(self, number):
        """The phase `folding` is reached if a node says that the new version's fold is under way."""
        self.until(lambda: not self.is_resting)
        super().decide(number)
        with self.call("look", "admin") as event:
            latest = self.admin.latest(self.model)
            event.update(version=latest.version, manifest=latest.manifest, fold=latest.fold)
        if event.get("fold", "") is None:
            self.on_phase("folding")

    def examine(self, number):
        """An export waits for the fold. So every other one is put off, and the next round may close under a fold."""
        self.unexamined += (number,)
        if number % 2 == 0 or self.stopping.is_set():
            for version in self.unexamined:
                Load.examine(self, version)
                self.read_again(version)
            self.unexamined = ()

    def read_again(self, number):
        """After the fold, and with nothing at hand. A newcomer knows of no nodes, so it is given all."""

        def file(name, event):
            body = next(self.lines).ask(f"{self.path}/versions/{number}/{name}")
            event["digest"] = hashlib.sha256(body).hexdigest()
            if name == "manifest":
                deferred = [shard for shard in json.loads(body)["matrices"] if shard["deferred"]]
                event.update(deferred=len(deferred), spills=sum(shard["spill"][0] > 0 for shard in deferred))
                event["guides"] = sum(shard.get("has_guide", False) for shard in deferred)

        def pull(settings, event):
            shutil.rmtree(self.folder / "newcomer", ignore_errors=True)
            with self.connect("newcomer", self.newcomer, self.urls) as site:
                start = site.pull(version=number, **settings)
                event.update(self.read_start(start.base, start.adapter))

        for name in self.files:
            self.insist("file", partial(file, name), version=number, file=name)
        for settings in self.pulls[:2]:
            self.insist("pull again", partial(pull, settings), version=number, settings=str(settings))

    def jobs(self):
        """The lagging site outlasts the kept patches, catches up by a syndrome, and then needs the history."""
        tokens = self.admin.add_sites(self.model, ["newcomer", "lagging"])
        self.newcomer = tokens["newcomer"]
        return [*super().jobs(), (self.lagging_site, "lagging", tokens["lagging"])]


class FoldedWhole(Folded):
    """The matrix is one shard, and the uploads of every other round are rounded."""

    name, tolerances = "folded-whole", Large.tolerances

    def create(self):
        Large.create(self)


class GovernedFolds(Governed):
    """The admin's holds, exclusions, rollbacks, backups and audits, and pulls with curl, between and under folds."""

    name, sites, modules = "governed-folds", 7, Folded.modules
    pulls, files = (*PULLS[:2], {"rank": 32}), Folded.files
