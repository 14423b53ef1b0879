"""How a simulation shares its records out, and what it refuses before it starts."""

import json
from collections import Counter

import numpy as np
import pytest

from exactmerge import Refused
from exactmerge.simulate import simulate
from exactmerge.simulate.data import read
from exactmerge.simulate.plan import Plan
from exactmerge.simulate.splits import Split, spread_over
from examples.clinic_notes import CLINICS, training_notes

NOTES = [(note, clinic.name) for clinic in CLINICS for note in training_notes(clinic)[:200]]


def dealt(values, **options):
    plan = Plan.of(options)
    return plan.deal(read(values, None, (), Split.parse(plan.split), np.random.default_rng(0))[1])


def purity(parts):
    """The share of the records that are from their site's commonest clinic."""
    clinics = [Counter(NOTES[at][1] for at in part.training + part.held_out) for part in parts]
    return sum(max(each.values()) for each in clinics) / len(NOTES)


@pytest.mark.parametrize(
    ("field", "split", "least", "most"),
    [
        ("id", "iid", 0, 0.25),
        ("Label", "dirichlet:1000", 0, 0.25),
        ("Label", "dirichlet:0.01", 0.6, 1),
        ("ward", "dirichlet:1e-9:ward", 0.6, 1),
        ("id", "dirichlet:0.01", 0.5, 1),  # by topics
    ],
)
def test_each_record_goes_to_one_site_and_a_small_alpha_makes_the_sites_differ(field, split, least, most):
    values = [{"text": note, field: clinic} for note, clinic in NOTES]
    parts = dealt(values, sites=20, split=split)
    assert sorted(at for part in parts for at in part.training + part.held_out) == list(range(len(NOTES)))
    assert len(parts) == 20 and all(part.training and part.held_out for part in parts)
    assert least < purity(parts) <= most
    assert parts == dealt(values, sites=20, split=split) != dealt(values, sites=20, split=split, seed=1)


def test_a_field_makes_a_site_of_each_value():
    parts = dealt([{"text": note, "from": {"clinic": clinic}} for note, clinic in NOTES], split="field:from.clinic")
    assert [(part.name, len(part.held_out)) for part in parts] == sorted((clinic.name, 20) for clinic in CLINICS)
    assert purity(parts) == 1


def test_an_answer_that_is_the_label_is_still_trained_on():
    records, labels = read([{"prompt": "Urgent?", "answer": "no"}], None, (), Split.parse("field:answer"), None)
    assert (records[0].messages[-1]["content"], labels) == ("no", ["no"])


@pytest.mark.parametrize("text", ["the same words", "12345"])
def test_records_that_no_words_tell_apart_are_still_dealt(text):
    assert len(dealt([text] * 20, split="dirichlet:0.3")) == 8


def test_a_table_of_columns_is_not_taken_for_its_names():
    with pytest.raises(Refused, match="no list of records"):
        dealt({"text": ["a note"] * 9, "label": [1] * 9}, sites=1)


def test_options_may_be_numpys_or_none():
    given = {"ranks": np.array([2, 4]), "learning_rate": np.float64(0.5), "metrics": None, "baselines": "none"}
    assert Plan.of(given) == Plan(ranks=(2, 4), learning_rate=0.5, baselines=())


def test_a_large_data_set_holds_out_a_thousand_records():
    assert sum(len(part.held_out) for part in Plan().deal([None] * 40_000)) == 1000


def test_sites_take_even_turns_and_those_that_train_alone_are_of_all_sizes():
    rounds = Plan(rounds=7, per_round=3).rounds_by_site(10)
    assert set(map(len, rounds)) == {2, 3}
    assert Counter(round for own in rounds for round in own) == dict.fromkeys(range(1, 8), 3)
    assert spread_over({0: 5, 1: 90, 2: 1, 3: 7, 4: 30}, 3) == [1, 2, 3]


@pytest.mark.parametrize(
    ("options", "said"),
    [
        ({"split": "dirichlet:0"}, "there is no split"),
        ({"split": "dirichlet:nan"}, "there is no split"),
        ({"split": "field:ward"}, "record 1: the record has no field 'ward'"),
        ({"split": "field:id"}, "20 sites of 20 records"),
        ({"split": "field:source", "sites": 3}, "leave out --sites"),
        ({"sites": 11}, "11 sites need 22 records"),
        ({"per_round": 9}, "9 of 8 sites"),
        ({"ranks": [4, 0]}, "the option ranks"),
        ({"held_out": 1}, "the option held_out"),
        ({"baselines": "local"}, "the option baselines"),
        ({"learning_rat": 1}, "is learning_rate meant"),
        ({"export": "."}, "is not empty"),
        ({}, "there is no folder"),
    ],
)
def test_a_mistake_is_refused_and_leaves_nothing(options, said, tmp_path):
    lines = (json.dumps({"text": "a note", "id": number, "source": number % 2}) for number in range(20))
    with pytest.raises(Refused, match=said):
        simulate(map(json.loads, lines), tmp_path / "absent", out=tmp_path / "out", **options)
    assert not (tmp_path / "out").exists()


def test_nan_in_a_row_is_an_empty_cell_as_in_a_file(tmp_path):
    nan = float("nan")
    rows = [{"instruction": "Dose?", "input": nan, "output": 4}, {"messages": [{"role": "user", "content": nan}]}]
    (path := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    given, saved = (read(each, None, (), Split.parse("iid"), None)[0] for each in (rows, path))
    assert [chat.messages for chat in given] == [chat.messages for chat in saved]
