"""Input past the limits, connections that stall, and random input. Rounds go on meanwhile."""

import asyncio
import contextlib
import json
import os
import random
import re
import struct
import threading
from urllib.parse import quote

import numpy as np
import psutil
import pytest
from safetensors.numpy import save_file

from exactmerge import limits
from exactmerge.arithmetic.bounds import check_factors
from exactmerge.checkpoints.tensorfile import read_header
from exactmerge.client.admin.audit import audit
from exactmerge.errors import Damaged, Refused
from exactmerge.formats import upload
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import BadPrefix, Header, digest
from exactmerge.server.gateway.app import ROUTES
from exactmerge.server.gateway.call import Access
from exactmerge.server.store import intake
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.tools import connect, fresh_factors, head, layout_of, logs_of, packed_upload, request

SEED = int(os.environ.get("FUZZ_SEED", 0))
EFFORT = int(os.environ.get("FUZZ_EFFORT", 1))


def status_of(url, data):
    with connect(url) as link:
        link.sendall(data)
        return int(link.recv(12)[9:])


def test_what_is_past_a_limit_is_refused_before_its_body_is_sent(federation):
    federation.site("a")
    url, admin, site = federation.cluster.url, federation.cluster.admin_token, federation.tokens["a"]
    model, huge = f"/v1/models/{federation.model}", f"Content-Length: {1 << 40}"
    path, pack = packed_upload(federation, "a", fresh_factors(layout_of(federation)))
    many_parts = struct.pack("<4sIQ", b"EMPK", 1, 1 << 40)
    for expected, data in (
        (413, head("POST", "/v1/models", admin, f"Content-Length: {limits.LAYOUT_BYTES + 1}")),
        (413, head("POST", f"{model}/sites", admin, f"Content-Length: {limits.JSON_BYTES + 1}")),
        (413, head("POST", "/v1/restore/models", admin, huge)),
        (413, head("PUT", path, site, huge)),
        (413, head("POST", f"{model}/adapters?examples=1", site, huge)),
        (413, head("PUT", path, site, f"Content-Length: {len(pack)}") + many_parts),
        (411, head("PUT", path, site, "Transfer-Encoding: chunked")),
        (401, head("PUT", path, "nobody", huge)),
        (400, head("GET", "/v1/" + "x" * limits.HTTP_LINE_BYTES, admin)),
        (400, head("GET", "/v1/me", admin, "X: " + "x" * (limits.HTTP_LINE_BYTES + 1))),
        (400, head("GET", "/v1/me", admin, *(f"X{n}: x" for n in range(limits.HTTP_HEADERS)))),
        (400, head("GET", f"{model}/versions/0/pull.tar?rank=17", site)),
    ):
        assert status_of(url, data) == expected, data[:200]
    for name in ("x" * (limits.NAME_CHARACTERS + 1), "a/b", "..", "two\nlines", ""):
        assert request(url, "POST", f"{model}/sites", admin, json.dumps({"sites": [{"name": name}]})).status == 400
    assert request(url, "PATCH", f"{model}/policy", admin, '{"a":' * 100_000).status == 400
    path_17, pack_17 = packed_upload(federation, "a", fresh_factors(layout_of(federation), rank=17))
    assert request(url, "PUT", path_17, site, pack_17).status == 413
    again = request(url, "GET", path, site).json[
        "again"
    ]  # A refusal stands until its sender shows that it knows of it.
    assert request(url, "PUT", f"{path}?again={again}", site, pack).status == 200


def is_closed(link):
    with contextlib.suppress(ConnectionError):
        while link.recv(65536):
            pass
    return True


