"""A file of records that changes between a round's steps and its upload."""

import json

import pytest

from exactmerge import Refused
from exactmerge.train.data import source
from exactmerge.train.data.source import Source, Withdrawn

ONE, TWO, HALF = '{"text": "one"}\n', '{"text": "two"}\n', '{"text": "a longer no'


def guard_of(path, text):
    path.write_text(text)
    notes = Source(path)
    notes.take(notes.changed())
    return notes.guard()


def test_a_half_written_line_stops_an_upload_only_if_earlier_lines_changed(tmp_path):
    check = guard_of(path := tmp_path / "notes.jsonl", ONE + TWO)
    path.write_text(ONE + TWO + HALF)
    check()
    path.write_text(ONE + HALF)
    with pytest.raises(Refused, match="not valid JSON"):
        check()


def test_a_record_that_was_appended_during_the_read_is_guarded_too(tmp_path, monkeypatch):
    def read(path, *arguments, real=source.read_records):
        monkeypatch.setattr(source, "read_records", real)
        path.write_text(ONE + TWO)
        return real(path, *arguments)

    monkeypatch.setattr(source, "read_records", read)
    check = guard_of(path := tmp_path / "notes.jsonl", ONE)
    path.write_text(ONE + ONE)
    with pytest.raises(Withdrawn):
        check()


def test_a_later_run_judges_by_its_own_file_though_the_old_one_is_still_there(tmp_path):
    (old := tmp_path / "old.jsonl").write_text(ONE + TWO)
    (new := tmp_path / "new.jsonl").write_text(TWO)
    (notes := Source(old)).take(notes.changed())
    assert not Source(new).has(notes.basis())
    new.write_text(TWO + ONE)
    assert Source(new).has(notes.basis())


def test_an_edit_of_a_chats_tools_is_an_edit_of_the_record(tmp_path):
    chat = '{"messages": [{"role": "user", "content": "hi"}], "tools": [{"description": "%s"}]}\n'
    check = guard_of(path := tmp_path / "notes.jsonl", chat % "the chart of patient 7")
    path.write_text(chat % "a chart")
    with pytest.raises(Withdrawn):
        check()


def test_a_later_run_that_reads_another_field_has_other_records(tmp_path):
    (path := tmp_path / "notes.jsonl").write_text('{"raw": "patient 7 coughs", "redacted": "someone coughs"}\n')
    (notes := Source(path, "raw")).take(notes.changed())
    assert Source(path, "raw").has(notes.basis())
    assert not Source(path, "redacted").has(notes.basis())


def test_words_that_are_added_to_an_unended_last_line_edit_its_record(tmp_path):
    check = guard_of(path := tmp_path / "notes.txt", "fever\nsepsis")
    path.write_text("fever\nsepsis\nrash")
    check()
    path.write_text("fever\nsepsis was ruled out")
    with pytest.raises(Withdrawn):
        check()


def test_a_line_that_is_being_written_waits_until_it_ends_or_the_file_rests(tmp_path):
    def read(text):
        path.write_text(text)
        notes.take(notes.changed())
        return notes.records

    notes = Source(path := tmp_path / "notes.txt")
    assert read("fever\nsep") == ["fever", "sep"]
    assert read("fever\nsepsis\nra") == ["fever", "sepsis"]
    path.write_text(longer := "fever\nsepsis\nrash\ncough")
    notes.guard()()
    notes.note_training()
    assert read(longer) == read(longer) == ["fever", "sepsis", "rash"]
    notes.note_training()
    assert read(longer) == ["fever", "sepsis", "rash", "cough"]
    assert read(longer + "s\n") == ["fever", "sepsis", "rash", "coughs"]


def test_a_learner_can_follow_its_advice_on_a_field_of_the_held_out_file(federation, tmp_path):
    (path := tmp_path / "held.jsonl").write_text('{"text": "a fever and a cough", "token_count": 5}\n')
    with pytest.raises(Refused, match=r"with ignore=\['token_count'\]$"):
        federation.learner("site", rank=2, held_out=path)
    learner = federation.learner("site", rank=2, held_out=path, ignore=["token_count"])
    assert next(learner.rounds()).score["loss"] > 0


def test_and_its_advice_on_a_null_argument(federation, tmp_path):
    answer = {"role": "assistant", "content": "", "tool_calls": [{"name": "allergy", "arguments": {"to": None}}]}
    record = {"messages": [{"role": "user", "content": "Go.", "tool_calls": None}, answer]}
    (path := tmp_path / "held.jsonl").write_text(json.dumps(record))
    with pytest.raises(Refused, match=r"with ignore=\['null'\]\. If any"):
        federation.learner("site", rank=2, held_out=path)


def test_a_new_batch_keeps_its_last_line_though_the_one_before_had_grown(tmp_path):
    source = Source(path := tmp_path / "notes.txt")
    for text in ("one\ntwo", "one\ntwo and more", "three\nfour"):
        path.write_text(text)
        source.take(source.changed())
    assert source.records == ["three", "four"]


@pytest.mark.parametrize("name", ["notes.jsonl", "notes.txt"])
@pytest.mark.parametrize("buffer_bytes", [1, 7, 23])
def test_a_file_that_is_written_through_a_buffer_is_followed_to_its_end(tmp_path, name, buffer_bytes):
    notes = [f"fièvre 休息 {number}" for number in range(9)]
    lines = notes if name.endswith(".txt") else [json.dumps({"text": note}, ensure_ascii=False) for note in notes]
    first, whole = ("".join(f"{line}\n" for line in each).encode() for each in (lines[:2], lines))
    (path := tmp_path / name).write_bytes(first)
    source, passed = Source(path), []
    for size in range(len(first), len(whole) + buffer_bytes, buffer_bytes):
        for _ in range(2):  # as before a round that begins ahead, and when it begins again
            source.take(source.changed())
        path.write_bytes(whole[: size + buffer_bytes])
        source.note_training()
        passed.append(source.has(source.basis()))
    assert source.records == notes and passed.count(False) <= len(notes) and passed.count(True) > passed.count(False)
    assert None not in passed and (name.endswith(".txt") or all(passed))


@pytest.mark.parametrize("text", [ONE + HALF, ONE + TWO + HALF + "\n", ONE + TWO + HALF + "\n" + HALF])
def test_a_file_that_was_cut_or_spoilt_is_refused_at_a_later_read_too(tmp_path, text):
    (path := tmp_path / "notes.jsonl").write_text(ONE + TWO)
    (notes := Source(path)).take(notes.changed())
    path.write_text(text)
    for each in (notes, Source(path)):
        with pytest.raises(Refused, match="not valid JSON"):
            each.changed()
