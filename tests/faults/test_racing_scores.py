"""A score has passed every check at a node that then stands still, while the others go on."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactmerge import Admin
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S
from tests.ops.tools import request


@pytest.mark.parametrize("query", ["", "?turn=0"])
def test_the_correction_counts_though_the_other_nodes_clock_is_ahead(tmp_path, script, query):
    with Cluster(tmp_path) as cluster, ThreadPoolExecutor() as pool:
        run, (held, other, _) = script(cluster), cluster.nodes
        path, token = f"/v1/models/{run.model}/versions/0/score{query}", next(iter(run.tokens.values()))

        def score(node, value):
            return request(node.url, "PUT", path, token, json.dumps({"metrics": {"f1": value}, "examples": 1})).status

        held.order("skew", "600")
        assert wait_until(lambda: clock_of(held, token) > clock_of(other, token) + 300, DEADLINE_S)
        held.order("trap", "before_score 1 hold")
        withdrawn = pool.submit(score, held, 1)
        assert wait_until(lambda: held.sprung, DEADLINE_S)
        assert wait_until(lambda: score(other, 2) == 204, DEADLINE_S)
        held.order("trap", None)
        status = withdrawn.result()
        assert ([each.metrics for each in run.admin.scores(run.model)], status) == ([{"f1": 2}], 409)


def test_a_score_that_waits_for_the_ledger_does_not_outlive_its_token(tmp_path, script):
    with Cluster(tmp_path) as cluster, ThreadPoolExecutor() as pool:
        run, (held, *others) = script(cluster), cluster.nodes
        (site, token), body = next(iter(run.tokens.items())), json.dumps({"metrics": {"f1": 1}, "examples": 1})
        clock_of(held, token)
        held.order("trap", "before_score 1 hold")
        late = pool.submit(request, held.url, "PUT", f"/v1/models/{run.model}/versions/0/score", token, body)
        assert wait_until(lambda: held.sprung, DEADLINE_S)
        Admin([node.url for node in others], cluster.token).revoke_token(run.model, site)
        held.order("trap", None)
        assert late.result().status in (401, 503) and run.admin.scores(run.model) == []


def clock_of(node, token):
    assert wait_until(lambda: request(node.url, "GET", "/v1/me", token).status == 200, DEADLINE_S)
    return request(node.url, "GET", "/v1/me", token).json["time"]
