"""Coded and rounded uploads, on a running cluster."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge import Factors, Refused
from exactmerge.client.admin.audit import audit
from exactmerge.formats import upload
from exactmerge.formats.documents import encode
from tests.client.federation import WEIGHTS, Federation, weights, with_adapter
from tests.client.roles import auditor
from tests.drivers.programs import wait_until


def sent_bytes(site):
    (kept,) = site.workspace.outbox.folder.iterdir()
    return kept.stat().st_size


def norm(tensors):
    return np.linalg.norm([np.linalg.norm(tensor) for tensor in tensors])


def test_receipts_and_versions_state_the_true_errors_and_the_merge_stays_exact(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=512, upload_tolerance=0.1)
    federation.advance()
    before, updates = weights(federation.export(dtype="float64")), []
    for name, exact in (("a", False), ("b", False), ("c", False), ("d", True)):
        site = federation.site(name)
        start = site.pull(rank=16)
        trained = federation.train(start)
        receipt = site.push(trained, examples=5, exact=exact)
        assert receipt.rounding_error == 0 if exact else 0.09 < receipt.rounding_error <= 0.1
        assert 32 * sent_bytes(site) / (trained / WEIGHTS).stat().st_size < (26 if exact else 4)
        old, new = with_adapter(start.base, start.adapter), with_adapter(start.base, trained)
        updates.append({key: new[key] - old[key] for key in new})
    federation.close()
    after = weights(federation.export(dtype="float64"))
    exact = {key: sum(update[key] for update in updates) / 4 for key in after}
    error = norm(after[key] - before[key] - exact[key] for key in after) / norm(exact.values())
    stated = federation.admin.model_status(federation.model).versions[-1].rounding_error
    assert stated == pytest.approx(error, rel=0.03)
    audited = audit(auditor(federation.admin), federation.model)
    assert (audited.verdict, audited.rounding_error) == ("passed", stated)


def test_a_repeat_is_the_same_upload_from_any_folder_and_after_the_tolerance_changed(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, upload_tolerance=0.1)
    site = federation.site()
    start = site.pull(rank=4)
    trained = federation.train(start)
    receipt = site.push(trained, examples=5)
    assert federation.site(folder="elsewhere").push(trained, examples=5, start=start) == receipt
    federation.admin.set_policy(federation.model, upload_tolerance=0)
    assert site.push(trained, examples=5) == receipt


def test_a_repeat_that_is_coded_otherwise_gets_the_receipt_of_the_upload_that_counts(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, upload_tolerance=0.1)
    site, admin, model = federation.site(), federation.admin, federation.model
    start = site.pull(rank=4)
    trained = shutil.copytree(federation.train(start), tmp_path / "first")
    receipt = site.push(trained, examples=5)
    assert site.push(trained, examples=5, exact=True) == receipt
    admin.set_policy(model, upload_tolerance=0.3)
    assert federation.site(folder="elsewhere").push(trained, examples=5, start=start) == receipt
    with pytest.raises(Refused) as refusal:
        site.push(trained, examples=6)
    assert refusal.value.code == "duplicate"

    admin.close_round(model, wait=True)
    second = site.pull(rank=4)
    assert site.push(trained, examples=5, start=start) == receipt
    site.push(federation.train(second), examples=5)
    assert site.push(trained, examples=5, start=start) == receipt
    with pytest.raises(Refused) as refusal:
        site.push(trained, examples=6, start=start)
    assert refusal.value.code == "round_closed"


def test_an_upload_that_was_rounded_too_far_for_a_new_policy_is_coded_again(cluster, tmp_path, monkeypatch):
    federation = Federation(cluster, tmp_path, upload_tolerance=0.1)
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr("exactmerge.client.site.push.sending.send_pack", lambda *_: 1 / 0)
        site.push(trained, examples=5)
    federation.admin.set_policy(federation.model, upload_tolerance=0.01)
    assert 0 < site.push(trained, examples=5).rounding_error <= 0.01


def test_an_upload_of_an_older_client_is_refused_with_the_way_forward(federation, monkeypatch):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    monkeypatch.setattr(upload, "cover_part", lambda cover: encode(replace(cover, format=1)))
    with pytest.raises(Refused, match="pip install -U exactmerge"):
        site.push(trained, examples=5)


def test_the_version_that_kept_uploads_are_coded_against_is_kept(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, keep_versions=1, keep_uploads=1)
    federation.advance(4)
    wait_until(lambda: federation.admin.latest(federation.model).kept == [0, 3, 4], 60)
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"


@pytest.mark.parametrize(
    "tolerance, stated",
    [
        (0.0, {"rounding_norm": 1e40}),
        (0.1, {"rounding_norm": 1e40}),
        (0.1, {"rounding_norm": 0.0}),
        (0.1, {"rounding_norm": 1e-30}),
        (0.1, {"rounding_error": 0.0}),
        (0.1, {"rounding_norm": 1e-3, "rounding_error": 0.05, "exact": True}),
    ],
)
def test_a_cover_cannot_state_a_rounding_that_its_records_do_not_hold(
    cluster, tmp_path, monkeypatch, tolerance, stated
):
    federation = Federation(cluster, tmp_path, upload_tolerance=tolerance)
    site, honest, stated = federation.site(), upload.cover_part, dict(stated)
    trained, exact = federation.train(site.pull(rank=4)), stated.pop("exact", False)
    with monkeypatch.context() as patch, pytest.raises(Refused, match="cover"):
        patch.setattr(upload, "cover_part", lambda cover: honest(replace(cover, **stated)))
        site.push(trained, examples=5, exact=exact)
    site.push(trained, examples=5)
    federation.close()
    assert federation.admin.model_status(federation.model).versions[-1].rounding_error <= 1.01 * tolerance


@pytest.mark.parametrize("share, most_error", [(0.7, 0.3), (0.9, 0.1), (0.98, 0.011), (0.999, 0.0), (1.01, None)])
def test_max_update_judges_the_exact_update_however_it_would_be_rounded(cluster, tmp_path, share, most_error):
    federation = Federation(cluster, tmp_path, width=256, upload_tolerance=0.3, max_update=0.1)
    site, random = federation.site(), np.random.default_rng(0)
    version = site.fetch()
    b, a = random.standard_normal((256, 8)), random.standard_normal((8, 256)) / 16
    b *= share * 0.1 * version.origin.norms[0] / np.linalg.norm(b @ a)
    records = [Factors(b.astype(np.float32), a.astype(np.float32), 1.0, 0), None, None, None]
    if most_error is None:
        with pytest.raises(Refused, match="max_update"):
            site.push_factors(records, 5, version.stamp(0))
    else:
        assert 0.8 * most_error <= site.push_factors(records, 5, version.stamp(0)).rounding_error <= most_error
