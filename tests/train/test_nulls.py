"""A tool call's null argument is learnt if it is meant and left out if it is padding, as libraries save files."""

import json
import random

import datasets
import pandas as pd
import pytest

from exactmerge import Refused
from exactmerge.train.data.records import read_records, record_of, records_of

TEXT, MAYBE = {"type": "string"}, {"type": "string", "nullable": True}
PLAIN = [("dose", {"drug": "ether", "at": [{"ward": "A"}]}), ("note", {"text": "Rest.", "at": [{"bed": "7"}]})]
CLEARING = [*PLAIN, ("allergy", {"to": "nuts"}), ("allergy", {"to": None})]


def records(calls, **schemas):
    tools = [{"function": {"name": name, "parameters": {"properties": keys}}} for name, keys in schemas.items()]
    answers = ({"tool_calls": [{"function": {"name": name, "arguments": given}}]} for name, given in calls)
    turns = [[{"role": "user", "content": "Go."}, {"role": "assistant", "content": "", **each}] for each in answers]
    return [{"messages": each} | ({"tools": tools} if tools else {}) for each in turns]


def by_hand(rows, path):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def by_pandas(rows, path):
    pd.DataFrame(rows).to_json(path, orient="records", lines=True)


def by_datasets(rows, path):
    datasets.Dataset.from_list(rows).to_json(path)


def through_parquet(rows, path):
    pd.DataFrame(rows).to_parquet(path)
    pd.read_parquet(path).to_json(path, orient="records", lines=True)


def joined(rows, path):
    by_hand([*datasets.Dataset.from_list(rows), *records([("other", {"x": 1})])], path)


def half_cleaned(rows, path):
    """Of the nulls in its messages, and not of those within them."""
    turns = ([{k: v for k, v in it.items() if v is not None} for it in row["messages"]] for row in padded(rows))
    by_hand([row | {"messages": each} for row, each in zip(padded(rows), turns, strict=True)], path)


def padded(rows):
    return list(datasets.Dataset.from_list(rows))


def read(tmp_path, save, rows, ignore=()):
    save(rows, path := tmp_path / "calls.jsonl")
    calls = [each.messages[1]["tool_calls"][0]["function"] for each in read_records(path, ignore=ignore)]
    return [(call["name"], call["arguments"]) for call in calls[: len(rows)]]


@pytest.mark.parametrize("save", [by_hand, by_pandas])
@pytest.mark.parametrize("schemas", [{}, {"allergy": {"to": MAYBE}}, {"allergy": {"to": MAYBE | {"default": None}}}])
def test_a_file_without_padding_keeps_its_nulls(tmp_path, save, schemas):
    assert read(tmp_path, save, records(CLEARING, **schemas)) == CLEARING
    assert read(tmp_path, save, records(CLEARING[2:], **schemas)) == CLEARING[2:]


@pytest.mark.parametrize("save", [by_datasets, through_parquet, joined])
def test_without_a_schema_only_the_site_can_say_that_a_null_is_padding(tmp_path, save):
    with pytest.raises(Refused, match="--ignore null"):
        read(tmp_path, save, records(PLAIN))
    assert read(tmp_path, save, records(PLAIN), ["null"]) == PLAIN


@pytest.mark.parametrize("save", [by_datasets, through_parquet, joined, half_cleaned])
@pytest.mark.parametrize("optional", [TEXT, {"anyOf": [TEXT, {"type": "null"}], "default": None}])
def test_so_is_a_null_that_the_schema_forbids_or_has_as_its_default(tmp_path, save, optional):
    calls = [("dose", {"drug": "ether"}), ("dose", {"drug": "ether", "route": "oral"}), ("note", {"text": "Rest."})]
    assert read(tmp_path, save, records(calls, dose={"drug": TEXT, "route": optional}, note={"text": TEXT})) == calls


@pytest.mark.parametrize("save", [by_datasets, through_parquet, joined, half_cleaned])
@pytest.mark.parametrize("schemas", [{}, {"allergy": {"to": MAYBE}}])
def test_a_null_with_two_readings_is_refused_until_the_site_says_which(tmp_path, save, schemas):
    rows = records(CLEARING[::-1], **schemas)
    with pytest.raises(Refused, match=r"line 1: .* may be meant.*--ignore null.*JSON text"):
        read(tmp_path, save, rows)
    assert read(tmp_path, save, rows, ["null"]) == [("allergy", {}), *CLEARING[2::-1]]
    assert read(tmp_path, save, records([(name, json.dumps(given)) for name, given in CLEARING], **schemas)) == CLEARING


def test_a_record_reads_the_same_alone_and_in_any_file_that_is_not_refused():
    draw, compared = random.Random(0), 0

    def record():
        known = {
            key: draw.choice([TEXT, MAYBE, MAYBE | {"default": None}]) for key in draw.sample("ab", draw.randint(1, 2))
        }
        tool, arguments = draw.choice("xy"), {key: draw.choice([None, "v"]) for key in "ab"}
        (row,) = records([(tool, arguments)], **draw.choice([{}, {tool: known}, {tool: known}]))
        row["messages"][0] |= draw.choice([{}, {}, {"tool_calls": None}])
        row["messages"] = row["messages"][draw.randint(0, 1) :]
        return row

    for _ in range(3000):
        rows = [record() for _ in range(3)]
        try:
            together = records_of([("a line", row) for row in rows], None, ())
        except Refused:
            continue
        assert together == [record_of(row, None, (), "a line") for row in rows]
        compared += 1
    assert compared > 1000


DOSE = {"properties": {"mg": {"type": "integer"}, "until": MAYBE}, "required": ["mg", "until"]}
REFERENCE, GIVEN = {"$ref": "#/$defs/Dose"}, {"mg": 5, "until": None}


@pytest.mark.parametrize(
    ("schema", "value"),
    [
        (REFERENCE, GIVEN),
        ({"allOf": [REFERENCE]}, GIVEN),
        ({"anyOf": [REFERENCE, {"type": "null"}]}, GIVEN),
        ({"oneOf": [{"$ref": "#/properties/dose"}, DOSE]}, GIVEN),
        ({"items": REFERENCE}, [GIVEN]),
        ({"prefixItems": [REFERENCE]}, [GIVEN]),
        ({"additionalProperties": REFERENCE}, {"first": GIVEN}),
    ],
)
def test_a_required_null_is_learnt_however_the_schema_holds_it(tmp_path, schema, value):
    rows = records(calls := [("order", {"dose": value})], order={"dose": schema})
    rows[0]["tools"][0]["function"]["parameters"]["$defs"] = {"Dose": DOSE}
    assert read(tmp_path, by_datasets, rows, ["null"]) == calls


def test_a_null_that_the_schema_does_not_list_is_learnt_if_nothing_shows_padding(tmp_path):
    assert read(tmp_path, by_hand, records(CLEARING[2:], allergy={"since": TEXT})) == CLEARING[2:]
