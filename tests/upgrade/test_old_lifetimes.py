"""Before 0.8.0 a restore put the tokens' lifetime back. What it gave up must not return after the upgrade."""

import json
import subprocess
import sys

import pytest

from exactmerge.formats.documents import decode
from exactmerge.rounds import going_back
from exactmerge.rounds.backup import Backup
from exactmerge.rounds.ledger import Change, Snapshot
from exactmerge.rounds.view import View
from tests.rounds.fleet_rules import Fleet
from tests.upgrade.releases import LAST, ROOT, built, needs_history

pytestmark = needs_history
DAY = 86400
NOW = 5 * DAY

# The model `first` gets one lifetime, then another, and is restored to between the two.
PUT_BACK = """
from tests.upgrade.old_walks import *
view, (kept, given_up), token = View(), json.loads(sys.argv[1]), new_site_token("first", "a")
create(view, "first", 1), create(view, "second", 1)
commit(view, admin.add_sites(view, "first", {"a": Enrolment(token_hash(token))}, 2))
taken = []
for now, seconds in ((3, kept), (5, given_up)):
    commit(view, admin.set_policy(view, "first", {"token_lifetime_s": seconds}, now))
    taken.append(backup.snapshot(view, now + 1))
restore(view, taken[0], taken[0].models[0], taken, 7)
taken.append(backup.snapshot(view, 8))
ledger = [(fact.key, fact.value.decode(), fact.revision) for fact in view.raw.values()]
json.dump([token, ledger, [encode(each).decode() for each in taken]], sys.stdout)
"""


@pytest.mark.parametrize(
    ("kept", "given_up", "place"), [(None, DAY, "first"), (9 * DAY, DAY, "first"), (DAY, 9 * DAY, "expired")]
)
def test_a_later_restore_leaves_the_lifetime_that_an_earlier_releases_restore_left(kept, given_up, place):
    command = [sys.executable, "-c", PUT_BACK, json.dumps([kept, given_up])]
    token, ledger, saved = json.loads(subprocess.check_output(command, env=built(LAST), cwd=ROOT))
    *earlier, last = (decode(each.encode(), Backup, "a snapshot") for each in saved)

    upgraded, facts = Fleet(), [Change(key, value.encode(), revision) for key, value, revision in ledger]
    upgraded.view = View.of(Snapshot(max(each.revision for each in facts), facts))
    for step in going_back.upgrade(upgraded.view, NOW):
        upgraded.commit(step(upgraded.view))
    assert upgraded.place_of(token, None, NOW) == place
    upgraded.delete("second", NOW)

    for fleet, name in ((upgraded, "second"), (Fleet(), "first")):
        fleet.restore(last, name, earlier, NOW)
        fleet.confirm(name, NOW)
        assert fleet.view.models["first"].policy.token_lifetime_s == kept
        assert fleet.place_of(token, None, NOW) == place
