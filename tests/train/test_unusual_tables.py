"""Tables and tool calls of unusual shapes. See journal/bugs/tables-of-other-shapes.md."""

import json
import zipfile

import openpyxl
import pytest

from exactmerge import Refused
from exactmerge.cli.main import run
from exactmerge.train.data.records import record_of

CHAT = ("--chat", "Patient", "--role", "Sender", "--content", "Message", "--skip-bad")
INTEGER = {"type": "integer"}
OTHER_CHATS = "Bo,user,A rash.\nBo,assistant,Use a cream.\nCy,user,A cough.\nCy,assistant,Rest.\n"


@pytest.fixture
def written(tmp_path):
    def convert(text, *options):
        source, out = tmp_path / "export", tmp_path / "out.jsonl"
        if text is not None:
            source.write_text(text, "utf-8")
        return "" if run(["records", str(source), "--out", str(out), *options]) else out.read_text("utf-8")

    return convert


@pytest.mark.parametrize(
    "second",
    [
        "Pat No.,Note,Patient,Seen",
        "MRN,Reason,Patient,2026",
        "Nr.,Befund,Wer,Kam",
        "Number,Note,Name of the patient as given,Seen",
        "Case,Complaint,Who,2026-03",
        "MRN,Complaint,Who,2026-03-04",
    ],
)
def test_a_second_header_with_other_columns_is_refused(written, second):
    rows = ["MRN,Name,Note,Came", *["100231,Ann,Cough,yes"] * 4, second, *["100232,Rash,Bo Li,yes"] * 4]
    assert "Bo Li" not in written("\n".join(rows), "--text", "Note")


def test_a_workbooks_row_that_has_slipped_by_a_column_makes_no_record(written, tmp_path):
    book, rows = openpyxl.Workbook(), [[100231, "Bo", "Cough", "Chest"]] * 6
    for row in (["MRN", "Name", "Note", "Dept"], *rows, [100232, "Lee", "Annabel", "Rash", "Skin"], *rows):
        book.active.append(row)
    book.save(tmp_path / "export")
    assert "Annabel" not in written(None, "--text", "Note", "--label", "Dept")


def test_a_name_does_not_match_a_heading_with_another_vowel_sign(written):
    assert not written("रोगी,Note\nAnn,Cough\nBo,Rash\n", "--text", "Note", "--label", "रोग")


def member(**properties):
    return {"properties": properties, "required": list(properties)}


@pytest.mark.parametrize(
    "dose",
    [
        {"anyOf": [member(mg=INTEGER), member(ml=INTEGER)]},
        {"properties": {"mg": INTEGER, "ml": INTEGER}, "oneOf": [{"required": ["mg"]}, {"required": ["ml"]}]},
        {"anyOf": [member(mg={"enum": [5]}), member(mg={"enum": [0]}, ml={"type": ["integer", "null"]})]},
    ],
)
def test_a_null_for_a_key_of_another_member_of_a_union_is_left_out(dose):
    call = {"function": {"name": "order", "arguments": {"dose": {"mg": 5, "ml": None}}}}
    turns = [{"role": "user", "content": "Go."}, {"role": "assistant", "content": "", "tool_calls": [call]}]
    tools = [{"function": {"name": "order", "parameters": {"properties": {"dose": dose}}}}]
    record = record_of({"messages": turns, "tools": tools}, None, ["null"], "here")
    assert record.messages[1]["tool_calls"][0]["function"]["arguments"] == {"dose": {"mg": 5}}


@pytest.mark.parametrize(
    "turns",
    [
        '"Lee, Ann",user,Warfarin?\n"Lee, Ann",assistant,Which?\n"Lee, Ann",user,"The "blue" pills"\n',
        "Ann,user,Warfarin?\nAnn,assistant,Never take:\naspirin,ibuprofen,naproxen,diclofenac\n",
    ],
)
def test_a_conversation_with_a_broken_turn_is_left_out(written, turns):
    assert "Warfarin" not in written(f"Patient,Sender,Message\n{turns}{OTHER_CHATS}", *CHAT)


def test_a_cut_line_takes_the_conversation_whose_escaped_id_it_has(written):
    turns = [("Müller", "user", "Warfarin?"), ("Müller", "assistant", "Which?"), ("Bo", "user", "A rash.")]
    turns += [("Müller", "user", "The blue pills"), ("Bo", "assistant", "Use a cream.")]
    lines = [json.dumps(dict(zip(("Patient", "Sender", "Message"), turn, strict=True))) for turn in turns]
    lines[3] = lines[3][:-5]
    assert "Warfarin" not in written("\n".join(lines), *CHAT)


@pytest.mark.parametrize("row", ["Walk-in,Bo,Wu,Nurse,Desk,Rash", "100232,Bo,Wu,Patient,Doctor,Rash"])
def test_a_sound_row_does_not_get_its_file_refused(written, row):
    usual = ["100231,Ann,Wu,Nurse,Desk,Cough"] * 4
    assert "Rash" in written("\n".join(["MRN,Patient,Doctor,From,To,Note", *usual, row, *usual]), "--text", "Note")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the shape of a header with new headings")
def test_a_short_row_of_new_words_without_an_id_does_not_get_its_file_refused(written):
    usual = ["100231,Cough,Chest"] * 4
    assert "Rash" in written("\n".join(["MRN,Note,Dept", *usual, "Walk-in,Rash,Skin", *usual]), "--text", "Note")


def test_an_empty_result_in_an_ods_file_is_no_error(written, tmp_path):
    cell = '<table:table-cell office:value-type="string"><text:p>{}</text:p></table:table-cell>'.format
    empty = '<table:table-cell table:formula="of:=&quot;&quot;"><text:p/></table:table-cell>'
    rows = (cell("Note") + cell("Flag"), cell("Cough") + cell("URGENT"), cell("Rash") + empty)
    body = "".join(f"<table:table-row>{row}</table:table-row>" for row in rows)
    with zipfile.ZipFile(tmp_path / "export", "w") as book:
        book.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        book.writestr("META-INF/manifest.xml", "<manifest:manifest/>")
        book.writestr("content.xml", f'<office:body><table:table table:name="A">{body}</table:table></office:body>')
    assert "Rash" in written(None, "--text", "{Flag} {Note}")


@pytest.mark.parametrize("error", ["#NV", "#BEZUG!", "#¡DIV/0!", "#¿NOMBRE?", "#N/D", "#ЗНАЧ!"])
def test_an_error_in_another_language_is_no_label_and_a_fracture_is_one(written, error):
    text = f"Befund;Fach\nHusten;Innere\nAusschlag;{error}\nSturz;#NOF?\n"
    records = written(text, "--text", "Befund", "--label", "Fach", "--skip-bad").splitlines()
    assert [json.loads(record)["label"] for record in records] == ["Innere", "#NOF?"]


def test_a_null_among_notes_by_patient_does_not_get_the_patients_listed():
    with pytest.raises(Refused) as refusal:
        record_of({f"Ann {at}": "Cough" for at in range(40)} | {"Bo": None}, None, (), "here")
    assert "Ann" not in str(refusal.value)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it then has no cell beyond the last heading")
def test_a_slipped_row_whose_last_cell_was_empty_makes_no_record(written, tmp_path):
    book, rows = openpyxl.Workbook(), [[100231, "Bo", "Cough", "Chest"]] * 6
    for row in (["MRN", "Name", "Note", "Dept"], *rows, [100232, "Lee", "Annabel", "Rash"], *rows):
        book.active.append(row)
    book.save(tmp_path / "export")
    assert "Annabel" not in written(None, "--text", "Note")
