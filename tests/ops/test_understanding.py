"""A node acts on no request that it has not wholly understood."""

import json
import re

import pytest

from exactmerge.server.gateway.app import ROUTES
from exactmerge.server.gateway.call import Access
from tests.ops.common.repeated_uploads import push_form
from tests.ops.tools import request

DISCARD = {"version": 0, "discard_uploads": True}


@pytest.mark.parametrize(
    "path, body, named",
    [
        ("rollback?if_upload=0", DISCARD, "if_upload"),
        ("rollback?if_uploads=1&if_uploads=0", DISCARD, "if_uploads"),
        ("close?if_held=true", None, "if_held"),
        ("close", {"if_uploads": 9}, "if_uploads"),
    ],
)
def test_a_condition_that_is_misspelt_or_misplaced_ends_no_round(federation, path, body, named):
    site, cluster = federation.site(), federation.cluster
    site.push(federation.train(site.pull(rank=2)), examples=1)
    path = f"/v1/models/{federation.model}/rounds/1/{path}"
    answer = request(cluster.url, "POST", path, cluster.admin_token, body and json.dumps(body))
    assert answer.status == 400 and named in answer.json["message"]
    assert (latest := site.latest()).open and latest.version == 0 and not latest.set_aside


def test_every_route_of_an_owner_or_a_site_refuses_an_unknown_field(federation):
    cluster, site = federation.cluster, federation.admin.add_site(federation.model, "a")
    for route in (route for route in ROUTES if route.access & (Access.OWNER | Access.SITE)):
        path = re.sub("{.*?}", "1", route.path.replace("{model}", federation.model))
        token = site if Access.SITE in route.access else cluster.admin_token
        answer = request(cluster.url, route.method, path + "?dry_run=true", token)
        assert answer.status == 400 and "dry_run" in answer.json["message"], route.name


@pytest.mark.parametrize("targets", ["nope", "q_proj"])
def test_a_form_whose_targets_are_not_its_starts_is_refused(federation, targets):
    answer = push_form(federation, federation.train(federation.site().pull(rank=2)), query=f"&targets={targets}")
    assert answer.status in (400, 409) and targets in answer.json["message"]
