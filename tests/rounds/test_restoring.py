"""The rules by which a backup is put back, and by which a newer one may replace it."""

import random

import pytest
from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.formats.names import check_site_name
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds import admin, backup, retention, stretches, superseding, tokens
from exactmerge.rounds.facts import Cluster, Enrolment, Placed
from exactmerge.rounds.history import Point
from exactmerge.rounds.ledger import Put, Transaction
from tests.rounds.toy import Toy


def snapshot(toy):
    return backup.snapshot(toy.view(), 0)


def delete(toy):
    while noting := tokens.before_deletion(toy.view(), "m", "m1"):
        assert toy.commit(noting)
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", toy.revision))


def begin(toy, saved):
    """As far as the last blob."""
    assert toy.commit(backup.begin(toy.view(), saved))
    begun = backup.restoring(toy.view(), "m", "m1")
    for blob in saved.blobs:
        placed = Placed(saved.id_of(blob), blob.size, toy.holders("abc"))
        assert toy.commit(backup.add_blob(toy.view(), "m", begun, placed, blob.kind))
    return backup.Finishing(toy.view(), saved)


def restore_in_place(toy, taken):
    delete(toy)
    restore(toy, taken.models[0])


def restore(toy, saved):
    finishing = begin(toy, saved)
    for facts in finishing.batches:
        assert toy.commit(finishing.add(toy.view(), facts))
    assert toy.commit(finishing.end(toy.view(), toy.revision))


def with_uploads(sites="x", **policy):
    toy = Toy(**policy)
    toy.round()
    for site in sites:
        assert toy.commit(toy.accepting(site, site))
    return toy


def test_a_request_that_sleeps_through_a_deletion_writes_nothing_into_the_next_restore():
    toy = with_uploads("xyz")
    (saved,) = snapshot(toy).models
    delete(toy)
    sleeper, begun = begin(toy, saved), backup.restoring(toy.view(), "m", "m1")
    for facts in sleeper.batches[:-1]:
        assert toy.commit(sleeper.add(toy.view(), facts))
    delete(toy)
    begin(toy, saved)
    for step in (
        lambda view: sleeper.add(view, sleeper.batches[-1]),
        lambda view: sleeper.end(view, 0),
        lambda view: backup.add_blob(view, "m", begun, toy.placed("late"), "version"),
    ):
        with pytest.raises(Unavailable, match="begun anew"):
            step(toy.view())


def test_a_restore_does_not_end_while_a_fact_is_missing():
    toy = with_uploads("xyz")
    (saved,) = snapshot(toy).models
    delete(toy)
    finishing = begin(toy, saved)
    for facts in finishing.batches[:-1]:
        assert toy.commit(finishing.add(toy.view(), facts))
    with pytest.raises(Unavailable, match="not written yet"):
        finishing.end(toy.view(), 0)


@pytest.mark.parametrize("cut", ["by an earlier release", "of another backup with the same revision"])
def test_a_restore_starts_over_unless_the_cut_one_wrote_the_same_facts(cut):
    toy = with_uploads("xy")
    (saved,) = snapshot(toy).models
    delete(toy)
    other = replace(saved, sites={**saved.sites, "stranger": Enrolment("hash")})
    finishing = begin(toy, saved if cut == "by an earlier release" else other)
    if cut == "by an earlier release":
        toy.put("model/m", replace(toy.model().round, opened_at=float(saved.revision)))
    for facts in finishing.batches:
        assert toy.commit(backup.put_new(toy.view(), facts))
    assert toy.commit(backup.begin(toy.view(), saved))
    assert not (toy.model().entries or toy.model().sites)
    assert backup.begin(toy.view(), saved) is None


@pytest.mark.parametrize("room", [0, 3])
def test_a_backups_lines_push_none_out_of_the_log(room):
    toy = Toy()
    own = range(retention.LOG_LINES - len(toy.view().log) - room)
    toy.commit(Transaction((), tuple(Put(f"log/{n}", encode(Action(100 + n, "pin", ""))) for n in own)))
    older = [Action(n, "unpin", "") for n in range(5)]
    for facts in backup.log_batches(toy.view(), older):
        assert toy.commit(backup.put_new(toy.view(), facts))
    assert retention.trim_log(toy.view()) is None
    assert [line for line in toy.view().log.values() if line in older] == older[5 - room :]


