"""Ledgers and snapshots that the last release has left after random commands, with all its marks by name."""

import json
import subprocess
import sys

import pytest

from exactmerge.formats.documents import decode
from exactmerge.formats.names import token_hash
from exactmerge.rounds.archive import going_back
from exactmerge.rounds.archive.backup import Backup
from exactmerge.rounds.state.ledger import Change, Snapshot
from exactmerge.rounds.state.view import View
from tests.rounds.fleet_rules import Fleet
from tests.upgrade.releases import LAST, ROOT, built, needs_history

pytestmark = needs_history
WALKS, NOW = 300, 1000


@pytest.fixture(scope="module")
def walks():
    command = [sys.executable, "-P", ROOT / "tests/upgrade/old_walks.py", str(WALKS)]
    return json.loads(subprocess.check_output(command, env=built(LAST)))


def upgraded(walk, most_steps=None):
    fleet, facts = Fleet(), [Change(key, value.encode(), revision) for key, value, revision in walk["ledger"]]
    fleet.view = View.of(Snapshot(max(each.revision for each in facts), facts))
    for steps in (slice(most_steps), slice(None)):  # A node may be killed after any step.
        for step in going_back.upgrade(fleet.view, NOW)[steps]:
            fleet.commit(step(fleet.view))
    assert not going_back.upgrade(fleet.view, NOW)
    return fleet


def homes(fleet, walk):
    for name in fleet.view.models:
        fleet.confirm(name, NOW)
    places = {token_hash(token): fleet.place_of(token, None, NOW) for token in walk["tokens"]}
    return {hashed: place for hashed, place in places.items() if place in fleet.view.models}


def test_each_token_works_where_it_did_and_no_other(walks):
    for number, walk in enumerate(walks):
        assert homes(upgraded(walk, number % 2), walk) | {"null": ""} == walk["homes"] | {"null": ""}, number


@pytest.fixture(scope="module")
def restores(walks):
    """Checks a restore of each model of each snapshot. Counts the tokens that stay ended, are kept, and are lost."""
    ended = kept = lost = 0
    for seed, walk in enumerate(walks):
        for number, name, theirs in walk["restores"]:
            fleet, taken = upgraded(walk), decode(walk["snapshots"][number].encode(), Backup, "a snapshot")
            if name in fleet.view.models:
                fleet.delete(name, NOW)
            working = homes(fleet, walk)
            fleet.restore(taken, name, [], NOW)
            listed = {each.token_hash for model in taken.models if model.name == name for each in model.sites.values()}
            own, dead = homes(fleet, walk), listed - {None} - theirs.keys() - walk["homes"].keys()
            assert not dead & own.keys() and working.items() <= own.items(), (seed, number, name)
            assert listed & walk["homes"].keys() - {None} <= own.keys(), "a token that worked at the upgrade is lost"
            ended, kept = ended + len(dead), kept + len(listed & own.keys())
            lost += len(listed & theirs.keys() - own.keys())
    return ended, kept, lost


def test_a_restore_revives_no_token_that_the_last_release_keeps_ended_and_seldom_ends_another(restores):
    ended, kept, lost = restores
    assert ended > 500 and kept > 500 and lost < kept / 50, (ended, kept, lost)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mark by name does not say which namesake it means")
def test_a_restore_brings_back_each_token_that_the_last_release_would(restores):
    *_, lost = restores
    assert not lost
