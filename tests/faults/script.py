"""The workload's clients, driven step by step instead of by their own threads. All is still recorded."""

from tests.drivers.programs import wait_until
from tests.faults.checker import Traffic, Violation, check
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S, Shape, Target, Trainer, Workload


class Script:
    def __init__(self, cluster: Cluster, folder, shape: Shape, trainers: int) -> None:
        self.load = Workload(Target(cluster.urls, cluster.token), folder, shape)
        self.tokens = self.load.create()
        self.sites = [Trainer(self.load, *site) for site in list(self.tokens.items())[:trainers]]
        self.admin = self.load.admin(patience_s=60)
        self.model = shape.model

    def upload(self, sites: list[Trainer] | None = None) -> None:
        for site in sites or self.sites:
            self.insist(site.pull)
            site.train()
            self.insist(lambda site=site: site.push().outcome == "done")

    def publish(self, round: int) -> None:
        self.admin.close_round(self.model, round, wait=True, timeout=DEADLINE_S)
        self._export_up_to(round)

    def await_rollback(self, round: int) -> None:
        """A close comes first, which must fail and must not undo the rollback."""
        call, _ = self.load.close_round("admin", self.admin, round)
        assert call.detail.startswith("conflict:"), call
        self.insist(lambda: self.admin.latest(self.model).version >= round)
        self._export_up_to(round)

    def _export_up_to(self, round: int) -> None:
        while self.load.exported < round:
            self.insist(lambda: self.load.export_next(self.admin))

    def round(self, round: int) -> None:
        self.upload()
        self.publish(round)

    def insist(self, step) -> None:
        assert wait_until(step, DEADLINE_S), self.load.record.calls[-1]

    def violations(self) -> list[Violation]:
        return check(self.load.record, Traffic(versions=1, acknowledged=2, starts=1, downloads=0))
