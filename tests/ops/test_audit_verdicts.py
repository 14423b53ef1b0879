"""An audit fails for a loss, and for nothing that is in order."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Factors, Site
from exactmerge.client.admin.audit import audit, recomputing
from exactmerge.rounds.state.facts import Copies
from exactmerge.server.gateway.routes.models import check_copies
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup_faults import copies, spoil
from tests.ops.tools import until
from tests.rounds.toy import Toy


def test_a_version_of_which_a_part_is_lost_fails_every_audit(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path)
    federation.advance()
    table = load_file(federation.base / "model.safetensors")["model.embed_tokens.weight"].tobytes()
    spoil(*(path for path in copies(federation, "*.0.*") if table in path.read_bytes()))
    assert "was damaged" in audit(auditor(federation.admin), federation.model, 0).problems[0]
    for version in (0, 1):
        assert "no node has a good copy" in audit(auditor(federation.admin), federation.model, version).problems[0]


def test_damage_is_reported_even_if_it_stops_the_recomputation(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path)
    federation.advance()
    for path in copies(federation, "*.1.*"):
        path.write_bytes(bytes(path.stat().st_size))
    found = audit(auditor(Admin(federation.urls, federation.cluster.admin_token, patience_s=1)), federation.model)
    assert found.verdict == "failed" and found.not_recomputed


def test_inputs_that_expire_during_the_audit_leave_it_incomplete(federation, monkeypatch):
    admin, model, begin = federation.admin, federation.model, recomputing.Recomputation.__init__
    federation.advance()

    def after_they_expire(*args):
        admin.set_policy(model, keep_uploads=0)
        until(lambda: not admin.model_status(model).versions[1].uploads_kept, "the uploads to expire")
        begin(*args)

    monkeypatch.setattr(recomputing.Recomputation, "__init__", after_they_expire)
    assert audit(auditor(admin), model).verdict == "incomplete"


def test_a_copy_that_moves_during_the_check_is_read_where_it_went():
    toy = Toy(nodes="abcd")
    services = SimpleNamespace(view=toy.view())
    blob = toy.model().blob("result0", 0)

    async def examine(node, asked, _):
        if (node, asked) != ("a", blob):
            return "good"
        toy.put(blob.key("version"), Copies("version", 1, tuple("bcd")))  # as in a drain
        return "absent"

    async def ask_all(*_):
        return {}

    async def sync():
        services.view = toy.view()

    services.store, services.mirror = (
        SimpleNamespace(
            reader=SimpleNamespace(examine=examine),
            peers=SimpleNamespace(ask_all=ask_all),
            node="a",
            disk=SimpleNamespace(aside={}),
        ),
        SimpleNamespace(sync=sync),
    )
    rows = asyncio.run(check_copies(SimpleNamespace(model=toy.model(), number=lambda _: 0, services=services)))
    assert {row.node: row.state for row in rows if row.blob == blob.hash} == dict.fromkeys("bcd", "good")


def small_model(cluster, folder, tensors, sites, **options):
    save_file(tensors, Path(folder, "model.safetensors"))
    admin = Admin(cluster.url, cluster.admin_token)
    name = admin.create_model(f"m{folder.name[-40:]}", folder, max_rank=8, min_sites=1, **options).name
    return admin, name, [Site(cluster.url, admin.add_site(name, site), folder / site) for site in sites]


def push_step(site, step, examples, others=(), scale=1.0):
    version = site.fetch()
    head = version.head(0)
    b = (head.b[:, :8].astype(np.float64) / scale).astype(np.float32)
    b = (b + np.random.default_rng(examples).normal(0, step, b.shape)).astype(np.float32)
    factors = Factors(b, head.a[:8].astype(np.float32), scale, 8)
    site.push_factors([factors, *others], examples, version.stamp(8), assume_start=True)


WEIGHT = {"layers.0.q_proj.weight": np.random.default_rng(0).normal(0, 0.02, (256, 256)).astype(np.float32)}


def test_a_tensor_below_the_sites_least_normal_number_is_no_mismatch(cluster, tmp_path):
    tensors = WEIGHT | {"layers.0.q_proj.bias": np.random.default_rng(1).normal(0, 1e-6, 256)}
    tensors = {key: value.astype(ml_dtypes.bfloat16) for key, value in tensors.items()}
    admin, model, (site,) = small_model(cluster, tmp_path, tensors, "a", extras=["bias"], site_dtype="float16")
    push_step(site, 1e-3, 1, [None])
    admin.close_round(model, wait=True)
    assert audit(auditor(admin), model).problems == []


@pytest.mark.parametrize("case", ["uneven weights", "an odd scale"])
def test_a_mean_update_far_below_the_head_is_no_mismatch(cluster, tmp_path, case):
    tolerance = 0.1 * (case == "uneven weights")
    options = {"upload_tolerance": tolerance, "max_examples": 10**12}
    admin, model, (large, small) = small_model(cluster, tmp_path, WEIGHT, "ab", **options)
    push_step(large, 1e-2, 100)
    admin.close_round(model, wait=True)
    if case == "uneven weights":
        push_step(large, 0, 10**12)
        push_step(small, 1e-5, 1)
    else:
        push_step(small, 1e-7, 1, scale=1.5)
    admin.close_round(model, wait=True)
    assert audit(auditor(admin), model).problems == []


# Nodes load this as they start, and then measure an update from the head, as releases up to 0.5.0 did.
FROM_THE_HEAD = """
import dataclasses, msgspec, numpy
from exactmerge.arithmetic.pulled import Pulls
from exactmerge.server.merger import results

def unrecorded(*arguments, make=results.pack, **options):
    made = make(*arguments, **options)
    return dataclasses.replace(made, result=msgspec.structs.replace(made.result, measured_from=None))

Pulls.shortfall = lambda self, head: numpy.zeros(head.b.shape)
"""


@pytest.mark.parametrize(("release", "verdict"), [("", "failed"), ("results.pack = unrecorded", "passed")])
def test_only_an_earlier_release_may_measure_from_the_head(start_cluster, tmp_path, monkeypatch, release, verdict):
    (tmp_path / "sitecustomize.py").write_text(FROM_THE_HEAD + release)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    federation = Federation(start_cluster(nodes=1), tmp_path)
    site = federation.site("a")
    for step in (1e-2, 1e-6):  # Beside the second, the rounding of B over a scale of 3 is large.
        site.push(federation.train(site.pull(rank=4, alpha=12), step=step), examples=1)
        federation.close()
    assert audit(auditor(federation.admin), federation.model).verdict == verdict