CHANGES = {
    "the pin of version 1": lambda view, now: admin.set_pin(view, "m", 1, True, now),
    "another hold": lambda view, now: admin.set_policy(view, "m", {"hold": True}, now),
    "another cap of site 'y'": lambda view, now: admin.set_cap(view, "m", "y", 500, now),
    "the exclusion of site 'x'": lambda view, now: admin.exclude(view, "m", 2, ["x"], now),
    "the discard": lambda view, now: admin.rollback(view, "m", 2, 1, True, now),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_restore_in_place_lets_no_backup_erase_a_change_until_it_is_made_again(change):
    toy = with_uploads()
    early = snapshot(toy)
    assert toy.commit(CHANGES[change](toy.view(), 1))
    nightly = snapshot(toy)
    restore_in_place(toy, early)
    assert superseding.lacks(nightly, snapshot(toy), {}).startswith(change)
    assert superseding.lacks(early, snapshot(toy), {}) is None
    assert toy.commit(CHANGES[change](toy.view(), 2))
    assert superseding.lacks(nightly, snapshot(toy), {}) is None
    restore_in_place(toy, nightly)
    assert superseding.lacks(early, snapshot(toy), {}) is None


OPPOSITES = {
    "the pin of version 1": lambda view, now: admin.set_pin(view, "m", 1, False, now),
    "another hold": lambda view, now: admin.set_policy(view, "m", {"hold": False}, now),
    "another cap of site 'y'": lambda view, now: admin.set_cap(view, "m", "y", None, now),
}


@pytest.mark.parametrize("change", OPPOSITES)
def test_a_change_that_was_taken_back_excuses_no_loss(change):
    toy = with_uploads()
    early = snapshot(toy)
    assert toy.commit(CHANGES[change](toy.view(), 1))
    nightly = snapshot(toy)
    assert toy.commit(OPPOSITES[change](toy.view(), 2))
    restore_in_place(toy, early)
    assert superseding.lacks(nightly, snapshot(toy), {}) is None
    assert toy.commit(CHANGES[change](toy.view(), 3))
    restore_in_place(toy, early)
    assert (superseding.lacks(nightly, snapshot(toy), {}) or "").startswith(change)


@pytest.mark.parametrize("change", OPPOSITES)
def test_a_backup_that_has_gone_back_on_a_change_is_replaced_once_the_change_is_restored(change):
    toy = with_uploads()
    early = snapshot(toy)
    assert toy.commit(CHANGES[change](toy.view(), 1))
    late = snapshot(toy)
    restore_in_place(toy, early)
    nightly = snapshot(toy)
    restore_in_place(toy, late)
    assert superseding.lacks(nightly, snapshot(toy), {}) is None


def test_an_unpinning_is_kept_and_excuses_no_later_backup_that_has_the_pin():
    toy = with_uploads()
    assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 1))
    pinned = snapshot(toy)
    assert toy.commit(admin.set_pin(toy.view(), "m", 1, False, 2))
    unpinned = snapshot(toy)
    restore_in_place(toy, pinned)
    nightly = snapshot(toy)
    assert superseding.lacks(unpinned, nightly, {}).startswith("the unpinning of version 1")
    restore_in_place(toy, unpinned)
    assert superseding.lacks(nightly, snapshot(toy), {}).startswith("the pin of version 1")


def test_a_restore_is_noticed_after_its_line_has_left_the_log():
    toy = with_uploads()
    early = snapshot(toy)
    assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 1))
    nightly = snapshot(toy)
    restore_in_place(toy, early)
    later = replace(snapshot(toy), log=[Action(n, "drain", "a") for n in range(retention.LOG_LINES)])
    assert superseding.lacks(nightly, later, {}).startswith("the pin of version 1")
    assert superseding.lacks(early, later, {}) is None


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize("restored", ["early", "early nightly", "late"])
def test_an_upload_leaves_a_backup_only_if_its_round_went_on_with_it(restored, is_kept):
    toy, taken = with_uploads("", keep_versions=1, keep_uploads=0), {}
    for name, site in (("early", "x"), ("nightly", "y"), ("late", "z")):
        assert toy.commit(toy.accepting(site, site))
        taken[name] = snapshot(toy)
    for name in restored.split():
        restore_in_place(toy, taken[name])
    receipts = {"m1": toy.model().receipts}
    assert toy.commit(toy.closing())
    toy.finish()
    if not is_kept:
        toy.round()
        assert toy.commit(retention.collect(toy.view(), "m")) and 2 not in toy.model().versions
    missing = superseding.lacks(taken["nightly"], snapshot(toy), receipts if is_kept else {})
    assert missing.startswith("an upload") if restored == "early" else missing is None


