"""A node with more sites than its open files have places for. See journal/full-node.md."""

import subprocess
import sys
from contextlib import ExitStack, closing
from http.client import HTTPResponse

import pytest

from exactmerge.flow.files import LEAST_FILES, FilePlan
from exactmerge.rounds.review.obstacles import MIN_SITES
from tests.client.federation import Federation
from tests.ops.tools import connect, head, request

FILES = FilePlan(LEAST_FILES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site can wait only on a connection, which is a file")
def test_a_site_past_the_places_of_a_node_needs_no_new_handshake_to_hear_the_news(start_cluster, tmp_path):
    """Thousands of such sites keep a node busy with handshakes alone."""
    command = ["prlimit", f"--nofile={FILES.total}", sys.executable, "-m", "exactmerge", "up", "--nodes", "1", "--tls"]
    subprocess.run([*command, "--dir", tmp_path / "cluster"], check=True, capture_output=True)
    federation = Federation(cluster := start_cluster(tmp_path / "cluster"), tmp_path, width=16)
    tokens = federation.admin.add_sites(federation.model, [f"s{number}" for number in range(FILES.waits + 24)])
    for token in list(tokens.values())[:MIN_SITES]:  # Or early polls would wait for the ledger, and the last pass them.
        request(cluster.url, "GET", "/v1/me", token, ca=cluster.ca)
    with ExitStack() as links:
        for token in tokens.values():
            last = links.enter_context(connect(cluster.url, cluster.ca))
            last.sendall(head("GET", f"/v1/models/{federation.model}/latest?after=0&wait=50", token))
        with closing(HTTPResponse(last)) as answer:
            answer.begin()
            assert not answer.will_close, answer.read()
