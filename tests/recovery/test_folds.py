"""Recoveries from a moment at which the newest version's fold was under way."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactmerge import Admin
from exactmerge.deploy.local import down, up
from exactmerge.recovery.founding import first_view
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state.facts import Copies, Fold
from tests.drivers.folded import Folded
from tests.ops.tools import request, until
from tests.recovery.common.choosing import NEW
from tests.recovery.scenes import OneMachine, running
from tests.rounds.common.folding import ending, published, recording

NEVER_FOLDS = """
from exactmerge.cli.main import main
from exactmerge.server.merger.folder import Folder
from tests.faults.patches import fold_small_matrices
fold_small_matrices()
Folder._may_begin = lambda self: False
main()
"""


class Scene(OneMachine):
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.model = cluster, folder, Folded.name
        self.urls = [node.url for node in cluster.nodes]


@pytest.mark.parametrize("since", ["nothing", "its end", "an erasure"])
def test_the_version_keeps_its_start_and_its_exact_weights(start_cluster, tmp_path, since):
    scene = Scene(cluster := start_cluster(nodes=1, ledger="sqlite"), tmp_path)
    down(cluster.dir)
    with running(scene.node(0, NEVER_FOLDS)):
        scene.wait_for('"ready"')
        model = Folded(scene.urls, cluster.admin_token, tmp_path, keep_versions=1, keep_uploads=0)
        model.round()
        start, copy, files = model.start(), scene.copy_ledger(), scene.blobs(1)
        scene.wait_until_noted(0, lambda noted: noted.is_folding)
    if since == "nothing":
        shutil.rmtree(Path(scene.ledger).parent)
        scene.recover()
    else:
        up(cluster.dir)
        until(lambda: len(files - scene.blobs(1)) == 3, "the uploads to be deleted")
        if since == "an erasure":
            model.admin.erase_site(model.name, "b")
        scene.choose_copy(copy)
    scene.admin.confirm_sites(model.name)
    model.admin = Admin(scene.urls, cluster.admin_token, patience_s=5, progress=False)
    model.check_export()
    assert model.start() == start
    answer = request(scene.urls[0], "GET", f"/v1/models/{model.name}/versions/1/fold", cluster.admin_token)
    assert answer.headers["Cache-Control"] == "no-store"  # A fold that is repeated may have other bytes.


def ended(toy):
    assert toy.commit(recording(toy, 1, "second")) and toy.commit(ending(toy))


def half_folded(**policy):
    toy = published(**{"keep_versions": 1, "keep_uploads": 0} | policy)
    assert toy.commit(recording(toy, 0, "first"))
    return toy, Candidate("copy:old", toy.view())


def outcome(copy, later, without=()):
    """What is lost, and the new view. The nodes have the files that `later` lists, but for these."""
    survey = Survey([copy, Candidate("note:a", later)])
    survey.blobs.update(str(blob) for blob in later.blobs if blob.hash not in without)
    return "; ".join(survey.given_up(copy)), first_view(survey, copy, NEW, 0)


def of_round(view, number):
    return {blob.hash for blob in view.blobs if blob.round == number}


def test_a_fold_that_a_later_history_has_ended_takes_the_place_of_its_inputs():
    toy, copy = half_folded(keep_versions=8)
    ended(toy)
    assert toy.commit(retention.collect(toy.view(), "m"))
    losses, view = outcome(copy, toy.view())
    assert not losses and view.model("m").versions == toy.model().versions and not view.model("m").folds
    assert view.blobs == toy.view().blobs


def test_the_parent_is_dropped_once_a_later_history_has_let_it_expire():
    toy, copy = half_folded()
    ended(toy)
    assert toy.commit(retention.collect(toy.view(), "m"))
    losses, view = outcome(copy, toy.view())
    assert "version 1 of m, which a later history let expire" in losses and sorted(view.model("m").versions) == [0, 2]


def test_the_fold_is_repeated_if_a_file_of_it_is_missing_and_its_inputs_are_not():
    toy, copy = half_folded()
    ended(toy)
    losses, view = outcome(copy, toy.view(), without=["second"])
    assert not losses and view.model("m").is_folding and of_round(view, 2) == of_round(copy.view, 2)


def test_an_upload_that_the_fold_needs_stays_listed_and_counts_as_a_loss_if_it_is_gone():
    toy, copy = half_folded()
    assert outcome(copy, toy.view(), without=["upload"])[0] == "1 of its own files, which are on no node that answered"
    ended(toy)
    toy.round()
    assert toy.commit(retention.collect(toy.view(), "m")) and 2 not in toy.model().versions
    assert "upload" in of_round(outcome(copy, toy.view())[1], 2)


def test_rewritten_receipts_do_not_bring_another_historys_fold():
    toy, _ = half_folded()
    ended(toy)
    copy, version = Candidate("copy:old", toy.view()), toy.model().versions[2]
    toy.put("version/m/2", replace(version, blob="renamed", moved_to=3, fold=Fold("another", "unlisted", 0)))
    toy.put(toy.model().blob("renamed").key("records"), Copies("records", 1, ("a", "b")))
    assert outcome(copy, toy.view())[1].model("m").versions[2] == replace(version, blob="renamed", moved_to=3)
