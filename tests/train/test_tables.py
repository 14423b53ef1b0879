"""`exactmerge records`."""

import base64
import datetime
import gzip
import json
import zipfile

import openpyxl
import pytest
from transformers import AutoTokenizer

from exactmerge import Refused
from exactmerge.cli.main import run
from exactmerge.train.data.records import read_records
from tests.train.made_tables import add_hidden_sheet, as_csv, as_workbook

TABLE = 'MRN,Referral text,Dose,Department\n0071,"Süß, ""dry""\ncough",4.50,NA\n0072,=1+1 {Dose},007,None\n'
PAIR = ("--prompt", "{Referral text} ({Dose})", "--answer", "Department")
WANTED = [
    {"prompt": 'Süß, "dry"\ncough (4.50)', "completion": "NA"},
    {"prompt": "=1+1 {Dose} (007)", "completion": "None"},
]
TEXT_CELL = '<table:table-cell office:value-type="string"><text:p>{}</text:p>{}</table:table-cell>'
CHAT = ("--role", "who", "--content", "said", "--roles", "Patient=user,nurse=assistant")


def values(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


@pytest.fixture
def convert(tmp_path, capsys):
    """Gives the records, or the messages if the command is refused."""

    def call(content, *options, name="export.csv"):
        source, out = tmp_path / name, tmp_path / "out.jsonl"
        out.unlink(missing_ok=True)
        if content is not None:
            source.write_bytes(content.encode() if isinstance(content, str) else content)
        code = run(["records", str(source), "--out", str(out), *map(str, options)])
        assert code == (0 if out.exists() else 3)
        return capsys.readouterr().err if code else values(out)

    return call


@pytest.mark.parametrize(
    "saved",
    [
        TABLE,
        TABLE.replace("\n", "\r\n").encode("utf-8-sig"),
        TABLE.replace(",", ";").replace("ß;", "ß,"),
        TABLE.replace(",", "\t").replace("ß\t", "ß,").encode("utf-16"),
        TABLE.replace("Referral text", " REFERRAL_TEXT "),
        "Department\nPrinted on 4 March,,,\n\n" + TABLE.replace("NA\n", "NA\n,,,\n\n"),
        TABLE.replace("NA\n", "NA,\n").replace("None\n", "None,\n").replace("Department\n", "Department,\n"),
        TABLE.replace("Department\n", "Department,\n"),
        TABLE.replace("NA\n", "NA\n" + TABLE.partition("\n")[0] + "\n"),
    ],
)
def test_a_table_gives_its_named_cells_as_written_however_it_was_saved(convert, saved):
    assert convert(saved, *PAIR) == WANTED


def test_an_encoding_or_a_column_is_never_guessed(convert):
    assert "--encoding" in convert(TABLE.encode("cp1252"), *PAIR)
    assert convert(TABLE.encode("cp1252"), *PAIR, "--encoding", "cp1252") == WANTED
    assert "several columns headed 'Dose'" in convert(TABLE.replace("MRN", "Dose"), *PAIR)
    assert "no column headed 'Ward'; its headings are ['MRN'" in convert(TABLE, "--text", "{Dose} {Ward}")
    assert "0071" not in convert(TABLE.partition("\n")[2], *PAIR)


@pytest.mark.parametrize("title", ["Note:,confidential", "Note,"])
def test_a_title_is_not_taken_for_the_header(convert, title):
    assert convert(f"{title}\nmrn,note\n71,cough\n", "--text", "note") == [{"text": "cough"}]


def test_every_bad_row_is_listed_without_its_text(convert):
    table = 'note,mrn,ward\ngood,1,A\nsecret, shifted,2,\n,3,A\nsecret,4\n"secret,5,A\n"secret",6,A\nfine,7,B\n'
    told = convert(table, "--text", "note", "--label", "ward")
    places = [line.split(", ")[1].partition(":")[0] for line in told.splitlines()[1:-1]]
    assert places == ["line 3", "line 4", "line 5", "lines 6 to 7"] and "secret" not in told
    kept = convert(table, "--text", "note", "--label", "ward", "--skip-bad")
    assert kept == [{"text": "good", "label": "A"}, {"text": "fine", "label": "B"}]


def test_a_workbook_is_read_from_its_one_sheet_with_a_table(convert, tmp_path):
    book = openpyxl.Workbook()
    book.active.append(["About this report"])
    rows = [["Referrals"], [], ["Seen", "Age", "Dose", "Id"], [datetime.date(2026, 3, 4), 61, 0.1 + 0.2, "007"]]
    for row in [*rows, [], [None, None, None, None, "stray"]]:
        (book["March"] if "March" in book else book.create_sheet("March")).append(row)
    book.save(tmp_path / "a.xlsx")
    options = ("--text", "{seen} {age} {dose} {id}")
    assert "a.xlsx, row 6:" in convert(None, *options, name="a.xlsx")
    book.copy_worksheet(book["March"])
    book.save(tmp_path / "a.xlsx")
    assert "--sheet" in convert(None, *options, name="a.xlsx")
    found = convert(None, *options, "--sheet", "march", "--skip-bad", name="a.xlsx")
    assert found == [{"text": "2026-03-04 61 0.3 007"}]
    assert "workbook" in convert((tmp_path / "a.xlsx").read_bytes()[:500], *options, name="a.xlsx")


def test_nested_fields_are_found_and_no_object_is_written_whole(convert):
    note = base64.b64encode("Müde".encode()).decode()
    line = f'{{"subject": {{"id": "p1"}}, "note": [{{"text": "a"}}, {{"text": "b"}}], "v": 4.50, "data": "{note}"}}\n'
    options = ("--prompt", r"{note[].text}\n{v}", "--answer", "{from_base64(data)}")
    found = convert(gzip.compress(line.encode()), *options, name="a.ndjson.gz")
    assert found == [{"prompt": "a\nb\n4.50", "completion": "Müde"}]
    assert "holds an object" in convert(line, "--text", "subject", name="a.ndjson")
    assert "'note[].txt' finds a value in no record" in convert(line, "--text", "{v} {note[].txt}", name="a.ndjson")
    told = convert(f"{line[:30]}\n{line}{line.replace(note, '%')}", *options, name="a.ndjson")
    assert "line 1: it is not valid JSON" in told and "line 3:" in told


def test_rows_or_nested_turns_make_chats_that_train_reads(convert, tmp_path):
    rows = "id,who,said\n1,patient,Hi\n2,patient,Ow\n1,Patient,It hurts\n1,NURSE,Rest\n2,porter,No\n2,nurse,Sit\n"
    assert "line 6: its speaker has no role" in convert(rows, *CHAT, "--chat", "id")
    messages = [{"role": "user", "content": "Hi\n\nIt hurts"}, {"role": "assistant", "content": "Rest"}]
    assert convert(rows, *CHAT, "--chat", "id", "--skip-bad") == [{"messages": messages}]
    turns = [{"who": "patient", "said": "Hi\n\nIt hurts", "mrn": "7"}, {"who": "nurse", "said": "Rest"}]
    convert(json.dumps([{"log": turns}]), *CHAT, "--turns", "log", "--system", "Be brief", name="a.json")
    assert read_records(tmp_path / "out.jsonl")[0].messages == [{"role": "system", "content": "Be brief"}, *messages]


def test_a_patient_stays_on_one_side_in_a_later_export(convert, tmp_path):
    def sides(patients, width):
        table = "mrn,note\n" + "".join(f"{each:0{width}},p{each}\n" for each in [*patients, *patients])
        training = convert(table, "--text", "note", "--held-out", tmp_path / "test.jsonl", "--by", "mrn")
        return [{each["text"] for each in side} for side in (training, values(tmp_path / "test.jsonl"))]

    (training, held), (later, later_held) = sides(range(1, 501), 6), sides(range(900, 0, -1), 1)
    assert len(training) + len(held) == 500 and 30 < len(held) < 70
    assert training < later and held < later_held


def test_the_table_is_never_overwritten_and_its_permissions_carry_over(convert, tmp_path):
    (source := tmp_path / "a.jsonl").touch(0o600)
    assert "different files" in convert('{"a": "b"}', "--text", "a", "--held-out", source, "--by", "a", name="a.jsonl")
    assert convert(None, "--text", "a", name="a.jsonl") == [{"text": "b"}]
    assert (tmp_path / "out.jsonl").stat().st_mode & 0o777 == 0o600


def test_a_preview_has_the_models_template(tiny_model, tmp_path, capsys):
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    tokenizer.add_tokens(["cough", "lungs", "user", "assistant"])
    tokenizer.chat_template = "{% for it in messages %}{{ it.role }} {{ it.content }} <end> {% endfor %}"
    tokenizer.save_pretrained(tmp_path)
    (tmp_path / "a.csv").write_text("q,a\ncough,lungs\n")
    assert run(["records", str(tmp_path / "a.csv"), "--prompt", "q", "--answer", "a", "--base", str(tmp_path)]) == 0
    assert "user cough <end> assistant lungs <end>" in capsys.readouterr().out


@pytest.mark.parametrize("value", ["A1234", 1234])
def test_no_refusal_advises_training_on_an_id(tmp_path, value):
    (file := tmp_path / "a.jsonl").write_text(json.dumps({"text": "cough", "mrn": value}))
    with pytest.raises(Refused, match="--ignore 'mrn'") as refusal:
        read_records(file)
    assert " move " not in str(refusal.value).lower()


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ("Note,confidential\nmrn,note\nA0071,cough\n", "line 2 looks like a header"),
        ("mrn,note\nA0071,cough\n" + "A0073,ache\n" * 200 + "note,mrn\nrash,A0072\n", "line 203 looks like a header"),
        ("Note #,Note text\nA0071,cough\n", "no column headed"),
        ("mrn,note,more\n1,A0071,cough,x\n2,A0072,rash,x\n3,A0073,rash,\n", "most rows"),
        ("mrn,note,more\n1,A0071,cough,\n2,A0072,rash,\n", "most rows"),
        ("mrn,note,more\nx,A0071,cough,\ny,A0072,rash,\n", "end the header with ','"),
        ("ward,note,mrn,age\nA,cough,A0071,5,\nB,rash,A0072,6,\nrash,A0073,7,\n", "most rows"),
        ('mrn,note,ward\nA0071,"cough,A\nA0072,5 ft 6",B\n', "lines 2 to 3: several of these lines look like rows"),
    ],
    ids=[
        "title",
        "second table",
        "numbers",
        "row names",
        "row names and an empty column",
        "row names that do not count",
        "ragged",
        "two stray quotes",
    ],
)
def test_no_id_is_taken_for_a_note(convert, table, cause):
    told = convert(table, "--text", "note", "--skip-bad")
    assert cause in told and "A007" not in told


