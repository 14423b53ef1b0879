"""One model in memory, which plays each site in turn against a real node. See journal/simulating.md."""

import contextlib
import logging
import shutil
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from exactmerge import limits
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.admin.admin import Admin
from exactmerge.client.site.site import Site
from exactmerge.client.threads import Threads
from exactmerge.deploy.local import LocalCluster
from exactmerge.formats.proof import Verdict
from exactmerge.simulate.node import own_node
from exactmerge.train.learner import Learner
from exactmerge.train.model.loading import Load
from exactmerge.train.model.weights import unthreaded
from exactmerge.verify.judging import declare

MODEL = "simulation"
PUSHES_AT_ONCE = 3
PATIENCE_S = 600.0  # The node shares its cores and its disk with the training.
# No site is hidden from another here, and a skewed split may give one of them most of the weight.
POLICY: dict[str, Any] = {"min_sites": 1, "max_examples": limits.EXAMPLES, "keep_versions": 2, "keep_uploads": 0}


class Stage:
    """All sites share one pull of each version. Each pushes with its own token, beside the next site's steps."""

    def __init__(self, node: LocalCluster, admin: Admin, sites: int, load: Load, pushers: Threads) -> None:
        self._url, self._folder, self._admin, self._pushers = node.url, Path(node.dir).parent, admin, pushers
        self._tokens = list(admin.add_sites(MODEL, [f"site-{site + 1}" for site in range(sites)]).values())
        self._learner = Learner(self._site(0, "pulls"), 1, load=load)
        self._pushes: deque[Future[None]] = deque()
        self._is_current = False
        self.tokenizer, self.body = self._learner.tokenizer, self._learner.live.model

    @property
    def rank(self) -> int:
        """Starting at this one costs least."""
        return self._learner.rank

    @unthreaded()
    def start(self, rank: int) -> Any:
        """The model at the newest version, as a site of this rank has it."""
        learner, live = self._learner, self._learner.live
        if self._is_current and rank == learner.rank:
            for matrix, value in live.begun().items():
                live.set_value(matrix, value)  # The verifier compares it with the start, at the first step.
        else:
            learner.rank, self._is_current = rank, True
            learner.load()
            learner.verifier.declare(live.start(learner.start, learner.site.workspace.folder, site=""))
        return live.model

    @unthreaded()
    def push(self, site: int, examples: int) -> None:
        learner = self._learner
        self._await_pushes(PUSHES_AT_ONCE - 1)
        records, verdict = learner.live.records(learner.start), learner.verifier.verdict()
        self._pushes.append(self._pushers.submit(self._send, site, records, examples, learner.start, verdict))

    def merge(self) -> None:
        self._await_pushes()
        self._learner.check()
        self._admin.close_round(MODEL, wait=True)
        self._is_current = False

    def export(self, folder: Path) -> None:
        self._admin.export(MODEL, folder)

    def rewind(self) -> None:
        log, self._is_current = logging.getLogger(Admin.__module__), False
        log.disabled = True  # It would warn that sites keep the versions that they have pulled.
        try:
            self._admin.rollback(MODEL, 0)
        finally:
            log.disabled = False

    def _await_pushes(self, but_for: int = 0) -> None:
        while len(self._pushes) > but_for:
            self._pushes.popleft().result()

    def _send(
        self, number: int, records: Sequence[Factors | None], examples: int, stamp: Stamp, verdict: Verdict
    ) -> None:
        declare(records, stamp, verdict)
        with self._site(number, f"site-{number + 1}") as site:
            site.workspace.pieces = self._learner.site.workspace.pieces
            site.push_factors(records, examples, stamp)
        shutil.rmtree(site.workspace.folder)

    def _site(self, number: int, folder: str) -> Site:
        return Site(self._url, self._tokens[number], self._folder / folder, patience_s=PATIENCE_S, progress=False)


@contextlib.contextmanager
def open_stage(base: Path, sites: int, load: Load, **model: Any) -> Iterator[Stage]:
    """`model` has arguments of `Admin.create_model`."""
    with (
        own_node() as node,
        Admin(node.url, node.admin_token, patience_s=PATIENCE_S, progress=False) as admin,
        Threads(PUSHES_AT_ONCE, "exactmerge-push") as pushers,
    ):
        admin.create_model(MODEL, base, allow_unverified=False, **(POLICY | model))
        yield Stage(node, admin, sites, load, pushers)
