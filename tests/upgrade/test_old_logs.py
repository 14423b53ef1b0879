"""What only a later log shows of the sites in a snapshot from before 0.8.0."""

import pytest
from msgspec.structs import replace

from exactmerge.client.admin.backup.old_logs import ended_in_logs
from exactmerge.errors import quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Enrolment
from tests.rounds.toy import Toy

MOVE = "take_over_sites", "heir: 'a', 'b', from m"
LATER = {
    "a revocation": ([("revoke_token", "m: 'a'")], True),
    "a rotation at the heir": ([MOVE, ("rotate_token", "heir: 'a'")], True),
    "one beyond it": ([MOVE, ("take_over_sites", "last: 'a', from heir"), ("revoke_token", "last: 'a'")], True),
    "a namesake's elsewhere": ([("revoke_token", "heir: 'a'")], False),
    "one at a new model of its name": ([("create_model", "m: 2 matrices"), ("revoke_token", "m: 'a'")], False),
    "one at a new heir": ([MOVE, ("create_model", "heir: 2 matrices"), ("revoke_token", "heir: 'a'")], False),
}


@pytest.fixture
def toy():
    toy = Toy()
    toy.keys = {key: fact for key, fact in toy.keys.items() if not key.startswith("log/")}
    assert toy.act(admin.add_sites(toy.view(), "m", {site: Enrolment(f"{site}'s token") for site in "ab"}, 0))
    assert toy.act(audit_log.adding([Action(1, "revoke_token", "m: 'b'"), Action(2, "backup", "snapshot")]))
    return toy


def ended(taken, later, is_deleted=True):
    return ended_in_logs(taken.models, taken.log, [later], replace(taken, models=[]) if is_deleted else taken).ended[
        "m1"
    ]


@pytest.mark.parametrize("case", LATER)
def test_a_later_line_ends_only_the_token_that_it_is_about(toy, case):
    (lines, is_ended), taken = LATER[case], backup.snapshot(toy.view(), 0)
    assert toy.act(audit_log.adding(Action(3, *line) for line in lines))
    later = list(toy.view().log.values())
    assert ended(taken, later) == ({"a's token"} if is_ended else set())
    assert not ended(taken, later, is_deleted=False)


def test_a_name_that_has_left_the_log_was_erased(toy):
    taken = backup.snapshot(toy.view(), 0)
    later = [chain.erased(line, quote("a")) if quote("a") in line.detail else line for line in taken.log]
    assert ended(taken, later) == {"a's token", tokens.erased("a")[: tokens.DIGITS]}