@pytest.mark.parametrize(
    "table",
    [
        "Note:,confidential,printed today\nmrn,note,\nA0071,cough,\n",
        "\ufeffmrn,note\nA0071,cough\n\ufeffMRN,Note\n",
        "mrn,kind,note\nA0071,Note,cough\n",
    ],
)
def test_what_only_resembles_a_header_is_none(convert, table):
    assert convert(table, "--text", "note") == [{"text": "cough"}]


def test_a_note_of_several_lines_is_not_taken_for_rows(convert):
    assert convert('mrn,note\n1,"cough\nfever, rash"\n', "--text", "note") == [{"text": "cough\nfever, rash"}]


def test_no_patient_is_listed_as_the_headings(convert):
    assert "A0071" not in convert("A0071,Note,cough\n", "--text", "text", "--label", "note")
    assert "A0071" not in convert('{"A0071": {"note": "cough"}}', "--text", "note", name="a.json")


@pytest.mark.parametrize("bad", ["B,patient,5, or 50?", 'B,patient,"5" or 50?', ",patient,5 or 50?"])
def test_a_conversation_that_may_lack_a_turn_is_left_out(convert, bad):
    rows = f"id,who,said\nA,patient,Hi\nB,patient,Ow\nB,nurse,Yes?\n{bad}\nB,nurse,50\nA,nurse,Rest\n"
    (kept,) = convert(rows, *CHAT, "--chat", "id", "--skip-bad")
    assert [turn["content"] for turn in kept["messages"]] == ["Hi", "Rest"]