def test_stalled_connections_are_dropped_and_cost_little_while_a_round_goes_on(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, tls=True)
    federation, node = Federation(cluster, tmp_path), psutil.Process(cluster.nodes[0].pid)
    federation.advance()
    tokens = federation.admin.add_sites(federation.model, [f"stalled-{n}" for n in range(20)])
    records, before_bytes = fresh_factors(layout_of(federation), rank=16), node.memory_info().rss
    links, dripping, stop = [], [], threading.Event()

    def open_with(data, tls=True):
        links.append(connect(cluster.url, cluster.ca if tls else None))
        links[-1].sendall(data)
        return links[-1]

    def drip():
        while not stop.wait(1):
            for link in dripping:
                with contextlib.suppress(OSError):
                    link.send(b"x" * 20 if link is form else b"x")

    for _ in range(100):
        open_with(b"", tls=False)
        open_with(b"\x16\x03\x01\x02\x00\x01", tls=False)  # the start of a handshake
        open_with(b"")
        open_with(b"GET /v1/me HTTP/1.1\r\n" + b"".join(b"X%d: %s\r\n" % (n, b"x" * 1000) for n in range(50)))
    dripping += [open_with(b"GET /v1/me HTTP/1.1\r\nX: ") for _ in range(20)]
    dripping += [open_with(head("POST", "/v1/models", "nobody", "Content-Length: 9999")) for _ in range(20)]
    for number, (site, token) in enumerate(tokens.items()):
        path, pack = packed_upload(federation, site, records)
        for _ in range(8):
            link = open_with(head("PUT", path, token, f"Content-Length: {len(pack)}") + pack[: len(pack) // 2])
            dripping += [link] * (number % 2)
    form_lines = ("Content-Type: multipart/form-data; boundary=b", "Content-Length: 99999")
    form = open_with(head("POST", f"/v1/models/{federation.model}/adapters?examples=1", token, *form_lines))
    form.sendall(b'--b\r\nContent-Disposition: form-data; name="weights"\r\n\r\n')
    dripping.append(form)
    thread = threading.Thread(target=drip)
    thread.start()
    try:
        site = federation.site("busy")
        site.push_factors(records, 1, site.fetch().stamp(0))
        assert node.memory_info().rss - before_bytes < 200 * limits.MIB
        for link in links:
            link.settimeout(limits.IDLE_S + 15)
            assert is_closed(link)
        federation.advance()
    finally:
        stop.set()
        thread.join()
        for link in links:
            link.close()
    assert [item.site for item in audit(auditor(federation.admin), federation.model).counted] == ["busy", "other"]


def mutated(generator, data):
    data = bytearray(data)
    for _ in range(generator.choice([1, 1, 2, 8])):
        at = generator.randrange(min(len(data), generator.choice([16, 1 << 30])) or 1)
        extreme = generator.choice([b"\xff" * 8, bytes(8), b"\x00\x00\x80\x7f", b"\xff\xff\x7f\x7f", b"9" * 30])
        new = generator.choice([b"", extreme, generator.randbytes(1), generator.randbytes(4)])
        data[at : at + generator.choice([len(new)] * 4 + [0, 16, len(data)])] = new
    return bytes(data)


def mutated_pack(generator, pack):
    """Most have true hashes, or they would all be stopped by the first check."""
    header = Header.parse(pack, digest(pack[: 16 + 40 * pack[8]]))
    if generator.random() < 0.2:
        data = mutated(generator, pack)
        return digest(data[: len(header.raw)]), data
    parts = [pack[start:end] for start, end in zip(header.offsets, header.offsets[1:], strict=False)]
    number = generator.randrange(len(parts))
    parts[number : number + 1] = [mutated(generator, parts[number])] * generator.choice([1] * 10 + [0, 2])
    return Header.of(parts).name, b"".join([Header.of(parts).raw, *parts])


def test_the_upload_parser_meets_any_bytes_with_a_refusal(federation):
    generator, layout = random.Random(SEED), layout_of(federation)
    _, pack = packed_upload(federation, "a", fresh_factors(layout))

    async def parse(name, data):
        async def chunks():
            step = generator.choice([61, 4096, len(data) + 1])
            for start in range(0, len(data), step):
                yield data[start : start + step]

        source = intake.Source(chunks())
        header = await source.header(name)
        upload.check_sizes(header, layout)
        cover, *records = header.split(await source.read(sum(header.sizes)), range(len(header.sizes)))
        decode(cover, upload.Cover, "the cover")
        for matrix, record in enumerate(records):
            if factors := upload.parse_record(record, layout, matrix):
                check_factors(factors, "module", 2.0, 0.0)

    async def outcome():
        try:
            await parse(*mutated_pack(generator, pack))
        except (Refused, Damaged, intake.Cut) as error:
            return type(error)

    async def outcomes():
        return {await outcome() for _ in range(5000 * EFFORT)}

    assert asyncio.run(outcomes()) == {None, Refused, BadPrefix, Damaged, intake.Cut}


@pytest.mark.parametrize("form", ["pack", "multipart"])
def test_whatever_mutated_upload_is_accepted_merges_exactly(start_cluster, tmp_path, form):
    cluster, generator = start_cluster(nodes=1), random.Random(SEED)
    federation = Federation(cluster, tmp_path)
    federation.advance()
    trained = federation.train(federation.site("a").pull(rank=2))
    records, statuses = fresh_factors(layout_of(federation)), []
    for site, token in federation.admin.add_sites(federation.model, map(str, range(300 * EFFORT))).items():
        if form == "pack":
            path, pack = packed_upload(federation, site, records)
            name, body = mutated_pack(generator, pack)
            answer = request(cluster.url, "PUT", path[:-64] + name, token, body)
        else:
            pieces = []
            for field, file in (("config", "adapter_config.json"), ("weights", "adapter_model.safetensors")):
                lead = f'--cut\r\nContent-Disposition: form-data; name="{field}"; filename="{file}"\r\n\r\n'
                pieces += [lead.encode(), (trained / file).read_bytes(), b"\r\n"]
            pieces.append(b"--cut--\r\n")
            number = generator.choice([0, 1, 1, 3, 4, 4, 4, 6])
            pieces[number] = mutated(generator, pieces[number])
            path, kind = f"/v1/models/{federation.model}/adapters?examples=1", "multipart/form-data; boundary=cut"
            answer = request(cluster.url, "POST", path, token, b"".join(pieces), {"Content-Type": kind})
        assert answer.status < 500 or answer.json["code"] in ("damaged", "cut"), logs_of(cluster)[-3000:]
        statuses.append(answer.status)
    assert federation.close().sites == statuses.count(200) < len(statuses) / 2
    assert audit(auditor(federation.admin), federation.model).problems == []


TEXTS = [
    "0",
    "1",
    "2",
    "-1",
    "9" * 30,
    "1e999",
    "nan",
    "inf",
    "",
    "..",
    "\0",
    "é\ud800",
    "a,b",
    "1,,2",
    "f" * 64,
    "true",
]
VALUES = [None, True, -1, 0, 1, 2, 1e300, 10**30, "", "a", "\ud800", "f" * 64, [], ["a"], [{"name": "a"}], {}]
KEYS = "name id layout policy sites token_hash max_examples version min_sites close_at round_every_s max_update"


def test_no_request_makes_a_node_fail(start_cluster, tmp_path):
    cluster, generator = start_cluster(nodes=1), random.Random(SEED)
    federation = Federation(cluster, tmp_path)
    federation.advance()
    usual = {"model": federation.model, "site": "other", "version": "1", "round": "2", "file": "head", "name": "f" * 64}
    usual |= {"blob": f"a.0.{'f' * 64}"}
    site = federation.admin.add_sites(federation.model, ["a", "spare"])["a"]
    tokens = {Access.SITE: site, Access.AUDITOR: auditor(federation.admin).transport.token}

    def text():
        return quote(generator.choice(TEXTS), safe="", errors="surrogatepass")

    def fill(match):
        return usual[match[1]] if match[1] in usual and generator.random() < 0.8 else text()

    for _ in range(2500 * EFFORT):
        route = generator.choice([route for route in ROUTES if route.access is not Access.PEER])
        fields = [name for name in getattr(route.query, "__struct_fields__", ()) if name != "wait"]
        query = "&".join(f"{name}={generator.choice(['1', text()])}" for name in fields if generator.random() < 0.7)
        keys = getattr(route.body, "__struct_fields__", KEYS.split())
        body = json.dumps({generator.choice(keys): generator.choice(VALUES)}).encode()
        body = None if route.method == "GET" else generator.choice([body, body, mutated(generator, body)])
        path = re.sub(r"\{(\w+)[^}]*\}", fill, route.path) + "?" + query
        path = path.replace("/sites/other?", "/sites/spare?")  # Erasing `other` would leave nothing to audit.
        headers = {generator.choice(["Range", "If-Range", "Content-Type"]): f"bytes={text()}-{text()}"}
        token = tokens.get(route.access, cluster.admin_token)
        answer = request(
            cluster.url, route.method, path, generator.choice([token] * 9 + [f"ems.{text()}.x"]), body, headers
        )
        expected = answer.status < 500 or answer.json["code"] in ("damaged", "cut", "resume", "behind")
        assert expected, (route.method, path, body, answer.body, logs_of(cluster)[-3000:])
    assert "Traceback" not in logs_of(cluster)
    assert audit(auditor(federation.admin), federation.model).problems == []


def test_a_restore_reads_the_facts_of_a_very_large_fleet(federation):
    cluster, facts = federation.cluster, b"{}".ljust(129 << 20)
    asked = head("POST", "/v1/restore/models", cluster.admin_token, f"Content-Length: {len(facts)}")
    assert status_of(cluster.url, asked + facts) == 400  # for what they lack, and not for their size


def test_the_adapter_of_a_model_with_the_most_matrices_can_be_read(tmp_path):
    key = "base_model.model.model.language_model.layers.{}.mlp.experts.{}.down_proj.lora_{}.weight"
    keys = [key.format(*divmod(at, 512), side) for at in range(limits.MATRICES) for side in "AB"]
    save_file(dict.fromkeys(keys, np.zeros((1, 1), np.float32)), tmp_path / "adapter")
    with (tmp_path / "adapter").open("rb") as file:
        assert len(read_header(file, "adapter")) == len(keys)
