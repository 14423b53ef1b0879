from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge import Admin, Refused
from exactmerge.client.admin.audit import audit, comparing, recomputing
from exactmerge.client.admin.backup.taking import facts_of
from tests.client.federation import Federation
from tests.client.link import Link
from tests.client.roles import as_auditor, auditor
from tests.ops.tools import until


def mixed_round(federation):
    for name, rank, examples, targets in (("a", 4, 100, None), ("b", 16, 300, ["v_proj"]), ("c", 0, 600, None)):
        site = federation.site(name)
        start = site.pull(rank=rank, targets=targets)
        site.push(federation.train(start, step=5e-3, fresh_rank=None if rank else 3), examples, start)
    federation.close()


def test_it_lists_the_weights_and_recomputes_the_version(federation, command, monkeypatch):
    mixed_round(federation)
    mixed_round(federation)
    report = command(federation.cluster, "audit", federation.model, "--json", *as_auditor(federation.admin))
    assert (report["version"], report["verdict"]) == (2, "passed")
    assert {item["site"]: item["weight"] for item in report["counted"]} == {"a": 0.1, "b": 0.3, "c": 0.6}
    assert {copy["state"] for copy in report["copies"]} == {"good"}
    assert [0 < matrix["error"] < 1e-6 for matrix in report["matrices"]] == [True] * 4
    monkeypatch.setattr(recomputing, "BATCH_BYTES", 1)
    monkeypatch.setattr(comparing, "STACK_COLUMNS", 4)
    for version in (0, 1, 2):
        assert "The audit passed" in command(
            federation.cluster, "audit", federation.model, "--version", version, *as_auditor(federation.admin)
        )


@pytest.mark.parametrize("factor", [0.0, 2.0, 1.0001])
def test_it_fails_if_one_site_was_merged_at_another_weight(federation, command, monkeypatch, factor):
    mixed_round(federation)
    run = recomputing.Recomputation.run

    def with_another_weight(job, counted, progress):
        return run(job, [replace(counted[0], weight=factor * counted[0].weight), *counted[1:]], progress)

    monkeypatch.setattr(recomputing.Recomputation, "run", with_another_weight)
    assert "q_proj is off by" in command(
        federation.cluster, "audit", federation.model, *as_auditor(federation.admin), code=1
    )


@pytest.mark.parametrize("apply", ["apply_patch", "patched_heads"])
def test_it_fails_if_a_patch_does_not_lead_to_its_piece(federation, monkeypatch, apply):
    federation.advance(2, step=0.01)
    monkeypatch.setattr(comparing, apply, lambda old, *_: old)
    assert "the patches do not lead to" in audit(auditor(federation.admin), federation.model).problems[0]


def test_it_fails_if_the_base_is_further_from_the_weights_than_rounding_allows(federation, monkeypatch):
    mixed_round(federation)
    monkeypatch.setattr(comparing, "finfo", lambda _: np.finfo(np.float64))
    assert "is not the merged weights, rounded" in audit(auditor(federation.admin), federation.model).problems[0]


def test_it_names_a_damaged_copy(federation):
    site = federation.site("a")
    start = site.pull(rank=4)
    upload = site.push(federation.train(start), 100, start).upload  # Nodes read the version's own blobs by themselves.
    federation.close()
    # A third copy that is still to be made would meet the damage first, and have it repaired.
    until(lambda: not federation.admin.status().blobs_short_of_copies, "every copy")
    copy = next(copy for copy in federation.admin.check_copies(federation.model, 1) if copy.blob == upload)
    folder = next(node.dir for node in federation.cluster.nodes if node.name == copy.node)
    model_id = site.fetch().origin.model_id
    path = Path(folder, f"data/blobs/{model_id}.1.{copy.blob}")
    path.write_bytes(path.read_bytes()[:-1] + bytes([path.read_bytes()[-1] ^ 1]))
    report = audit(auditor(federation.admin), federation.model)
    assert report.verdict == "failed"
    assert copy.blob in report.problems[0]
    assert all(matrix.exact for matrix in report.matrices)


def test_a_rollback_has_the_weights_of_the_version_that_it_restores(federation):
    federation.advance(2)
    federation.admin.rollback(federation.model, 1)
    report = audit(auditor(federation.admin), federation.model)
    assert (report.version, report.restores, report.verdict, len(report.matrices)) == (3, 1, "passed", 4)


def test_it_does_not_pass_what_it_cannot_recompute(cluster, tmp_path, command):
    federation = Federation(cluster, tmp_path, keep_uploads=0)
    federation.advance()
    until(lambda: not federation.admin.model_status(federation.model).versions[-1].uploads_kept, "the deletion")
    assert "uploads have been deleted" in command(
        cluster, "audit", federation.model, *as_auditor(federation.admin), code=5
    )
    assert "no version 7" in command(
        cluster, "audit", federation.model, "--version", 7, *as_auditor(federation.admin), code=3
    )


def test_it_asks_for_many_uploads_in_one_request(federation, monkeypatch):
    mixed_round(federation)
    asked, read = [], recomputing.Attempt.read
    monkeypatch.setattr(recomputing.Attempt, "read", lambda *call, **more: asked.append(call[2]) or read(*call, **more))
    monkeypatch.setattr(recomputing, "PARTS_AT_ONCE", 3)
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"
    assert sum("/pack" in path for path in asked) == 2


def test_a_lost_answer_to_its_check_does_not_hide_that_the_version_is_gone(federation):
    with closing(Link(federation.urls[0])) as link:
        answers = []
        link.rule = lambda way, data: answers.append(data) if way == "down" and not answers else data
        with pytest.raises(Refused, match="no version 7") as refusal:
            Admin(link.url, federation.cluster.admin_token).check_copies(federation.model, 7)
    assert answers and refusal.value.code == "not_found"


def test_it_checks_the_manifest_that_an_erasure_has_stored_anew(federation):
    mixed_round(federation)
    federation.admin.erase_site(federation.model, "a")
    (saved,) = (each for each in facts_of(federation.admin, look=True).models if each.name == federation.model)
    assert saved.versions[1].blob in {copy.blob for copy in federation.admin.check_copies(federation.model, 1)}
