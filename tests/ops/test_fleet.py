"""Presence, pauses and settings on a running cluster."""

import os
import shutil
import signal
from functools import partial
from pathlib import Path

import psutil
import pytest
from playwright.sync_api import expect

from exactmerge import Admin, Refused, Unavailable
from exactmerge.formats.presence import PRESENCE_HEADER
from tests.client.federation import Federation
from tests.ops.common.dashboard import MARKUP, open_at, page, picture
from tests.ops.tools import request, until

__all__ = ["page"]


def tell(federation, name, node, state, trouble=None):
    with federation.site(name, [federation.urls[node]]) as site:
        site.transport.presence.say(state, trouble)
        site.latest()


def comes_to_show(federation, node, expected):
    """A node does not wait for one that is stalled."""
    with Admin(federation.urls[node], federation.cluster.admin_token) as admin:
        sites = partial(admin.sites, federation.model)
        return until(lambda: {site.name: (site.state, site.last_error) for site in sites()} == expected, expected)


def test_every_node_knows_what_any_was_told(federation, command):
    for node, state in enumerate(["training", "waiting", "off_hours"]):
        tell(federation, "roaming", node, state)
    tell(federation, "stuck", 1, "blocked", "diverged")
    federation.site("new")
    stuck = ("blocked", "its loss is not finite; lower the learning rate")
    for node in range(3):
        assert comes_to_show(
            federation, node, {"roaming": ("off_hours", None), "stuck": stuck, "new": ("unseen", None)}
        )
    listed = command(federation.cluster, "site", "list", federation.model)
    assert all(word in listed.splitlines()[-1] for word in stuck)


@pytest.mark.parametrize("header", ['{"state": "Jane Doe"}', '{"trouble": "Jane Doe"}', "\xff\xfe", "[" * 5000])
def test_a_header_that_is_not_understood_costs_nothing_and_is_not_kept(federation, header):
    token, path = federation.admin.add_site(federation.model, "a"), f"/v1/models/{federation.model}/latest"
    assert request(federation.urls[0], "GET", path, token, headers={PRESENCE_HEADER: "none"}).status == 200
    assert comes_to_show(federation, 1, {"a": ("unseen", None)})
    assert request(federation.urls[0], "GET", path, token, headers={PRESENCE_HEADER: header}).status == 200
    assert comes_to_show(federation, 1, {"a": ("active", None)})


def test_a_sites_last_word_outlives_its_node_and_a_restart_but_not_its_model(start_cluster, tmp_path):
    def copies():
        return sum(b"out_of_memory" in path.read_bytes() for path in tmp_path.glob("cluster/node*/data/presence.json"))

    cluster = start_cluster(dir=tmp_path / "cluster", nodes=3)
    federation = Federation(cluster, tmp_path)
    tell(federation, "a", 0, "stopped", "out_of_memory")
    (before,) = Admin(federation.urls[0], cluster.admin_token).sites(federation.model)
    until(lambda: copies() == 3, "every node's copy")
    killed = [psutil.Process(node.pid) for node in cluster.nodes]
    for node in killed:
        os.kill(node.pid, signal.SIGKILL)
    psutil.wait_procs(killed, 60)
    Path(cluster.nodes[0].dir, "data", "presence.json").unlink()
    start_cluster(dir=tmp_path / "cluster")
    (after,) = until(lambda: [site for site in federation.admin.sites(federation.model) if site.last_seen], "a copy")
    assert (after, after.state) == (before, "stopped")
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    until(lambda: copies() == 0, "the copies to go")


def test_a_paused_model_closes_no_round_and_gives_no_turn(federation, command):
    site, model = federation.site(), federation.model
    trained = federation.train(site.pull(rank=2))
    federation.admin.set_policy(model, close_at=1)
    command(federation.cluster, "model", "pause", model)
    assert site.push(trained, 5).round == 1
    assert "model resume" in command(federation.cluster, "status", model)
    with pytest.raises(Unavailable, match=r"the pause did not end.*round 1"):
        federation.site("b").pull(rank=2, wait=True, timeout=0.5)
    command(federation.cluster, "model", "resume", model)
    assert site.pull(rank=2, wait=True).version == 1


def test_one_setting_changes_for_all_sites_or_for_one(federation, command):
    a, b, cluster, model = federation.site("a"), federation.site("b"), federation.cluster, federation.model
    federation.admin.set_policy(model, settings={"learning_rate": 0.2, "steps": 5, "length": 9})
    command(cluster, "model", "set", model, "learning-rate=2e-4", "length=none")
    command(cluster, "site", "set", model, "a", "steps=2", "targets=q_proj,v_proj")
    assert a.settings() == {"learning-rate": 2e-4, "steps": 2, "targets": "q_proj,v_proj"}
    assert b.settings() == {"learning-rate": 2e-4, "steps": 5}
    assert federation.admin.change_settings(model, {"targets": None}, site="a") == {"steps": 2}
    with pytest.raises(Refused, match="no site 'c'"):
        federation.admin.change_settings(model, {"steps": 1}, site="c")
    assert "not valid" in command(cluster, "model", "set", model, "steps=nan", code=3)


def test_a_restore_keeps_the_pause_a_sites_settings_and_its_rounds(federation, command, tmp_path):
    site, admin, model = federation.site(), federation.admin, federation.model
    for _ in range(2):
        site.push(federation.train(site.pull(rank=2)), 5)
        admin.close_round(model, wait=True)
    admin.change_settings(model, {"rank": 4}, site="a")
    admin.pause(model)
    command(federation.cluster, "backup", "--out", tmp_path / "backup")
    admin.delete_model(model, admin.model_status(model).id)
    command(federation.cluster, "restore", "--from", tmp_path / "backup", "--model", model)
    (restored,) = admin.sites(model)
    assert (restored.settings, restored.counted, restored.recent_rounds) == ({"rank": 4}, 2, 2)
    assert admin.model_status(model).policy.paused


def test_a_certificate_that_stops_being_trusted_is_an_outage(start_cluster, tmp_path):
    cluster, other = start_cluster(nodes=1, tls=True), start_cluster(nodes=1, tls=True)
    with Admin(cluster.url, cluster.admin_token, ca=shutil.copy(cluster.ca, tmp_path / "ca.pem")) as client:
        client.whoami()
    shutil.copy(other.ca, tmp_path / "ca.pem")
    with client, pytest.raises(Unavailable, match="not trusted"):
        client.whoami()


def test_the_dashboard_shows_first_the_sites_that_need_attention(federation, page):
    tell(federation, "0 well", 0, "training")
    tell(federation, MARKUP, 2, "blocked", "out_of_memory")
    open_at(page, federation)
    expect(page.locator("#fleet-count")).to_have_text("1 blocked, 1 training")
    expect(page.locator("#fleet tbody tr").first).to_contain_text("ran out of memory")
    picture(page, "presence")
    page.get_by_label("Search the presence").fill("well")
    expect(page.locator("#fleet tbody td:first-child")).to_have_text(["0 well"])
