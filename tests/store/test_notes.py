"""A note is saved whole now and then, and what follows it is appended."""

import pytest

from exactmerge.rounds.archive.witness import Note
from exactmerge.server.files import Files
from exactmerge.server.store.witness.folder import CURRENT, NOTE, SEQUELS, Folder
from tests.rounds.toy import Toy


@pytest.fixture
def noted(tmp_path):
    """The folder, and the ledger's facts at the whole note and after each sequel."""
    toy, folder = Toy(), Folder(Files(), tmp_path)
    folder.save(NOTE, Note.of(before := toy.view()))
    states = [before.raw]
    steps = (
        lambda: toy.accepting("x", "x1"),
        toy.closing,
        lambda: toy.recording(0, "p"),
        lambda: toy.recording(1, "q"),
    )
    for step in (*steps, toy.publishing):  # The last deletes keys.
        assert toy.commit(step())
        view = toy.view()
        keys = [key for key in before.raw | view.raw if before.raw.get(key) != view.raw.get(key)]
        folder.append(Note.sequel(view, keys, before.position))
        states.append((before := view).raw)
    return folder, states


def test_a_note_has_its_sequels_and_takes_them_along_when_it_is_left(noted):
    folder, states = noted
    assert (note := folder.note(CURRENT)).view().raw == states[-1]
    assert note.seen.position == note.view().position == folder.witness().position
    folder.leave("next", [])
    assert folder.note(CURRENT) is None and folder.note("next") == note


@pytest.mark.parametrize("number", range(5))
@pytest.mark.parametrize("is_torn", [False, True])
def test_a_note_ends_before_a_sequel_that_is_torn_or_damaged(noted, number, is_torn):
    folder, states = noted
    lines = (folder.path / SEQUELS).read_bytes().split(b"\n")
    lines[2 * number] = lines[2 * number][:-9]
    (folder.path / SEQUELS).write_bytes(b"\n".join(lines[: 2 * number + 1] if is_torn else lines))
    assert folder.note(CURRENT).view().raw == states[number]


def test_sequels_that_a_crash_left_beside_a_later_note_are_ignored(noted):
    folder, _ = noted
    stale, view = (folder.path / SEQUELS).read_bytes(), Toy().view()
    folder.save(NOTE, Note.of(view))
    assert not (folder.path / SEQUELS).exists()
    (folder.path / SEQUELS).write_bytes(stale)
    assert folder.note(CURRENT).view() == view
