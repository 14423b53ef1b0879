"""Backups in a real MinIO on loopback. Every test has its endpoint, region and keys, so boto3 looks nothing up."""

import base64
import contextlib
import hashlib
import os
import re
import secrets
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
import pytest
from boto3.s3.transfer import TransferConfig
from botocore.response import StreamingBody
from botocore.retries.standard import ExponentialBackoff
from urllib3.exceptions import SSLError

from exactmerge import Admin, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, bucket, prune, snapshots, verify
from exactmerge.deploy.ports import take_ports
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.limits import MIB
from tests.client.federation import Federation
from tests.client.link import Link
from tests.ops.common.backup import admin_of, push
from tests.ops.common.encrypted import flip, new_key
from tests.ops.tools import request, tool, until

USER, PASSWORD = "tester", secrets.token_hex(16)


@pytest.fixture(scope="module")
def minio_folder(tmp_path_factory):
    return tmp_path_factory.mktemp("minio")


@pytest.fixture(scope="module")
def minio(minio_folder):
    folder, (port,) = minio_folder, take_ports(1)
    settings = {"ROOT_USER": USER, "ROOT_PASSWORD": PASSWORD, "UPDATE": "off", "BROWSER": "off"}
    environment = {f"MINIO_{name}": value for name, value in settings.items()} | {"HOME": folder, "GOMAXPROCS": "2"}
    arguments = [tool("minio"), "server", "--quiet", "--address", f"127.0.0.1:{port}", folder / "data"]
    url, process = f"http://127.0.0.1:{port}", subprocess.Popen(arguments, env=environment)

    def is_ready():
        assert process.poll() is None
        with contextlib.suppress(OSError):
            return request(url, "GET", "/minio/health/cluster").status == 200

    try:
        until(is_ready, "MinIO", 180)
        yield url
    finally:
        process.kill()
        process.wait()


@pytest.fixture(autouse=True)
def relay(minio, monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setattr(ExponentialBackoff, "delay_amount", lambda *_: 0.05)
    with contextlib.closing(Link(minio)) as link:
        for name, value in {
            "ENDPOINT_URL": link.url,
            "DEFAULT_REGION": "us-east-1",
            "ACCESS_KEY_ID": USER,
            "SECRET_ACCESS_KEY": PASSWORD,
            "EC2_METADATA_DISABLED": "true",
            "CONFIG_FILE": os.devnull,
            "SHARED_CREDENTIALS_FILE": os.devnull,
        }.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        yield link


@pytest.fixture
def url(relay):
    with contextlib.closing(boto3.Session().client("s3")) as client:
        client.create_bucket(Bucket=(name := f"b{secrets.token_hex(8)}"))
    return f"s3://{name}/nightly é+1"


@pytest.fixture
def store(url):
    with contextlib.closing(bucket.Bucket(url)) as opened:
        yield opened


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, max_rank=16)


def cut(relay, direction, *after_bytes):
    """Once at each of these counts. Returns those that are still to come."""
    left = [relay.bytes[direction] + count for count in after_bytes]

    def rule(way, data):
        if way == direction and left and relay.bytes[way] + len(data) > left[0]:
            return left.pop(0) and None
        return data

    relay.rule = rule
    return left


def test_a_cluster_is_restored_from_an_encrypted_bucket_and_goes_on_with_its_round(
    federation, url, store, start_cluster, command
):
    model, key = federation.model, ("--key-file", new_key(federation.folder / "key"))
    auditor = ("--token", federation.admin.add_admin("backup", "auditor"))
    federation.advance()
    first = command(federation.cluster, "backup", "--out", url, *key, "--json", *auditor)
    push(federation, "a", "bb")
    late = federation.train(federation.site("late").pull(rank=4))
    taken = command(federation.cluster, "backup", "--out", f"{url}/", *key, "--json", *auditor)
    assert taken["folder"] == url and 0 < taken["moved_bytes"] < taken["bytes"]
    assert command(None, "snapshot", "prune", "--from", url, *key, "--keep", 1, "--json")["dropped"] == [
        first["snapshot"]
    ]
    assert len(names := store.list("blobs/")) == taken["blobs"] and all(name.endswith(".encrypted") for name in names)

    cluster = start_cluster(nodes=3)
    assert "give its key" in command(cluster, "restore", "--from", url, code=3)
    assert (
        command(cluster, "restore", "--accept-exposure", "--from", url, *key, "--json")["manifests"]
        == taken["manifests"]
    )
    (admin := admin_of(cluster)).confirm_sites(model)
    assert Site(cluster.url, federation.tokens["late"], federation.folder / "late").push(late, examples=1).round == 2
    admin.close_round(model, wait=True, timeout=120)
    assert {row.site for row in admin.round_report(model, round=2).sites} == {"a", "bb", "late"}
    assert audit(Admin(cluster.url, admin.rotate_admin("backup")), model).verdict == "passed"


