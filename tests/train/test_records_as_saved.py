"""Exports of tables, and pipes, give the records of the clean file."""

import csv
import io
import json

import pytest

from exactmerge import Refused
from exactmerge.train.data.records import read_records
from tests.train.common.records import CHAT, read

NOTES = ["Fièvre.\nRest.", 'Said "no pain".']


@pytest.mark.parametrize("column", [{"from": "Cardiology"}, {"role": "user"}, {"role": "user", "content": "Private"}])
def test_a_chosen_field_outranks_a_column_that_looks_like_a_role(tmp_path, column):
    letters = [column | {"patient": "Private", "text": note} for note in NOTES]
    assert read(tmp_path, "letters.json", json.dumps(letters), "text") == NOTES
    with pytest.raises(Refused, match=r"line 1.*is a list"):
        read(tmp_path, "letters.json", json.dumps(letters) * 2, "text")


@pytest.mark.parametrize("field", ["text", "content"])
def test_an_array_of_letters_is_no_conversation(tmp_path, field):
    with pytest.raises(Refused, match=r"record 1.*--ignore 'from'"):
        read(tmp_path, "letters.json", json.dumps([{"from": "Cardiology", field: note} for note in NOTES]))
    assert [chat.messages for chat in read(tmp_path, "chat.json", json.dumps(CHAT))] == [CHAT]


@pytest.mark.parametrize("first", [[], [None], [""]])
@pytest.mark.parametrize("records", [NOTES, NOTES[:1], [CHAT, CHAT], [NOTES[0], {"text": NOTES[1]}]])
@pytest.mark.parametrize("as_array", [False, True])
def test_json_without_a_suffix_is_read_as_with_one(tmp_path, first, records, as_array):
    content = json.dumps(first + records, indent=1) if as_array else "\n".join(map(json.dumps, first + records))
    piped, named = (read(tmp_path, name, content) for name in ("stdin", "notes.json"))
    assert [getattr(each, "messages", each) for each in piped] == [getattr(each, "messages", each) for each in named]
    assert len(piped) == len(records)


@pytest.mark.parametrize("content", [json.dumps(NOTES), "\n".join(map(json.dumps, NOTES))])
def test_json_from_a_pipe_that_was_cut_is_refused(tmp_path, content):
    with pytest.raises(Refused, match="not valid JSON"):
        read(tmp_path, "stdin", content[:-7])


@pytest.mark.parametrize(
    ("name", "lines"),
    [
        ("notes.txt", ['"I feel fine."', '"No pain."']),
        ("stdin", ['"I feel fine."', '"No pain," she said.']),
        ("stdin", ['["sic"] as written', "[1] A note"]),
        ("stdin", ["null", "findings"]),
    ],
)
def test_text_with_quotes_and_brackets_stays_text(tmp_path, name, lines):
    assert read(tmp_path, name, "\n".join(lines), lines=name == "stdin") == lines


@pytest.mark.parametrize(
    "content",
    [
        "Rest.\nNo pain.\n",
        "61 years old\n",
        "patient   text\nPrivate   Fever.\nPrivate   Rash.\n",
        "1001,61 years old\n1002,7 years old\n",
        '"Private"\t"Fever."\n"Private"\t"Rash."\n',
        '"Private" "Fever."\n"Private" "Rash."\n',
    ],
)
@pytest.mark.parametrize("name", ["stdin", "63", "notes.dat"])
def test_what_is_neither_json_nor_named_as_text_needs_the_option(tmp_path, name, content):
    with pytest.raises(Refused, match="add --lines") as refusal:
        read(tmp_path, name, content)
    assert "Private" not in str(refusal.value)


@pytest.mark.parametrize("name", ["stdin", "notes.jsonl"])
def test_json_records_stay_records_under_that_option(tmp_path, name):
    assert read(tmp_path, name, '{"id": 7, "text": "Rest."}', lines=True) == ["Rest."]


@pytest.mark.parametrize("indent", [None, 1])
def test_a_slip_in_an_array_is_put_where_it_is(tmp_path, indent):
    text = json.dumps([{"text": note} for note in ("Rest.", "Rest.", "a 2 inch wound")], indent=indent)
    before = text.partition(" inch")[0].split("\n")
    with pytest.raises(Refused, match=f"the array .* line {len(before)}, column {len(before[-1]) + 4}"):
        read(tmp_path, "notes.json", text.replace(" inch", '" '))


