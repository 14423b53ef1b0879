"""Rare states that must end in a clear answer."""

from pathlib import Path

import pytest

from exactmerge.deploy.local import down, up
from exactmerge.formats.api import NewModel
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.limits import MIB
from tests.client.federation import Federation
from tests.ops.common.corners import cut_upload
from tests.ops.tools import connect, fresh_factors, layout_of, packed_upload, request, until


def test_a_resumed_upload_that_breaks_the_policy_is_refused_rather_than_asked_for_again(federation):
    path, rest = cut_upload(federation)
    federation.admin.set_policy(federation.model, max_examples=1)
    until(lambda: request(federation.cluster.url, "GET", "/v1/me", federation.tokens["a"]).status == 200, "a sync")
    answer = request(federation.cluster.url, "PUT", path, federation.tokens["a"], rest)
    assert (answer.status, answer.json["code"]) == (400, "invalid")


@pytest.mark.parametrize("at", [0, 12, 100])
def test_damage_to_the_kept_start_of_an_upload_is_never_a_refusal(federation, at):
    path, rest = cut_upload(federation, lambda start: start[:at] + b"\xff\xff" + start[at + 2 :])
    assert request(federation.cluster.url, "PUT", path, federation.tokens["a"], rest).json["code"] == "resume"


def test_turnaround_includes_the_time_before_the_attempt_that_was_accepted(federation):
    site, url = federation.site("a"), federation.cluster.url
    path, pack = packed_upload(federation, "a", fresh_factors(layout_of(federation)))
    assert request(url, "PUT", f"{path}?waited=1000", federation.tokens["a"], pack).status == 200
    federation.close()
    site.pull(rank=2)

    def measured():
        overview = request(url, "GET", f"/v1/models/{federation.model}/overview", federation.cluster.admin_token)
        return overview.json["history"][0]["turnaround_p99_s"]

    assert until(measured, "a measure") > 1000


def test_a_model_too_large_for_the_disks_does_not_keep_other_uploads_out(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings={"disk_bytes": 64 * MIB})
    layout = Layout(
        (Tensor("p.weight", "F32", (8192, 8192), "model.safetensors"),),
        (),
        (Matrix("p.weight", "p", "linear", "F32", 8192, 8192),),
    )
    answer = request(cluster.url, "POST", "/v1/models", cluster.admin_token, encode(NewModel("given-up", layout)))
    assert answer.status == 200
    Federation(cluster, tmp_path).advance()


def test_a_form_holds_its_room_on_the_disk_until_it_ends(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings={"disk_bytes": 40 * MIB})
    federation = Federation(cluster, tmp_path)
    federation.site("a")

    def begin_form(size):
        lines = [f"POST /v1/models/{federation.model}/adapters?examples=1 HTTP/1.1", "Host: x", "Expect: 100-continue"]
        lines += [f"Authorization: Bearer {federation.tokens['a']}", f"Content-Length: {size}"]
        link = connect(cluster.url)
        link.sendall("\r\n".join([*lines, "Content-Type: multipart/form-data; boundary=b", "", ""]).encode())
        return link, int(link.recv(12)[9:])

    def answer_to(size):
        link, status = begin_form(size)
        link.close()
        return status

    def free_bytes():
        return federation.admin.status().nodes[0].usage.disk_free_bytes

    before = free_bytes()
    first, status = begin_form(12 * MIB)
    with first:
        assert (status, answer_to(12 * MIB)) == (100, 503)
        assert free_bytes() == before - 24 * MIB
        federation.advance()
        assert answer_to(19 * MIB) == 413  # No adapter of this model is so large, so no site can claim the room.
    until(lambda: free_bytes() > before - MIB, "the room to come back")
    assert answer_to(12 * MIB) == 100


def test_a_node_disowns_a_truncated_copy_before_it_is_ready(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation = Federation(cluster, tmp_path)
    federation.advance()
    (upload,) = [site.receipt.upload for site in federation.admin.sites(federation.model)]
    down(cluster.dir)
    (copy,) = Path(cluster.dir).rglob(f"blobs/*{upload}")
    copy.write_bytes(copy.read_bytes()[:-1])
    up(cluster.dir)
    assert federation.admin.status().blobs_unreachable == 1
