import re

from prometheus_client.parser import text_string_to_metric_families

from exactmerge.formats.documents import encode
from exactmerge.rounds.reports import history
from exactmerge.rounds.reports.history import Traffic, Turnaround
from exactmerge.rounds.state.facts import Version
from exactmerge.rounds.state.ledger import Change
from exactmerge.rounds.state.view import View
from tests.client.federation import Federation
from tests.ops.tools import request, until

VERSION = Version("m", "b", 100, closed_at=50.0, published_at=52.0, error=1e-7, download_bytes=9, restores=None)
NEEDS = [("head", "head_patch"), history.GRID_FILES]


def test_turnaround_runs_from_the_last_upload_to_each_sites_first_whole_download():
    sites = [str(number) for number in range(100)]
    one = {"upload": {"0": 10.0, "1": 40.0}, "head": {site: 53.0 + int(site) for site in sites}, "base": {"0": 500.0}}
    other = {"upload": {"1": 45.0, "2": 70.0}, "patch": dict.fromkeys(sites, 60.0), "head": {"98": 900.0}}
    steps = history.earliest([one, other])
    assert history.turnaround(steps, VERSION, sites, NEEDS) == Turnaround(100, p50_s=102 - 40, p99_s=151 - 40)
    assert history.turnaround(steps, VERSION, ["0", "silent"], NEEDS) == Turnaround(1, 20, 20)
    assert history.turnaround({"head": {"0": 60.0}}, VERSION, sites, NEEDS) is None


def test_history_outlives_versions_within_a_bound_and_keeps_the_fuller_measure():
    view = View()
    for number in range(1, history.ROUNDS + 51):
        view.apply([Change(f"version/m/{number}", encode(VERSION), number), Change(f"version/m/{number - 1}", None, 0)])
        (write,) = history.update(view, "m", {number: Turnaround(90, 1.0, 2.0)}).writes
        view.apply([Change(write.key, write.value, number)])
    assert list(history.points(view, "m")) == list(range(51, number + 1))
    assert history.update(view, "m", {number: Turnaround(30, 5, 6)}) is None


def test_a_rounds_traffic_only_grows_and_a_history_of_an_earlier_release_has_none():
    view = View()
    view.apply([Change("version/m/1", encode(VERSION), 1), Change("history/m", b"[[1,100,2.0,1e-7,9,null,0.0]]", 1)])
    assert history.points(view, "m")[1].traffic == Traffic(0, 0)
    for revision, (sent, kept) in enumerate([((50, 7), (50, 7)), ((20, 9), (50, 9))], 2):
        (write,) = history.update(view, "m", {}, {1: Traffic(*sent), 2: Traffic(1, 1)}).writes
        view.apply([Change(write.key, write.value, revision)])
        assert [point.traffic for point in history.points(view, "m").values()] == [Traffic(*kept)]


def metrics(url, token=None):
    families = text_string_to_metric_families(request(url, "GET", "/metrics", token).body.decode())
    return {(item.name, *item.labels.values()): item.value for family in families for item in family.samples}


def test_metrics_follow_a_round_and_name_models_only_to_the_admin(federation):
    cluster, model = federation.cluster, federation.model
    federation.advance()
    site = federation.site("other")
    site.push(federation.train(site.pull(rank=4)), examples=1)
    turnaround = ("exactmerge_model_turnaround_p99_seconds", model)
    found = until(lambda: (found := metrics(cluster.url, cluster.admin_token)).get(turnaround) and found, "a measure")
    assert found[turnaround] >= found["exactmerge_model_merge_seconds", model] > 0
    assert found["exactmerge_model_version", model] == found["exactmerge_model_uploads_accepted", model] == 1
    public = [metrics(node.url) for node in cluster.nodes]
    assert not [key for key in public[0] if model in key or "other" in key]
    assert (public[0]["exactmerge_ready",], public[0]["exactmerge_nodes", "up"]) == (1, 3)
    uploads = [
        count
        for node in public
        for key, count in node.items()
        if key[1:2] == ("PUT",) and key[-1] == "200" and "uploads" in key[2]
    ]
    assert sum(uploads) == 2


def test_status_and_the_metrics_give_a_rounds_bytes_to_sites_and_between_zones(start_cluster, tmp_path, command):
    federation = Federation(start_cluster(nodes=3), tmp_path, max_rank=16)
    cluster, model = federation.cluster, federation.model
    federation.advance()
    federation.site("newcomer").pull(rank=4)
    federation.advance()

    def first():
        return federation.admin.model_status(model).versions[1]

    def is_shown():
        """A newcomer fetches the whole base, which is far more than an update."""
        found, kept = metrics(cluster.url, cluster.admin_token), first()
        shown = [found.get((f"exactmerge_model_round_{way}_bytes", model)) for way in ("site", "cross_zone")]
        return min(kept.site_bytes, kept.cross_zone_bytes) > kept.download_bytes and shown == [
            kept.site_bytes,
            kept.cross_zone_bytes,
        ]

    until(is_shown, "the round's bytes")
    kept, usages = first(), [node.usage for node in federation.admin.status().nodes]
    assert kept.site_bytes <= sum(usage.site_bytes for usage in usages) < sum(usage.sent_bytes for usage in usages)
    assert kept.cross_zone_bytes <= sum(usage.cross_zone_bytes for usage in usages)
    assert re.search(
        r"Round 1 sent [0-9.]+ .?B to sites, and [0-9.]+ .?B between zones", command(cluster, "status", model)
    )