def test_a_merged_cell_is_in_each_of_its_rows_and_in_no_other_column(convert, tmp_path):
    book = openpyxl.Workbook()
    for row in [["mrn", "age", "note"], ["A0071", 61, "cough"], [None, None, "rash"], ["A0072", None, "ache"]]:
        book.active.append(row)
    book.active.merge_cells("B2:B3"), book.active.merge_cells("A4:B4")
    book.save(tmp_path / "a.xlsx")
    found = convert(None, "--text", "{age} {note}", name="a.xlsx")
    assert [each["text"] for each in found] == ["61 cough", "61 rash", "ache"]


def test_an_id_that_became_a_decimal_is_the_same_patient(convert, tmp_path):
    table = "mrn,note\n" + "".join(f"{each},p{each}\n{each}.0,p{each}\n" for each in range(1, 100))
    training = convert(table, "--text", "note", "--held-out", tmp_path / "test.jsonl", "--by", "mrn")
    assert not [each for each in values(tmp_path / "test.jsonl") if each in training]


def open_document(path, *cells):
    rows = "".join(f"<table:table-row>{cell}</table:table-row>" for cell in (TEXT_CELL.format("note", ""), *cells))
    with zipfile.ZipFile(path, "w") as book:
        book.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        book.writestr("META-INF/manifest.xml", "<manifest:manifest/>")
        book.writestr("content.xml", f'<office:body><table:table table:name="a">{rows}</table:table></office:body>')