def valid_tokens(toy):
    return "".join(sorted(site for site, enrolment in toy.model().sites.items() if enrolment.token_hash))


def with_tokens(sites):
    toy = Toy(sites=sites)
    for site in sites:
        toy.put(f"site/m/{site}", Enrolment(site))
    return toy


def test_a_token_that_this_cluster_has_ended_stays_dead_through_any_restore():
    toy = with_tokens("xyz")
    early = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", None, 0))
    for number in range(40):
        assert toy.commit(admin.set_token(toy.view(), "m", "y", f"new{number}", 0))
    late = snapshot(toy)
    for taken, valid in ((early, "z"), (late, "yz"), (early, "z")):
        restore_in_place(toy, taken)
        assert valid_tokens(toy) == valid


def test_so_does_one_that_an_earlier_release_has_ended():
    toy = with_tokens("xyz")
    early = snapshot(toy)
    toy.put("site/m/x", Enrolment(None))
    toy.commit(admin.logged(Transaction((), (Put("site/m/y", encode(Enrolment("new"))),)), 0, "rotate_token", "m: 'y'"))
    late = snapshot(toy)
    for taken, valid in ((early, "z"), (late, "yz")):
        restore_in_place(toy, replace(taken, models=[replace(taken.models[0], life="")]))
        assert valid_tokens(toy) == valid


@pytest.mark.parametrize("token_hash", [None, "new"])
def test_and_one_that_an_earlier_release_has_ended_before_it_deleted_the_model(token_hash):
    toy = with_tokens("xyz")

    def end(site, token_hash):
        change = Transaction((), (Put(f"site/m/{site}", encode(Enrolment(token_hash))),))
        assert toy.commit(admin.logged(change, 0, "rotate_token" if token_hash else "revoke_token", f"m: '{site}'"))

    end("y", "before the backup")
    taken = snapshot(toy)
    end("x", token_hash)
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))
    for _ in range(2):
        restore(toy, replace(taken.models[0], life=""))
        assert valid_tokens(toy) == "yz"
        delete(toy)


@pytest.mark.parametrize("token_hash", [None, "third"])
def test_a_revocation_or_rotation_also_ends_a_token_that_a_restore_had_taken_away(token_hash):
    toy = with_tokens("xy")
    weekly = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "second", 0))
    nightly = snapshot(toy)
    restore_in_place(toy, weekly)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 1))
    assert admin.set_token(toy.view(), "m", "x", token_hash, 2) is None
    restore_in_place(toy, nightly)
    assert valid_tokens(toy) == "y"


def test_a_token_that_another_cluster_gave_in_the_place_of_this_ones_works():
    toy, standby = with_tokens("xy"), Toy()
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "second", 0))
    restore_in_place(standby, snapshot(toy))
    assert standby.commit(admin.set_token(standby.view(), "m", "x", "third", 1))
    restore_in_place(toy, snapshot(standby))
    assert toy.model().sites["x"].token_hash == "third"


@pytest.mark.parametrize("token_hash", [None, "second"])
def test_a_backup_goes_on_once_its_deleted_model_is_back_without_an_ended_token(token_hash):
    toy = with_tokens("xy")
    first = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 1))
    delete(toy)
    nightly = superseding.carried_over(first, snapshot(toy))
    restore(toy, nightly.deleted_models[0])
    assert valid_tokens(toy) == "y"
    assert superseding.lacks(nightly, snapshot(toy), {}) is None


@pytest.mark.parametrize("cluster", ["id", "new"])
def test_a_backup_whose_site_a_restore_had_shut_out_goes_on_once_this_cluster_has_its_newest_token(cluster):
    """A new cluster admits any token, even one that had ended."""
    toy = with_tokens("xy")
    weekly, empty = snapshot(toy), dict(toy.keys)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "second", 1))
    second = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "third", 2))
    third = snapshot(toy)
    restore_in_place(toy, weekly)
    nightly = snapshot(toy)
    if cluster == "new":
        toy.keys = empty
        toy.put("cluster", Cluster(cluster, 3))
    restore_in_place(toy, third if cluster == "id" else second)
    now = replace(snapshot(toy), log=list(dict.fromkeys([*nightly.log, *snapshot(toy).log])))
    assert valid_tokens(toy) == "xy" and (superseding.lacks(nightly, now, {}) is None) == (cluster == "id")


