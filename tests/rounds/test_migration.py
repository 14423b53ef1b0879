"""What 0.6.0 and earlier stored of the ledger's history. tests/upgrade runs those releases themselves."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from exactmerge.formats.api import Action
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup, migration
from exactmerge.rounds.state.facts import Cluster
from exactmerge.server.files import Files
from exactmerge.server.store.witness.folder import CURRENT, OLD_NOTE, WITNESS, Folder
from tests.rounds.common.witness import CHANGES, go_on, roll_back
from tests.rounds.toy import Toy


@pytest.fixture
def folder(tmp_path):
    with closing(Files()) as files:
        yield Folder(files, tmp_path)


def old_witness(view):
    model, (line, *_) = view.models["m"], reversed(view.log)
    seen = {"model_id": model.round.model_id, "version": model.version, "closed": False, "sites": len(model.sites)}
    seen |= {"manifest": model.versions[model.version].manifest, "accepted": len(model.accepted)}
    seen |= {"last_upload": model.accepted[-1].upload if model.accepted else ""}
    action = {"line": line, "revision": view.revision_of(f"log/{line}"), "text": ""}
    return {"format": 1, "cluster": "id", "models": {"m": seen}, "deletions": view.deletions, "action": action}


@pytest.mark.parametrize(
    "change",
    [
        Toy.round,
        lambda toy: toy.commit(toy.accepting("y", "upload")),
        lambda toy: toy.commit(admin.set_token(toy.view(), "m", "y", None, 0)),
        lambda toy: toy.commit(admin.delete_model(toy.view(), "m", "m1", 0)) and toy.create("m2"),
    ],
)
def test_an_old_witness_still_refuses_a_ledger_that_is_behind_it(folder, change):
    toy = Toy()
    older = toy.view()
    change(toy)
    folder.save(WITNESS, old_witness(toy.view()))
    folder.save(WITNESS, witness := folder.witness())
    assert "rolled back" in witness.objection(older) and folder.witness() == witness
    toy.round()
    assert witness.objection(toy.view()) is None


NO_TRACE = pytest.mark.xfail(strict=True, reason="it has no mark, and the ledger has let that round's uploads go")
FAR = ["x", *["xyz"] * 5]


@pytest.mark.parametrize(
    "release, rounds",
    [("0.6.0", ["x"]), ("0.6.0", FAR), ("0.5.0", ["x"]), pytest.param("0.5.0", FAR, marks=NO_TRACE)],
)
@pytest.mark.parametrize("change", ["an upload", "a version"])
def test_an_old_witness_notices_a_rollback_that_the_ledger_has_moved_past(folder, change, release, rounds):
    toy = Toy(keep_versions=2, keep_uploads=2)
    copy = dict(toy.keys)
    CHANGES[change](toy)
    toy.put("beat/c", 1)
    stored, whole = old_witness(toy.view()), toy.keys
    if release == "0.6.0":
        stored["mark"] = {"node": "c", "revision": toy.revision}
        if toy.model().accepted:
            stored["models"]["m"] |= {"last_site": "y", "last_revision": toy.view().revision_of("entry/m/y")}
    folder.save(WITNESS, stored)
    for keys in (whole, copy):
        roll_back(toy, keys)
        go_on(toy, *rounds)
        assert bool(folder.witness().objection(toy.view())) == (keys is copy)


def test_the_oldest_witness_opens(folder):
    folder.save(WITNESS, {"format": 1, "cluster": "other", "models": {}})
    assert "another ledger" in folder.witness().objection(Toy().view())


def saved_models(toy):
    return [replace(model, blobs=[]) for model in backup.snapshot(toy.view(), 0).models]


def test_an_old_note_is_a_candidate_and_what_it_spared_is_kept(folder, tmp_path):
    toy = Toy()
    older = saved_models(toy)
    toy.round()
    left = saved_models(toy)
    folder.save(OLD_NOTE, {"time": 0, "log": [], "models": older, "left": left, "ended": [[["m1", "y", "old"], True]]})
    view = folder.note(CURRENT).view()
    assert view.models["m"].versions == toy.model().versions
    assert view.ended == {"old"}
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs/m1.1.result0").touch()
    folder.retire_old_note(folder.load(OLD_NOTE, migration.OldNote), ["m1.1.result0"])
    (tmp_path / "blobs/m1.1.result0").unlink()
    assert [note.view() for _, note in folder.notes()] == [view] and "m1.1.result0" in folder.blobs()
    assert not (tmp_path / OLD_NOTE).exists()


def test_discards_and_a_last_restore_are_recorded_from_the_log_once():
    toy = Toy()
    for _ in range(3):
        toy.round()
    lines = [("discard", "version 1 restores 0"), ("discard", "version 3 restores 2, without 'x'")]
    lines += [("restore", "version 2"), ("accept_ledger", "version 3")]
    for number, (action, detail) in enumerate(lines):
        toy.put(f"log/{number}", Action(number, action, f"m: {detail}"))
    toy.put("cluster", replace(toy.view().cluster, format=Cluster.NEWEST))
    toy.put("log/later", Action(9, "discard", "m: version 2 restores 1"))
    while write := migration.next_write(toy.view()):
        assert toy.commit(write)
    assert {number: item.restores for number, item in toy.model().means.items()} == {1: 0}
    assert toy.model().round.forks == ((3, 3.0),)


def test_raising_the_format_again_does_not_take_later_lines_for_those_of_an_early_release():
    toy = Toy()
    toy.round()
    toy.put("log/1", Action(1, "restore", "m: version 1", hash="of 0.7.0"))
    toy.put("cluster", replace(toy.view().cluster, format=Cluster.NEWEST))
    assert migration.next_write(toy.view()) is None