def test_an_open_document_is_read_without_its_drawings(convert, tmp_path):
    box = "<draw:g><draw:line/><draw:frame><draw:text-box><text:p>Ann</text:p></draw:text-box></draw:frame></draw:g>"
    open_document(tmp_path / "a.ods", TEXT_CELL.format("cough", box), TEXT_CELL.format("rash", ""))
    assert convert(None, "--text", "note", name="a.ods") == [{"text": "cough"}, {"text": "rash"}]


@pytest.mark.parametrize(
    "cell",
    [
        '<table:table-cell table:formula="of:=A1"/>',
        '<table:table-cell table:formula="of:=1/0" office:value-type="string" office:string-value="" '
        'calcext:value-type="error"><text:p>#DIV/0!</text:p></table:table-cell>',
    ],
)
def test_an_open_documents_error_is_a_bad_row(convert, tmp_path, cell):
    open_document(tmp_path / "a.ods", TEXT_CELL.format("cough", ""), cell)
    assert "row 3: 'note' holds an error" in convert(None, "--text", "note", name="a.ods")


def test_a_stray_cell_in_an_open_document_changes_nothing(convert, tmp_path):
    stray = '<table:table-cell table:number-columns-repeated="16382"/>' + TEXT_CELL.format("x", "")
    open_document(tmp_path / "a.ods", *[TEXT_CELL.format("cough", "")] * 10_000, TEXT_CELL.format("rash", "") + stray)
    assert convert(None, "--text", "note", name="a.ods") == [{"text": "cough"}] * 10_000 + [{"text": "rash"}]


@pytest.mark.parametrize("cell", ["#NAME?", "=A1"])
def test_an_error_or_a_formula_without_a_value_is_not_an_empty_cell(convert, cell):
    book = as_workbook([["Age", "Note"], [61, "cough"], [70, cell]])
    assert "row 3: 'Note' holds an error" in convert(book, "--text", "{Age} {Note}")


def test_a_hidden_sheet_is_read_only_by_its_name(convert):
    book = as_workbook([["Note (redacted)"], ["cough"]], add_hidden_sheet)
    assert "no column headed 'Note'" in convert(book, "--text", "Note")
    assert len(convert(book, "--text", "Note", "--sheet", "Raw")) == 2


def test_a_header_may_take_two_rows_and_a_distant_cell_changes_nothing(convert):
    def merge(book):
        book.active.merge_cells("A1:B1"), book.active.merge_cells("C1:C2")
        book.active["XFD20000"] = " "

    rows = [["Patient", "", "Note"], ["MRN", "Age", ""], ["480210", "61", "cough"]]
    for saved in (as_workbook(rows, merge), as_csv(rows, ",")):
        assert convert(saved, "--text", "{Age} {Note}") == [{"text": "61 cough"}]


def test_the_reading_is_printed_and_two_likely_ones_are_left_to_the_user(convert, capsys):
    table = "MRN;Dose,mg;Note\n480210;2,5;cough\n480211;1,5;rash\n"
    assert "both ',' and ';'" in convert(table, "--text", "Note")
    assert len(convert(table, "--text", "Note", "--delimiter", ";")) == 2
    assert "header on line 1 and ';' between" in capsys.readouterr().err
    table = "Note,confidential\nmrn,note\nA0071,cough\n"
    assert convert(table, "--text", "note", "--header-line", 2) == [{"text": "cough"}]


