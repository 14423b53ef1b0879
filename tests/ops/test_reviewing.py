"""A programme's lead at work, on a real cluster: reports, holds, exclusions and caps."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge import Admin, Refused, Unavailable
from exactmerge.client.admin.audit import audit
from exactmerge.formats.people import NO_CHANGES
from tests.client.federation import Federation, weights, with_adapter
from tests.client.roles import auditor
from tests.ops.tools import request


def push(federation, name, examples=100, rank=4, step=1e-3, targets=None, **metrics):
    """Returns the site, its adapter and its exact update."""
    site = federation.site(name)
    start = site.pull(rank=rank, targets=targets)
    adapter = federation.train(start, step)
    site.push(adapter, examples, metrics=metrics)
    before, after = with_adapter(start.base, start.adapter), with_adapter(start.base, adapter)
    return site, adapter, {key: after[key] - before[key] for key in before}


def refusal(call, *arguments, **options):
    with pytest.raises(Refused) as caught:
        call(*arguments, **options)
    return caught.value.code


def test_a_bad_site_is_seen_excluded_from_the_held_version_and_told(cluster, tmp_path, command, caplog):
    federation = Federation(cluster, tmp_path, max_rank=16)
    admin, model = federation.admin, federation.model
    federation.advance()
    command(cluster, "model", "policy", model, "--hold", "--min-sites", "none", "--settings", "lr=2e-4,steps=40,x=a")
    admin.set_policy(model, accept_exposure=True)  # One site has the top ranks.
    before = weights(federation.export(dtype="float64"))
    good = {name: push(federation, name, n, rank, loss=n / 200) for name, n, rank in (("a", 100, 4), ("b", 110, 8))}
    good["c"] = push(federation, "c", 90, 4, loss=np.float32(0.5), base_bits=4)
    bad, bad_adapter, _ = push(federation, "bad", step=1e-2, loss=4.35)
    assert bad.settings() == {"lr": 2e-4, "steps": 40, "x": "a"}
    first = federation.close()
    assert first.held and not first.published

    report = admin.round_report(model, round=2)
    assert (report.state, report.manifest) == ("held", first.held)
    assert [(row.site, len(row.flags), row.rank, row.quantized) for row in report.sites] == [
        ("bad", 2, 4, False), ("b", 1, 8, False), ("a", 0, 4, False), ("c", 0, 4, True),
    ]  # fmt: skip
    for row in report.sites[1:]:
        norm = np.sqrt(sum(np.vdot(update, update) for update in good[row.site][2].values()))
        assert (row.update_norm, row.share) == pytest.approx((norm, row.examples / 400), rel=1e-5)
    assert "its loss is 4.35" in command(cluster, "round", "report", model)

    for file in ("manifest", "head", "patch", "base", "pull.tar?rank=4", f"head?id={first.held}"):
        path = f"/v1/models/{model}/versions/2/{file}"
        assert request(cluster.url, "GET", path, federation.tokens["a"]).status == 404
    with pytest.raises(Unavailable, match="the admin's approval"):
        bad.wait(timeout=0.1)
    assert admin.export(model, tmp_path / "held", held=True).manifest == first.held

    command(cluster, "round", "exclude", model, "bad")
    exported = admin.export(model, tmp_path / "held", held=True)
    second = federation.close()
    assert exported.manifest == second.held
    assert refusal(admin.approve, model, round=2, manifest=first.held) == "conflict"
    held = weights(federation.export(version=2, dtype="float64"))
    for manifest in (second.held[:12], second.held):  # As the dashboard shows it; and a repeat is harmless.
        assert command(cluster, "round", "approve", model, "--manifest", manifest, "--json")["round"] == 2
    assert admin.latest(model).version == 2
    assert bad.latest().metrics["loss"] > 1 > good["a"][0].latest().metrics["loss"]
    after = weights(federation.export(dtype="float64"))
    for key in after:
        mean = sum(n * good[name][2][key] for name, n in (("a", 100), ("b", 110), ("c", 90))) / 300
        assert np.linalg.norm(after[key] - before[key] - mean) <= 1e-6 * np.linalg.norm(mean)
        assert np.array_equal(after[key], held[key])

    assert bad.latest().set_aside and not good["a"][0].latest().set_aside
    assert "has set aside this site's upload for round 2" in caplog.text
    assert refusal(bad.push, bad_adapter, 100) == "set_aside"
    checked = audit(auditor(admin), model)
    assert (checked.verdict, [receipt.site for receipt in checked.dropped]) == ("passed", ["bad"])
    changes = [line for line in admin.log() if line.action not in NO_CHANGES]
    assert [line.action for line in changes if line.detail.startswith(model)][-2:] == ["exclude", "approve"]
    assert admin.round_report(model).sites[0].excluded

    loss = (100 * 0.5 + 110 * 0.55 + 90 * 0.5) / 300
    assert command(cluster, "status", model, "--json")["metrics"][0]["means"]["loss"] == pytest.approx(loss)
    command(cluster, "model", "metrics", model, "--csv", tmp_path / "loss.csv")
    table = request(cluster.url, "GET", f"/v1/models/{model}/metrics.csv", cluster.admin_token).body.decode()
    assert table == (tmp_path / "loss.csv").read_text() and table.startswith(
        "round,sites,examples,base_bits,loss,sites with base_bits\n2,3,"
    )
    scraped = request(cluster.url, "GET", "/metrics", cluster.admin_token).body.decode()
    assert f'exactmerge_model_metric{{model="{model}",name="loss"}} 0.518' in scraped


def test_an_export_of_the_held_version_waits_for_its_merge(cluster, tmp_path, monkeypatch):
    federation = Federation(cluster, tmp_path, hold=True)
    admin, model = federation.admin, federation.model
    push(federation, "a")
    manifest = federation.close().held
    merging = iter([replace(admin.model_status(model), held=None)])
    with monkeypatch.context() as patched:
        patched.setattr(admin, "model_status", lambda name, ask=admin.model_status: next(merging, None) or ask(name))
        assert admin.export(model, tmp_path / "held", held=True).manifest == manifest
    admin.exclude(model, "a")
    assert refusal(admin.export, model, tmp_path / "held", held=True) == "too_few_sites"


def test_a_setting_can_be_a_list(federation, command):
    given = ["model", "policy", federation.model, "--json", "--settings", "targets=q_proj,v_proj,steps=3"]
    assert command(federation.cluster, *given)["settings"] == {"targets": "q_proj,v_proj", "steps": 3}
    for slip in ("steps=1,000", "steps=1,steps=2", "steps"):
        with pytest.raises(SystemExit):
            command(federation.cluster, *given[:-1], slip)


def test_a_matrix_that_one_site_alone_trains_holds_the_round(cluster, tmp_path, command):
    federation = Federation(cluster, tmp_path, min_sites=None, close_at=3)
    admin, model = federation.admin, federation.model
    for name, targets in (("a", ["q_proj"]), ("b", ["q_proj"]), ("c", None)):
        federation.site("c")
        push(federation, name, targets=targets)
    assert refusal(federation.close) == "exposed_update"
    assert "layers.0.self_attn.v_proj" in admin.model_status(model).waiting_for
    assert command(cluster, "round", "discard", model, "--json")["published"]
    assert "set aside" in command(cluster, "status", "--token", federation.tokens["a"])


def test_a_cap_names_the_sites_over_it_and_a_refused_push_can_be_made_again(federation, command):
    admin, model, cluster = federation.admin, federation.model, federation.cluster
    push(federation, "a", 5000)
    assert admin.cap_site(model, "a", 1000) == ["a"]
    assert "'a'" in command(cluster, "model", "policy", model, "--max-examples", "2000")
    assert refusal(federation.close) == "over_cap"
    site = federation.site("b")
    adapter = federation.train(site.pull(rank=4))
    for _ in range(2):
        assert refusal(site.push, adapter, 5000) == "invalid"
    assert ["may claim 2000" in item.message for item in site.refusals()] == [True]
    assert command(cluster, "refusals", "--json", "--token", federation.tokens["a"]) == []
    assert request(cluster.url, "GET", f"/v1/models/{model}/refusals?site=b", federation.tokens["a"]).status == 403
    admin.set_policy(model, max_examples=None)
    site.push(adapter, 5000)
    admin.exclude(model, "a")
    assert federation.close().sites == 1


@pytest.mark.parametrize(
    "metrics", [{"loss": float("nan")}, {"=1+1": 1}, {"loss": "low"}, {f"m{n}": 1 for n in range(17)}]
)
def test_bad_metrics_are_refused_by_the_client_and_by_the_node(federation, metrics):
    site = federation.site()
    adapter = federation.train(site.pull(rank=4))
    with pytest.raises(Refused, match="metrics"):
        site.push(adapter, 1, metrics=metrics)
    path = f"/v1/models/{federation.model}/rounds/1/uploads/{'0' * 64}"
    headers = {"Exactmerge-Metrics": json.dumps(metrics)}
    answer = request(federation.cluster.url, "PUT", path, federation.tokens["a"], b"x", headers)
    assert answer.status == 400 and "Exactmerge-Metrics" in answer.json["message"]


def test_changes_to_one_thing_from_many_threads_all_take_effect(federation):
    admin, model = federation.admin, federation.model
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: admin.set_policy(model, keep_versions=10 + n), range(8)))
    assert sum(line.action == "set_policy" and line.detail.startswith(model) for line in admin.log()) == 8


def test_a_paused_node_does_not_accept_an_upload_that_was_refused_while_it_slept(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, ledger="etcd")
    federation = Federation(cluster, tmp_path)
    site, admin = federation.site(urls=cluster.nodes[0].url), Admin(cluster.nodes[1].url, cluster.admin_token)
    adapter = federation.train(site.pull(rank=4))

    def send(number, *nodes):
        for node in nodes:
            os.kill(cluster.nodes[node].pid, number)

    try:
        send(signal.SIGSTOP, 1, 2)  # so that node 0 has the upload, and waits for its copy
        with ThreadPoolExecutor() as pool:
            pushing = pool.submit(site.push, adapter, 5000)
            time.sleep(1)
            send(signal.SIGSTOP, 0)
            send(signal.SIGCONT, 1, 2)
            admin.cap_site(federation.model, "a", 1000)
            assert refusal(pushing.result) == "invalid"
        admin.cap_site(federation.model, "a", None)
    finally:
        send(signal.SIGCONT, 0, 1, 2)
    time.sleep(4)
    assert admin.model_status(federation.model).accepted == 0
