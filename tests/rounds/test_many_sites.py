"""What keeps an enrolment, a snapshot, a restore and a recovery cheap for a large fleet."""

import msgspec
import pytest

from exactmerge.formats.documents import encode
from exactmerge.formats.names import token_hash
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup, going_back
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.lasting import Lasting
from tests.rounds.fleet_rules import Fleet

NAMES = [f"site{number}" for number in range(180)]


def enrol(fleet, salt=""):
    """Returns the size of each write. `Fleet` holds each to the ledger's limits."""
    batches = list(admin.enrolment_batches(fleet.view, NAMES))
    for batch in batches:
        sites = {site: Enrolment(token_hash(site + salt)) for site in batch}
        fleet.commit(admin.add_sites(fleet.view, "m", sites, 0))
    return list(map(len, batches))


@pytest.fixture
def fleet():
    fleet = Fleet()
    fleet.create("m", "m1", lifetime_s=3600)
    return fleet


def test_sites_whose_earlier_tokens_end_are_enrolled_in_smaller_writes(fleet):
    empty = fleet.back_up(0)
    assert enrol(fleet) == [60, 60, 60]
    fleet.delete("m", 1)
    fleet.restore(empty, "m", [], 2)
    assert enrol(fleet, "again") == [40, 40, 40, 40, 20]
    assert len(fleet.view.ended) == fleet.view.models["m"].valid_tokens == len(NAMES)


def test_a_node_that_has_watched_gives_the_same_next_number_as_one_that_has_just_started(fleet):
    def next_numbers():
        return fleet.view.models["m"].next_number, fleet.copy().models["m"].next_number

    empty = fleet.back_up(0)
    enrol(fleet)
    fleet.erase("m", NAMES[-1], 1)
    assert next_numbers() == (181, 181)
    (full,) = fleet.back_up(2).models
    (full,) = backup.with_all_that_lasts([full], Lasting.of(fleet.view), [])
    fleet.delete("m", 3)
    fleet.commit(backup.begin(fleet.view, full))
    for step in backup.Finishing(fleet.view, full, 4).steps:
        fleet.commit(step(fleet.view))
    assert next_numbers() == (181, 181)
    fleet.restore(empty, "m", [], 5)  # over the unfinished one
    assert next_numbers() == (1, 1)


def test_a_restores_writes_still_fit_if_its_sites_successor_is_restored_meanwhile(fleet):
    enrol(fleet)
    fleet.create("heir", "m2", lifetime_s=3600)
    fleet.take_over("heir", "m", 1)
    taken, new = fleet.back_up(2), Fleet()
    (saved,) = backup.with_all_that_lasts([taken.model("m1")], backup.lasting_of(taken), [])
    new.commit(backup.begin(new.view, saved))
    finishing = backup.Finishing(new.view, saved, 3)
    new.restore(taken, "heir", [], 4)
    for step in finishing.steps:
        new.commit(step(new.view))
    new.commit(finishing.end(new.view, 5))
    assert (len(new.view.models["m"].sites), new.view.models["heir"].valid_tokens) == (len(NAMES), len(NAMES))


def test_a_recovery_weighs_only_the_sites_of_which_there_is_news(fleet, monkeypatch):
    enrol(fleet)
    before, weighed, weigh = fleet.copy(), [], going_back._Merging.site
    fleet.set_token("m", NAMES[7], None, 1)
    monkeypatch.setattr(going_back._Merging, "site", lambda *given: weighed.append(given[2]) or weigh(*given))
    assert going_back.steps(before, [Lasting.of(fleet.view)], 2)
    assert weighed == [before.models["m"].sites[NAMES[7]].id]


def test_the_fields_that_an_enrolment_leaves_out_keep_their_meaning():
    """Stored enrolments rely on these defaults, and release 0.10.0 reads them so."""
    spelt_out = (
        b'{"token_hash":"t","max_examples":null,"unused":false,"first_round":0,"expires_at":0.0,"number":0,'
        b'"numbered_in":0,"erased":false,"moved":null,"moved_to":null,"paid_before":null,"settings":{},'
        b'"withdrawn":null,"withdrawals":0,"id":"","paused":false}'
    )
    assert msgspec.json.decode(spelt_out, type=Enrolment) == Enrolment("t")
    assert encode(Enrolment("t")) == b'{"token_hash":"t"}'
