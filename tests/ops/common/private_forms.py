"""What test_private_forms.py shares with other tests."""

import json
import subprocess

from tests.client.federation import CONFIG, WEIGHTS


def push(federation, site, folder, query="", **metrics):
    url = f"{federation.urls[0]}/v1/models/{federation.model}/adapters?examples=1{query}"
    headers = ["-H", f"Authorization: Bearer {federation.tokens[site]}"]
    headers += ["-H", f"Exactmerge-Metrics: {json.dumps(metrics)}"]
    form = ["-F", f"config=@{folder / CONFIG}", "-F", f"weights=@{folder / WEIGHTS}"]
    return json.loads(subprocess.run(["curl", "-sS", *headers, *form, url], capture_output=True, check=True).stdout)
