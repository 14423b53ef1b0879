"""Sites score versions on a real cluster, and the admin judges the model by that."""

import csv
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from itertools import count
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.client.http.download import together
from exactmerge.client.http.transport import Transport
from exactmerge.client.site import scoring
from exactmerge.client.site.scoring import new_score, send_score
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from tests.client.federation import Federation, distance, weights, with_adapter
from tests.ops.common.backup_faults import copies, spoil
from tests.ops.tools import connect, head, request, until


def rows(federation, **which):
    return [(row.site, row.version, row.metrics) for row in federation.admin.scores(federation.model, **which)]


def push(federation, *names, **options):
    for name in names:
        site = federation.site(name)
        site.push(federation.train(site.pull(rank=4)), examples=10, **options)


def test_an_old_version_is_pulled_beside_the_training_and_takes_no_push(federation):
    site = federation.site()
    federation.advance(3, step=1e-2)
    start = site.pull(rank=4)
    for number, rank in ((1, 0), (3, 4), (0, 0), (2, 4)):
        scored = site.pull(rank, version=number)
        exact = weights(federation.export(version=number, dtype="float64"))
        assert scored.version == number and distance(with_adapter(scored.base, scored.adapter), exact) < 2**-7
    assert distance(exact, weights(federation.export(dtype="float64"))) > 2**-5
    assert site.pull(0, version=0).downloaded_bytes < (federation.base / "model.safetensors").stat().st_size / 2

    scored = site.pull(4, version=2)
    trained = federation.train(scored)
    for through, named in ((site, scored), (site, None), (federation.site(folder="a/scoring"), None)):
        with pytest.raises(Refused) as refusal:
            through.push(trained, 10, named)
        assert refusal.value.code == "wrong_start"
    assert site.push(federation.train(start), 10).round == 4
    with pytest.raises(Refused, match="no version 9"):
        site.pull(version=9)


def test_a_score_counts_once_and_outlives_its_version_and_a_restore(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path, max_rank=16, keep_versions=1, keep_uploads=0)
    admin, model, a, b = federation.admin, federation.model, federation.site("a"), federation.site("b")
    federation.advance()
    before = admin.latest(model)
    for metrics in ({"loss": 9}, {"loss": 2}, {"loss": 2}, {"f1": 0.5}):
        a.report(1, metrics, 10)
    assert admin.model_status(model).accepted == 0 and admin.refusals(model) == []
    federation.advance(2)
    until(lambda: admin.latest(model).kept == [0, 3], "the old versions to expire")
    b.report(1, {"loss": 4}, 30, manifest=before.manifest)
    for version in (2, 4):
        with pytest.raises(Refused, match=f"no version {version}"):
            b.report(version, {"loss": 1}, 1)
    with pytest.raises(Refused, match="another merge"):
        b.report(3, {"loss": 1}, 1, manifest=before.manifest)
    assert rows(federation) == [("a", 1, {"loss": 2, "f1": 0.5}), ("b", 1, {"loss": 4})]
    assert {row.manifest for row in admin.scores(model)} == {before.manifest}

    back_up(admin, tmp_path / "backup")
    fresh = start_cluster(nodes=1)
    restore(restored := Admin(fresh.url, fresh.admin_token), tmp_path / "backup")
    assert restored.scores(model) == admin.scores(model)
    admin.delete_model(model, before.model_id)
    admin.create_model(model, federation.base, min_sites=1)
    admin.add_sites(model, ["a", "b"])
    federation.tokens.clear()
    federation.advance()
    assert rows(federation) == []


