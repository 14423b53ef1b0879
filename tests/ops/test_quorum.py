"""Promise 5 for an approval, which stores nothing and so would not notice by itself that the quorum is gone."""

import os
import signal

from tests.client.federation import Federation
from tests.ops.tools import request, until


def test_an_approval_waits_from_the_moment_that_the_quorum_is_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)  # Each has the whole version, and both are needed.
    federation = Federation(cluster, tmp_path, hold=True)
    federation.advance()
    admin, model, (last, other) = federation.admin, federation.model, cluster.nodes

    def approve():
        return request(last.url, "POST", f"/v1/models/{model}/rounds/1/approve", cluster.admin_token, b"{}")

    os.kill(other.pid, signal.SIGKILL)
    assert approve().json["code"] == "no_quorum"  # The dead node still has its lease.
    until(lambda: b"no storage quorum" in request(last.url, "GET", "/ready").body, "its lease to end")
    assert approve().json["code"] == "no_quorum"

    start_cluster(dir=cluster.dir)
    assert admin.latest(model).version == 0
    assert admin.approve(model).published