@pytest.mark.parametrize("name", ["stdin", "notes.txt"])
@pytest.mark.parametrize("separator", [",", "\t", ";", "|"])
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("header", [[], [["id", "patient", "text"]], [["Notes of May"], ["", "patient", "text"]]])
def test_a_table_without_its_suffix_is_refused(tmp_path, name, separator, quoting, header):
    notes = [*NOTES, "Rest, then walk; 2,5 mg.", "", " Padded.", "long " * 30_000]
    rows = [[number, "Private, Jo", note] for number, note in enumerate(notes)]
    csv.writer(table := io.StringIO(), delimiter=separator, quoting=quoting).writerows(header + rows)
    with pytest.raises(Refused, match="looks like a table") as refusal:
        read(tmp_path, name, table.getvalue(), lines=name == "stdin")
    assert "Private" not in str(refusal.value)


AS_SENTENCES = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="sentences can have the same bytes")


@pytest.mark.parametrize(
    "table",
    [
        "patient,text\nPrivate,Rest.",
        "Private,Rest, then walk.\nPrivate,No pain.\n",
        "Patient name,note_text\nPrivate,Fever.\nRest.\nFluids.\nPrivate,Rash,itch.\nCream.\n",
        "Patient,Überweiser\nPrivate,Lee.\nRest.\nFluids.\nPrivate,Lee.\nCream.\n",
        "patient,text\nPrivate, rest.\nPrivate, no pain.\n",
        "id,text\n1001,61 years old\n1002,7 years old\n",
        "mrn,note\n480210,2026-03-04 Fever.\nPlan: rest\n480211,2026-03-05 Rash.\nPlan: cream\n",
        "mrn,note\nA17,3 days of fever.\nPlan: rest\nA18,2 days of rash.\nPlan: cream\n",
        pytest.param('"Private"," Rest."\n"Private"," No pain."\n', id="only quotes"),
        pytest.param("Private, rest.\nPrivate, no pain.\n", marks=AS_SENTENCES),
        pytest.param("Private,Fever.\nRest.\nFluids.\nPrivate,Rash.\nCream.\n", marks=AS_SENTENCES, id="uneven"),
        "1001,61 years old\n1002,7 years old\n",
        "id,text\nPrivate, fever.\nRest.\nFluids.\nPrivate, rash.\nCream.\n",
        "Notes\nid,text\nPrivate,Fever.\nRest.\nFluids.\nPrivate,Rash.\nCream.\n",
        "id #,text\nPrivate,Fever.\nRest.\nFluids.\nPrivate,Rash.\nCream.\n",
        pytest.param("Befund,Name\nFever.\nRest.\nFluids,Private\nRash.\nCream,Private\n", marks=AS_SENTENCES),
        "id,text\nMRN 17,3 days of fever.\nRest.\nMRN 18,2 days of rash.\nCream.\n",
    ],
)
def test_so_is_a_table_of_another_make(tmp_path, table):
    with pytest.raises(Refused, match="commas between its columns"):
        read(tmp_path, "notes.txt", table)


@pytest.mark.parametrize("separator", [",", "\t", ";", "|"])
@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("note/mrn", "Seen, for fever.\nPlan: rest/48021{}"),
        ("Note_Text/patient", "Seen for fever.\nPlan: rest/Private {}"),
        ("Befund/Fall/Name", "Fieber.\nPuls 80/A48021{}/Private"),
        ("MRN/Note (free text)", "48021{}/Seen for fever.\nPlan: rest"),
        ("MRN#/Note", "48021{}/Seen for fever.\nPlan: rest"),
        ("#/Note", "{}/Seen for fever.\nPlan: rest"),
    ],
)
def test_and_one_whose_notes_come_first_or_whose_names_have_signs(tmp_path, separator, header, row):
    with pytest.raises(Refused, match="looks like a table"):
        read(tmp_path, "notes.txt", "\n".join([header, *map(row.format, range(5))]).replace("/", separator))


@pytest.mark.parametrize(
    "table",
    [
        "patient   text\nPrivate   Fever.\nPrivate   Rash.\n",
        "480210 Private Fever.\n480211 Private Rash.\n",
        pytest.param("Private   Fever.\nPrivate   Rash.\n", marks=AS_SENTENCES),
    ],
)
def test_and_one_with_spaces_between_its_columns(tmp_path, table):
    with pytest.raises(Refused, match="looks like a table"):
        read(tmp_path, "notes.txt", table)


