"""What test_vouched_repeats.py shares with other tests."""

import json

from exactmerge.client.site.check import check
from tests.client.federation import CONFIG


def unstamp(adapter):
    (adapter / CONFIG).write_text(json.dumps(json.loads((adapter / CONFIG).read_text()) | {"revision": None}))


def finding(federation, site, adapter):
    *_, last = check(
        federation.urls, federation.tokens[site.name], federation.cluster.ca, site.workspace.folder, adapter
    )
    return last