def test_a_standby_takes_the_tokens_of_each_newer_backup_and_revives_none_with_an_older():
    toy, standby, taken = with_tokens("xy"), Toy(), []
    for token_hash in ("second", None, "third"):
        assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 0))
        taken.append(snapshot(toy))
    for each, valid in zip([*taken, taken[0]], ("xy", "y", "xy", "y"), strict=True):
        restore_in_place(standby, each)
        assert valid_tokens(standby) == valid


def test_a_site_that_was_added_anew_keeps_its_token_through_a_restore():
    toy = Toy()
    early = snapshot(toy)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"a": Enrolment("first")}, 0))
    assert toy.commit(admin.set_token(toy.view(), "m", "a", None, 0))
    restore_in_place(toy, early)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"a": Enrolment("second")}, 0))
    restore_in_place(toy, snapshot(toy))
    assert toy.model().sites["a"].token_hash == "second"


@pytest.mark.xfail(strict=True, reason="on empty disks, nothing can know of a token that was ended after the backup")
def test_a_revoked_token_stays_dead_after_a_restore_on_empty_disks():
    first, second = Toy(), Toy()
    taken = snapshot(first)
    first.commit(admin.set_token(first.view(), "m", "x", None, 0))
    restore_in_place(second, taken)
    assert second.model().sites["x"].token_hash is None


def test_a_name_that_only_a_later_python_can_print_spoils_no_backup():
    site = "\U0003a000 clinic"  # No Unicode has it yet.
    toy = Toy(sites=[check_site_name(site)])
    before = snapshot(toy)
    before.models[0].check()
    rotation = Transaction((), (Put(f"site/m/{site}", encode(Enrolment("new"))),))
    assert toy.commit(admin.logged(rotation, 0, "rotate_token", f"m: '{site}'"))
    assert superseding.lacks(before, snapshot(toy), {}) is None


def advance(toy, rounds):
    for _ in range(rounds):
        toy.round()
        if collecting := retention.collect(toy.view(), "m"):
            assert toy.commit(collecting)


def advance_as_earlier_release(toy, rounds):
    advance(toy, rounds)
    toy.put("model/m", replace(toy.model().round, forks=(), eras=()))


def test_a_backup_of_one_history_is_not_replaced_by_that_of_another():
    toy = Toy(keep_versions=3)
    early = snapshot(toy)
    advance(toy, 8)
    newest = snapshot(toy)
    restore_in_place(toy, early)
    toy.round()
    other = snapshot(toy)
    restore_in_place(toy, newest)
    assert superseding.lacks(other, snapshot(toy), {}) == "version 1 of model m"


@pytest.mark.parametrize("faults", [(), ("exclude", "restart"), ("push", "restart", "copy disks", "put disks back")])
@pytest.mark.parametrize("seed", range(60))
def test_after_any_restores_a_backup_is_replaced_only_by_what_builds_on_it(seed, faults):
    """`story` is every upload, exclusion and version that led to the model as it is. No receipts can be read."""
    rng, toy = random.Random(seed), Toy(sites="xyzw", keep_versions=1, keep_uploads=0)
    story, folders, disks = [], [], []
    for step in range(70):
        counted = [receipt.site for receipt in toy.model().counted]
        free = sorted(set("xyzw") - {receipt.site for receipt in toy.model().accepted})
        match rng.choice(["push", "push", "publish", "publish", "back up", "restore", *faults]):
            case "exclude" if len(counted) > 1:
                assert toy.commit(admin.exclude(toy.view(), "m", toy.model().round.number, counted[:1], step))
                story = [*story, step]
            case "restart":
                toy.start(rng.choice("abc"), now=step)
            case "copy disks":
                disks.append((dict(toy.keys), story))
            case "put disks back" if disks:
                keys, story = rng.choice(disks)
                toy.keys = dict(keys)
                for node in "abc":
                    toy.start(node, now=step)
            case "push" if free:
                assert toy.commit(toy.accepting(rng.choice(free), f"upload{step}"))
                story = [*story, step]
            case "publish" if len(free) < 4:
                assert toy.commit(toy.closing())
                toy.finish()
                assert toy.commit(retention.collect(toy.view(), "m"))
                story = [*story, step]
            case "back up":
                folders.append((snapshot(toy), story))
            case "restore" if folders:
                taken, story = rng.choice(folders)
                restore_in_place(toy, taken)
        now = snapshot(toy)
        for taken, told in folders:
            missing = superseding.lacks(taken, now, {})
            if story[: len(told)] != told:
                # An exclusion is of a site from a round, whichever upload it has there.
                assert missing or (toy.model().excluded and toy.model().version == taken.models[0].version), step
            elif "put disks back" not in faults:  # That may take lines of the log too.
                assert missing is None, step


