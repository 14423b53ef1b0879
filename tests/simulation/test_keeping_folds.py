"""Backups, erasures, exports, audits and rollbacks while a version's fold is under way."""

import asyncio
import dataclasses
import io
import math
import time
from contextlib import redirect_stdout
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from exactmerge import Refused, Unavailable
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.cli import rounds
from exactmerge.cli.main import run
from exactmerge.client.admin import lora_rounding
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore, snapshots
from exactmerge.client.admin.backup.taking import facts_of
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import get_version
from exactmerge.codec import finishing
from exactmerge.formats.manifest import Receipt
from exactmerge.rounds.review.exposure import fingerprint
from exactmerge.rounds.state.receipts import counted_in
from exactmerge.server.merger import deferring, folder, results
from exactmerge.server.merger.fold_job import FoldJob
from exactmerge.server.store.health import Health
from tests.client.roles import auditor
from tests.drivers.folded import DEFERRABLE, SHAPES, USUAL, VIOLENT, Folded
from tests.drivers.programs import wait_until
from tests.simulation.common.folds import DEADLINE_S, deferred, federation, hold_folds, names, uploads
from tests.simulation.common.keeping_folds import folding, lose
from tests.simulation.nemesis import BLOBS
from tests.simulation.runner import Run, simulate, simulate_each

PATIENCE_S, LONG_S = 2, 60  # The second is more than such a client gives a cluster that is busy.


def another(cluster):
    (own := cluster.folder / "letters").mkdir()
    kind = type("Letters", (Folded,), {"name": "letters"})
    return kind(cluster.urls, cluster.token, own, keep_versions=1, keep_uploads=0)


def put_back(model, backup):
    model.admin.delete_model(model.name, model.status().id)
    restore(model.admin, backup, [model.name], accept_exposure=True)


def backed_up_as_the_round_goes_on(cluster, is_sealed):
    model, free = folding(cluster, seal_uploads=is_sealed)
    start = model.start()
    cluster.after(LONG_S, lambda: (model.admin.add_site(model.name, "late"), free.update(names(cluster))))
    admin = cluster.admin(patience_s=PATIENCE_S)
    summary = back_up(admin if is_sealed else auditor(admin), cluster.folder / "backup")
    (saved,) = snapshots(summary.folder)[0].backup.models
    assert (sorted(saved.versions), sorted(saved.sites)) == ([0, 2], list("abc"))
    assert all(blob.kind != "upload" for blob in saved.blobs)
    put_back(model, summary.folder)
    assert not model.is_folding() and model.start() == start
    model.check_export()
    model.round()
    model.start()
    model.check_export()
    return cluster.world.errors


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_snapshot_has_the_moment_at_which_it_began_and_the_fold_that_ended_later(is_sealed):
    assert simulate(backed_up_as_the_round_goes_on, is_sealed) == []


def backed_up_while_some_model_always_folds(cluster):
    models, run, is_over = [federation(cluster), another(cluster)], FoldJob.run, []

    async def once_the_other_folds(job):
        while not is_over and (
            job._name != models[0].name or not cluster.ledger.view().models[models[1].name].is_folding
        ):
            await asyncio.sleep(0.5)
        await run(job)

    def take_turns():
        while not is_over:
            time.sleep(20)
            models[1].round()
            assert wait_until(lambda: not models[0].is_folding(), DEADLINE_S)
            models.reverse()
        is_over.append(True)

    FoldJob.run = once_the_other_folds
    models[0].round()
    cluster.after(0, take_turns)
    summary = back_up(cluster.admin(), cluster.folder / "backup")
    is_over.append(True)
    assert wait_until(lambda: len(is_over) == 2, DEADLINE_S)
    for model in models:
        put_back(model, summary.folder)
        model.check_export()
    return summary.versions, cluster.world.errors


def test_a_snapshot_is_taken_although_no_moment_is_without_a_fold():
    assert simulate(backed_up_while_some_model_always_folds) == ({"letters": 0, "notes": 1}, [])