@pytest.mark.parametrize(
    "lines",
    [
        ["Fever, cough", "Rest, fluids", "Pain; no rash", "Rash; no pain"],
        ["Give 2,5 mg.", "Give 1,000 ml."],
        ['She said "no pain," and left.', "He said \u201cfine,\u201d and stayed."],
        ["No fever,no cough", "Give 1,000 ml.", "Rest.", "No pain."],
        ["No fever,no cough", "Rest.", "Rash,itch", "Better.", "Pain,mild", "Home."],
        ["Tired,dizzy", "Rest.", "Seen,2026-03-04", "Better.", "Seen,04.03.2026", "Aspirin,500mg", "Home."],
        ["Cough (dry),fever", "Rest.", "Seen on March 4,2026", "Better.", "Seen on May 5,2026"],
        ["Note,urgent", "Rest.", "Give 1,000 ml.", "Better.", "Give 2,5 mg.", "Home.", "Seen on March 4, 2026"],
        ["Progress note (day 2), stable", "Fever, cough", "Rest, fluids"],
        ["Name\tAnn Lee", "Seen for fever.", "Age\t61", "Rest.", "Weight\t80 kg", "Better."],
        ["It&#39;s mild.", "Rest &amp;fluids."],
        ["Fever,<br>cough.", "Rest,<br>fluids."],
        ["Toux\u202f;\u00a0repos.", "Douleur\u202f;\u00a0glace."],
        ['"No pain", she said.', '"Fine", he said.'],
        ["Dear colleague,", "Kind regards,"],
        ["\tRest.", "\tNo pain."],
        ["RX | 5 mg | no refills", "RX | 9 mg | two refills"],
        ["<|user|>Dose?<|assistant|>Two.", "<|user|>When?<|assistant|>Now."],
        ["Fever,cough.", "Rest,fluids.", "No pain.", "Rash,itch,hives", "Better."],
        ["发热\uff0c咳嗽", "休息\uff0c多喝水"],
    ],
    ids=lambda lines: ascii(lines[0]),
)
def test_sentences_with_commas_stay_text(tmp_path, lines):
    assert read(tmp_path, "notes.txt", "\n".join(lines)) == [line.strip() for line in lines]


@pytest.mark.parametrize("field", ["treatment_to_date", "Plan for next time"])
@pytest.mark.parametrize(
    "prose",
    ["review inhaler technique", "Took 5 mg for a week, then stopped because of nausea and dizziness.", "休" * 30],
)
def test_prose_is_no_label_whatever_its_fields_name_ends_in(tmp_path, field, prose):
    within = {"messages": [{"role": "user", "content": [{"text": "Q", field: prose}]}]}
    for record in ({"prompt": "Q", "completion": "A", field: prose}, within):
        with pytest.raises(Refused, match=field):
            read(tmp_path, "notes.jsonl", json.dumps(record))


def test_dates_ids_and_addresses_are_labels(tmp_path):
    labels = {
        "visit_date": "Wed Sep 01 2027 10:00:00 GMT+0200 (Central European Summer Time)",
        "Discharge Date": "not recorded",
        "note_id": "abcdef" * 20,
        "source_url": "https://example.org/" + "fièvre/" * 20,
        "metadata": {"about": "Any text at all may stand in the metadata of a record."},
    }
    assert read(tmp_path, "notes.jsonl", json.dumps({"text": "Rest."} | labels)) == ["Rest."]


@pytest.mark.parametrize("number", ["4", "0", "4.50", "1e-3", "-2", "false"])
@pytest.mark.parametrize(
    "form",
    [
        '{"instruction": "Dose?", "input": NaN, "response": "", "output": %s}',
        '{"messages": [{"role": "user", "content": "Dose?", "weight": NaN}, {"role": "assistant", "content": %s}]}',
    ],
)
def test_a_number_is_an_answer_as_it_is_written_and_nan_is_an_empty_cell(tmp_path, form, number):
    (chat,) = read(tmp_path, "notes.jsonl", form % number)
    assert (chat.messages, chat.untrained) == ([CHAT[0], CHAT[1] | {"content": number}], ())


def test_a_number_that_answers_a_text_is_not_dropped(tmp_path):
    with pytest.raises(Refused, match="'answer' would not be trained on"):
        read(tmp_path, "notes.jsonl", '{"text": "Dose?", "answer": 4}')


def test_a_number_that_answers_nothing_can_be_ignored(tmp_path):
    (path := tmp_path / "notes.jsonl").write_text('{"text": "Rest.", "output": 1200, "response": true}')
    assert read_records(path, ignore=["output", "response"]) == read_records(path, "text") == ["Rest."]


@pytest.mark.parametrize("more", [{"label": False}, {"egfr": 12.5}, {"vitals": {"pulse": [0]}}], ids=str)
def test_an_unknown_field_is_refused_though_it_holds_no_text(tmp_path, more):
    record = {"prompt": "Dose?", "completion": "Double it.", "idx": 7, "__index_level_0__": 3, "patient_id": 9}
    (path := tmp_path / "notes.jsonl").write_text(json.dumps(record | more))
    with pytest.raises(Refused, match=f"--ignore '{next(iter(more))}'"):
        read_records(path)
    assert len(read_records(path, ignore=more)) == 1