def test_only_named_sites_get_a_held_version_and_then_an_exclusion_needs_consent(federation, command):
    admin, model, cluster = federation.admin, federation.model, federation.cluster
    admin.set_policy(model, hold=True)
    push(federation, *"abc")
    first, (a, b) = federation.close().held, map(federation.site, "ab")
    with pytest.raises(Refused, match="--sites"):
        admin.request_scores(model, "held")
    command(cluster, "scores", "request", model, "held", "--sites", "a")
    assert ([each.manifest for each in a.latest().asked], b.latest().asked) == ([first], ())
    for attempt in (lambda: b.pull(version="held"), lambda: b.report(1, {"f1": 1}, 1, manifest=first)):
        with pytest.raises(Refused, match=r"has no (held )?version"):
            attempt()
    for file in ("manifest", "head", "pull.tar?rank=0"):
        assert (
            request(cluster.url, "GET", f"/v1/models/{model}/versions/1/{file}", federation.tokens["b"]).status == 404
        )
    assert "fetch_held" not in [line.action for line in admin.log() if model in line.detail]

    scored = a.pull(0, version="held")
    assert distance(weights(scored.base), weights(federation.export(held=True))) < 2**-7
    a.report(1, {"f1": 0.2}, 5)
    assert "--accept-exposure" in command(cluster, "round", "exclude", model, "c", code=3)
    command(cluster, "round", "exclude", model, "c", "--accept-exposure")
    second = admin.request_scores(model, "held", ["a"])[0].manifest
    with pytest.raises(Refused, match="another merge"):
        a.report(1, {"f1": 0.3}, 5)
    a.report(a.pull(version=1).version, {"f1": 0.9}, 5)

    def states():
        return {row.manifest: (row.state, row.metrics["f1"]) for row in admin.scores(model)}

    assert states() == {first: ("withdrawn", 0.2), second: ("held", 0.9)}
    admin.approve(model)
    assert states() == {first: ("withdrawn", 0.2), second: ("published", 0.9)}
    assert [each.means for each in admin.score_report(model).versions] == [{"f1": 0.9}]
    push(federation, *"abc")
    admin.exclude(model, ["c"], round=2)


@pytest.mark.parametrize("sign", ["setting", "own setting", "upload", "budget"])
def test_a_private_sites_score_does_not_leave_it(federation, monkeypatch, sign):
    site = federation.site()
    push(federation, "a", metrics={"epsilon": 1} if sign == "upload" else {})
    if "setting" in sign:
        federation.admin.change_settings(federation.model, {"epsilon": 3}, site="a" if "own" in sign else None)
    if sign == "budget":
        (site.workspace.folder / "privacy.json").touch()
    else:
        path, body = f"/v1/models/{federation.model}/versions/0/score", '{"metrics": {"f1": 1}, "examples": 1}'
        request(federation.urls[0], "GET", "/v1/me", federation.cluster.admin_token)  # It makes the view current.
        assert request(federation.urls[0], "PUT", path, federation.tokens["a"], body).json["code"] == "not_private"
    with monkeypatch.context() as patched, pytest.raises(Refused, match="a score has no noise"):
        patched.delattr("exactmerge.client.site.scoring.send_score")
        site.report(0, {"loss": 2}, 10)
    site.report(0, {"loss": 1}, 10, public_records=True)
    assert rows(federation) == [("a", 0, {"loss": 1})]


def test_a_programme_runs_to_its_plateau_and_is_judged_from_the_command_line(federation, command, tmp_path):
    admin, model, cluster, odd = federation.admin, federation.model, federation.cluster, '=1+1, "é"'
    assert "auc:max" in command(cluster, "model", "policy", model, "--best", "auc", code=3)
    assert "--best" in command(cluster, "model", "policy", model, "--plateau", 2, code=3)
    command(cluster, "model", "policy", model, "--best", "f1")
    command(
        cluster, "model", "policy", model, "--best", "f1:max", "--plateau", 2, "--keep-versions", 1, "--keep-uploads", 0
    )
    assert "no best version" in command(cluster, "export", model, "--version", "best", "--out", tmp_path / "o", code=3)
    site, _ = federation.site(), federation.site(odd)
    for version, (own, others) in enumerate([(0.25, 0.5), (1, 0.5), (0.75, 0.25), (0.5, 0.25)]):
        federation.advance(min(version, 1))
        site.report(version, {"f1": own}, 10)
        options = ["--metrics", f"f1={others}", "--examples", 10, "--from", tmp_path / "w"]
        command(cluster, "report", version, *options, "--token", federation.tokens[odd])
    with pytest.raises(Refused) as refusal:
        site.wait(after=3, timeout=120)
    assert refusal.value.code == "ended"
    with pytest.raises(Refused, match="ended at version 3"):
        push(federation, "a")
    until(lambda: admin.latest(model).kept == [0, 1, 3], "version 2 to expire")
    assert command(cluster, "export", model, "--version", "best", "--out", tmp_path / "o", "--json")["version"] == 1
    assert site.pull(version="best").version == 1
    assert "Version 1 is the best by f1:max" in command(cluster, "status", model)

    lines = command(cluster, "scores", "report", model).splitlines()
    assert lines[2].split() == ["1", "2", "0.75", "0", "best"]
    assert lines[-2].startswith(odd) and lines[-2].endswith("-0.25   WORSE than v0") and "WORSE" not in lines[-1]
    command(cluster, "scores", "report", model, "--csv", tmp_path / "scores.csv")
    text = (tmp_path / "scores.csv").read_text(encoding="utf-8")
    assert request(cluster.url, "GET", f"/v1/models/{model}/scores.csv", cluster.admin_token).body.decode() == text
    table = list(csv.DictReader(text.splitlines()))
    assert [row["value"] for row in table if row["site"] == f"'{odd}"] == ["0.5", "0.5", "0.25", "0.25"]

    command(cluster, "model", "reopen", model)
    push(federation, "a")
    assert "finished first" in command(cluster, "model", "end", model)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(site.pull, wait=True, timeout=120)
        federation.close()
        assert waiting.exception().code == "ended"