def backed_up_beside_a_stuck_fold(cluster):
    model, free = federation(cluster), hold_folds()
    back_up(model.admin, backup := cluster.folder / "backup")
    model.round()
    lose(cluster, next(iter(uploads(cluster))))
    free.update(names(cluster))
    (other := another(cluster)).round()
    with pytest.raises(Unavailable, match="lacks version 1 of model notes, and all else that is new"):
        back_up(model.admin, backup)
    put_back(other, backup)
    other.check_export()
    return {saved.name: saved.version for saved in snapshots(backup)[-1].backup.models}


def test_a_stuck_fold_keeps_only_its_own_model_out_of_a_snapshot():
    assert simulate(backed_up_beside_a_stuck_fold) == {"letters": 1, "notes": 0}


def restored_without_its_fold(cluster):
    model, _ = folding(cluster)
    admin, (saved,) = model.admin, facts_of(model.admin, look=True).models
    admin.delete_model(model.name, saved.id)
    with pytest.raises(Refused, match="not complete"):
        admin.run(admin.transport.ask("POST", route("restore", "models"), object, saved))
    time.sleep(DEADLINE_S)
    return [
        name for node in cluster.nodes for name in node.disk.folders[BLOBS] if saved.id in name
    ], cluster.world.errors


def test_a_model_that_is_deleted_during_a_fold_leaves_no_file_and_its_bare_facts_are_no_snapshot():
    assert simulate(restored_without_its_fold) == ([], [])


def erased_during_a_long_fold(cluster):
    model, free = folding(cluster, keep_uploads=2)
    start, upload = model.start(), model.site("b").latest().receipt.upload
    for node in cluster.nodes:  # So the fold has to read the upload.
        node.kill()
        node.start()
    cluster.after(LONG_S, lambda: free.update(names(cluster)))
    cluster.admin(patience_s=PATIENCE_S).erase_site(model.name, "b")
    assert model.start() == start
    model.check_export()
    time.sleep(DEADLINE_S)
    return [name for node in cluster.nodes for name in node.disk.folders[BLOBS] if upload in name], cluster.world.errors


def test_an_erasure_waits_for_the_fold_however_long_that_takes():
    assert simulate(erased_during_a_long_fold) == ([], [])


def fold_without_grids():
    for_later = finishing.for_later
    finishing.for_later = lambda *arguments: for_later(*arguments) and None


def error_of_a_sites_adapter(cluster, has_grids):
    """The largest of any matrix, in units of its weights' last place."""
    model = federation(cluster)
    model.round(10 * USUAL)
    model.check_export()
    if not has_grids:
        fold_without_grids()
    model.round(3 * USUAL)
    assert deferred(model) == DEFERRABLE and all(result.spill.size for result in model.manifest().shards)
    lora_rounding.MOST_SHARE = math.inf  # The estimate that refuses so small a change relies on this unit.
    adapter = load_file(model.site().export_lora(model.folder / "lora", 128).folder / "adapter_model.safetensors")
    errors = []
    for key in SHAPES:
        b, a = (adapter[f"base_model.model.{key}.lora_{side}.weight"].astype("f8") for side in "BA")
        unit = np.linalg.norm(np.spacing(np.abs(model.exact[2][key]).astype(BFLOAT16)).astype("f8"))
        errors.append(np.linalg.norm(model.exact[0][key] + b @ a - model.exact[2][key]) / unit)
    model.round()
    model.start()
    return max(errors)


@pytest.mark.parametrize("has_grids", [True, False])
def test_a_sites_adapter_is_within_a_unit_of_the_weights_even_if_the_fold_has_made_no_grid(has_grids):
    assert simulate(error_of_a_sites_adapter, has_grids) <= 1


def without_spills():
    deferring.spill_piece = lambda bases, spills: b""


def with_another_head_hash():
    pack = deferring.pack_deferred

    def packed(*arguments):
        made = pack(*arguments)
        return dataclasses.replace(made, result=replace(made.result, head_hash=made.result.head_hash[::-1]))

    deferring.pack_deferred = packed


def with_another_hash(field):
    pack = results.pack_fold

    def packed(*arguments):
        made = pack(*arguments)
        return dataclasses.replace(made, result=replace(made.result, **{field: getattr(made.result, field)[::-1]}))

    results.pack_fold = packed


