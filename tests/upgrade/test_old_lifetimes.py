"""Before 0.8.0 a restore put the tokens' lifetime back. What it gave up must not return after the upgrade."""

import json
import subprocess
import sys

import pytest

from exactmerge.formats.documents import decode
from exactmerge.rounds.archive import going_back
from exactmerge.rounds.archive.backup import Backup
from exactmerge.rounds.state.ledger import Change, Snapshot
from exactmerge.rounds.state.view import View
from tests.rounds.fleet_rules import Fleet
from tests.upgrade.releases import LAST, ROOT, built, needs_history

pytestmark = needs_history
DAY = 86400
NOW = 5 * DAY

SCRIPT = """
from tests.upgrade.old_walks import *
view, taken, token = View(), [], new_site_token("first", "a")
create(view, "first", 1), create(view, "second", 1)
commit(view, admin.add_sites(view, "first", {"a": Enrolment(token_hash(token))}, 2))
for now, seconds in zip((3, 5), json.loads(sys.argv[1])):
    commit(view, admin.set_policy(view, "first", {"token_lifetime_s": seconds}, now))
    taken.append(backup.snapshot(view, now + 1))
exec(sys.argv[2])
ledger = [(fact.key, fact.value.decode(), fact.revision) for fact in view.raw.values()]
json.dump([token, ledger, [encode(each).decode() for each in taken]], sys.stdout)
"""
PUT_BACK = "restore(view, taken[0], taken[0].models[0], taken, 7), taken.append(backup.snapshot(view, 8))"


def after(ending, *lifetimes):
    """The upgraded ledger, a token and the snapshots, once the last release has saved `first` under two lifetimes."""
    command = [sys.executable, "-c", SCRIPT, json.dumps(lifetimes), ending]
    token, ledger, saved = json.loads(subprocess.check_output(command, env=built(LAST), cwd=ROOT))
    fleet, facts = Fleet(), [Change(key, value.encode(), revision) for key, value, revision in ledger]
    fleet.view = View.of(Snapshot(max(each.revision for each in facts), facts))
    for step in going_back.upgrade(fleet.view, NOW):
        fleet.commit(step(fleet.view))
    return fleet, token, [decode(each.encode(), Backup, "a snapshot") for each in saved]


@pytest.mark.parametrize(
    ("kept", "given_up", "place"), [(None, DAY, "first"), (9 * DAY, DAY, "first"), (DAY, 9 * DAY, "expired")]
)
def test_a_later_restore_leaves_the_lifetime_that_an_earlier_releases_restore_left(kept, given_up, place):
    upgraded, token, (*earlier, last) = after(PUT_BACK, kept, given_up)
    assert upgraded.place_of(token, None, NOW) == place
    upgraded.delete("second", NOW)

    for fleet, name in ((upgraded, "second"), (Fleet(), "first")):
        fleet.restore(last, name, earlier, NOW)
        fleet.confirm(name, NOW)
        assert fleet.view.models["first"].policy.token_lifetime_s == kept
        assert fleet.place_of(token, None, NOW) == place


LIFT = "commit(view, admin.set_policy(view, 'first', {'token_lifetime_s': None}, 6))"


@pytest.mark.parametrize(
    ("saved", "last", "then", "place"),
    [
        (None, DAY, "pass", "expired"),
        (9 * DAY, DAY, "pass", "expired"),
        (9 * DAY, 6 * DAY, "pass", "first"),
        (9 * DAY, 20 * DAY, "pass", "first"),
        (None, DAY, LIFT, "first"),
    ],
)
def test_a_model_which_an_earlier_release_deleted_keeps_its_last_lifetime(saved, last, then, place):
    fleet, token, (earlier, _) = after(f"{then}; delete(view, 'first', 7)", saved, last)
    for _ in range(2):
        fleet.restore(earlier, "first", [], NOW)
        fleet.confirm("first", NOW)
        assert fleet.place_of(token, None, NOW) == place
        assert fleet.view.models["first"].policy.token_lifetime_s == (None if then == LIFT else last)
        fleet.delete("first", NOW)
