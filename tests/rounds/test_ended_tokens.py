"""What two histories of one site come to, where the walks cannot say what is right."""

from itertools import count, pairwise

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.names import new_site_token
from exactmerge.rounds.archive import going_back
from exactmerge.rounds.state.lasting import Lasting
from tests.rounds.fleet_rules import Fleet

clock = count(1000)
ENDINGS = {
    "revoked": lambda fleet, name: fleet.set_token(name, "x", None, next(clock)),
    "rotated": lambda fleet, name: rotate(fleet, name),
    "erased": lambda fleet, name: fleet.erase(name, "x", next(clock)),
}


def add(fleet, name="m", site="x"):
    fleet.add(name, site, token := new_site_token(name, site), next(clock))
    return token


def rotate(fleet, name="m"):
    fleet.set_token(name, "x", token := new_site_token(name, "x"), next(clock))
    return token


def go_back(fleet, copy, *others):
    """Returns the ledger that is given up. The recovery can read only the `others`."""
    left = fleet.copy()
    fleet.recover(copy, others, next(clock))
    return left


def places(fleet, *tokens):
    for name in fleet.view.models:
        fleet.confirm(name, next(clock))
    found = (fleet.place_of(token, None, next(clock)) for token in tokens)
    return [each if each in fleet.view.models else None for each in found]


@pytest.fixture
def fleet():
    fleet = Fleet()
    for name in ("m", "other", "heir", "last"):
        fleet.create(name, f"{name}1")
    return fleet


@pytest.mark.parametrize("heirs", [["heir"], ["heir", "last"]])
@pytest.mark.parametrize("ending", ENDINGS)
def test_a_token_stays_ended_though_a_deleted_model_had_taken_it_over(fleet, ending, heirs):
    tokens, before = (*(add(fleet, site=site) for site in "xyz"), add(fleet, "other")), fleet.copy()
    for source, heir in zip(["m", *heirs], heirs, strict=False):
        fleet.take_over(heir, source, next(clock))
    for heir in heirs:
        fleet.delete(heir, next(clock))
    own, after = ENDINGS[ending](fleet, "m"), fleet.copy()
    fleet.set_token("m", "y", None, next(clock))
    latest = fleet.copy()
    for copy, third in ((before, "m"), (after, None)):  # In the later copy, z is with the deleted heir.
        go_back(fleet, copy, latest)
        assert places(fleet, *tokens) == [None, None, third, "other"]
        assert fleet.view.models["m"].valid_tokens == bool(third) + bool(own)
        assert not own or places(fleet, own) == ["m"]


@pytest.mark.parametrize("way", ["an undo", "a node that returns"])
@pytest.mark.parametrize("ending", [None, *ENDINGS])
@pytest.mark.parametrize("was_enrolled", [True, False], ids=["rotated", "enrolled in both"])
def test_a_later_word_on_a_site_ends_a_token_that_its_history_has_never_heard_of(fleet, ending, way, was_enrolled):
    first, copy = add(fleet) if was_enrolled else None, fleet.copy()
    lost = rotate(fleet) if was_enrolled else add(fleet)
    away = go_back(fleet, copy)
    if ending:
        first = first or add(fleet)
    own = ending and ENDINGS[ending](fleet, "m")
    if way == "an undo":
        go_back(fleet, away, fleet.view)
    else:
        fleet.hear(away, next(clock))
    works = not ending and (was_enrolled or way == "an undo")
    assert places(fleet, lost) == ["m" if works else None]
    assert places(fleet, *filter(None, [first, own])) == [None] * bool(first) + ["m"] * bool(own)


def test_a_returning_node_spares_only_the_sites_that_were_enrolled_after_the_recovery(fleet):
    old, copy = add(fleet, site="before"), fleet.copy()
    lost = add(fleet), rotate(fleet)
    fleet.set_token("m", "before", rotated := new_site_token("m", "before"), next(clock))
    away = go_back(fleet, copy)
    anew = add(fleet), add(fleet, site="last")
    fleet.hear(away, next(clock))
    assert places(fleet, old, *lost) == [None] * 3 and places(fleet, rotated, *anew) == ["m"] * 3


@pytest.mark.parametrize("cap", [None, 5000])
def test_a_recovery_gives_no_site_the_cap_of_its_namesake(fleet, cap):
    add(fleet), fleet.cap("m", "x", 5, next(clock))
    earlier = fleet.copy()
    ENDINGS["erased"](fleet, "m")
    token = add(fleet)
    fleet.cap("m", "x", cap, next(clock))
    go_back(fleet, fleet.copy(), earlier)
    assert places(fleet, token) == ["m"] and fleet.view.models["m"].sites["x"].max_examples == cap


def test_a_start_writes_nothing_about_sites_that_have_their_records(fleet):
    add(fleet), fleet.cap("m", "x", 5, next(clock)), fleet.set_lifetime("m", 86400.0, next(clock))
    assert not going_back.upgrade(fleet.view, next(clock))


def test_a_revocation_holds_against_a_later_rotation_that_has_not_seen_it(fleet):
    add(fleet)
    copy = fleet.copy()
    ENDINGS["revoked"](fleet, "m")
    away = go_back(fleet, copy)
    token = rotate(fleet)
    fleet.hear(away, next(clock))
    assert places(fleet, token) == [None] and places(fleet, rotate(fleet)) == ["m"]


