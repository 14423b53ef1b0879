"""A change that states what it was taken to mean does that or nothing, whatever comes between."""

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin, rules
from exactmerge.rounds.review.preconditions import Expected, as_expected
from tests.rounds.toy import Toy


def closing(toy, **expected):
    return as_expected("m", 1, Expected(**expected), lambda view: rules.close(view, "m", 1, 0))(toy.view())


def discarding(toy, **expected):
    return as_expected("m", 1, Expected(**expected), lambda view: admin.rollback(view, "m", 1, 0, True, 0))(toy.view())


def excluding(toy, **expected):
    return as_expected("m", 1, Expected(**expected), lambda view: admin.exclude(view, "m", 1, "x", 0), "x")(toy.view())


def upload(toy):
    assert toy.commit(toy.accepting("z", "z"))


def policy(**changes):
    return lambda toy: toy.commit(admin.set_policy(toy.view(), "m", changes, 0))


@pytest.fixture
def toy():
    toy = Toy(hold=True)
    for site in "xy":
        assert toy.commit(toy.accepting(site, site))
    return toy


@pytest.mark.parametrize(
    ("change", "expected", "meanwhile", "cause"),
    [
        (closing, {"hold": True}, policy(hold=False), "published without approval"),
        (discarding, {"uploads": 2}, upload, "now has 3 uploads, not 2"),
        (excluding, {"hold": True}, policy(hold=False), "published without approval"),
        (excluding, {"enough": True}, policy(min_sites=2), "left with 1 upload, and a version needs 2"),
    ],
)
def test_another_consequence_is_refused_even_if_it_comes_after_the_check(toy, change, expected, meanwhile, cause):
    checked = change(toy, **expected)
    meanwhile(toy)
    assert not toy.commit(checked)
    with pytest.raises(Refused, match=cause):
        change(toy, **expected)


@pytest.mark.parametrize("meanwhile", [upload, policy(keep_versions=3)])
@pytest.mark.parametrize(("change", "expected"), [(closing, {"hold": True}), (excluding, {"enough": True})])
def test_what_leaves_the_consequence_alone_is_no_cause(toy, change, expected, meanwhile):
    meanwhile(toy)
    assert toy.commit(change(toy, **expected))


def test_a_close_that_was_to_hold_does_not_pass_for_done_once_the_round_is_published(toy):
    policy(hold=False)(toy)
    assert toy.commit(toy.closing())
    toy.finish()
    assert closing(toy, hold=False) is None
    with pytest.raises(Refused, match="has been published"):
        closing(toy, hold=True)
