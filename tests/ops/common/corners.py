"""What test_corners.py shares with other tests."""

from pathlib import Path

from tests.ops.tools import connect, fresh_factors, layout_of, packed_upload, request, until


def cut_upload(federation, damage=lambda start: start):
    """Leaves half of an upload on the cluster. Returns the path that resumes it, and the rest of it."""
    federation.site("a")
    url, token = federation.cluster.url, federation.tokens["a"]
    path, pack = packed_upload(federation, "a", fresh_factors(layout_of(federation)))
    half = len(pack) // 2
    with connect(url) as link:
        lines = [f"PUT {path} HTTP/1.1", "Host: x", f"Authorization: Bearer {token}", f"Content-Length: {len(pack)}"]
        link.sendall("\r\n".join([*lines, "", ""]).encode() + pack[:half])
        until(lambda: request(url, "GET", path, token).json["offset"], "the upload to begin")
    until(lambda: request(url, "GET", path, token).json["offset"] == half, "the cut")
    for file in Path(federation.cluster.dir).rglob(f"partial/*{path.rpartition('/')[2]}*"):
        file.write_bytes(damage(file.read_bytes()))
    return f"{path}?offset={half}", pack[half:]
