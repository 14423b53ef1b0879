"""A request's memory is freed when it ends. A node's full collections are hours apart, and the simulation has none."""

import gc
import time

from exactmerge import Admin
from exactmerge.server.gateway.call import Call
from tests.simulation.common.disks import create, push
from tests.simulation.runner import simulate


def calls_left_after_a_round(cluster):
    cluster.add_nodes(3)
    _, sites = create(cluster, sites=3)
    admin = Admin(cluster.urls, cluster.admin().add_admin("named", "owner"))
    assert [push(site) for site in sites[:2]] == ["done", "done"]
    sites[2].pull()
    sites[2].train()
    admin.close_round(admin.status().models[0].name, round=1, wait=True)
    assert sites[2].push().outcome == "refused"
    time.sleep(120)
    gc.set_debug(gc.DEBUG_SAVEALL)
    gc.collect()
    return sorted({(each.request.method, each.request.path[:24]) for each in gc.garbage if type(each) is Call})


def test_no_request_waits_for_the_garbage_collector():
    assert simulate(calls_left_after_a_round) == []