def test_revoking_a_site_that_came_back_revoked_holds_against_the_history_that_let_it_in(fleet):
    add(fleet), ENDINGS["revoked"](fleet, "m")
    copy, token = fleet.copy(), rotate(fleet)
    away = go_back(fleet, copy)
    ENDINGS["revoked"](fleet, "m")
    revision = fleet.view.revision
    ENDINGS["revoked"](fleet, "m")
    assert fleet.view.revision == revision
    fleet.hear(away, next(clock))
    assert places(fleet, token) == [None]


def test_a_cap_in_one_history_and_a_rotation_in_the_other_both_hold(fleet):
    add(fleet)
    copy, token = fleet.copy(), rotate(fleet)
    away = go_back(fleet, copy)
    fleet.cap("m", "x", 5, next(clock))
    fleet.hear(away, next(clock))
    assert places(fleet, token) == ["m"] and fleet.view.models["m"].sites["x"].max_examples == 5


def test_a_revocation_holds_against_a_history_that_moved_the_site_and_rotated_it_there(fleet):
    add(fleet)
    copy = fleet.copy()
    fleet.set_token("m", "x", None, next(clock))
    left = go_back(fleet, copy)
    places(fleet)
    fleet.take_over("heir", "m", next(clock))
    token = rotate(fleet, "heir")
    fleet.hear(left, next(clock))
    assert places(fleet, token) == [None]


@pytest.mark.parametrize("epsilons", [(None, 2), (8, 2), (2, None)])
def test_a_node_that_returns_brings_the_later_epsilon(fleet, epsilons):
    add(fleet)
    fleet.set_epsilon("m", "x", epsilons[0], next(clock))
    copy = fleet.copy()
    fleet.set_epsilon("m", "x", epsilons[1], next(clock))
    fleet.hear(go_back(fleet, copy), next(clock))
    assert fleet.view.models["m"].sites["x"].settings.get("epsilon") == epsilons[1]


def test_a_site_that_is_enrolled_again_after_too_old_a_restore_keeps_its_limits(fleet):
    too_old = fleet.back_up(next(clock))
    add(fleet), fleet.cap("m", "x", 10, next(clock)), fleet.set_epsilon("m", "x", 2, next(clock))
    for taken in (too_old, fleet.back_up(next(clock))):
        fleet.delete("m", next(clock))
        fleet.restore(taken, "m", [], next(clock))
        if taken is too_old:
            add(fleet)
        site = fleet.view.models["m"].sites["x"]
        assert (site.max_examples, site.settings) == (10, {"epsilon": 2})


def test_a_step_that_was_planned_before_a_revocation_does_not_undo_it(fleet):
    add(fleet)
    copy, token = fleet.copy(), rotate(fleet)
    away = go_back(fleet, copy)
    steps = going_back.steps(fleet.view, [Lasting.of(away)], next(clock))
    ENDINGS["revoked"](fleet, "m")
    for step in steps:
        fleet.commit(step(fleet.view))
    assert steps and places(fleet, token) == [None]


def test_a_site_that_was_shut_out_of_one_model_can_get_a_token_there_and_keep_its_other(fleet):
    add(fleet), fleet.take_over("heir", "m", next(clock))
    ENDINGS["revoked"](fleet, "heir")
    tokens = rotate(fleet), rotate(fleet, "heir")
    assert places(fleet, *tokens) == ["m", "heir"]
    ENDINGS["revoked"](fleet, "heir")
    assert places(fleet, *tokens) == ["m", None]


def test_a_fleet_is_restored_and_moved_within_the_ledgers_limits():
    fleet, sites = Fleet(), [f"site {number}" for number in range(200)]
    fleet.create("m", "m1", 86400.0)
    tokens = [add(fleet, site=site) for site in sites]
    taken, standby = fleet.back_up(next(clock)), Fleet()
    standby.restore(taken, "m", [], next(clock))
    fleet.create("heir", "heir1", 1e6)
    fleet.take_over("heir", "m", next(clock))
    for site in sites[:100]:
        fleet.set_token("heir", site, None, next(clock))
    standby.delete("m", next(clock))
    standby.restore(taken, "m", [fleet.back_up(next(clock))], next(clock))
    assert places(standby, *tokens) == [None] * 100 + ["m"] * 100


@pytest.mark.parametrize("generations", [3, 12])
def test_so_is_one_whose_earlier_models_all_live_on(generations):
    fleet, names = Fleet(), [f"m{number}" for number in range(generations)]
    for name in names:
        fleet.create(name, f"{name}id")
    tokens = [add(fleet, names[0], f"site {number}") for number in range(60)]
    for source, heir in pairwise(names):
        fleet.take_over(heir, source, next(clock))
    taken = fleet.back_up(next(clock))
    fleet.delete(names[-1], next(clock))
    fleet.restore(taken, names[-1], [], next(clock))
    assert places(fleet, *tokens) == [names[-1]] * 60


@pytest.mark.parametrize("facts", [{"admin/mallory": b"{}"}, {"identity/a-b": b"{}"}, {"token/m1/x": b"1"}])
def test_a_restore_takes_no_other_facts_for_those_of_sites(facts):
    with pytest.raises(Refused, match=r"no fact about sites|not valid"):
        Lasting.read(facts)
