"""What test_late_changes.py shares with other tests."""

import json

from exactmerge.formats.api import REQUEST_HEADER
from tests.ops.tools import request


def asker(federation):
    cluster = federation.cluster

    def ask(method, path, key=None, body=None, token=cluster.admin_token, now=True):
        headers = {REQUEST_HEADER: key} if key else {}
        path = f"/v1/models/{federation.model}/{path}"
        if now and method != "GET" and "?" not in path:
            path += f"?revision={request(cluster.url, 'GET', '/v1/me', token).json['revision']}"
        return request(cluster.url, method, path, token, body and json.dumps(body), headers, cluster.ca)

    return ask
