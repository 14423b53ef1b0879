"""The shipped Prometheus rules, under promtool and against what a real node reports."""

import re
import subprocess

import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

from exactmerge import Admin, ExactMergeError
from exactmerge.client.admin.backup import back_up
from exactmerge.client.admin.backup.archive import Archive
from tests.client.federation import Federation
from tests.ops.common.expiry import Programme
from tests.ops.tools import ROOT, request, until

FILE = ROOT / "deploy-examples/alerts.yml"
RULES = yaml.safe_load(FILE.read_text())["groups"][0]["rules"]
DAY_S = 86400
# What each of the nodes a and b reports when all is well. promtool's clock starts at 0.
WELL = {
    "up": 1,
    "ready": 1,
    "models": 1,
    'nodes state="down"': 0,
    'ledger_member_up member="x"': 1,
    'model_round_overdue_seconds model="m"': 299,
    'model_round_stalled model="m"': 0,
    'model_sites_flagged model="m"': 0,
    'model_figures_failed model="m"': 0,
    'model_uploads_lost model="m"': 0,
    "blobs_short_of_copies": 0,
    "blobs_unreachable": 0,
    "disk_free_bytes": 11,
    "disk_used_bytes": 89,
    "backup_timestamp_seconds": -DAY_S,
    'certificate_expiry_timestamp_seconds certificate="ca"': 15 * DAY_S,
}
STALE = {"model_round_overdue_seconds": 900, "blobs_short_of_copies": 5, "blobs_unreachable": 5, "ledger_member_up": 0}
# The nodes that report something else, what that is, and the minute from which each alert then fires.
CASES = {
    "all is well": ("", {}, {}),
    "a node is dead": ("a", {"up": 0}, {"NodeDown": 5}),
    "a node has left the scrape's targets": ("ab", {"nodes": 1}, {"NodeMissing": 15}),
    "a node is cut off": ("a", {"ready": 0, "nodes": 2, **STALE}, {"NodeDown": 5}),
    "there is no quorum": ("ab", {"ready": 0}, {"NodeDown": 5, "NoNodeReady": 2}),
    "all are dead": ("ab", {"up": 0, "ready": None}, {"NodeDown": 5, "NoNodeReady": 2}),
    "a member is down": ("ab", {"ledger_member_up": 0}, {"LedgerMemberDown": 3}),
    "a round is late": ("ab", {"model_round_overdue_seconds": 301}, {"RoundLate": 0}),
    "a round is stalled": ("ab", {"model_round_stalled": 1}, {"RoundStalled": 5}),
    "a site is flagged": ("ab", {"model_sites_flagged": 1}, {"SiteFlagged": 0}),
    "the scrape has no token": ("ab", {"model_figures_failed": None}, {"ModelMetricsMissing": 10}),
    "a model's figures fail": ("a", {"model_figures_failed": 1}, {"ModelMetricsMissing": 10}),
    "copies are missing": ("ab", {"blobs_short_of_copies": 1}, {"BlobsShortOfCopies": 10}),
    "a blob is unreachable": ("ab", {"blobs_unreachable": 1}, {"BlobsUnreachable": 2}),
    "an upload is lost": ("ab", {"model_uploads_lost": 1}, {"BlobsUnreachable": 2}),
    "a disk fills": ("b", {"disk_free_bytes": 9}, {"DiskNearlyFull": 2}),
    "another program has filled it": ("b", {"disk_free_bytes": 0, "disk_used_bytes": 0}, {"DiskNearlyFull": 2}),
    "the backup is old": ("ab", {"backup_timestamp_seconds": -26 * 3600}, {"BackupOld": 60}),
    "there is no model": (
        "ab",
        {"backup_timestamp_seconds": -9 * DAY_S, "models": 0, "model_figures_failed": None},
        {},
    ),
    "a certificate ends": ("a", {"certificate_expiry_timestamp_seconds": 13 * DAY_S}, {"CertificateExpiring": 0}),
}


def promtool(*arguments, **options):
    done = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def series(nodes, changes):
    for node in "ab":
        for key, usual in WELL.items():
            name, _, label = key.partition(" ")
            if (value := changes.get(name, usual) if node in nodes else usual) is not None:
                metric = name if name == "up" else f"exactmerge_{name}"
                yield {"series": f'{metric}{{job="exactmerge",instance="{node}",{label}}}', "values": f"{value}+0x70"}


