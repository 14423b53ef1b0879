"""Only an auditor reads an upload, by whichever way, and a policy can forbid even that."""

from pathlib import Path

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, prune, restore
from tests.client.federation import Federation
from tests.client.roles import as_auditor, auditor
from tests.ops.tools import request, until


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster(nodes=1), tmp_path, width=16)


def push(federation, name):
    site = federation.site(name)
    return site.push(federation.train(site.pull(rank=4)), examples=1)


def test_an_owners_backup_says_that_it_lacks_the_upload_and_the_restored_round_waits_for_it(
    federation, command, caplog
):
    model, folder, receipt = federation.model, federation.folder / "backup", push(federation, "a")
    assert "--role auditor" in command(federation.cluster, "backup", "--out", folder, code=1)
    assert not list(folder.glob(f"blobs/*{receipt.upload}"))
    federation.admin.delete_model(model, federation.admin.model_status(model).id)
    until(lambda: not list(Path(federation.cluster.dir).glob("node*/data/blobs/*")), "the node to delete its copy")
    restore(federation.admin, folder, accept_exposure=True)
    assert "lacks the accepted uploads of 'a'" in caplog.text
    assert not federation.admin.close_round(model).published and federation.admin.model_status(model).lost == ["a"]
    assert federation.site("a").wait(after=0, timeout=120) == 1
    assert "takes the role auditor" in command(federation.cluster, "audit", model, code=3)
    assert [each.upload for each in audit(auditor(federation.admin), model).counted] == [receipt.upload]


def test_an_owners_later_backup_does_not_displace_the_upload_that_an_auditor_saved(federation):
    folder, receipt = federation.folder / "backup", push(federation, "a")
    back_up(auditor(federation.admin), folder)
    assert not back_up(federation.admin, folder).lost
    assert len(prune(folder, keep=1).kept) == 1 and list(folder.glob(f"blobs/*{receipt.upload}"))


def test_sealed_uploads_stay_sealed_when_the_policy_is_lifted(federation, command):
    admin, model, cluster = federation.admin, federation.model, federation.cluster
    token, model_id = auditor(admin).transport.token, admin.model_status(model).id

    def statuses(receipt):
        pack = f"/v1/models/{model}/rounds/{receipt.round}/uploads/{receipt.upload}/pack"
        blob = f"/v1/backup/blobs/{model_id}.{receipt.round}.{receipt.upload}"
        return {request(cluster.url, "GET", path, token).status for path in (pack, blob)}

    command(cluster, "model", "policy", model, "--seal-uploads")
    sealed = push(federation, "a")
    with pytest.raises(Refused, match="takes the role owner"):
        Admin(cluster.url, token).set_policy(model, seal_uploads=False)
    assert "sealed" in command(cluster, "backup", "--out", federation.folder / "backup", *as_auditor(admin))
    assert statuses(sealed) == {403} and not list(federation.folder.glob(f"backup/blobs/*{sealed.upload}"))
    admin.set_policy(model, seal_uploads=False)
    federation.close()
    assert statuses(sealed) == {403} and statuses(push(federation, "a")) == {200}
    assert "seal_uploads" in command(cluster, "audit", model, *as_auditor(admin), code=5)


def test_the_log_alone_says_who_read_what(federation):
    admin, model, cluster = federation.admin, federation.model, federation.cluster
    ann, vic = (Admin(cluster.url, admin.add_admin(*each)) for each in (("ann", "auditor"), ("vic", "viewer")))
    push(federation, "a"), push(federation, "b"), federation.close(), push(federation, "b")
    start = len(admin.log())
    federation.export()
    audit(ann, model)
    taken = back_up(ann, federation.folder / "backup")
    for caller, site in ((vic, "a"), (admin, federation.tokens["a"][-40:])):
        with pytest.raises(Refused):
            caller.revoke_token(model, site)
    assert request(cluster.url, "GET", "/v1/status", federation.tokens["a"]).status == 403
    assert request(cluster.url, "GET", f"/v1/models/{model}/latest", federation.tokens["a"][:-1]).status == 401
    until(lambda: sum(line.action == "refused" for line in admin.log()) >= 3, "the refusals")
    lines = [line for line in admin.log()[start:] if line.action != "without_quorum"]
    versions = [f"{model}: version {v.version}, manifest {v.manifest[:12]}" for v in admin.model_status(model).versions]
    revoking = f"{model}: DELETE /v1/models/{model}/sites/{{site}}/token"
    assert {line.address for line in lines} == {"127.0.0.1"}
    assert {(line.actor, line.action, line.detail) for line in lines} == {
        *((actor, "export", version) for actor in ("root", "ann") for version in versions),
        ("ann", "read_uploads", f"{model}: round 1, of 'a', 'b'"),
        ("ann", "backup", f"snapshot {taken.snapshot.rpartition('-')[0]}"),
        ("ann", "backup_versions", f"{model}: id {admin.model_status(model).id}"),
        ("ann", "backup_uploads", f"{model}: round 2, of 'b'"),
        ("vic", "refused", f"{revoking} for 'a': forbidden"),
        ("root", "refused", f"{revoking}: not_found"),
        ("(unknown)", "refused", f"GET /v1/status with a token that names a site of {model} ('a'): forbidden"),
    }
