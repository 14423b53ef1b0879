"""One rule on every route, under the real default. The proofs are written here; tests/verify has real trainers."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Refused
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.cli.rounds import report_text
from exactmerge.cli.status import model_text
from exactmerge.client.site.push.judging import read_saved
from exactmerge.client.site.push.sending import send_pack
from exactmerge.formats.proof import PROOF_BYTES, PROOF_FILE
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.verify import proofs
from exactmerge.verify.judging import declare
from exactmerge.verify.pulls import pull_in
from tests.client.common.careless import curl, moved
from tests.client.common.proof import proven
from tests.client.common.vouched_repeats import finding
from tests.client.common.wrong_starts import fresh_factors
from tests.client.federation import CONFIG, WEIGHTS, Federation, make_base, weights
from tests.ops.tools import request


@pytest.fixture
def federation(cluster, tmp_path, real_default):
    yield Federation(cluster, tmp_path, max_rank=16)
    proofs.recent.clear()  # Other tests train the same values, for other models.


def by_folder(federation, site, folder, assume_start=False):
    return site.push(folder, 1, assume_start=assume_start).unverified


def by_factors(federation, site, folder, assume_start=False):
    stamp = site.workspace.stamp()
    read = read_saved(folder, site.workspace, site.fetch(), stamp, assume_start=True)
    if read.verdict.state != "unverified":
        declare(read.records, stamp, read.verdict)
    return site.push_factors(read.records, 1, stamp, assume_start=assume_start).unverified


def by_form(federation, site, folder, assume_start=False):
    stamp = site.workspace.stamp()
    query = f"&version={stamp.version}&rank={stamp.rank}" + "&assume_start=true" * assume_start
    refused = federation.admin.refusals(federation.model, site.name)
    answer = curl(federation, folder, f"{query}&again={refused[0].number if refused else 0}", site.name)
    if answer.get("outcome") == "refused":
        raise Refused(answer["message"], answer["code"])
    return answer["unverified"]


every_route = pytest.mark.parametrize("push", [by_folder, by_factors, by_form])
both_routes_of_files = pytest.mark.parametrize("push", [by_folder, by_form])


def refusal(push, *arguments, **options):
    with pytest.raises(Refused) as raised:
        push(*arguments, **options)
    return raised.value


@every_route
def test_a_push_without_proof_is_refused_and_the_same_work_goes_as_unverified(federation, push):
    site, admin = federation.site(), federation.admin
    trained = federation.train(site.pull(rank=4))
    error = refusal(push, federation, site, trained)
    assert error.code == "unverified"
    assert all(way in str(error) for way in ("exactmerge run", "--assume-start", "--allow-unverified"))
    assert admin.model_status(federation.model).accepted == 0
    assert push(federation, site, trained, assume_start=True) is True
    assert push(federation, site, trained) is True  # A repeat gets its receipt.
    for _ in ("open", "published"):
        report = admin.round_report(federation.model, 1)
        assert report.sites[0].unverified and site.latest().receipt.unverified
        assert "unverified" in report_text(report, None)
        admin.close_round(federation.model, 1, wait=True)


@every_route
def test_a_push_that_was_refused_counts_as_verified_once_it_brings_its_proof(federation, push):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    assert refusal(push, federation, site, trained).code == "unverified"
    assert push(federation, site, proven(trained, site.workspace.folder)) is False
    federation.close()
    assert federation.admin.round_report(federation.model, 1).sites[0].unverified is False


@every_route
@pytest.mark.parametrize("way_on", ["vouch", "exclude"])
def test_one_training_counts_for_one_site(federation, push, way_on):
    first, second = federation.site("a"), federation.site("b")
    folders = [
        proven(federation.train(site.pull(rank=4)), site.workspace.folder, training="7" * 16)
        for site in (first, second)
    ]
    push(federation, first, folders[0])
    assert f"site '{first.name}' has pushed" in str(refusal(push, federation, second, folders[1]))
    if way_on == "exclude":
        federation.admin.exclude(federation.model, [first.name])
        (second := federation.site("c")).pull(rank=4)
    assert push(federation, second, folders[1], assume_start=way_on == "vouch") is False


@every_route
def test_a_training_on_another_sites_pull_is_refused_since_that_site_may_carry_it(federation, push):
    site = federation.site("b")
    folder = proven(federation.train(site.pull(rank=4)), site.workspace.folder, training="8" * 16, site="a")
    error = refusal(push, federation, site, folder)
    assert error.code == "duplicate" and "a pull of site 'a'" in str(error)
    assert push(federation, site, folder, assume_start=True) is False


@pytest.mark.parametrize("push", [by_folder, by_factors])
def test_the_policy_takes_what_was_refused_before_it_was_set(federation, push):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    assert refusal(push, federation, site, trained).code == "unverified"
    federation.admin.set_policy(federation.model, allow_unverified=True)
    assert push(federation, site, trained) is True


def test_a_forms_refusal_says_how_to_send_it_under_the_policy_and_a_late_copy_of_it_stays_refused(federation):
    trained = federation.train(federation.site().pull(rank=4))
    assert "with again=1 in the URL" in curl(federation, trained)["message"]
    federation.admin.set_policy(federation.model, allow_unverified=True)
    assert curl(federation, trained)["code"] == "refused_before"
    assert curl(federation, trained, "&again=2")["unverified"] is True


def test_the_gateway_refuses_a_pack_without_proof_and_status_names_its_site(federation):
    site, admin, model = federation.site(), federation.admin, federation.model
    header, buffers = upload_buffers(Cover("a", 0, site.latest().manifest, 1, True), fresh_factors(1))
    command = f"exactmerge model policy {model} --allow-unverified"
    assert "Pushes of 'a' were refused" not in model_text(admin.model_status(model))
    assert refusal(send_pack, site, model, 1, header.name, buffers, False).code == "unverified"
    assert "Pushes of 'a' were refused" in model_text(admin.model_status(model))
    connection = ["--url", federation.urls[0], "--token", federation.cluster.admin_token]
    subprocess.run([sys.executable, "-m", *command.split(), *connection], check=True)
    assert "Pushes of 'a' were refused" not in model_text(admin.model_status(model))
    assert send_pack(site, model, 1, header.name, buffers, False).unverified is True


@every_route
def test_nothing_overrides_proof_of_a_wrong_start(federation, push):
    federation.admin.set_policy(federation.model, allow_unverified=True)
    site = federation.site()
    trained = proven(federation.train(site.pull(rank=4)), site.workspace.folder, "wrong", "q_proj was another")
    error = refusal(push, federation, site, trained, assume_start=True)
    assert (error.code, "q_proj was another" in str(error)) == ("wrong_start", True)
    assert "q_proj was another" in finding(federation, site, trained).message


@both_routes_of_files
@pytest.mark.parametrize("folder", ["a", "new"])
def test_a_fresh_adapter_of_an_earlier_version_is_refused_in_any_workspace(federation, push, folder):
    first = federation.site()
    stale = proven(federation.train(first.pull(rank=0), fresh_rank=4), first.workspace.folder)
    federation.advance()
    (site := federation.site(folder=folder)).pull(rank=0)
    assert "trained from version 0" in str(refusal(push, federation, site, stale, assume_start=True))
    assert finding(federation, site, stale).state == "failed"


def test_so_is_one_of_the_model_that_the_folder_held_before(federation, cluster):
    trained = proven(federation.train(federation.site().pull(rank=0), fresh_rank=2), federation.folder / "a")
    (site := Federation(cluster, federation.folder).site()).pull(rank=0)
    assert refusal(site.push, trained, 1, assume_start=True).code == "wrong_start"


@every_route
@pytest.mark.parametrize("rank, alpha", [(0, None), (1, None), (4, None), (4, 32)])
def test_a_checkpoint_that_is_resumed_without_the_verifier_does_not_pass_by_its_old_proof(
    federation, push, rank, alpha
):
    federation.advance()
    site = federation.site()
    old = proven(federation.train(site.pull(rank=rank), fresh_rank=None if rank else 4), site.workspace.folder)
    federation.advance(0 if alpha else 2)
    start, resumed = site.pull(rank=rank, alpha=alpha), moved(old, "resumed", 1, 1e-5)
    if rank:
        shutil.copy(start.adapter / CONFIG, resumed)
    assert refusal(push, federation, site, resumed).code in ("unverified", "wrong_start")


@both_routes_of_files
@pytest.mark.parametrize("slip", ["one entry", "alpha", "another rank's pull", "cut proof", "huge proof"])
def test_a_proof_holds_only_for_the_values_and_the_pull_that_it_is_of(federation, push, slip):
    federation.advance()
    site = federation.site()
    start = site.pull(rank=4 if slip == "another rank's pull" else 0)
    trained = proven(federation.train(start, fresh_rank=4), site.workspace.folder)
    site.pull(rank=0)
    if slip == "one entry":
        factors = load_file(trained / WEIGHTS)
        factors[min(factors)][1, 7] += 1e-6
        save_file(factors, trained / WEIGHTS)
    elif slip == "alpha":
        (trained / CONFIG).write_text(json.dumps(json.loads((trained / CONFIG).read_text()) | {"lora_alpha": 8}))
    elif slip.endswith("proof"):
        text = (trained / PROOF_FILE).read_text()
        (trained / PROOF_FILE).write_text(text[:-9] if slip == "cut proof" else text + " " * PROOF_BYTES)
    assert refusal(push, federation, site, trained).code in ("unverified", "wrong_start")


@every_route
@pytest.mark.parametrize("has_proof", [True, False])
def test_an_adapter_that_did_not_move_is_told_so_first(federation, push, has_proof):
    site = federation.site()
    idle = federation.train(site.pull(rank=4), step=0)
    idle = proven(idle, site.workspace.folder) if has_proof else idle
    assert refusal(push, federation, site, idle).code == "untrained"
    assert push(federation, site, idle, assume_start=True) is not has_proof


@both_routes_of_files
@pytest.mark.parametrize("config", ["rebuilt", "kept from the last round"])
def test_proof_outweighs_the_stamp(federation, push, config):
    site = federation.site()
    old = json.loads((site.pull(rank=4).adapter / CONFIG).read_text())
    federation.advance()
    trained = proven(federation.train(site.pull(rank=4)), site.workspace.folder)
    (trained / CONFIG).write_text(json.dumps(old | ({"revision": None} if config == "rebuilt" else {})))
    assert push(federation, site, trained) is False


@every_route
def test_the_same_training_counts_again_after_a_rollback_past_several_uploads(federation, push):
    site, trained = federation.site(), []
    for _ in range(2):
        trained.append(federation.train(site.pull(rank=0), fresh_rank=4))
        push(federation, site, proven(trained[-1], site.workspace.folder))
        federation.close()
    federation.admin.rollback(federation.model, 0)
    site.pull(rank=0)
    assert push(federation, site, proven(trained[0], site.workspace.folder)) is False
    assert site.latest().receipt.round == 4


@both_routes_of_files
def test_an_extra_that_was_loaded_in_16_bits_does_not_undo_the_round_before(federation, push):
    base, norm = make_base(federation.folder / "wide", dtype=np.float32), "model.norm.weight"
    save_file(load_file(base / "model.safetensors") | {norm: np.ones(96, "f4")}, base / "model.safetensors")
    federation.model += "-wide"
    federation.admin.create_model(federation.model, base=base, extras=["norm"], min_sites=1)
    site, step = federation.site(), 2.0**-11
    for _ in range(2):
        trained = federation.train(start := site.pull(rank=4))
        widened = weights(start.base)[norm].astype(BFLOAT16).astype("f4")
        save_file(load_file(trained / WEIGHTS) | {f"base_model.model.{norm}": widened + step}, trained / WEIGHTS)
        push(federation, site, proven(trained, site.workspace.folder, casts=("BF16", "F32")))
        federation.close()
    assert np.allclose(weights(federation.export(dtype="float64"))[norm], 1 + 2 * step, rtol=0, atol=1e-9)


def test_check_foresees_the_rule(federation):
    site = federation.site()
    trained = federation.train(site.pull(rank=4))
    found = finding(federation, site, trained)
    assert (found.state, "--assume-start" in found.message) == ("failed", True)
    found = finding(
        federation, site, proven(shutil.copytree(trained, trained.with_name("copy")), site.workspace.folder)
    )
    assert (found.state, "a verified start" in found.message) == ("ok", True)
    federation.admin.set_policy(federation.model, allow_unverified=True)
    found = finding(federation, site, trained)
    assert (found.state, "an unverified start" in found.message) == ("ok", True)


def test_the_archive_describes_its_pull_and_the_proof_names_a_fresh_adapters_start(federation, tmp_path):
    federation.advance()
    site, unpacked = federation.site(), tmp_path / "unpacked"
    path = f"/v1/models/{federation.model}/versions/1/pull.tar?rank=0"
    unpacked.mkdir()
    subprocess.run(
        ["tar", "-x"],
        input=request(federation.urls[0], "GET", path, federation.tokens["a"]).body,
        cwd=unpacked,
        check=True,
    )
    assert (pull_in(unpacked).stamp, pull_in(unpacked).layout) == (site.fetch().stamp(0), site.fetch().layout)
    receipt = curl(federation, proven(federation.train(None, fresh_rank=4), unpacked))
    assert (receipt["round"], receipt["unverified"]) == (2, False)


@pytest.mark.parametrize("variable, given, allowed", [("1", None, True), ("1", False, False), ("0", None, False)])
def test_the_variable_is_only_the_default_of_a_new_model(cluster, tmp_path, monkeypatch, variable, given, allowed):
    monkeypatch.setenv("EXACTMERGE_ALLOW_UNVERIFIED", variable)
    made = Federation(cluster, tmp_path, allow_unverified=given)
    assert made.admin.model_status(made.model).policy.allow_unverified is allowed


@both_routes_of_files
def test_the_rounding_of_an_extra_without_proof_does_not_count_as_training(federation, push):
    base, norm = make_base(federation.folder / "wide", dtype=np.float32), "model.norm.weight"
    values, step = np.random.default_rng(0).normal([[1], [0]], [[0.1], [1e-4]], (2, 96)).astype("f4")
    save_file(load_file(base / "model.safetensors") | {norm: values}, base / "model.safetensors")
    federation.model += "-wide"
    federation.admin.create_model(federation.model, base=base, extras=["norm"], min_sites=1, allow_unverified=True)
    trained = federation.train((site := federation.site()).pull(rank=4))
    factors, key = load_file(trained / WEIGHTS), f"base_model.model.{norm}"
    save_file(factors | {key: values.astype(BFLOAT16).astype("f4") + step}, trained / WEIGHTS)
    assert "has been through bfloat16" in str(refusal(push, federation, site, trained))
    save_file(factors | {key: values + step}, trained / WEIGHTS)
    assert push(federation, site, trained) is True


def test_files_without_proof_that_state_an_earlier_start_are_refused(federation):
    federation.admin.set_policy(federation.model, allow_unverified=True)
    stale = federation.train((site := federation.site()).pull(rank=0), fresh_rank=4)
    original = shutil.copytree(site.workspace.base, federation.folder / "original")
    resolved, packed = site.workspace.base.resolve(), federation.folder / "packed"
    packed.mkdir()
    (packed / "model.gguf").write_bytes(b"GGUF")
    federation.advance()
    fresh = federation.train(start := site.pull(rank=0), fresh_rank=4)
    assert "still held an earlier version" in str(refusal(site.push, stale, 1))

    def naming(base):
        config = json.loads((fresh / CONFIG).read_text()) | {"base_model_name_or_path": str(base)}
        (fresh / CONFIG).write_text(json.dumps(config))
        return fresh

    assert "is not the pulled one" in str(refusal(site.push, naming(original), 1))
    assert "names the base of version 0" in str(refusal(site.push, naming(resolved), 1))
    assert "written before this version was pulled" in str(refusal(site.push, naming(packed), 1))
    (link := federation.folder / "m\u00e4rz, the first").symlink_to(original)
    (naming(start.base) / "README.md").write_text(f'base_model: "{link.parent}/m\\xE4rz,\\\n  \\ the first"\n')
    assert "is not the pulled one" in str(refusal(site.push, fresh, 1))
    (fresh / "README.md").unlink()
    at_another_rank = shutil.copytree(fresh, federation.folder / "at rank 4")
    site.pull(rank=4)
    (at_another_rank / "adapter_model.safetensors").touch()
    site.pull(rank=0)
    assert "held a pull at rank 4" in str(refusal(site.push, at_another_rank, 1))
    assert site.push(naming(shutil.copytree(start.base, federation.folder / "copy")), 1).unverified