def expected(minute, alerts):
    firing = [{"labels": f'{{alertname="Exactmerge{name}"}}', "value": 1} for name in alerts if alerts[name] <= minute]
    query = 'group by (alertname) (ALERTS{alertstate="firing"})'
    return {"expr": query, "eval_time": f"{minute}m", "exp_samples": firing}


def test_each_trouble_fires_its_own_alerts_in_time_and_no_others(tmp_path):
    assert {f"Exactmerge{name}" for *_, alerts in CASES.values() for name in alerts} == {
        rule["alert"] for rule in RULES
    }
    tests = [
        {
            "name": name,
            "interval": "1m",
            "input_series": list(series(nodes, changes)),
            "promql_expr_test": [expected(minute, alerts) for minute in range(70)],
        }
        for name, (nodes, changes, alerts) in CASES.items()
    ]
    (tmp_path / "tests.yml").write_text(yaml.safe_dump({"rule_files": [str(FILE)], "tests": tests}))
    promtool("check", "rules", FILE)
    promtool("test", "rules", tmp_path / "tests.yml")


def test_a_real_node_gives_every_metric_of_the_rules_and_counts_only_a_finished_backup(
    start_cluster, tmp_path, monkeypatch
):
    cluster = start_cluster(nodes=1, ledger="etcd", tls=True)
    admin = Federation(cluster, tmp_path).admin
    token, used = admin.add_admin("prometheus", "metrics"), set(re.findall(r"exactmerge_\w+", FILE.read_text()))

    def scrape():
        return request(cluster.url, "GET", "/metrics", token, ca=cluster.ca).body.decode()

    def all_samples():
        found = {each.name: each for family in text_string_to_metric_families(scrape()) for each in family.samples}
        return used <= found.keys() and found

    def backed_up_at():
        return until(all_samples, "the rules' metrics")["exactmerge_backup_timestamp_seconds"].value

    given = until(all_samples, "the rules' metrics")
    assumed = {f"exactmerge_{key.split()[0]}": re.findall(r"(\w+)=", key) for key in WELL if key != "up"}
    assert {name: list(given[name].labels) for name in used} == assumed
    promtool("check", "metrics", input=scrape())

    with monkeypatch.context() as patched, pytest.raises(ExactMergeError):
        patched.setattr(Archive, "add", lambda *_: (tmp_path / "absent").read_bytes())
        back_up(admin, tmp_path / "backup")
    assert backed_up_at() == 0
    taken = back_up(admin, tmp_path / "backup")
    assert (
        request(cluster.url, "POST", "/v1/backup/done", cluster.admin_token, '{"time": 5}', ca=cluster.ca).status < 300
    )
    assert backed_up_at() == pytest.approx(taken.time, abs=1e-3)


def gauges(cluster, name, **labels):
    """Of each node."""
    texts = (request(node.url, "GET", "/metrics", cluster.admin_token).body.decode() for node in cluster.nodes)
    samples = (each for text in texts for family in text_string_to_metric_families(text) for each in family.samples)
    return [each.value for each in samples if each.name == f"exactmerge_{name}" and each.labels == labels]


@pytest.mark.parametrize("wrong_day", [0, 400])
def test_one_wrong_clock_hides_no_late_round_and_no_old_backup(start_cluster, tmp_path, wrong_day):
    programme = Programme(start_cluster, tmp_path, nodes=3, min_sites=3, round_every="20m")
    cluster, model = programme.cluster, programme.model
    programme.set_clock(2, wrong_day)
    programme.go_to(1)
    back_up(Admin(programme.urls[2 if wrong_day else 0], cluster.admin_token), tmp_path / "backup")
    assert gauges(cluster, "model_round_stalled", model=model) == [1] * 3
    assert gauges(cluster, "model_round_overdue_seconds", model=model) == pytest.approx([DAY_S] * 3, rel=0.1)
    assert max(gauges(cluster, "backup_timestamp_seconds")) - programme.began == pytest.approx(DAY_S, rel=0.1)


def test_a_flagged_upload_is_still_reported_once_its_round_is_published(federation):
    for site in map(federation.site, "abcde"):
        site.push(federation.train(site.pull(rank=4), 3e-3 if site.name == "e" else 1e-4), examples=1)
    federation.close()
    until(lambda: gauges(federation.cluster, "model_version", model=federation.model) == [1] * 3, "the version")
    until(lambda: gauges(federation.cluster, "model_sites_flagged", model=federation.model) == [1] * 3, "the flag", 20)
