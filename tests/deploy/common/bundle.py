"""What test_bundle.py shares with other tests."""

from msgspec.structs import replace

from exactmerge.deploy import bundle
from exactmerge.deploy.hosts import MEMBER_PORT, parse_host


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def name_standbys(dir, *places):
    """As `cluster add-standby` of 0.10.0 did."""
    before, authority = bundle._read(dir)
    standbys = [parse_host(place, MEMBER_PORT, before.data) for place in places]
    bundle._write(dir, authority, before, replace(before, standbys=standbys))
