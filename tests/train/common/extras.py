"""What test_extras.py shares with other tests."""

import subprocess


def curl(federation, site, path, *arguments):
    url, token = f"{federation.url}/v1/models/{federation.model}/{path}", federation.token(site)
    subprocess.run(
        ["curl", "-sS", "--fail-with-body", "-H", f"Authorization: Bearer {token}", url, *arguments], check=True
    )
