"""The CPU seconds of the rules alone for 50,000 sites, with no ledger and no network.

    python journal/code/many_sites_rules.py

Run it from the root of any checkout since 0.10.0.
"""

import secrets
import sys
import time
from contextlib import contextmanager

sys.path.insert(0, ".")

from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup, going_back
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.ledger import Change, Put, Snapshot
from exactmerge.rounds.state.view import View
from tests.rounds.toy import Toy

SITES, AT_ONCE, NOW = 50_000, 60 if hasattr(admin, "enrolment_batches") else 40, 1.7e9


@contextmanager
def timed(name):
    began = time.process_time()
    yield
    print(f"{name}: {time.process_time() - began:.1f} s")


def apply(view, transaction):
    view.apply([Change(put.key, put.value, view.revision + 1) for put in transaction.writes if isinstance(put, Put)])


view, new = Toy().view(), View()
with timed("enrol"):
    for first in range(0, SITES, AT_ONCE):
        numbers = range(first, min(SITES, first + AT_ONCE))
        sites = {f"site{number}": Enrolment(secrets.token_hex(32), unused=True) for number in numbers}
        apply(view, admin.add_sites(view, "m", sites, NOW))
with timed("read the ledger"):
    twin = View.of(Snapshot(view.revision, list(view.raw.values())))
with timed("merge two equal histories"):
    assert not going_back.steps(twin, [Lasting.of(view)], NOW)
taken = backup.snapshot(view, NOW)
(saved,) = backup.with_all_that_lasts(taken.models, backup.lasting_of(taken), [backup.lasting_of(taken)])
apply(new, backup.begin(new, saved))
with timed("plan a restore"):
    steps = backup.Finishing(new, saved, NOW).steps
with timed(f"take its {len(steps)} steps"):
    for step in steps:
        apply(new, step(new))
assert new.models["m"].sites.keys() == view.models["m"].sites.keys()
