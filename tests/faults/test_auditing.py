"""An audit of a version whose damaged copy a node has found, and cannot yet replace."""

from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S


def test_a_damaged_copy_is_reported_until_it_is_replaced(tmp_path, script):
    with Cluster(tmp_path) as cluster:
        run, node = script(cluster), cluster.nodes[0]

        def bad_copies():
            return [(each.node, each.state) for each in run.admin.check_copies(run.model, 0) if each.state != "good"]

        assert wait_until(
            lambda: len(run.admin.check_copies(run.model, 0)) == 3 * len(cluster.blob_names()), DEADLINE_S
        )
        node.order("trap", "before_blob_sync 1 stall")
        data = (path := max(node.blobs(), key=lambda path: path.stat().st_size)).read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        for _ in range(3):
            assert bad_copies() == [(node.name, "damaged")]
        node.order("trap", None)
        assert wait_until(lambda: not bad_copies(), DEADLINE_S) and path.read_bytes() == data