def with_other_figures():
    folder.without_spill = lambda result: replace(result, head_norm=0.0)


def audited(cluster, plant):
    model, free = federation(cluster, keep_versions=8, keep_uploads=8), hold_folds()
    plant()
    model.round(3 * USUAL)
    cluster.after(20, lambda: free.update(names(cluster)))
    found = audit(auditor(model.admin), model.name)
    return found.verdict, " ".join(found.problems)


@pytest.mark.parametrize(
    ("plant", "words"),
    [
        (without_spills, "the base that sites get is not the merged weights"),
        (with_another_head_hash, "the head is not the one"),
        (partial(with_another_hash, "grid_hash"), "the fold's grid or its patch"),
        (partial(with_another_hash, "counts_hash"), "the fold's grid or its patch"),
        (with_other_figures, "its exact manifest does not describe"),
    ],
)
def test_an_audit_finds_what_is_wrong_with_a_start_or_a_fold(plant, words):
    verdict, problems = simulate(audited, plant)
    assert verdict == "failed" and words in problems


def audited_after_each_kind_of_round(cluster):
    model, free = folding(cluster, keep_versions=8, keep_uploads=8)
    cluster.after(20, lambda: free.update(names(cluster)))
    checked = {copy.blob for copy in audit(auditor(model.admin), model.name).copies}
    assert checked == {blob.hash for blob in cluster.ledger.view().blobs if blob.round == 2}
    model.round(VIOLENT)
    model.admin.rollback(model.name, 2)
    model.exact[4] = model.exact[2]
    model.round()
    fold_without_grids()
    model.round()
    model.round()
    return [
        (found.verdict, found.problems)
        for number in range(8)
        for found in [audit(auditor(model.admin), model.name, number)]
    ]


def test_an_audit_passes_each_kind_of_round_and_reads_the_folds_copies_too():
    assert simulate(audited_after_each_kind_of_round) == [("passed", [])] * 8


def rolled_back_out_of_a_lost_fold(cluster, kind):
    model, free = folding(cluster, keep_versions=8, keep_uploads=1)
    model.start()
    model.admin.pin(model.name, 2)
    view = cluster.ledger.view()
    exact = model.admin.run(
        get_version(model.admin.transport, model.name, 1, view.model(model.name).kept(1).exact_manifest)
    )
    parents = view.model(model.name).blob(exact.manifest.shards[-1].blob, 1)
    lose(cluster, next(iter(uploads(cluster))) if kind == "upload" else parents)
    free.update(names(cluster))
    assert "round rollback notes --to" in model.status().waiting_for
    found = audit(auditor(model.admin), model.name)
    assert found.verdict == ("failed" if kind == "upload" else "incomplete") and "cannot go on" in found.not_recomputed
    with pytest.raises(Refused, match="roll back to version 1 or an earlier one"):
        model.admin.discard_round(model.name)
    with pytest.raises(Refused, match="version 2 is pinned"):
        model.admin.rollback(model.name, target := int(kind == "upload"), give_up=2)
    model.admin.unpin(model.name, 2)
    model.admin.rollback(model.name, target, give_up=2)
    assert "gives up version 2" in next(line for line in model.admin.log() if line.action == "rollback").detail
    assert [one.version for one in model.status().versions] == [0, 1, 3] and not uploads(cluster)
    model.exact[3] = model.exact[target]
    assert audit(auditor(model.admin), model.name).verdict == "passed"
    model.start()
    model.push("ab")
    exposed = model.admin.round_report(model.name).exposed
    model.close()
    model.expect()
    model.start()
    model.check_export()
    if kind == "upload":
        assert "version 2 has the same start" in exposed["c"]
        put_back(model, back_up(model.admin, cluster.folder / "backup").folder)
        model.check_export()
    return cluster.world.errors


@pytest.mark.parametrize("kind", ["upload", "piece of the parent"])
def test_a_rollback_gives_up_a_version_whose_fold_has_lost_an_input(kind):
    assert simulate(rolled_back_out_of_a_lost_fold, kind) == []