def test_a_crowds_scores_share_a_few_writes(federation):
    admin, model = federation.admin, federation.model
    tokens = admin.add_sites(model, [f"s{number:03}" for number in range(300)])

    async def send(name):
        async with Transport(federation.urls[:1], tokens[name]) as transport:
            await send_score(transport, model, 0, new_score({"loss": int(name[1:])}, 1, None, False))

    before = admin.status().ledger_keys + len(tokens)  # Each site's first score also makes a key of its own.
    admin.run(together(map(send, tokens)))
    assert admin.status().ledger_keys - before < 150
    assert rows(federation) == [(name, 0, {"loss": int(name[1:])}) for name in tokens]
    assert rows(federation, site="s007") == [("s007", 0, {"loss": 7})]


def test_the_scores_of_a_large_fleet_are_read_in_pages(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, max_rank=16)
    site, path = federation.site(), f"/v1/models/{federation.model}/scores"
    federation.advance(5)
    for version in range(6):
        site.report(version, {"loss": version}, 1)
    federation.admin.add_sites(federation.model, [f"s{number}" for number in range(13_000)])
    assert request(cluster.url, "GET", path, cluster.admin_token).json["next"] == 4
    assert rows(federation) == [("a", version, {"loss": version}) for version in range(6)]
    assert len(request(cluster.url, "GET", f"{path}.csv", cluster.admin_token).body.splitlines()) == 7


@pytest.mark.parametrize(
    "score", [{"metrics": {}}, {"metrics": {"=x": 1}}, {"metrics": {"f1": None}}, {"examples": 0}, {"label": "x"}]
)
def test_a_score_that_is_not_valid_is_refused(federation, score):
    federation.site()
    path, body = f"/v1/models/{federation.model}/versions/0/score", {"metrics": {"f1": 1}, "examples": 1} | score
    assert request(federation.urls[0], "PUT", path, federation.tokens["a"], json.dumps(body)).status == 400
    assert rows(federation) == []


def test_a_withdrawn_merges_score_is_not_filed_under_the_version_that_was_pulled_since(federation):
    admin, model, site = federation.admin, federation.model, federation.site("a")
    admin.set_policy(model, hold=True)
    push(federation, *"abc")
    federation.close()
    admin.request_scores(model, "held", ["a"])
    site.pull(0, version="held")
    admin.exclude(model, ["c"], accept_exposure=True)
    admin.approve(model)
    assert site.pull(4).version == 1
    with pytest.raises(Refused, match="another merge"):
        site.report(1, {"f1": 0.2}, 5)
    site.report(site.pull(0, version=1).version, {"f1": 0.9}, 5)
    assert rows(federation) == [("a", 1, {"f1": 0.9})]


def test_the_end_of_a_paused_programme_says_what_its_last_round_needs(federation, command):
    push(federation, "a")
    federation.admin.pause(federation.model)
    assert "`round close`" in command(federation.cluster, "model", "end", federation.model)
    federation.close()
    assert federation.admin.model_status(federation.model).ended


def test_a_score_without_a_manifest_is_refused_once_another_merge_was_fetched(federation):
    admin, model, site = federation.admin, federation.model, federation.site("a")
    admin.set_policy(model, hold=True)
    for excluded in (["c"], []):
        push(federation, *"abc")
        federation.close()
        admin.request_scores(model, "held", ["a"])
        site.pull(0, version="held"), site.pull(0, version=0)
        if excluded:
            admin.exclude(model, excluded, accept_exposure=True)
        admin.approve(model)
    elsewhere = federation.site("a", folder="elsewhere")
    elsewhere.report(2, {"f1": 0.9}, 5)
    with pytest.raises(Refused, match="another merge"):
        elsewhere.report(1, {"f1": 0.2}, 5)


