"""Each table is written, deleted and restored as it is declared."""

import json

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member.voters import LEAVING
from exactmerge.formats.api import Policy
from exactmerge.formats.review import RoundMetrics
from exactmerge.recovery.founding import first_view
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import expiry, tokens
from exactmerge.rounds.reports import history
from exactmerge.rounds.state import books, tables
from exactmerge.rounds.state.facts import Asked, Outcome, Person, Ranking, Refusals, Volume
from exactmerge.rounds.state.ledger import Delete, Put, Snapshot, Transaction
from exactmerge.rounds.state.lineage import NOWHERE
from exactmerge.rounds.state.tables import (
    KEEP,
    MERGE,
    MODEL,
    MODEL_ID,
    NODE,
    ROLL_BACK,
    STRICTER,
    TABLES,
    UNITE,
    owned_by,
)
from exactmerge.rounds.state.view import View
from tests.rounds.declared import check_fact, table_of
from tests.rounds.toy import Toy

# A restore writes down in these what it has done, and each write moves a stretch on.
MARKED = {"model", "restored", "source", "stretch"}
# And a recovery in these. It also leaves out the heartbeats.
FOUNDED = {"founding", "stretch", "inherited", "sealing", "log", "alive", "saved", "left", "model"}


def facts_of(toy, table):
    return {key: json.loads(fact.value) for key, fact in toy.keys.items() if table_of(key) is table}