def rolled_back_while_the_sums_are_kept(cluster):
    model, free = folding(cluster, keep_versions=8)
    upload = next(iter(uploads(cluster)))
    for node in cluster.nodes:
        node.disk.folders[BLOBS].pop(str(upload), None)
    audit(auditor(model.admin), model.name)  # It has each holder find that out.
    assert wait_until(lambda: not cluster.ledger.view().blobs[upload].holders, DEADLINE_S)
    cluster.after(LONG_S, lambda: free.update(names(cluster)))
    model.admin.rollback(model.name, 1)
    assert [one.version for one in model.status().versions] == [0, 1, 2, 3]
    model.admin.rollback(model.name, 2)
    model.exact[4] = model.exact[2]
    model.check_export()


def test_a_rollback_keeps_a_version_whose_upload_is_lost_and_whose_fold_ends_from_its_sums():
    simulate(rolled_back_while_the_sums_are_kept)


def rolled_back_out_of_a_fold_that_fails(cluster):
    def fail(*_):
        raise ArithmeticError("a fault of ours")

    model, free = folding(cluster, keep_versions=8)
    fold, results.fold = results.fold, fail
    free.update(names(cluster))
    assert wait_until(lambda: "--to VERSION --give-up 2" in model.status().waiting_for, DEADLINE_S)
    with mock.patch.object(rounds, "open_admin", lambda _: model.admin), redirect_stdout(io.StringIO()) as said:
        run(["round", "rollback", model.name, "--to", "1", "--give-up", "2"])
    assert "Version 2 is given up and deleted" in said.getvalue()
    assert [one.version for one in model.status().versions] == [0, 1, 3]
    results.fold, model.exact[3] = fold, model.exact[1]
    model.round()
    model.start()
    model.check_export()


def test_a_fold_that_keeps_failing_with_all_its_inputs_can_be_given_up():
    simulate(rolled_back_out_of_a_fold_that_fails)


def erased_beside_a_lost_fold(cluster, begins_first):
    model, free = folding(cluster, keep_versions=8)
    lose(cluster, next(iter(uploads(cluster))))
    free.update(names(cluster))
    alias = model.admin.site_history(model.name, "c").alias
    if begins_first:
        with pytest.raises(Unavailable, match="which is stuck"):
            cluster.admin(patience_s=PATIENCE_S).erase_site(model.name, "c")
    model.admin.rollback(model.name, 1, give_up=2)
    model.admin.erase_site(model.name, "c")
    model.push("ab")
    exposed = model.admin.round_report(model.name).exposed
    assert "version 2 has the same start" in exposed.get(alias, "") and "held" not in exposed[alias]
    by_name = fingerprint(Receipt(model.name, site, 2, "", 1) for site in "abc")
    assert not any(by_name.encode() in fact.value for fact in cluster.ledger.view().raw.values())
    return cluster.world.errors


@pytest.mark.parametrize("begins_first", [True, False])
def test_a_version_that_was_given_up_still_shows_an_erased_sites_update_and_keeps_no_trace_of_its_name(begins_first):
    assert simulate(erased_beside_a_lost_fold, begins_first) == []


def waited_for_without_its_own_piece(cluster):
    model, free = folding(cluster)
    back = cluster.folder / "backup"
    lose(cluster, cluster.ledger.view().model(model.name).blob(model.manifest().shards[-1].blob, 2))
    free.update(names(cluster))
    admin, ended = cluster.admin(patience_s=PATIENCE_S), []

    def try_each():
        for call in (
            lambda: admin.export(model.name, cluster.folder / "export"),
            lambda: admin.erase_site(model.name, "b"),
            lambda: back_up(admin, back),
        ):
            try:
                call()
            except Unavailable as error:
                ended.append(str(error))

    cluster.after(0, try_each)
    assert wait_until(lambda: len(ended) == 3, DEADLINE_S)
    assert all("No node holds 1 piece of version 2" in words for words in ended[:2])
    return model.status().waiting_for