def test_a_newer_version_that_nobody_has_scored_is_named_beside_the_best(federation, command, caplog):
    admin, model, site = federation.admin, federation.model, federation.site()
    admin.set_policy(model, best="loss")
    site.report(0, {"loss": 1}, 1)
    federation.advance()
    until(lambda: admin.latest(model).best == 0, "the ranking")
    federation.export(version="best")
    for text in (caplog.text, command(federation.cluster, "status", model)):
        assert "version 1 may be better than version 0" in text
    site.report(1, {"loss": 2}, 1)
    until(lambda: not admin.model_status(model).uncompared, "the comparison")


def test_the_last_score_counts_whatever_the_clocks_say(federation):
    site, path = federation.site(), f"/v1/models/{federation.model}/versions/0/score"
    for value, measured_at in enumerate((4e9, 1e9, 2.0)):
        body = json.dumps({"metrics": {"f1": value}, "examples": 1, "measured_at": measured_at})
        url, query = federation.urls[value % len(federation.urls)], f"?turn={site.latest().score_turn}"
        assert request(url, "PUT", path + query, federation.tokens["a"], body).status < 300
        assert rows(federation) == [("a", 0, {"f1": value})]
    turn = site.latest().score_turn
    site.report(0, {"f1": 3}, 1), site.report(0, {"f1": 4}, 1)
    site.run(send_score(site.transport, site.model, 0, new_score({"f1": 3}, 1, None, False), turn))  # a late twin
    assert rows(federation) == [("a", 0, {"f1": 4})]


def test_a_score_that_was_left_at_a_paused_node_replaces_no_later_one(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=3), tmp_path, max_rank=16)
    federation.site(), federation.site("b")
    (paused, other, _), path = cluster.nodes, f"/v1/models/{federation.model}/versions/0/score"

    def body(value):
        return json.dumps({"metrics": {"f1": value}, "examples": 1})

    def send(node, site, value):
        def is_taken():
            latest = request(node.url, "GET", f"/v1/models/{federation.model}/latest", token := federation.tokens[site])
            turn = latest.json.get("score_turn", 0)
            return request(node.url, "PUT", f"{path}?turn={turn}", token, body(value)).status < 300

        until(is_taken, "a score")

    send(paused, "a", 0)
    late = f"{path}?turn={federation.site().latest().score_turn}"
    os.kill(paused.pid, signal.SIGSTOP)
    try:
        with closing(HTTPConnection(urlsplit(paused.url).netloc)) as left:
            left.request("PUT", late, body(1), {"Authorization": f"Bearer {federation.tokens['a']}"})
        send(other, "a", 2)
    finally:
        os.kill(paused.pid, signal.SIGCONT)
    send(paused, "b", 3), send(paused, "b", 4)
    assert rows(federation) == [("a", 0, {"f1": 2}), ("b", 0, {"f1": 4})]


@pytest.mark.parametrize("timed", [{}, {"measured_at": 4e9}])
def test_a_score_without_a_turn_adds_or_repeats_and_replaces_nothing(federation, timed):
    site, path = federation.site("a"), f"/v1/models/{federation.model}/versions/0/score"

    def send(query="", examples=1, **metrics):
        body = json.dumps({"metrics": metrics, "examples": examples} | timed)
        return request(federation.urls[0], "PUT", path + query, federation.tokens["a"], body)

    assert send(f1=1).status == send(f1=1).status == 204
    assert "?turn=N" in send(f1=2).json["message"] and send(examples=2, f1=1).status == 409
    assert send(f"?turn={site.latest().score_turn}", f1=2).status == 204
    assert send(f1=1).status == 409  # A proxy delivers a repeat of the first.
    assert send(loss=3).status == 204 and rows(federation) == [("a", 0, {"f1": 2, "loss": 3})]


def test_of_two_scores_with_one_turn_the_acknowledged_one_counts(federation):
    turn = federation.site().latest().score_turn

    def send(value):
        path, body = f"/v1/models/{federation.model}/versions/0/score?turn={turn}", {"metrics": {"f1": value}}
        return request(federation.urls[0], "PUT", path, federation.tokens["a"], json.dumps(body | {"examples": 1}))

    assert send(2).status < 300 and send(2).status < 300
    assert send(1).status == 409 and rows(federation) == [("a", 0, {"f1": 2})]
    turn = federation.site().latest().score_turn
    assert send(1).status < 300 and rows(federation) == [("a", 0, {"f1": 1})]