@pytest.mark.parametrize("evidence", ["a pinned version", "the figures"])
def test_a_backup_is_not_replaced_after_every_disk_was_put_back(evidence):
    toy = Toy(keep_versions=1, keep_uploads=0)
    disks = dict(toy.keys)

    def go_on(rounds):
        advance(toy, 1)
        if evidence == "a pinned version":
            toy.put("pin/m/1", 1)
        advance(toy, 1)
        if evidence == "the figures":
            toy.put("history/m", [Point(2, 1, 0.25, 0.0, 1000 + rounds)])
        advance(toy, rounds)
        return snapshot(toy)

    taken, toy.keys = go_on(0), disks
    assert superseding.lacks(taken, go_on(3), {}) == "version 2 of model m"


@pytest.mark.parametrize("folder_has", ["the fork", "the original"])
def test_nor_where_an_earlier_release_made_the_fork_and_listed_none(folder_has):
    toy, taken = Toy(keep_versions=1, keep_uploads=0), {}
    start = dict(toy.keys)
    for branch in ("the original", "the fork"):
        toy.keys = dict(start)
        advance_as_earlier_release(toy, 1 if branch == folder_has else 5)
        if branch == "the fork":
            toy.put("log/old", Action(0.5, "restore", "m: version 0"))
        taken[branch] = snapshot(toy)
    folder = taken.pop(folder_has)
    restore_in_place(toy, *taken.values())
    assert superseding.lacks(folder, snapshot(toy), {}) == "version 1 of model m"


@pytest.mark.parametrize("is_restored_since", [False, True])
def test_nor_where_that_release_published_the_last_version_of_the_folder(is_restored_since):
    toy = Toy(keep_versions=1, keep_uploads=0)
    start = dict(toy.keys)
    advance_as_earlier_release(toy, 1)
    advance(toy, 1)
    original, toy.keys = snapshot(toy), start
    toy.put("log/old", Action(0.5, "restore", "m: version 0"))
    advance_as_earlier_release(toy, 1)
    if is_restored_since:
        restore_in_place(toy, snapshot(toy))
    folder = snapshot(toy)
    restore_in_place(toy, original)
    assert superseding.lacks(folder, snapshot(toy), {}) == "version 1 of model m"


def two_histories_of_an_earlier_release(evidence):
    """Every disk was put back, so the log has no line of it. Returns an early and a late backup of each."""
    toy, taken = Toy(keep_versions=1, keep_uploads=0), []
    start = dict(toy.keys)
    for loss in (1.0, 2.0):
        toy.keys = dict(start)
        advance_as_earlier_release(toy, 1)
        if evidence == "means":
            toy.put("means/m/1", RoundMetrics(1, 1, 1, {"loss": loss}))
        early = snapshot(toy)
        advance_as_earlier_release(toy, 3)
        taken.append((early, snapshot(toy)))
    return taken


@pytest.mark.parametrize(
    "evidence",
    ["means", pytest.param("none", marks=pytest.mark.xfail(strict=True, reason="both histories leave the same facts"))],
)
def test_nor_where_its_disks_were_put_back_and_the_figures_are_gone(evidence):
    (folder, own), (_, other) = two_histories_of_an_earlier_release(evidence)
    assert superseding.lacks(folder, own, {}) is None
    assert superseding.lacks(folder, other, {}) == "version 1 of model m"


def test_a_backup_goes_on_after_its_models_were_restored_one_by_one_elsewhere():
    toy, standby = Toy(), Toy()
    assert toy.commit(admin.logged(Transaction((), (Put("drain/a", b"1"),)), 1, "drain", "a"))
    restore_in_place(standby, taken := snapshot(toy))
    assert superseding.lacks(taken, snapshot(standby), {}) is None
    following = superseding.carried_over(taken, snapshot(standby))
    assert set(following.log) == {*taken.log, *snapshot(standby).log}
    assert superseding.lacks(following, snapshot(standby), {}) is None


