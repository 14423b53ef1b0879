"""What test_repeated_uploads.py shares with other tests."""

from tests.client.federation import CONFIG, WEIGHTS
from tests.ops.tools import request

FORM = "multipart/form-data; boundary=x"


def form_of(folder):
    parts = [
        f'--x\r\nContent-Disposition: form-data; name="{field}"\r\n\r\n'.encode() + (folder / name).read_bytes()
        for field, name in (("config", CONFIG), ("weights", WEIGHTS))
    ]
    return b"\r\n".join([*parts, b"--x--\r\n"])


def push_form(federation, folder, site="a", query=""):
    path, headers = f"/v1/models/{federation.model}/adapters?examples=10{query}", {"Content-Type": FORM}
    return request(federation.cluster.url, "POST", path, federation.tokens[site], form_of(folder), headers)
