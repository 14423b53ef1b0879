"""A node's lease does not depend on how soon its event loop gets round to it."""

import time
from concurrent.futures import ThreadPoolExecutor

from exactmerge import Admin
from exactmerge.server.node.membership import LEASE_S
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S


def test_a_node_whose_loop_stands_still_keeps_its_lease_but_not_for_ever(tmp_path, script):
    with Cluster(tmp_path) as cluster, ThreadPoolExecutor() as threads:
        stuck, other, _ = cluster.nodes
        model, admin = script(cluster).model, Admin(other.url, cluster.token, progress=False)

        def state():
            return next(node.state for node in admin.status().nodes if node.name == stuck.name)

        stuck.order("trap", "before_ 1 hold")  # A change of policy is the step without a name.
        threads.submit(Admin(stuck.url, cluster.token, progress=False).set_policy, model, keep_versions=5)
        try:
            assert wait_until(lambda: stuck.sprung, DEADLINE_S)
            time.sleep(2 * LEASE_S)
            assert state() == "up"
            assert wait_until(lambda: state() == "down", DEADLINE_S, 0.5)
        finally:
            stuck.order("trap", None)