def test_nor_does_its_senders_clock_let_a_late_one_replace_it_but_a_caller_that_waits_does(federation, monkeypatch):
    site, path = federation.site(), f"/v1/models/{federation.model}/versions/0/score"
    held_up = replace(new_score({"f1": 1}, 1, None, False), measured_at=time.time() + 600)

    def overtaken(*args):
        monkeypatch.setattr(scoring, "send_score", send_score)
        for body, status in ((b'{"metrics": {"f1": 2}, "examples": 1}', 204), (encode(held_up), 409)):
            answer = request(federation.urls[0], "PUT", f"{path}?turn={args[-1]}", federation.tokens["a"], body)
            assert answer.status == status and rows(federation) == [("a", 0, {"f1": 2})]
        return send_score(*args)

    monkeypatch.setattr(scoring, "send_score", overtaken)
    site.report(0, {"f1": 3}, 1)
    assert rows(federation) == [("a", 0, {"f1": 3})]


@pytest.mark.parametrize("query", ["", "?turn={}"])
def test_a_node_that_was_away_takes_no_score_over_one_that_it_missed(start_cluster, tmp_path, query):
    federation = Federation(cluster := start_cluster(nodes=3), tmp_path, max_rank=16)
    query = query.format(federation.site().latest().score_turn)
    (paused, other, _), path = cluster.nodes, f"/v1/models/{federation.model}/versions/0/score{query}"
    old, new = (json.dumps({"metrics": {"f1": value}, "examples": 1}) for value in (1, 2))
    headers = {"Authorization": f"Bearer {federation.tokens['a']}"}
    until(lambda: request(paused.url, "GET", "/v1/me", federation.tokens["a"]).status == 200, "the token")
    with closing(HTTPConnection(urlsplit(paused.url).netloc)) as left:  # A frozen machine sees no hang-up.
        left.request("GET", "/v1/me", None, headers)
        left.getresponse().read()
        os.kill(paused.pid, signal.SIGSTOP)
        try:
            left.request("PUT", path, old, headers)
            until(lambda: request(other.url, "PUT", path, federation.tokens["a"], new).status < 300, "a score")
            time.sleep(5)  # the length of the fault
        finally:
            os.kill(paused.pid, signal.SIGCONT)
        assert left.getresponse().status in (409, 503)  # It may not yet serve again.
    repeats = (request(paused.url, "PUT", path, federation.tokens["a"], old).status for _ in count())
    assert until(lambda: {next(repeats)} - {503}, "an answer from the node") == {409}
    assert rows(federation) == [("a", 0, {"f1": 2})]


def test_sites_that_score_at_once_do_not_overtake_each_other(federation):
    tokens = list(federation.admin.add_sites(federation.model, [f"site-{number}" for number in range(99)]).values())
    for url in federation.urls:
        until(lambda url=url: request(url, "GET", "/v1/me", tokens[-1]).status == 200, "the tokens")
    path, body = f"/v1/models/{federation.model}/versions/0/score", json.dumps({"metrics": {"f1": 1}, "examples": 1})
    with ThreadPoolExecutor(99) as pool:
        sent = pool.map(lambda url, token: request(url, "PUT", path, token, body), federation.urls * 33, tokens)
        assert [answer.status for answer in sent] == [204] * 99


def test_who_got_worse_does_not_depend_on_the_columns_shown(federation):
    federation.advance(4)
    for version, loss in ((1, 1), (2, 2)):
        federation.site().report(version, {"loss": loss}, 1)
    for recent in (1, 100):
        path = f"/v1/models/{federation.model}/scores/report?recent={recent}"
        assert request(federation.urls[0], "GET", path, federation.cluster.admin_token).json["worse"] == 1


def test_a_node_gathers_no_large_body_for_a_score(federation):
    federation.site()
    path, body = f"/v1/models/{federation.model}/versions/0/score", json.dumps({"metrics": {"f1": [0.5] * 4000}})
    assert request(federation.urls[0], "PUT", path, federation.tokens["a"], body).status == 413


def test_versions_are_ranked_and_expire_though_a_file_of_scores_is_lost(start_cluster, tmp_path):
    policy = {"best": "loss", "keep_versions": 1, "keep_uploads": 0}
    federation = Federation(start_cluster(nodes=1), tmp_path, max_rank=16, **policy)
    admin, site = federation.admin, federation.site()
    for _ in range(210):
        site.report(0, {"loss": 2}, 1)
    until(lambda: facts_of(admin, look=True).models[0].volumes, "a volume")
    (volume,) = facts_of(admin, look=True).models[0].volumes.values()
    spoil(*copies(federation, f"*.{volume.hash}"))
    federation.advance(2)
    site.report(2, {"loss": 1}, 1)
    until(lambda: ((latest := site.latest()).best, latest.kept) == (2, [0, 2]), "the ranking")


