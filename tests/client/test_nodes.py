"""Which node a client asks next."""

import pytest

from exactmerge import Admin, Unavailable
from exactmerge.client.http.nodes import DOWN_FOR_S, FIRST_PENALTY_S, Nodes

URLS = ["http://a", "http://b", "http://c"]


def picked(nodes, now, **options):
    return {nodes.pick(lane, [], now, **options) for lane in range(6)}


def test_a_long_poll_stays_away_from_a_silent_node_until_it_has_answered_another_call():
    nodes, later = Nodes(URLS), FIRST_PENALTY_S + 1
    nodes.avoid("http://a", 0)
    assert picked(nodes, later) == set(URLS)
    assert picked(nodes, later, wary=True) == {"http://b", "http://c"}
    nodes.answered("http://a")
    assert picked(nodes, later, wary=True) == set(URLS)


def test_a_node_that_the_cluster_says_is_down_is_asked_last():
    nodes = Nodes(URLS)
    nodes.heed(["http://a", "http://unknown"], 0)
    assert picked(nodes, 1) == {"http://b", "http://c"}
    assert nodes.pick(0, ["http://b", "http://c"], 1) == "http://a"
    nodes.avoid("http://a", 1)
    assert picked(nodes, DOWN_FOR_S + 1) == set(URLS)


def test_a_url_that_lacks_its_https_is_named_as_a_cause(start_cluster):
    cluster = start_cluster(nodes=1, tls=True)
    with pytest.raises(Unavailable, match="begin with https://"):
        Admin(cluster.url.replace("https", "http"), cluster.admin_token, patience_s=1).status()
