"""Prometheus metrics. Each node reports its own, so a scrape works without a quorum."""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

from aiohttp import web
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.api import ClusterStatus, LedgerMember
from exactmerge.formats.review import RoundReport
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import report
from exactmerge.rounds.state.view import Model, View
from exactmerge.server.gateway import access
from exactmerge.server.gateway.call import Access, Call, Routes
from exactmerge.server.gateway.routes.dashboard import round_figures
from exactmerge.server.gateway.services import Services
from exactmerge.server.store.peers import ASK_S

FLAGGED_S = 1800.0  # for which the newest version's flags still count; its round may have ended between two scrapes
MODEL_GAUGES = {
    "figures_failed": "1 if the model's other gauges could not be worked out; the node's log says why.",
    "version": "The newest version.",
    "round_open": "1 while the round takes uploads, 0 while it is merged.",
    "round_state_seconds": "How long the round has been open, or closed.",
    "round_overdue_seconds": "How long ago the round under way closed or ran out of time; 0 if it has done neither.",
    "round_stalled": "1 while the round is past its time, held or out of sites, or the model is not yet restored.",
    "sites_flagged": "Uploads that count, and stand apart or are copies, in this round and in a version just made.",
    "sites": "Sites with a valid token.",
    "uploads_accepted": "Uploads accepted in the round under way.",
    "uploads_lost": "Of those, uploads with no reachable copy.",
    "matrices_merged": "Shards of the round under way that have a result.",
    "merge_seconds": "From close to publish, for the newest version.",
    "merge_error": "The newest version's largest error, relative to the update.",
    "download_bytes": "The size of the newest version's head and patch.",
    "round_site_bytes": "What sites were sent in the last whole round: while the version before the newest was out.",
    "round_cross_zone_bytes": "What that round's uploads and results sent between zones.",
    "turnaround_p99_seconds": "The latest measured turnaround.",
}

log = logging.getLogger(__name__)
routes = Routes()


@dataclass(eq=False)
class _Taken(Collector):
    metrics: list[Metric]

    def collect(self) -> Iterable[Metric]:
        return self.metrics


def _gauge(name: str, help: str, value: float) -> Metric:
    return GaugeMetricFamily(f"exactmerge_{name}", help, value)


def _labelled(name: str, help: str, label: str, values: Iterable[tuple[str, float]]) -> Metric:
    family = GaugeMetricFamily(f"exactmerge_{name}", help, labels=[label])
    for key, value in values:
        family.add_metric([key], value)
    return family


def _of_node(services: Services, cluster: ClusterStatus) -> Iterator[Metric]:
    usage = services.usage()
    states = Counter[str](node.state for node in cluster.nodes)
    yield _gauge("ready", "1 if this node is part of a working quorum.", services.problem() is None)
    known = ("up", "slow", "draining", "drained", "down")
    yield _labelled("nodes", "The cluster's nodes, by state.", "state", ((state, states[state]) for state in known))
    yield _gauge("models", "Models in the cluster.", sum(model.version >= 0 for model in services.view.models.values()))
    help = "The time of the newest snapshot that a backup has stored with all versions; 0 if there is none."
    yield _gauge("backup_timestamp_seconds", help, backup.last_stored(services.view))
    yield _gauge("blobs", "Blobs in the cluster.", cluster.blobs)
    yield _gauge(
        "blobs_short_of_copies", "Blobs with fewer copies than they should have.", cluster.blobs_short_of_copies
    )
    yield _gauge("blobs_unreachable", "Blobs with no copy on a live node.", cluster.blobs_unreachable)
    yield _gauge("ledger_bytes", "The size of the ledger's keys and values.", cluster.ledger_bytes)
    yield _gauge("memory_bytes", "This node's resident memory.", usage.memory_bytes)
    yield _gauge("disk_used_bytes", "What this node's blobs take.", usage.disk_bytes)
    yield _gauge("disk_free_bytes", "What is left for uploads on this node.", services.store.writer.room_for_uploads())
    help = "When this node's own certificate, its CA's, or the one that it shows to sites expires."
    yield _labelled("certificate_expiry_timestamp_seconds", help, "certificate", services.credentials.ends.items())
    yield CounterMetricFamily("exactmerge_cpu_seconds", "This node's processor time.", usage.cpu_s)
    yield CounterMetricFamily("exactmerge_received_bytes", "Bodies from sites and peers.", usage.received_bytes)
    yield CounterMetricFamily("exactmerge_sent_bytes", "Bodies to sites and peers.", usage.sent_bytes)
    yield CounterMetricFamily("exactmerge_site_bytes", "Of those, the models' files to sites.", usage.site_bytes)
    yield CounterMetricFamily("exactmerge_written_bytes", "Bytes synced to this node's disk.", usage.written_bytes)
    help = "Bodies in this node's calls to nodes of other zones, both ways. The sum over all nodes counts each once."
    crossed = CounterMetricFamily("exactmerge_cross_zone_bytes", help, labels=["method", "route"])
    for labels, size in sorted(services.store.peers.traffic.cross_zone_bytes.items()):
        crossed.add_metric(labels, size)
    yield crossed


def _of_ledger(members: list[LedgerMember]) -> Metric:
    help = "1 if this ledger member follows a leader and votes; `exactmerge status` says why one does not."
    return _labelled("ledger_member_up", help, "member", ((each.name, each.state == "voting") for each in members))


