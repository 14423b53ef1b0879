"""A token that has ended in the history that a recovery gives up."""

import pytest

from exactmerge.formats.documents import encode
from exactmerge.rounds import admin, ended_tokens, erasure, lineage, takeover
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put, Transaction
from tests.rounds.toy import Toy

ENDINGS = {
    "revoked": lambda view: admin.set_token(view, "m", "x", None, 0),
    "rotated": lambda view: admin.set_token(view, "m", "x", "a new token", 0),
    "erased": lambda view: erasure.begin(view, "m", "x", 0),
}


def add_model(toy, name):
    """Another with the same facts, but for its id and its sites."""
    view = toy.view()
    facts = {key: view.raw[key].value for key in ("model/m", "policy/m", "version/m/0")}
    model_id = encode(toy.model().round.model_id)
    writes = (Put(key.replace("/m", f"/{name}"), value.replace(model_id, encode(name))) for key, value in facts.items())
    assert toy.commit(Transaction((), tuple(writes)))


def go_back(toy, keys):
    left, toy.keys = toy.view(), dict(keys)
    for step in ended_tokens.carry_over(toy.view(), [left, toy.view()], 0):
        if transaction := step(toy.view()):
            assert toy.act(transaction)
    models = toy.view().models.items()
    return {(name, site) for name, model in models for site, each in model.sites.items() if each.token_hash}


@pytest.mark.parametrize("heirs", [["heir"], ["heir", "last"]])
@pytest.mark.parametrize("ending", ENDINGS)
def test_it_stays_ended_though_a_deleted_model_had_taken_it_over(ending, heirs):
    toy = Toy()
    add_model(toy, "other")
    toy.put("site/other/x", Enrolment("a namesake's token"))
    before = dict(toy.keys)
    for source, heir in zip(["m", *heirs], heirs, strict=False):
        add_model(toy, heir)
        assert toy.act(takeover.move(toy.view(), source, heir, "xyz", 0))
    for heir in heirs:
        assert toy.act(admin.delete_model(toy.view(), heir, heir, 0))
    assert toy.act(ENDINGS[ending](toy.view()))
    after = dict(toy.keys)
    assert toy.act(admin.set_token(toy.view(), "m", "y", None, 0))
    latest = dict(toy.keys)
    assert go_back(toy, before) == {("m", "z"), ("other", "x")}
    toy.keys = latest
    assert (("m", "x") in go_back(toy, after)) == (ending == "rotated")


@pytest.mark.parametrize("ending", [None, *ENDINGS])
def test_an_undo_ends_the_later_token_only_of_a_site_that_was_shut_out_meanwhile(ending):
    toy = Toy()
    toy.put("site/m/x", Enrolment("its own token", number=1))
    toy.put("model/m", lineage.forked(toy.model().round, 1))
    copy = dict(toy.keys)
    assert toy.act(admin.set_token(toy.view(), "m", "x", "the later token", 0))
    later = dict(toy.keys)
    assert go_back(toy, copy) == {("m", "y"), ("m", "z")}
    toy.put("model/m", lineage.forked(toy.model().round, 2))
    assert not ending or toy.act(ENDINGS[ending](toy.view()))
    assert (("m", "x") in go_back(toy, later)) == (ending is None)


@pytest.mark.parametrize("is_rotated", [True, False])
def test_a_returning_node_ends_no_token_that_was_given_after_the_recovery(is_rotated):
    toy = Toy()
    toy.put("model/m", lineage.forked(toy.model().round, 1))
    copy = dict(toy.keys)
    assert toy.act(admin.set_token(toy.view(), "m", "x", "a token that is lost", 0))
    away, toy.keys = dict(toy.keys), copy
    toy.put("model/m", lineage.forked(toy.model().round, 2))
    assert not is_rotated or toy.act(admin.set_token(toy.view(), "m", "x", "the one in its place", 0))
    recovered, toy.keys = dict(toy.keys), away
    assert (("m", "x") in go_back(toy, recovered)) == is_rotated


def test_a_later_history_ends_a_rotated_token_that_it_has_never_heard_of():
    toy = Toy()
    toy.put("model/m", lineage.forked(toy.model().round, 1))
    copy = dict(toy.keys)
    assert toy.act(admin.set_token(toy.view(), "m", "x", "a token that is lost", 0))
    away, toy.keys = dict(toy.keys), copy
    toy.put("model/m", lineage.forked(toy.model().round, 2))
    assert toy.act(admin.set_token(toy.view(), "m", "x", None, 0))
    assert ("m", "x") not in go_back(toy, away)


def test_a_returning_node_spares_only_the_site_that_was_enrolled_after_the_recovery():
    def enrol(site, token):
        assert toy.act(admin.add_sites(toy.view(), "m", {site: Enrolment(token)}, 0))

    toy = Toy()
    toy.put("model/m", lineage.forked(toy.model().round, 1))
    enrol("before", "an old token")
    copy = dict(toy.keys)
    enrol("anew", "a token that is lost")
    for site in ("before", "anew"):
        assert toy.act(admin.set_token(toy.view(), "m", site, f"{site}, rotated", 0))
    lost, toy.keys = dict(toy.keys), copy
    toy.put("model/m", lineage.forked(toy.model().round, 2))
    enrol("anew", "the one in its place"), enrol("last", "another")
    # Only the marks by name: the absent node may never have seen the token that this history has.
    away = {key: fact for key, fact in lost.items() if not key.endswith("/an old token")}
    recovered, toy.keys = dict(toy.keys), away
    assert {site for _, site in go_back(toy, recovered)} - set("xyz") == {"anew", "last"}
