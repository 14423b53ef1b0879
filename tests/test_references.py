"""A native module that drops references to None aborts Python 3.11 in the end. `make test-wheel` runs this on wheels
that newer Pythons have built."""

import http.client
from contextlib import closing

REQUESTS = 20_000  # A node whose sockets dropped them lasted for 7,000.


def test_a_node_outlives_many_requests(start_cluster):
    address = start_cluster(nodes=1).nodes[0].url.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        for _ in range(REQUESTS):
            connection.request("GET", "/live")
            with connection.getresponse() as answer:
                answer.read()
                assert answer.status == 200