def _suspects(found: RoundReport) -> int:
    return sum(row.suspect and not row.excluded for row in found.sites)


async def _just_merged_suspects(services: Services, model: Model) -> int:
    """Each version's receipts are read once."""
    number, manifest = model.version, model.versions[model.version].manifest
    if number and services.suspects.get(model.name, ("", 0))[0] != manifest:
        with suppress(ExactMergeError, TimeoutError):
            receipts = await asyncio.wait_for(services.catalog.receipts(model, number), ASK_S)
            found = await services.reporter.read_model(
                model, lambda _, still: report.published(still, number, receipts)
            )
            services.suspects[model.name] = manifest, _suspects(found)
    known, count = services.suspects.get(model.name, ("", 0))
    return count if known == manifest else 0


def _of_model(view: View, model: Model, now: float) -> dict[str, float]:
    current, figures = model.round, round_figures(view, model.name)
    time_ends_at = current.opened_at + model.round_s if model.round_s and not model.has_ended else now
    values: dict[str, float] = {
        "version": model.version,
        "round_open": current.open,
        "round_state_seconds": now - (current.opened_at if current.open else current.closed_at),
        "round_overdue_seconds": max(0, now - min(time_ends_at, now if current.open else current.closed_at)),
        "round_stalled": status.told_to_sites(model, now)[1] or bool(status.waits_in_vain(model)),
        "sites_flagged": _suspects(report.under_way(model)),
        "sites": model.valid_tokens,
        "uploads_accepted": len(model.accepted),
        "uploads_lost": len(status.lost_uploads(view, model)),
        "matrices_merged": len(model.results),
    }
    for point in figures[-2:-1]:
        values |= {"round_site_bytes": point.site_bytes, "round_cross_zone_bytes": point.cross_zone_bytes}
    for point in figures:
        values |= {"merge_seconds": point.merge_s, "merge_error": point.error, "download_bytes": point.download_bytes}
        if point.turnaround_p99_s is not None:
            values["turnaround_p99_seconds"] = point.turnaround_p99_s
    return values


def gauges_of(view: View, model: Model, now: float) -> dict[str, float]:
    """A scrape that failed over one model's data would silence the alerts of all."""
    try:
        return _of_model(view, model, now) | {"figures_failed": False}
    except Exception:
        log.exception("the gauges of model %s cannot be worked out", model.name)
        return {"figures_failed": True}


def _means(view: View) -> Metric:
    help = "The weighted mean of a metric that sites send, in the newest published round that had any."
    family = GaugeMetricFamily("exactmerge_model_metric", help, labels=["model", "name"])
    for model in view.models.values():
        for name, mean in rounds[-1].means.items() if (rounds := model.metrics) else ():
            family.add_metric([model.name, name], mean)
    return family


def _of_models(view: View, now: float, open_for_s: Mapping[str, float], merged: Mapping[str, int]) -> list[Metric]:
    """The node that opened a round may have had a fast clock, so its steady age counts too."""
    models = {}
    for name, model in view.models.items():
        if model.version >= 0:
            least = model.round.opened_at + open_for_s.get(name, 0.0) if model.round.open else now
            gauges = models[name] = gauges_of(view, model, max(now, least))
            gauges["sites_flagged"] = gauges.get("sites_flagged", 0) + merged.get(name, 0)
    for name in (*tokens.yet_to_restore(view), *sorted(view.models.keys() - models.keys())):
        models[name] = {"round_stalled": True}  # No site can work until its restore, or its creation, has ended.
    found = []
    for gauge, help in MODEL_GAUGES.items():
        values = ((name, model[gauge]) for name, model in models.items() if gauge in model)
        found.append(_labelled(f"model_{gauge}", help, "model", values))
    return [*found, _means(view)]


async def _with_names(services: Services) -> list[Metric]:
    def ages() -> dict[str, float]:
        models = services.view.models.values() if services.store.holdings.incarnation else ()
        return {model.name: services.mirror.seen_open_s(model.name) for model in models if model.version >= 0}

    fresh = {name: services.view.models[name] for name, age_s in ages().items() if age_s < FLAGGED_S}
    counts = await asyncio.gather(*(_just_merged_suspects(services, model) for model in fresh.values()))
    now, merged = await services.clock.best_guess(), dict(zip(fresh, counts, strict=True))
    return await services.reporter.read(partial(_of_models, now=now, open_for_s=ages(), merged=merged))


@routes.add("GET", "/metrics", Access.ANYONE, answer="text/plain")
async def metrics(call: Call) -> web.Response:
    """This node's metrics for Prometheus. Those that name a model are given only for a token of any role."""
    services = call.services
    found = [
        _of_ledger(await services.mirror.ledger.members()),
        *_of_node(services, await services.reporter.read(lambda view: status.cluster_status(view, "", None, {}, []))),
        *services.timings.registry.collect(),
    ]
    if "Authorization" in call.request.headers:
        with suppress(Unavailable):  # A node that cannot check the token still gives what it gives to anyone.
            await access.admit(call, replace(routes[0], access=Access.METRICS | Access.ADMINS, current=False))
            found += await _with_names(services)
    headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8", "Cache-Control": "no-store"}
    return web.Response(body=generate_latest(_Taken(found)), headers=headers)
