"""What a node notes, in memory, about the requests that it serves."""

from functools import cache

from prometheus_client import CollectorRegistry, Counter, Histogram, disable_created_metrics

from exactmerge.rounds.reports.history import Steps
from exactmerge.server import host

ROUNDS = 4  # of each model, after which a site that has still not fetched a version is no longer waited for
BUCKETS_S = (0.005, 0.025, 0.1, 0.5, 2.5, 10, 60, 300)


class Timings:
    def __init__(self) -> None:
        disable_created_metrics()  # type: ignore[no-untyped-call]
        self.registry = CollectorRegistry()
        labels = ("method", "route")
        answers = Counter("exactmerge_requests", "Requests answered.", (*labels, "status"), registry=self.registry)
        seconds = Histogram(
            "exactmerge_request_seconds", "Time to answer.", labels, buckets=BUCKETS_S, registry=self.registry
        )
        self._answers, self._seconds = cache(answers.labels), cache(seconds.labels)
        self._rounds: dict[str, dict[int, Steps]] = {}

    def answered(self, method: str, route: str, status: int, seconds: float) -> None:
        self._answers(method, route, status).inc()
        self._seconds(method, route).observe(seconds)

    def note(self, model: str, number: int, step: str, site: str, at: float | None = None) -> None:
        rounds = self._rounds.setdefault(model, {})
        rounds.setdefault(number, {}).setdefault(step, {}).setdefault(site, at or host.wall())
        if len(rounds) > ROUNDS:
            del rounds[min(rounds)]

    def forget(self, model: str) -> None:
        self._rounds.pop(model, None)

    def steps(self, model: str, number: int) -> Steps:
        return self._rounds.get(model, {}).get(number, {})