def test_nothing_waits_for_a_fold_that_lacks_a_piece_of_its_own_version_and_no_rollback_is_advised():
    assert "rollback" not in simulate(waited_for_without_its_own_piece)


def without_its_own_piece_and_an_upload(cluster):
    model, _ = folding(cluster)
    own = cluster.ledger.view().model(model.name).blob(model.manifest().shards[-1].blob, 2)
    for blob in (own, next(iter(uploads(cluster)))):
        lose(cluster, blob)
    return model.status().waiting_for


def test_nor_is_one_advised_if_an_upload_is_lost_as_well_since_it_could_not_be_published():
    said = simulate(without_its_own_piece_and_an_upload)
    assert "No node holds 1 upload" in said and "rollback" not in said


def rolled_back_past_a_lost_manifest(cluster):
    model, free = folding(cluster, keep_versions=8)  # The sites last saw version 1.
    lose(cluster, cluster.ledger.view().model(model.name).version_blob(1))
    free.update(names(cluster))
    model.admin.rollback(model.name, 0, give_up=2)
    model.exact[3] = model.exact[0]
    model.round()
    model.start()
    model.check_export()
    return cluster.world.errors


def test_sites_go_on_after_a_rollback_although_the_manifest_that_they_last_saw_is_lost():
    assert simulate(rolled_back_past_a_lost_manifest) == []


WAITING_FOR_A_FOLD = {
    "export": lambda cluster, model: model.check_export(),
    "audit": lambda cluster, model: audit(auditor(model.admin), model.name),
    "backup": lambda cluster, model: back_up(auditor(model.admin), cluster.folder / "backup"),
    "erasure": lambda cluster, model: model.admin.erase_site(model.name, "b"),
    "rollback": lambda cluster, model: model.admin.rollback(model.name, 1, wait=True),
    "fetch ahead": lambda cluster, model: model._kept_site().fetch_ahead(),
}


def beside_a_crowds_downloads(cluster, action):
    """The seconds that the action takes, when those have no end."""
    model = federation(cluster, keep_versions=3, keep_uploads=2)
    model.round()
    model.check_export()
    folder.SENT_BYTES_PER_S, Health.has_room = 1.0, lambda _: False
    model.round()
    began = time.monotonic()
    model.start()
    WAITING_FOR_A_FOLD[action](cluster, model)
    return time.monotonic() - began


def test_a_fold_gives_a_crowd_longer_only_while_no_admin_waits_for_it():
    runs = [Run(beside_a_crowds_downloads, (action,)) for action in WAITING_FOR_A_FOLD]
    took_s = dict(zip(WAITING_FOR_A_FOLD, simulate_each(runs, 2), strict=True))
    assert took_s.pop("fetch ahead") > 110 and max(took_s.values()) < 45, took_s


def given_up_before_its_receipts_are_filed(cluster):
    """No node's upkeep gets to them."""
    with mock.patch("exactmerge.server.store.care.upkeep.file_and_expire", mock.AsyncMock(return_value=False)):
        model, _ = folding(cluster, keep_versions=8)
        uploaded = {blob.hash for blob in uploads(cluster) if blob.round == 2}
        model.admin.rollback(model.name, 1, give_up=2)
    view = cluster.ledger.view()
    return (
        sorted(view.model(model.name).versions),
        len(uploaded),
        counted_in(view, view.model(model.name), 2) == uploaded,
    )


def test_a_version_that_is_given_up_has_its_receipts_filed_first():
    assert simulate(given_up_before_its_receipts_are_filed) == ([0, 1, 3], 3, True)


def copies_while_the_sites_keep_the_nodes_busy(cluster):
    Health.has_room = lambda _: False
    model, _ = federation(cluster), hold_folds()
    model.push()
    time.sleep(10)
    before = {len(copies.holders) for copies in uploads(cluster).values()}
    model.close()
    time.sleep(5)
    return before, model.is_folding(), {len(copies.holders) for copies in uploads(cluster).values()}


def test_the_uploads_of_a_deferred_version_get_their_third_copies_at_once():
    assert simulate(copies_while_the_sites_keep_the_nodes_busy) == ({2}, True, {3})