@pytest.mark.parametrize("lost_by", ["a restore on a new cluster", "disks that were put back"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_change_whose_line_is_lost_too_can_be_made_again(change, lost_by):
    toy = with_uploads()
    early, disks = snapshot(toy), dict(toy.keys)
    assert toy.commit(CHANGES[change](toy.view(), 1))
    nightly, toy.keys = snapshot(toy), disks
    if lost_by == "a restore on a new cluster":
        toy.put("cluster", Cluster("new", 3))
        restore_in_place(toy, early)
    assert superseding.lacks(nightly, snapshot(toy), {}).startswith(change)
    assert toy.commit(CHANGES[change](toy.view(), 2))
    assert superseding.lacks(nightly, snapshot(toy), {}) is None


@pytest.mark.parametrize("were_put_back", [False, True])
def test_a_backup_is_not_replaced_however_long_ago_every_disk_was_put_back(were_put_back):
    """Neither hashes nor figures are left to compare."""
    toy = Toy(keep_versions=1, keep_uploads=0)
    disks = dict(toy.keys)
    advance(toy, 1)
    taken, toy.keys = snapshot(toy), disks if were_put_back else toy.keys
    for node in "abc":
        toy.start(node)
        advance(toy, 1)
    assert superseding.lacks(taken, snapshot(toy), {}) == ("version 1 of model m" if were_put_back else None)


def test_nor_does_it_lose_an_upload_after_every_disk_was_put_back_within_its_round():
    toy = with_uploads("x", keep_versions=1, keep_uploads=0)
    disks = dict(toy.keys)
    assert toy.commit(toy.accepting("y", "y"))
    taken, toy.keys = snapshot(toy), disks
    toy.start("a")
    assert toy.commit(toy.closing())
    toy.finish()
    advance(toy, 1)
    assert superseding.lacks(taken, snapshot(toy), {})


@pytest.mark.parametrize("excluded", ["", "z"])
def test_a_backup_goes_on_after_its_round_was_restored_twice(excluded):
    toy = with_uploads("xz", keep_versions=1, keep_uploads=0)
    if excluded:
        assert toy.commit(admin.exclude(toy.view(), "m", 2, [excluded], 0))
    first = snapshot(toy)
    restore_in_place(toy, first)
    assert toy.commit(toy.accepting("y", "y"))
    restore_in_place(toy, snapshot(toy))
    assert toy.commit(toy.closing())
    toy.finish()
    advance(toy, 1)
    assert superseding.lacks(first, snapshot(toy), {}) is None


@pytest.mark.parametrize("restarts", [3, 12])
def test_and_after_restarts_within_its_round_and_more_than_the_ledger_lists(restarts, monkeypatch):
    monkeypatch.setattr(stretches, "KEPT", 8)
    toy = with_uploads("y", keep_versions=1, keep_uploads=0)
    toy.start("a")
    assert toy.commit(toy.accepting("z", "z"))
    taken = snapshot(toy)
    for _ in range(restarts):
        toy.start("b")
        advance(toy, 1)
    assert len(toy.model().round.reached) == min(8, 2 + restarts)
    assert superseding.lacks(taken, snapshot(toy), {}) is None


@pytest.mark.parametrize("restored", ["early", "nightly"])
def test_the_log_decides_for_uploads_that_an_earlier_release_has_accepted(restored, monkeypatch):
    toy, taken = with_uploads("", keep_versions=1, keep_uploads=0), {}
    with monkeypatch.context() as earlier:
        earlier.setattr(stretches, "current", lambda view, model: "")
        for name, site in (("early", "y"), ("nightly", "z")):
            assert toy.commit(toy.accepting(site, site))
            taken[name] = snapshot(toy)
    restore_in_place(toy, taken[restored])
    advance(toy, 2)
    assert (superseding.lacks(taken["nightly"], snapshot(toy), {}) is None) == (restored == "nightly")


@pytest.mark.xfail(strict=True, reason="counts of uploads compare only within a life, which that release did not note")
def test_and_lets_such_a_backup_go_on_after_a_restore_of_its_round_with_more_uploads(monkeypatch):
    toy = with_uploads("", keep_versions=1, keep_uploads=0)
    with monkeypatch.context() as earlier:
        earlier.setattr(stretches, "current", lambda view, model: "")
        assert toy.commit(toy.accepting("y", "y"))
    taken = snapshot(toy)
    assert toy.commit(toy.accepting("z", "z"))
    restore_in_place(toy, snapshot(toy))
    advance(toy, 2)
    assert superseding.lacks(replace(taken, models=[replace(taken.models[0], life="")]), snapshot(toy), {}) is None