@pytest.mark.parametrize(
    "table",
    [
        "Note,Ward 3\nPatient,Text\nPrivate,cough\nPrivate,rash\n",
        "Note,\nWho,What\nPrivate,\nPrivate,\n",
        "Note\n480210 Private cough\n480211 Private rash\n",
        '"No,te"\n"Private,cough"\n',
        "Note,Who\ncough,Private\nName,Text\nPrivate,rash\n",
        "No,Note\n1,cough\nNo,Who\n1,Private\n",
        "Note,MRN\n" + "cough,480210\n" * 5 + "480211,rash\n",
        'MRN,Note,Who\n480001,"dizzy\nmore,Private\n480002,x\nWound 2",Private\n480003,cough,Private\n',
        'Note,Ward,More\ncough,A,none\nfall,B,"Wound 2"\nPrivate,Private,daughter\nback"\nrash,A,none\n',
        pytest.param(
            "MRN,Who,Note,Ward\n480210,Private,cough,A\n480211,Private, Private,rash\n",
            marks=pytest.mark.xfail(strict=True, reason="a comma too many and a cell too few make a row that fits"),
        ),
    ],
)
def test_no_other_column_gets_through(convert, table):
    found = str(convert(table, "--text", "Note", "--skip-bad"))
    assert "Private" not in found and "4802" not in found


@pytest.mark.parametrize(
    "letter", ["Dear Dr Lee,\nHe takes 1,000 mg,\nThanks,\nAnn", "Drugs:\n2,5 mg daily\n2019, knee\n1,2 tablets"]
)
@pytest.mark.parametrize("other", ["Skin", "61", "480210"])
def test_a_quoted_letter_is_one_cell(convert, letter, other):
    for order in (1, -1):
        table = as_csv([row[::order] for row in (["Note", "More"], [letter, other], ["cough", other])], ",")
        assert convert(table, "--text", "Note") == [{"text": letter}, {"text": "cough"}]


def test_a_number_in_a_broken_turn_does_not_spare_its_conversation(convert):
    rows = "id,who,said\n1,patient,How many?\n1,nurse,Take\n2 tablets\n"
    rows += "".join(f"{each},patient,Ow\n{each},nurse,Rest\n" for each in (4, 3, 2))
    kept = convert(rows, *CHAT, "--chat", "id", "--skip-bad")
    assert [each["messages"][1]["content"] for each in kept] == ["Rest", "Rest"]


def test_a_byte_order_mark_outweighs_the_option_and_a_cut_letter_spoils_only_its_row(convert):
    assert convert(TABLE.encode("utf-8-sig"), *PAIR, "--encoding", "cp1252") == WANTED
    cut = TABLE.encode() + b"0073,39 \xc2,1,A\n"
    assert "line 5: 'Referral text' has" in convert(cut, *PAIR)
    assert convert(cut, *PAIR, "--skip-bad") == WANTED


def test_what_is_no_table_is_called_what_it_is(convert, tmp_path):
    assert "a web page" in convert("<html><table><tr><td>Note</td></tr>", "--text", "Note", name="a.xls")
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.writestr("a.csv", TABLE)
    assert "cannot be read as a workbook" in convert((book := as_workbook([["Note"]]))[:900] + book[905:], *PAIR)
    assert "a zip archive" in convert(None, *PAIR, name="a.zip")


def test_a_bundle_gives_its_resources_and_an_attachment_has_its_own_charset(convert):
    attached = {"contentType": "text/plain; charset=windows-1252", "data": base64.b64encode(b"39 \xb0C").decode()}
    bundle = json.dumps({"resourceType": "Bundle", "type": "searchset", "entry": [{"resource": {"a": attached}}] * 2})
    assert convert(bundle, "--text", "{from_base64(a.data)}") == [{"text": "39 °C"}] * 2
    assert "several patients" in convert(bundle, "--text", "{entry[].resource.a.contentType}")
    assert "not text in UTF-8" in convert(bundle.replace("charset", "x"), "--text", "{from_base64(a.data)}")


def test_a_function_takes_decimals_and_an_absent_field_is_no_expression(convert):
    lines = '{"at": [37.5, 38.50], "Weight (kg)": 70}\n{"at": [37]}\n'
    assert convert(lines, "--text", "{max(at)} {Weight (kg)}") == [{"text": "38.50 70"}, {"text": "37"}]


@pytest.mark.parametrize("value", [{"note": "cough"}, [{"note": "cough"}]])
def test_no_patient_is_listed_as_a_field(convert, tmp_path, value):
    assert "Ann" not in convert(json.dumps({"Ann": value, "Bob": value}), "--text", "note", name="a.json")
    with pytest.raises(Refused, match="keys may be patients"):
        read_records(tmp_path / "a.json")
