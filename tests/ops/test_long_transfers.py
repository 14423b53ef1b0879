"""What can happen to a node, a cache or a token in the course of a transfer."""

import os
import signal
import time
from contextlib import contextmanager, nullcontext
from functools import partial

import pytest

from exactmerge import limits
from exactmerge.client.http import renewing
from exactmerge.formats.renewals import RENEWAL_HEADER
from tests.client.conftest import link  # noqa: F401
from tests.client.federation import Federation, weights
from tests.ops.common.expiry import Programme
from tests.ops.proxies import haproxy, nginx, plain_nginx_cache
from tests.ops.tools import request, until

SILENCE_S = 120.0  # that the client would sit out here, if it did not notice


@contextmanager
def freezing_the_taker(cluster, link):  # noqa: F811
    """Gives a URL for each node. The one that is sent a megabyte there is frozen before it gets more."""
    relays, frozen = [link(node.url) for node in cluster.nodes], []

    def freeze(relay, node, _, data):
        if relay.bytes["up"] > 1 << 20 and not frozen:
            frozen.append(node.pid)
            os.kill(node.pid, signal.SIGSTOP)
        return data

    for relay, node in zip(relays, cluster.nodes, strict=True):
        relay.rule = partial(freeze, relay, node)
    try:
        yield [relay.url.replace("http", "https") for relay in relays]
    finally:
        os.kill(frozen[0], signal.SIGCONT)


@pytest.mark.parametrize("front", ["haproxy", "nginx", "nginx by two URLs"])
def test_a_push_through_a_proxy_leaves_a_node_that_freezes(start_cluster, tmp_path, link, monkeypatch, front):  # noqa: F811
    federation = Federation(cluster := start_cluster(nodes=3, tls=True), tmp_path, width=1024, max_rank=256)
    trained = federation.train(federation.site().pull(rank=256), step=1e-4)
    monkeypatch.setattr(limits, "IDLE_S", SILENCE_S)
    with (
        freezing_the_taker(cluster, link) as urls,
        haproxy(cluster, tmp_path, urls) as balancer,
        nullcontext(balancer) if front == "haproxy" else nginx(cluster, balancer, tmp_path) as url,
    ):
        url = [url, url.replace("127.0.0.1", "localhost")] if front.endswith("URLs") else url
        began = time.monotonic()
        assert federation.site(urls=url).push(trained, examples=1).round == 1
        assert time.monotonic() - began < SILENCE_S


def test_a_read_behind_a_balancer_leaves_a_connection_that_stands_still(federation, link, monkeypatch):  # noqa: F811
    relay, swallowed = link(federation.urls[0]), []
    monkeypatch.setattr(limits, "IDLE_S", SILENCE_S)
    (site := federation.site(urls=relay.url)).latest()
    relay.rule = lambda _, data: data if swallowed else swallowed.append(data) or b""
    began = time.monotonic()
    site.latest()
    assert swallowed and time.monotonic() - began < SILENCE_S


def test_a_pull_gets_past_files_that_are_too_short_in_the_cache_of_nginx(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1, tls=True), tmp_path)
    with nginx(cluster, cluster.url, tmp_path) as url:
        federation.site("a", url).pull(rank=4)
        cached = list((tmp_path / "cache").iterdir())
        for path in cached:
            os.truncate(path, path.stat().st_size - 20)
        assert cached and federation.site("b", url).pull(rank=4).version == 0


def test_a_pull_passes_a_cache_that_drops_ranges(start_cluster, tmp_path):
    federation = Federation(cluster := start_cluster(nodes=1, tls=True), tmp_path, width=1024)
    with plain_nginx_cache(cluster, tmp_path) as url:
        found = weights(federation.site("a", url).pull(rank=4).base)
    wanted = weights(federation.site("b").pull(rank=4).base)
    assert wanted and all(values.tobytes() == found[key].tobytes() for key, values in wanted.items())


def test_a_range_in_the_url_is_a_file_of_its_own(federation):
    def get(query, **headers):
        path = f"/v1/models/{federation.model}/versions/0/base{query}"
        return request(federation.urls[0], "GET", path, federation.cluster.admin_token, headers=headers)

    whole, part, inner = get("").body, get("?range=10-29"), get("?range=10-29", Range="bytes=5-")
    assert (part.status, part.body) == (200, whole[10:30])
    assert (inner.status, inner.body, inner.headers["Content-Range"]) == (206, whole[15:30], "bytes 5-19/20")
    bad = ("x", "1-2,4-5", "1-2%0A", "9-8", f"{len(whole)}-{len(whole)}")
    assert [get(f"?range={each}").status for each in bad] == [400, 400, 400, 416, 416]


def test_a_damaged_origin_is_fetched_again(federation, link):  # noqa: F811
    relay, damaged = link(federation.urls[0]), []

    def damage_once(_, data):
        if b'"tensors"' not in data or damaged:
            return data
        damaged.append(data)
        return data.replace(b'"tensors"', b'"tensorz"')

    relay.rule = damage_once
    assert federation.site(urls=relay.url).pull(rank=4).version == 0 and damaged


@pytest.mark.parametrize("start_of_transfer", [b"/base?", b"PUT /v1/models/"])
def test_a_token_is_renewed_during_a_transfer(start_cluster, tmp_path, link, monkeypatch, start_of_transfer):  # noqa: F811
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setattr(renewing, "ASK_EVERY_S", 0.2)
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    relay, held = link(programme.cluster.url), []
    site = programme.site(urls=relay.url)

    def take_twenty_days(_, data):
        if start_of_transfer in data and not held:
            programme.go_to(20)
            held.append(until(lambda: list(tmp_path.glob("state/exactmerge/renewals/*/*")), RENEWAL_HEADER, 20))
        return data

    relay.rule = take_twenty_days
    site.push(programme.train(site.pull(rank=4)), examples=1)
    programme.go_to(40)
    assert held and site.latest().receipt
