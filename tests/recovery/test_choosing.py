"""Which candidate a recovery takes by itself, and what the new ledger begins with."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.manifest import Receipts
from exactmerge.formats.renewals import Renewal
from exactmerge.recovery.founding import fill, first_view
from exactmerge.recovery.sqlite import SqliteHome
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds import admin
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import expiry, tokens
from exactmerge.rounds.state import audit_log, lineage, receipts
from exactmerge.rounds.state.facts import Cluster, Copies, Enrolment
from exactmerge.rounds.state.ledger import Change, Put, Snapshot, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.sqlite import SqliteLedger
from tests.recovery.common.choosing import NEW, survey_of
from tests.rounds.common.restoring import restore_in_place, snapshot, with_uploads
from tests.rounds.common.witness import CHANGES, go_on, roll_back
from tests.rounds.toy import Toy


def by_word(survey, candidate):
    """As an operator chooses it, by the name that is listed."""
    chosen = survey.choose(survey.label(candidate))
    assert chosen.view is candidate.view
    return chosen


def three_moments():
    toy, views = Toy(), []
    for _ in range(3):
        toy.round()
        views.append(toy.view())
    return views


@pytest.mark.parametrize("order", ["012", "021", "102", "120", "201", "210"])
def test_the_furthest_is_chosen_in_whatever_order_the_nodes_answer(order):
    views = three_moments()
    survey = survey_of(*(views[int(number)] for number in order))
    assert survey.choose(None).view is views[2]
    assert [survey.is_lossless(each) for each in survey.candidates] == [number == "2" for number in order]


@pytest.mark.parametrize("doubt", ["node", "member", "rival", "witness", "backup"])
def test_nothing_is_chosen_while_there_is_a_doubt(doubt):
    toy = Toy()
    start = dict(toy.keys)
    toy.round()
    survey = survey_of(toy.view())
    toy.round()
    if doubt == "node":
        survey.unreachable_nodes = {"b": "it does not answer"}
    elif doubt == "member":
        survey.unreachable_members = ["b"]
    elif doubt == "witness":
        survey.witnesses["b"] = Witness.of(toy.view())
        assert "node b saw" in survey.given_up(survey.candidates[0])[0]
    elif doubt == "backup":
        survey.newest_backup = Witness(position=toy.view().position)
    else:  # It has higher numbers, and is another history.
        toy.keys = start
        toy.start("a")
        toy.round(), toy.round()
        survey.add(Candidate("ledger:b", toy.view(), is_quorate=True))
        assert "version 1 of m" in survey.given_up(survey.candidates[1])
    with pytest.raises(Refused, match="--from"):
        survey.choose(None)
    assert survey.is_lossless(survey.candidates[0]) == (doubt == "member")


@pytest.mark.parametrize("change", [None, *CHANGES])
def test_a_rolled_back_ledger_is_no_rival_until_more_than_a_join_has_happened_in_it(change):
    toy = Toy()
    copy = dict(toy.keys)
    toy.round()
    survey = survey_of(true := toy.view(), true)
    roll_back(toy, copy)
    view = toy.view()
    assert toy.commit(retention.set_holding(view, view.blobs, "a", view.incarnation("a"), holds=False))
    if change:
        CHANGES[change](toy)
    survey.witnesses["a"] = Witness.of(toy.view())
    survey.add(Candidate("ledger:a", toy.view(), is_quorate=True))
    with pytest.raises(Refused, match="--from") if change else nullcontext():
        assert (chosen := survey.choose(None)).view is true
        assert not survey.is_lossless(chosen)  # The emptied node may have seen more.
        assert survey.witnesses["a"].is_settled_by(first_view(survey, chosen, NEW, 0))


def test_a_member_that_fell_behind_after_it_was_chosen_as_the_furthest_costs_nothing():
    views = three_moments()
    first, later = survey_of(*views[:2]), survey_of(*views)
    assert first.label(first.candidates[1]) == "note:n1"
    assert later.choose_again(first.choose("note:n1"), was_furthest=True).view is views[2]
    assert later.choose("note:n1").view is views[2]  # as when the command is cut, and repeated
    assert later.choose(later.label(later.candidates[1])).view is views[1]


def test_the_word_for_a_loss_does_not_cover_a_host_that_answers_later():
    views = three_moments()
    first = survey_of(*views[:2], unreachable_nodes={"n2": "it does not answer"})
    word = first.label(first.candidates[0])
    assert first.choose(word).view is views[0]
    with pytest.raises(Refused, match="give up more"):
        survey_of(*views).choose(word)


@pytest.mark.parametrize("name", ["ledger:a/id", "copy:a+b.db"])
def test_the_word_for_a_loss_is_used_up_by_its_ledger_whether_or_not_that_works(name):
    views = three_moments()
    (survey := survey_of(views[2])).add(older := Candidate(name, views[0]))
    new = first_view(survey, survey.choose(word := survey.label(older)), NEW, 0)
    survey.add(Candidate("ledger:a/new", new))
    with pytest.raises(Unavailable, match="founded from that candidate already"):
        survey.choose(word)
    assert not survey.is_done(again := survey.label(older)) and survey.choose(again).view is views[0]


def test_what_a_recovery_never_saw_is_not_settled_by_it():
    views = three_moments()
    survey = survey_of(*views[:2])
    new = Candidate("ledger:a/new", first_view(survey, by_word(survey, survey.candidates[0]), NEW, 0))
    assert [Witness.of(view).was_missed(new.view) for view in views] == [False, False, True]
    survey.add(new)
    assert survey.choose(None) is new
    survey.add(Candidate("note:late", views[2]))
    assert not survey.descends_from_all(new) and "versions 2 to 3 of m" in survey.given_up(new)


def test_only_a_recovery_that_may_lose_something_tells_sites_of_a_fork():
    survey = survey_of(*three_moments()[:2])
    forks = [first_view(survey, by_word(survey, each), NEW, 7).models["m"].round.forks for each in survey.candidates]
    assert forks == [((1, 7),), ()]


@pytest.mark.parametrize("node, is_lossless", [("newcomer", True), ("b", False)])
def test_a_node_that_has_yet_to_join_casts_no_doubt_as_an_emptied_one_does(node, is_lossless):
    survey = survey_of(view := Toy().view())
    survey.witnesses[node] = Witness()
    survey.add(Candidate("ledger:a", view, is_quorate=True))
    assert survey.is_lossless(survey.choose(None)) == is_lossless


async def test_facts_of_one_revision_that_outgrow_a_transaction_are_copied(tmp_path):
    toy = Toy()
    many = [Change(f"inherited/{number}", b"1", toy.revision) for number in range(300)]
    survey = survey_of(View.of(Snapshot(toy.revision, [*toy.keys.values(), *many])))
    ledger = SqliteLedger(tmp_path / "ledger.db")
    try:
        await fill(ledger, first_view(survey, survey.choose(None), NEW, now=0))
        assert {fact.key for fact in many} <= View.of(await ledger.snapshot()).raw.keys()
    finally:
        await ledger.close()


def test_notes_of_nodes_that_were_killed_do_not_show_that_nothing_is_lost():
    survey = survey_of(view := Toy().view())
    survey.witnesses["n0"] = replace(survey.witnesses["n0"], is_final=False)
    assert first_view(survey, survey.choose(None), NEW, 0).locked == {"m1"}
    survey.add(Candidate("ledger:a", view, is_quorate=True))
    assert not first_view(survey, survey.choose(None), NEW, 0).locked


@pytest.mark.parametrize("is_deleted", [False, True])
def test_tokens_that_ended_in_any_candidate_stay_ended(is_deleted):
    toy, names = Toy(sites="x"), [f"site{number}" for number in range(120)]
    assert toy.commit(admin.add_sites(toy.view(), "m", {name: Enrolment(f"{name}-first") for name in names}, 0))
    older = toy.view()
    for name in names:
        assert toy.commit(admin.set_token(toy.view(), "m", name, f"{name}-second", 0))
        assert toy.commit(admin.set_token(toy.view(), "m", name, None, 0))
    if is_deleted:
        assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))
    survey = survey_of(older, toy.view())
    view = first_view(survey, by_word(survey, survey.candidates[0]), NEW, 0)
    assert view.models["m"].valid_tokens == 1 and view.ended >= toy.view().ended


async def test_the_new_ledger_has_the_same_facts_in_the_same_order_and_the_round_gets_its_time_again(tmp_path):
    toy = Toy()
    toy.round()
    for site in "zxy":
        assert toy.commit(toy.accepting(site, site))
    survey, ledger = survey_of(old := toy.view()), SqliteLedger(tmp_path / "ledger.db")
    await fill(ledger, first_view(survey, survey.choose(None), NEW, now=500))
    new = View.of(await ledger.snapshot())
    with pytest.raises(Exception, match="in use already"):
        await fill(ledger, first_view(survey, survey.choose(None), Cluster("twin", 3), now=600))
    assert View.of(await ledger.snapshot()) == new
    await ledger.close()
    was, model = old.models["m"], new.models["m"]
    assert (model.inputs, model.versions, model.sites, new.blobs) == (was.inputs, was.versions, was.sites, old.blobs)
    assert model.round == replace(was.round, opened_at=500) and list(new.log)[:-1] == list(old.log)
    assert Witness.of(old).is_in(new) and not Witness.of(new).is_settled_by(old) and not new.live


def as_earlier_releases_left_it(toy):
    return View.of(Snapshot(toy.revision, [fact for key, fact in toy.keys.items() if not key.startswith("stretch/")]))


@pytest.mark.parametrize("change", CHANGES)
def test_ledgers_of_earlier_releases_are_compared_by_their_facts(change):
    toy, survey = Toy(), Survey()
    survey.add(older := Candidate("ledger:a", as_earlier_releases_left_it(toy), is_quorate=True))
    CHANGES[change](toy)
    survey.add(newer := Candidate("copy:b", as_earlier_releases_left_it(toy)))
    survey.blobs = {str(blob) for each in (older, newer) for blob in each.view.blobs}
    assert survey.choose(None) is newer and survey.given_up(older) and not survey.given_up(newer)


def test_each_loss_is_named_once_and_the_closes_hide_no_revocation():
    toy, views = Toy(), []
    for _ in range(3):
        views.append(toy.view())
        for _ in range(15):
            toy.round()
            assert toy.commit(admin.logged(Transaction((), ()), 0, "close", f"m: round {toy.model().version}"))
    assert toy.commit(admin.set_token(toy.view(), "m", "y", None, 0))
    survey = survey_of(*views, toy.view(), blobs=set(map(str, views[0].blobs)))
    losses = ["versions 1 to 45 of m", "the admin's revoke_token (m: 'y')", "45 more of the admin's actions"]
    assert survey.given_up(survey.candidates[0]) == losses


@pytest.mark.parametrize("lines_since", [0, 5])
def test_a_lost_action_is_named_whatever_its_time_and_however_far_the_log_has_gone_on(lines_since):
    def log(action, time):
        line = admin.logged(Transaction((), ()), time, action, f"m: {toy.revision}")
        assert toy.commit(audit_log.chained(toy.view(), line, audit_log.Actor("a"), lambda _: "salt"))

    toy = Toy()
    while chaining := audit_log.chain_loose_lines(toy.view()):
        assert toy.commit(audit_log.chained(toy.view(), chaining, audit_log.Actor("a"), lambda _: "salt"))
    log("close", 1000), log("close", 1000)
    copy = dict(toy.keys)
    log("exclude", 1)
    left = toy.view()
    roll_back(toy, copy)
    for _ in range(lines_since):
        log("close", 2000)
    for key in list(toy.view().log)[:-1]:  # They have gone into a book.
        del toy.keys[f"log/{key}"]
    (loss,) = survey_of(left).pruning(toy.view()).losses
    assert "exclude" in loss


def test_carrying_over_many_revocations_looks_at_each_token_only_a_few_times(monkeypatch):
    toy, names, looks = Toy(sites="x"), [f"site{number}" for number in range(300)], []
    assert toy.commit(admin.add_sites(toy.view(), "m", {name: Enrolment(name) for name in names}, 0))
    older = toy.view()
    assert toy.commit(Transaction((), tuple(tokens.ended("m1", name) for name in names[150:])))
    survey, ended = survey_of(older, toy.view()), tokens.ended
    monkeypatch.setattr(tokens, "ended", lambda *token: looks.append(token) or ended(*token))
    assert first_view(survey, by_word(survey, survey.candidates[0]), NEW, 0).models["m"].valid_tokens == 151
    assert len(looks) < 3 * len(names)


async def test_a_merge_that_was_under_way_is_finished_in_the_new_ledger(tmp_path):
    toy = Toy()
    assert toy.commit(toy.accepting("y", "y1")) and toy.commit(toy.accepting("x", "x1")) and toy.commit(toy.closing())
    survey, inputs, ledger = survey_of(toy.view()), toy.model().inputs, SqliteLedger(tmp_path / "ledger.db")
    await fill(ledger, first_view(survey, survey.choose(None), NEW, now=500))
    filled = await ledger.snapshot()
    await ledger.close()
    toy.revision, toy.keys = filled.revision, {fact.key: fact for fact in filled.entries}
    for node in "abc":
        toy.start(node)
    assert (toy.model().round.open, toy.model().inputs) == (False, inputs)
    toy.finish()
    assert toy.model().version == 1


async def test_the_blobs_of_many_uploads_are_copied_in_a_few_writes(tmp_path):
    toy = Toy()
    for number in range(250):
        toy.put(toy.model().blob(f"upload{number}").key("upload"), Copies("upload", 1, ("a", "b")))
    survey, ledger = survey_of(toy.view()), SqliteLedger(tmp_path / "ledger.db")
    await fill(ledger, first_view(survey, survey.choose(None), NEW, now=0))
    new = View.of(await ledger.snapshot())
    await ledger.close()
    assert new.blobs == toy.view().blobs and new.revision < 30


async def test_the_file_that_was_last_replaced_keeps_its_name_among_copies_of_one_ledger(tmp_path):
    toy, home = Toy(), SqliteHome(path := tmp_path / "ledger.db")
    earlier = Witness()
    for ledger_id in "bca":
        toy.round()
        path.unlink(missing_ok=True)
        ledger = SqliteLedger(path)
        await ledger.commit(Transaction((), tuple(Put(key, fact.value) for key, fact in toy.keys.items())))
        await ledger.commit(Transaction((), (Put(f"stretch/{ledger_id}", b"1"),)))
        await ledger.close()
        await home.survey(before := Survey(witnesses={"n": earlier}))
        chosen = by_word(before, before.candidates[0])
        await home.found(view := first_view(before, chosen, Cluster(ledger_id, 3), 0))
        earlier = Witness(retired=(ledger_id, *view.founding.replaces))
        await home.survey(after := Survey())
        assert [each.seen for each in after.candidates if each.name == chosen.name] == [chosen.seen]


def test_a_prune_names_left_versions_however_far_the_ledger_has_gone_and_its_id_covers_no_later_find():
    toy, left = Toy(keep_versions=1, keep_uploads=0), []
    copy, shared = dict(toy.keys), toy.view()
    for site in "yz":
        go_on(toy, site)
        left.append(toy.view())
    roll_back(toy, copy)
    toy.put("model/m", lineage.forked(toy.model().round, 0, accepts_exposure=True))

    def pruning(*views):
        return survey_of(*views).pruning(toy.view())

    assert not pruning(shared).losses
    shown = pruning(left[0])
    go_on(toy, *["xz"] * 12)
    assert 1 not in toy.model().versions and "note:n0 has version 1 of m" in pruning(left[0]).losses
    assert pruning(left[0]).id == shown.id != pruning(*left).id


def test_a_deletion_reaches_a_node_that_was_away_for_a_later_recovery_unless_that_may_be_undone():
    def recovered(chosen, *others):
        survey = survey_of(chosen, *others)
        return first_view(survey, by_word(survey, survey.candidates[0]), Cluster(f"{chosen.founding.id}0", 3), 0)

    toy = Toy()
    copy, before = dict(toy.keys), toy.view()
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))
    deleted = toy.view()
    roll_back(toy, copy)
    toy.round()
    for other, expected in ((before, {"m1"}), (toy.view(), set())):
        first = recovered(deleted, other)
        assert retention.deleted_for_good(first) == retention.deleted_for_good(recovered(first, other)) == expected


@pytest.mark.parametrize("is_undo", [True, False])
def test_a_renewal_with_another_seal_works_only_after_a_history_is_given_up(is_undo):
    toy = Toy()
    toy.put("policy/m", replace(toy.view().models["m"].policy, token_lifetime_s=86400))
    toy.put("dates/m1/terms", expiry.Terms("the model's", lifetime_s=86400))
    toy.put("site/m/renewed", Enrolment("0" * 64))
    toy.put(expiry.SIGNING_KEY, expiry.SigningKey("this history's", 0, 0))
    earlier = toy.view()
    toy.round()
    survey = survey_of(earlier, toy.view())
    view = first_view(survey, by_word(survey, survey.candidates[not is_undo]), NEW, 1000)
    renewal = Renewal.signed("the model's", "0" * 64, 900, 87300, "another history's")
    assert expiry.end_of(view, view.models["m"], "renewed", renewal) == (87300 if is_undo else 0)


@pytest.mark.parametrize("was_restored", [False, True])
def test_a_deletion_since_the_listing_needs_a_new_word(was_restored):
    toy = Toy()
    if was_restored:
        toy.put("deleted/m1", 1)
    older = toy.view()
    toy.round()
    listed = survey_of(older, toy.view())
    word = listed.label(listed.candidates[0])
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))
    survey = survey_of(older, toy.view())
    with pytest.raises(Refused, match="may now give up more"):
        survey.choose(word)
    assert by_word(survey, survey.candidates[0])


UNREAD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/receipts.md")


@pytest.mark.parametrize("fate", ["counted", "set aside", pytest.param("in a volume", marks=UNREAD)])
def test_a_rebuilt_ledger_is_said_to_give_up_an_upload_only_if_it_has_not_counted_it(fate):
    old, new = with_uploads("x"), Toy()
    restore_in_place(new, snapshot(old))
    accepted = tuple(new.model().accepted)
    assert new.commit(new.closing())
    new.finish("abc"), new.round()
    (page,) = receipts.pages(new.model(), 2, Receipts((), accepted) if fate == "set aside" else Receipts(accepted, ()))
    if fate != "in a volume":
        assert new.commit(receipts.file(new.view(), "m", page, new.model().version_blob(2)))
    survey = survey_of(old.view(), new.view())
    assert any("the uploads of" in loss for loss in survey.given_up(survey.candidates[1])) == (fate == "set aside")