def live_on(toy, n):
    """Changes each of a model's tables. A new table needs a line here, unless a round writes it."""
    toy.round()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"max_examples": 100 // n, "keep_versions": 10 + n}, 0))
    assert toy.commit(toy.accepting("xyz"[n], "open", training=f"{n}" * 16))
    assert toy.commit(toy.closing()) and toy.commit(toy.recording(0, "unpublished"))
    assert toy.commit(history.update(toy.view(), "m", {}))
    model, volume = toy.model(), toy.placed(f"volume{n}", "abc")
    assert toy.commit(admin.set_cap(toy.view(), "m", "z", 10 // n, 0))
    for key, value in {
        "refusal/m/x": Refusals(forgotten=n),
        f"fold/m/{n}": model.results[0],
        "held/m": model.versions[n],
        f"pin/m/{n}": 1,
        f"means/m/{n}": RoundMetrics(n, 1, 1, {"loss": 1.0}),
        "asked/m": Asked(shown=n),
        "ranking/m": Ranking(newest=n),
        f"scored/m/{n}": 1,
        "expiry/m/terms": expiry.Terms(f"key{n}"),
        "dates/m1/terms": expiry.Terms(f"key{n}", set_at=n),
        "restored/m": backup.lives_of(toy.view(), model),
        "enrolled/m": (n, n),
        books.Title("m", "book").rows + str(n): n,
        f"volume/m/book/{n - 1}": Volume(volume.blob.round, volume.blob.hash, 1, 1, "", ""),
        volume.blob.key("records"): {"kind": "records", "size": 1, "holders": ["a", "b", "c"]},
        "source/m1": NOWHERE._replace(revision=n),
        "sealed/m1": 1,
        "reached/m1": n,
        "followed/m1": (),
        "lifetime/m1": expiry.Lifetime(n, n),
        "safeguards/m1": Policy(),
        tokens.ended("m1", f"{n}" * 64).key: 1,
        "sealing": expiry.SigningKey(f"key{n}", 0, 0),
        "backed_up": n,
        "last_snapshots": {"place": str(n)},
        f"outcome/m/policy/{n}": Outcome(),
        f"admin/person{n}": Person("owner", None, "root", 0),
        f"saved/{'abc'[n]}": n,
    }.items():
        toy.put(key, value)


@pytest.fixture(scope="module")
def states():
    """By table: its facts at the snapshot, later, after the model's deletion, and after the restore."""
    toy, seen = Toy(), []

    def look():
        seen.append({table.name: facts_of(toy, table) for table in TABLES.values()})

    live_on(toy, 1)
    toy.put("locked/m1", 1)
    (saved,) = backup.snapshot(toy.view(), 0).models
    look()
    assert toy.commit(Transaction((), (Delete("locked/m1"), Delete("token/m1/", prefix=True))))
    assert toy.commit(toy.recording(1, "last")) and toy.commit(toy.publishing())
    live_on(toy, 2)
    look()
    toy.delete()
    look()
    toy.restore(saved)
    look()
    for key, fact in toy.keys.items():
        check_fact(key, fact.value)
    return {name: [state[name] for state in seen] for name in TABLES}


def named(chosen):
    return pytest.mark.parametrize("table", list(chosen), ids=lambda table: table.name)


@named(owned_by(MODEL))
def test_a_deletion_leaves_nothing_that_the_model_owns(states, table):
    earlier, later, deleted, _ = states[table.name]
    assert earlier and later != earlier, "live_on does not change this table"
    assert not deleted


@named(owned_by(MODEL_ID))
def test_what_is_kept_by_a_models_id_outlives_it(states, table):
    _, later, deleted, restored = states[table.name]
    assert any(states[table.name]), "live_on does not write this table"
    assert later.keys() <= deleted.keys()
    assert deleted.keys() <= restored.keys()


@named(table for table in TABLES.values() if table.name not in MARKED)
def test_a_restore_gives_each_table_its_declared_fate(states, table):
    earlier, _, later, restored = states[table.name]
    if table.name == "blob":  # A snapshot has only the uploads of the round under way, and none of its results.
        published = {key for key in earlier if "/upload/" not in key and not key.endswith("/unpublished")}
        assert restored.keys() == published | {"blob/m1.2/upload/open"}
    elif table.fate is ROLL_BACK:
        assert restored == (earlier if table.is_saved else {})
    elif table.fate is KEEP:
        assert restored == later
    elif table.fate is MERGE:  # The later word is the last.
        assert later and restored == earlier | later
    elif table.fate is UNITE:
        assert restored.keys() >= earlier.keys() | later.keys()
    elif table.owner is MODEL_ID:  # The later word is the stricter here.
        assert table.fate is STRICTER and later and restored == later
    else:
        key = {"policy": "policy/m", "site": "site/m/z"}[table.name]
        halved = {key: earlier[key] | {"max_examples": earlier[key]["max_examples"] // 2}}
        assert table.fate is STRICTER and restored == earlier | halved


def test_a_recovery_from_an_earlier_ledger_merges_what_is_so_declared_and_gives_up_the_rest():
    toy = Toy()
    live_on(toy, 1)
    toy.put("locked/m1", 1)
    earlier = View.of(Snapshot(toy.view().revision, list(toy.keys.values())))
    assert toy.commit(toy.recording(1, "last")) and toy.commit(toy.publishing())
    live_on(toy, 2)
    survey = Survey([copy := Candidate("copy:old", earlier), Candidate("note:a", toy.view())])
    views = earlier, toy.view(), first_view(survey, copy, replace(earlier.cluster, id="new"), 0)
    for table in (table for table in TABLES.values() if table.name not in FOUNDED):
        old, later, new = (
            {key: json.loads(fact.value) for key, fact in view.raw.items() if table_of(key) is table} for view in views
        )
        if table.name == "reached":  # It also notes the history that is given up.
            assert new and new.keys() >= old.keys() | later.keys()
        elif table.fate is MERGE or table.name == "site":  # which copies a site's record
            assert later != old and new == old | later, table.name
        else:
            assert new == old, table.name


def test_a_node_that_is_forgotten_leaves_nothing_that_it_owns():
    toy = Toy(nodes="abcd")
    for table in owned_by(NODE):
        if table.name not in ("node", "alive"):
            toy.put(f"{table.name}/d", 1)
    toy.stop("d")
    assert toy.commit(admin.forget_node(toy.view(), "d", 0, disk_lost=True))
    assert not [key for key in toy.keys if key.endswith("/d")]


def test_a_deletion_spares_a_model_whose_name_or_id_begins_alike():
    deletes = [table.deletion(MODEL="m", MODELID="m1") for table in owned_by(MODEL)]
    assert {Delete("held/m"), Delete("site/m/", prefix=True), Delete("blob/m1.", prefix=True)} <= set(deletes)
    assert all(delete.key[-1] in "/." for delete in deletes if delete.prefix)


def test_no_node_writes_to_a_table_that_is_not_declared():
    tables.check_declared(Transaction((), (Put(LEAVING, b"[]"), Put(backup.STORED, b"0"))))
    with pytest.raises(KeyError, match="does not declare novel"):
        tables.check_declared(Transaction((), (Put("novel/m", b"1"),)))
