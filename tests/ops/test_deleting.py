"""Deleting a model, on real nodes."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from exactmerge import Admin, ExactMergeError, Refused
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.formats.api import NewModel
from exactmerge.formats.documents import encode
from tests.client.federation import Federation, distance, make_base, weights
from tests.client.roles import auditor
from tests.ops.common.corners import cut_upload
from tests.ops.tools import connect, fresh_factors, layout_of, logs_of, packed_upload, request, until


def files_of(cluster, model_id):
    return list(Path(cluster.dir).glob(f"node*/data/*/{model_id}.*"))


def delete(federation):
    model_id = federation.admin.model_status(federation.model).id
    federation.admin.delete_model(federation.model, model_id)
    return model_id


def create_again(federation, width=96):
    federation.base, federation.tokens = make_base(federation.folder / f"base-{time.time_ns()}", width), {}
    federation.admin.create_model(federation.model, federation.base)


def test_the_command_takes_the_id_and_then_leaves_nothing(federation, command):
    cluster, admin, model = federation.cluster, federation.admin, federation.model
    neighbour = Federation(cluster, federation.folder / "neighbour")
    federation.advance(2)
    admin.pin(model, 1)
    cut_upload(federation)
    model_id = admin.model_status(model).id
    assert f"exactmerge model delete {model} --id {model_id}" in command(cluster, "model", "delete", model, code=3)
    for wrong in (admin.model_status(neighbour.model).id, "yes", ""):
        command(cluster, "model", "delete", model, "--id", wrong, code=3)
    assert request(cluster.url, "DELETE", f"/v1/models/{model}", cluster.admin_token).status == 400
    assert {path.parent.name for path in files_of(cluster, model_id)} == {"blobs", "partial"}

    for _ in range(2):
        assert command(cluster, "model", "delete", model, "--id", model_id, "--json")["deleted"]
    assert [line.detail for line in admin.log() if line.action == "delete_model" and model in line.detail] == [
        f"{model}: id {model_id}, at version 2"
    ]
    assert model not in [item.name for item in admin.status().models]
    for node in cluster.nodes:
        assert request(node.url, "GET", "/v1/me", federation.tokens["a"]).status == 401
    until(lambda: not files_of(cluster, model_id), "the files to go")
    neighbour.advance()
    assert audit(auditor(admin), neighbour.model).verdict == "passed"


def test_a_successor_of_the_same_name_inherits_nothing(federation):
    cluster, model = federation.cluster, federation.model
    federation.advance(2)
    onlooker, old_site = Admin(cluster.url, cluster.admin_token), federation.site("other")
    assert onlooker.latest(model).version == 2
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(old_site.wait, after=2, timeout=60)
        time.sleep(0.5)
        old_id = delete(federation)
        create_again(federation, width=64)
        with pytest.raises(Refused):
            waiting.result()
    federation.admin.delete_model(model, old_id)
    assert onlooker.latest(model).version == 0
    assert federation.admin.sites(model) == []
    assert distance(weights(federation.export()), weights(federation.base)) == 0
    federation.advance()  # in the old site's workspace
    with pytest.raises(Refused, match="token"):
        old_site.pull(rank=4)
    assert audit(auditor(onlooker), model).verdict == "passed"


def test_an_upload_that_outlasts_its_model_does_not_count_for_the_next(federation):
    federation.site("a")
    cluster, token = federation.cluster, federation.tokens["a"]
    path, pack = packed_upload(federation, "a", fresh_factors(layout_of(federation)))
    with connect(cluster.url) as link:
        lines = [f"PUT {path} HTTP/1.1", "Host: x", f"Authorization: Bearer {token}", f"Content-Length: {len(pack)}"]
        link.sendall("\r\n".join([*lines, "", ""]).encode() + pack[:-1])
        until(lambda: request(cluster.url, "GET", path, token).json["offset"], "the upload to begin")
        model_id = delete(federation)
        create_again(federation)
        federation.site("a")
        link.sendall(pack[-1:])
        assert link.recv(12) == b"HTTP/1.1 404"
    assert federation.admin.model_status(federation.model).accepted == 0
    until(lambda: not files_of(cluster, model_id), "the files to go")


def test_an_abandoned_creation_goes_and_its_late_repeat_is_refused(federation):
    cluster, admin = federation.cluster, federation.admin
    layout, model_id = layout_of(federation), "0123456789abcdef"

    def begin():
        body = encode(NewModel("given-up", layout, id=model_id))
        return request(cluster.url, "POST", "/v1/models", cluster.admin_token, body).status

    assert begin() == 200
    chunk = bytes(layout.chunks()[0].size)
    path = f"/v1/models/given-up/chunks/0?id={model_id}"
    assert request(cluster.url, "PUT", path, cluster.admin_token, chunk).status == 204
    admin.delete_model("given-up", admin.model_status("given-up").id)
    assert begin() == 409
    assert request(cluster.url, "PUT", path, cluster.admin_token, chunk).status == 404
    until(lambda: not files_of(cluster, model_id), "the files to go")


def test_deletions_at_any_moment_of_busy_rounds_leave_nothing_behind(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    federation, ids = Federation(cluster, tmp_path), []

    def work(site):
        with suppress(ExactMergeError):
            while True:
                with suppress(ExactMergeError):
                    site.push(federation.train(site.pull(rank=4)), examples=1)
                site.latest()

    for delay_s in (0, 0.03, 0.1, 0.17, 0.3):
        federation.admin.set_policy(federation.model, close_at=2)
        with ThreadPoolExecutor(3) as threads:
            working = threads.map(work, [federation.site(name) for name in "abc"])
            until(lambda: federation.admin.latest(federation.model).version, "a round")
            time.sleep(delay_s)
            ids.append(delete(federation))
            create_again(federation)
            list(working)
    federation.advance()
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"
    ids.append(delete(federation))
    until(lambda: not any(files_of(cluster, model_id) for model_id in ids), "the files to go")
    status = federation.admin.status()
    assert (status.models, status.blobs) == ([], 0)
    assert "Traceback" not in logs_of(cluster)


def test_a_backup_undoes_a_deletion_until_it_is_told_to_forget(start_cluster, tmp_path):
    cluster, folder = start_cluster(nodes=3), tmp_path / "backup"
    federation = Federation(cluster, tmp_path)
    federation.advance()
    back_up(auditor(federation.admin), folder)
    federation.advance()
    delete(federation)
    restore(federation.admin, folder, accept_exposure=True)
    site = federation.site("other", folder="new")
    site.push(federation.train(site.pull(rank=4)), examples=1)
    assert federation.close().round == 2
    until(lambda: not federation.admin.status().blobs_short_of_copies, "every copy")
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"
    model_id = delete(federation)
    assert back_up(auditor(federation.admin), folder).deleted == {model_id: federation.model}
    assert back_up(auditor(federation.admin), folder, forget=[model_id]).deleted == {}
    assert list((folder / "blobs").iterdir()) == []