def test_a_backup_that_loses_its_bucket_leaves_no_snapshot_and_the_next_goes_on(federation, url, relay, monkeypatch):
    federation.advance()
    put = bucket.Bucket.put

    def put_one_blob(self, name, data):
        put(self, name, data)
        if name.startswith("blobs/"):
            relay.rule = lambda *_: None

    with monkeypatch.context() as patched, pytest.raises(Unavailable, match="the backup cannot reach s3://"):
        patched.setattr(bucket.Bucket, "put", put_one_blob)
        patched.setattr("exactmerge.client.admin.backup.lanes.LANES", {float("inf"): 1})
        back_up(federation.admin, url)
    relay.rule = lambda _, data: data
    with pytest.raises(Refused, match="no finished backup"):
        snapshots(url)
    taken = back_up(federation.admin, url)
    assert 0 < taken.moved_bytes < taken.bytes
    assert prune(url, 1).kept == [verify(Path(url)).snapshot] == [taken.snapshot]


@pytest.mark.parametrize("size", [MIB, 11 * MIB])
def test_a_cut_put_or_get_is_repeated_and_never_leaves_a_part(store, relay, monkeypatch, size):
    parts = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB, use_threads=False)
    monkeypatch.setattr(bucket, "TRANSFER", parts)
    data = secrets.token_bytes(size)
    ups = cut(relay, "up", size // 2, size)
    store.put("blobs/a", memoryview(data))
    downs = cut(relay, "down", size // 2, size)
    assert store.get("blobs/a") == data
    assert ups == downs == []

    cut(relay, "up", *range(MIB // 2, 20 * MIB, MIB // 2))
    with pytest.raises(ConnectionError):
        store.put("blobs/a", bytes(size))
    cut(relay, "down", *range(MIB // 2, 20 * MIB, MIB // 2))
    assert store.get("blobs/a") == data
    relay.rule = lambda _, sent: None if re.match(rb"GET \S+/blobs/a", sent) else sent
    with pytest.raises(Damaged, match="though the store answers"):
        store.get("blobs/a")
    cut(relay, "down")
    assert (store.list("blobs/"), store.get("blobs/a"), store.get("blobs/b")) == ({"a": size}, data, None)


def test_an_outage_is_not_taken_for_damage_even_if_it_ends_during_the_read(store, relay):
    store.put("blobs/a", b"whole")
    relay.rule = lambda *_: None
    with pytest.raises(ConnectionError):
        store.get("blobs/a")
    store._client.meta.events.register("before-parameter-build.s3.ListObjectsV2", lambda **_: cut(relay, "down"))
    assert store.get("blobs/a") == b"whole"


def test_what_rots_on_the_stores_disk_is_copied_again_or_can_be_dropped(start_cluster, tmp_path, url, minio_folder):
    admin = Federation(start_cluster(nodes=1), tmp_path, width=1024).admin
    first, disk = back_up(admin, url), minio_folder / "data" / url.removeprefix("s3://")
    for at in (100, -10):  # MinIO answers the first with status 503, and cuts the body at the second.
        flip(max(disk.glob("blobs/**/part.1"), key=lambda path: path.stat().st_size), at)
        with pytest.raises(Refused, match="1 missing or damaged blob"):
            verify(url)
        last = back_up(admin, url)
        assert 0 < last.moved_bytes < first.bytes
        verify(url)
    flip(disk / f"snapshots/{first.snapshot}.json/xl.meta", -10)
    verify(url, last.snapshot)
    assert prune(url, drop=[first.snapshot]).dropped == [first.snapshot]
    verify(url)


def test_doubled_slashes_name_the_same_place(cluster, url):
    root = url.rpartition("/")[0]
    taken = back_up(admin_of(cluster), f"{root}//a//b/")
    assert (taken.folder, taken.snapshot) == (f"{root}/a/b", verify(f"{root}/a/b").snapshot)


def test_a_listing_has_all_its_pages_even_if_one_is_cut(store, relay):
    sizes, pages = {f"{number:03}": number for number in range(25)}, []
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda name: store.put(f"blobs/{name}", bytes(sizes[name])), sizes))
    store.put("blobs2/other", b"")
    events = store._client.meta.events
    events.register(
        "provide-client-params.s3.ListObjectsV2", lambda params, **_: pages.append(params.update(MaxKeys=4))
    )
    cuts = cut(relay, "down", 3000)
    assert store.list("blobs/") == sizes
    assert len(pages) >= 7 and not cuts
    assert store.list("") == {"blobs": 0, "blobs2": 0}


def test_each_mistake_is_named(cluster, url, store, command, monkeypatch):
    store.put("", b"")
    assert "no finished backup" in command(None, "snapshot", "list", "--from", url, code=3)
    command(cluster, "backup", "--out", url)
    assert "holds other files" in command(cluster, "backup", "--out", url.rpartition("/")[0], code=3)
    assert "NoSuchBucket" in command(cluster, "backup", "--out", "s3://absent/x", code=1)
    assert "Invalid bucket name" in command(cluster, "backup", "--out", "s3://a b", code=1)
    assert "s3://BUCKET/PREFIX" in command(cluster, "backup", "--out", "s3://", code=3)
    refusal = command(cluster, "backup", "--out", f"s3://{USER}:{PASSWORD}@bucket/x", code=3)
    assert "AWS_SECRET_ACCESS_KEY" in refusal and PASSWORD not in refusal
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
    assert "SignatureDoesNotMatch" in command(cluster, "backup", "--out", url, code=1)
    monkeypatch.delitem(sys.modules, bucket.__name__)
    monkeypatch.setitem(sys.modules, "boto3", None)
    assert "pip install '.[s3]'" in command(cluster, "backup", "--out", url, code=3)


def test_a_delete_that_lands_after_its_prune_takes_nothing_from_a_later_backup(federation, url, store, relay):
    taken, late = back_up(federation.admin, url), []

    def hold_back_one(_, data):
        if not late and (found := re.match(rb"DELETE \S+/(blobs/\S+)", data)):
            return late.append(found[1].decode())
        return data

    relay.rule = hold_back_one
    prune(url, drop=[taken.snapshot])
    back_up(federation.admin, url)
    store.delete(*late)
    assert verify(url).blobs == taken.blobs


def test_a_put_has_no_checksum_that_a_store_could_keep_as_data(store):
    sent = []
    store._client.meta.events.register("before-send.s3.PutObject", lambda request, **_: sent.extend(request.headers))
    store.put("a", b"data")
    assert sent and not [name for name in sent if "checksum" in name.lower() or "trailer" in name.lower()]


@pytest.mark.parametrize("size", [0, 100, 11 * MIB])
def test_every_object_and_part_has_the_md5_that_a_locked_bucket_demands(store, monkeypatch, size):
    parts = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB, use_threads=False)
    monkeypatch.setattr(bucket, "TRANSFER", parts)
    data, sent = secrets.token_bytes(size), []
    for operation in ("PutObject", "UploadPart"):
        store._client.meta.events.register(
            f"before-send.s3.{operation}", lambda request, **_: sent.append(request.headers.get("Content-MD5"))
        )
    store.put("a", data)
    pieces = [data[at : at + 5 * MIB] for at in range(0, size or 1, 5 * MIB)]
    assert sent == [base64.b64encode(hashlib.md5(piece).digest()) for piece in pieces] and store.get("a") == data


def test_a_bad_record_of_tls_in_a_body_is_a_cut(store, monkeypatch):
    store.put("a", b"data")

    def bad_once(*_):
        monkeypatch.setattr(StreamingBody, "read", read)
        raise SSLError("bad record mac")

    read = StreamingBody.read
    monkeypatch.setattr(StreamingBody, "read", bad_once)
    assert store.get("a") == b"data"


def test_an_object_that_is_replaced_between_two_parts_of_a_read_is_not_mixed(store, relay):
    def replace_it(params, **_):
        if "Range" in params:
            store.put("a", later)

    store.put("a", secrets.token_bytes(MIB))
    store._client.meta.events.register("provide-client-params.s3.GetObject", replace_it)
    later, cuts = secrets.token_bytes(MIB), cut(relay, "down", MIB // 2)
    assert store.get("a") == later and not cuts


def test_a_backup_that_cannot_get_the_list_of_a_prune_does_not_succeed_beside_it(federation, url, store, relay):
    first = back_up(federation.admin, url).snapshot
    store.put("condemned/paused", "\n".join(store.list("blobs/")).encode())
    relay.rule = lambda _, data: None if re.match(rb"GET \S+/condemned/paused", data) else data
    assert verify(url).snapshot == first
    with pytest.raises(Unavailable, match="condemned/paused"):
        back_up(federation.admin, url)
    relay.rule, doomed = (lambda _, data: data), store.list("blobs/")
    last = back_up(federation.admin, url).snapshot
    for name in doomed:
        store.delete(f"blobs/{name}")
    assert verify(url, last)


@pytest.mark.parametrize("lacking", ["ETag", "Range"])
def test_a_read_that_cannot_be_resumed_begins_again(store, relay, lacking):
    def drop(params=None, parsed=None, **_):
        (params or parsed).pop(lacking, None)

    store.put("a", data := secrets.token_bytes(MIB))
    for event in ("provide-client-params", "after-call"):
        store._client.meta.events.register(f"{event}.s3.GetObject", drop)
    cuts = cut(relay, "down", MIB // 2)
    assert store.get("a") == data and not cuts