def test_the_best_version_that_is_exported_goes_by_every_acknowledged_score(federation):
    admin, model, site = federation.admin, federation.model, federation.site()
    admin.set_policy(model, best="loss")
    federation.advance(2)
    for turn, version in enumerate([1, 2] * 5):
        site.report(version, {"loss": 20 - turn} | {f"other{each}": 0 for each in range(15)}, 1)
        assert admin.export(model, federation.folder / f"best{turn}", version="best").version == version


@pytest.mark.parametrize("reader", ["status", "overview", "pull", "export_lora"])
def test_so_does_the_one_that_any_other_reader_gets(federation, reader, monkeypatch):
    monkeypatch.setattr("exactmerge.client.admin.lora_rounding.MOST_SHARE", 1.0)  # These rounds change little.
    admin, model, site = federation.admin, federation.model, federation.site()
    path, token = f"/v1/models/{model}/overview", federation.cluster.admin_token
    read = {
        "status": lambda _: admin.model_status(model).best,
        "overview": lambda _: request(federation.urls[-1], "GET", path, token).json["model"]["best"],
        "pull": lambda _: site.pull(0, version="best").version,
        "export_lora": lambda turn: site.export_lora(federation.folder / f"best{turn}", 1, "best").version,
    }[reader]
    admin.set_policy(model, best="loss")
    federation.advance(2)
    for turn, version in enumerate([1, 2] * (50 if reader == "status" else 10)):
        site.report(version, {"loss": 100 - turn}, 1)
        assert read(turn) == version
    federation.site("leaver").report(1, {"loss": 0}, 1000), federation.site("leaver").report(2, {"loss": 99}, 1000)
    assert read("before") == 1
    admin.erase_site(model, "leaver")
    assert read("after") == 2


def sent_late(url, method, path, token, body, meanwhile):
    """The status of a request whose body comes only after the node has admitted it, and after `meanwhile`."""
    with connect(url) as link, link.makefile("rb") as answers:
        link.sendall(head(method, path, token, f"Content-Length: {len(body)}", "Expect: 100-continue"))
        assert b" 100 " in answers.readline() and answers.readline() == b"\r\n"
        meanwhile()
        link.sendall(body)
        return int(answers.readline().split()[1])


@pytest.mark.parametrize("ending", ["revoked", "replaced by a namesake"])
def test_a_score_whose_token_ends_while_its_body_comes_does_not_count(start_cluster, tmp_path, ending):
    federation = Federation(cluster := start_cluster(nodes=1), tmp_path, max_rank=16)
    admin, model, body = federation.admin, federation.model, b'{"metrics": {"f1": 1}, "examples": 1}'

    def end():
        if ending == "revoked":
            return admin.revoke_token(model, "a")
        return admin.erase_site(model, "a"), admin.add_site(model, "a")

    path = f"/v1/models/{model}/versions/0/score"
    assert sent_late(cluster.url, "PUT", path, admin.add_site(model, "a"), body, end) == 401 and rows(federation) == []


def test_nor_do_such_lines_of_a_restore(start_cluster, tmp_path):
    admin = Federation(cluster := start_cluster(nodes=1), tmp_path).admin
    token, body = admin.add_admin("ann", "owner"), encode([Action(1.0, "pin", "held up")])
    assert sent_late(cluster.url, "POST", "/v1/restore/log", token, body, lambda: admin.revoke_admin("ann")) == 401
    assert not any(line.detail == "held up" for line in admin.log())


@pytest.mark.parametrize("release", ["unpin", "keep_versions"])
def test_a_version_that_has_just_become_the_best_is_not_let_go(federation, release):
    admin, model, site = federation.admin, federation.model, federation.site()
    admin.set_policy(model, best="loss", keep_versions=8, keep_uploads=0)
    federation.advance(8)
    if release == "unpin":
        for version in range(1, 7):
            admin.pin(model, version)
        admin.set_policy(model, keep_versions=2)
    for version in range(1, 7):
        site.report(version, {"loss": -version}, 1)
        admin.unpin(model, version) if release == "unpin" else admin.set_policy(model, keep_versions=8 - version)
        assert site.latest().best == version
