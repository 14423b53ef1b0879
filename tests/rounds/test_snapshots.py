"""Which snapshot follows which, whatever was restored or rolled back between them."""

import random

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import Action
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.archive.snapshots import Snapshot, builds_on, check_deleted, newest, newest_of, surplus
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.reports.history import Point
from exactmerge.rounds.state.facts import Enrolment
from tests.rounds.common.restoring import (
    Toy,
    as_of_an_earlier_release,
    delete,
    restore_in_place,
    roll_back,
    snapshot,
    with_uploads,
)

CHANGES = {
    "a pin": lambda toy: admin.set_pin(toy.view(), "m", 1, True, 0),
    "a hold": lambda toy: admin.set_policy(toy.view(), "m", {"hold": True}, 0),
    "a cap": lambda toy: admin.set_cap(toy.view(), "m", "y", 500, 0),
    "a rotation": lambda toy: admin.set_token(toy.view(), "m", "w", "new", 0),
    "an exclusion": lambda toy: admin.exclude(toy.view(), "m", 2, ["z"], 0),
    "a discard": lambda toy: admin.rollback(toy.view(), "m", 2, 1, True, 0),
    "an upload": lambda toy: toy.accepting("y", "y"),
}


def named(**backups):
    return [Snapshot(*item) for item in backups.items()]


def pruned(snapshots, keep=1, broken=()):
    return {each.id for each in surplus(snapshots, {each.id for each in snapshots} - set(broken), keep)}


def advance(toy, rounds):
    for _ in range(rounds):
        toy.round()
        if collecting := retention.collect(toy.view(), "m"):
            assert toy.commit(collecting)


@pytest.mark.parametrize("rounds", [0, 4])
@pytest.mark.parametrize("lost_by", ["a restore in place", "a restore on a new cluster", "disks that were rolled back"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_snapshot_with_a_change_that_the_cluster_has_lost_is_never_pruned(change, lost_by, rounds):
    toy = with_uploads("z", keep_versions=1, keep_uploads=0)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"w": Enrolment("its own")}, 0))
    early, disks = snapshot(toy), dict(toy.keys)
    assert toy.commit(CHANGES[change](toy))
    nightly = snapshot(toy)
    if lost_by == "disks that were rolled back":
        roll_back(toy, disks)
    else:
        restore_in_place(toy := toy if lost_by == "a restore in place" else Toy(), early)
    if lifting := admin.set_policy(toy.view(), "m", {"hold": False}, 0):  # A restore in place keeps it.
        assert toy.commit(lifting)
    advance(toy, rounds)
    snapshots = named(early=early, nightly=nightly, last=snapshot(toy))
    assert pruned(snapshots) == {"early"}
    assert newest([snapshots[0], snapshots[2]]).id == "last"
    if lost_by == "a restore in place":  # The ledger has one history, in which the admin chose this.
        assert newest(snapshots).id == "last"
    else:
        with pytest.raises(Refused, match=r"rival histories.*nightly.* or last"):
            newest(snapshots)


def test_a_wrong_clock_changes_no_order_and_a_broken_snapshot_replaces_none():
    toy, taken = Toy(), {}
    for name, time in zip("abcd", (4, 3, 2, 1), strict=True):
        advance(toy, 1)
        taken[name] = replace(snapshot(toy), time=time)
    assert newest(named(**taken)).id == "d"
    assert pruned(named(**taken), keep=2) == {"a", "b"}
    assert pruned(named(**taken), keep=2, broken="d") == {"a"}


def test_a_name_means_the_model_that_has_it_and_a_deleted_one_keeps_its_last_snapshot():
    toy = Toy()
    first = snapshot(toy)
    advance(toy, 1)
    second = snapshot(toy)
    delete(toy)
    toy.create("m2")
    snapshots = named(first=first, second=second, third=snapshot(toy))
    assert [newest_of(snapshots, name)[0].id for name in ("m", "m1")] == ["third", "second"]
    assert pruned(snapshots) == {"first"}
    assert toy.commit(admin.delete_model(toy.view(), "m", "m2", 0))
    with pytest.raises(Refused, match="m1 or m2"):
        newest_of([*snapshots, Snapshot("empty", snapshot(toy))], "m")


@pytest.mark.parametrize("since", ["more rounds", "a restore of an older one", "disks that were rolled back"])
def test_an_earlier_releases_snapshot_is_pruned_only_by_name(since):
    toy = Toy(keep_versions=1, keep_uploads=0)
    older, disks = as_of_an_earlier_release(snapshot(toy), "older"), dict(toy.keys)
    assert toy.commit(toy.accepting("y", "y"))
    earlier = as_of_an_earlier_release(snapshot(toy))
    if since == "a restore of an older one":
        restore_in_place(toy, older)
    elif since == "disks that were rolled back":
        roll_back(toy, disks)
    advance(toy, 3)
    snapshots = named(earlier=earlier, last=snapshot(toy))
    assert not pruned(snapshots)
    if since == "more rounds":
        assert newest(snapshots).id == "last"
    elif since == "a restore of an older one":
        with pytest.raises(Refused, match="rival histories"):
            newest(snapshots)


@pytest.mark.parametrize("faults", [(), ("exclude", "restart"), ("push", "restart", "copy disks", "roll disks back")])
@pytest.mark.parametrize("seed", range(60))
def test_after_any_restores_a_model_builds_only_on_snapshots_of_its_own_past(seed, faults):
    """`story` is every upload, exclusion, version, restart and restore that led to the model as it is."""
    rng, toy = random.Random(seed), Toy(sites="xyzw", keep_versions=1, keep_uploads=0)
    story, folders, disks = [], [], []
    for step in range(70):
        counted = [receipt.site for receipt in toy.model().counted]
        free = sorted(set("xyzw") - {receipt.site for receipt in toy.model().accepted})
        match kind := rng.choice(["push", "push", "publish", "publish", "back up", "restore", *faults]):
            case "exclude" if len(counted) > 1:
                assert toy.commit(admin.exclude(toy.view(), "m", toy.model().round.number, counted[:1], step))
            case "restart":
                toy.start(rng.choice("abc"))
            case "push" if free:
                assert toy.commit(toy.accepting(rng.choice(free), f"upload{step}"))
            case "publish" if len(free) < 4:
                assert toy.commit(toy.closing())
                toy.finish()
                assert toy.commit(retention.collect(toy.view(), "m"))
            case "restore" if folders:
                taken, story = rng.choice(folders)
                restore_in_place(toy, taken)
            case "roll disks back" if disks:
                keys, story = rng.choice(disks)
                roll_back(toy, keys)
            case _:
                if kind == "copy disks":
                    disks.append((dict(toy.keys), story))
                elif kind == "back up":
                    folders.append((snapshot(toy), story))
                continue
        story, (now,) = [*story, (kind, step)], snapshot(toy).models
        for taken, told in folders:
            is_past = story[: len(told)] == told
            if builds_on(now, taken.models[0]):
                assert is_past, step
            elif is_past:
                assert sum(kind == "restore" for kind, _ in story[len(told) :]) > backup.PAST_LIVES, step


def test_a_prune_keeps_the_snapshot_that_links_a_spared_one_to_a_new_cluster():
    old, new, taken = Toy(), Toy(), {}
    early = snapshot(old)
    advance(old, 1)
    taken["spared"] = snapshot(old)
    restore_in_place(old, early)
    for name in ("surplus", "link"):
        advance(old, 1)
        taken[name] = snapshot(old)
    restore_in_place(new, taken["link"])
    snapshots = named(**taken, last=snapshot(new))
    assert pruned(snapshots) == {"surplus"}
    assert newest([each for each in snapshots if each.id != "surplus"]).id == "last"


@pytest.mark.parametrize("deleted_at", ["old", "new"])
def test_a_deletion_does_not_reach_into_the_cluster_where_the_model_lives_on(deleted_at):
    toys = {"old": Toy(), "new": Toy()}
    restore_in_place(toys["new"], first := snapshot(toys["old"]))
    delete(deleting := toys.pop(deleted_at))
    deleting.create("m2")
    assert newest(named(first=first, without=snapshot(deleting))).id == "without"
    (living,), own = toys.values(), {}
    for name in "abc":
        advance(living, 1)
        own[name] = snapshot(living)
    snapshots = named(first=first, without=snapshot(deleting), **own)
    assert pruned(snapshots, keep=3) <= {"first"}
    with pytest.raises(Refused, match=r"rival histories.*without.* or c"):
        newest(snapshots)


@pytest.mark.parametrize("is_forked", [False, True])
@pytest.mark.parametrize("evidence", ["a pin", "figures", "means", "an upload", "a site", "a line", "none"])
def test_an_earlier_releases_snapshot_is_not_passed_over_for_a_cluster_that_went_back_on_it(evidence, is_forked):
    toy = Toy(keep_versions=1, keep_uploads=0)
    disks = dict(toy.keys)

    def publish(mark):
        advance(toy, 1)
        toy.put("history/m", [Point(1, 1, mark if evidence == "figures" else 0.5, 0.0, 1000)])
        if evidence == "a pin":
            toy.put("pin/m/1", 1)
        if evidence == "means":
            toy.put("means/m/1", RoundMetrics(1, 1, 1, {"loss": mark}))

    publish(1.0)
    if evidence == "an upload":
        assert toy.commit(toy.accepting("y", "y"))
    if evidence == "a site":
        toy.put("site/m/new", Enrolment("hash"))
    if evidence == "a line":
        toy.put("log/last", Action(9.0, "cap_site", "m: 'x' at 5"))
    earlier = as_of_an_earlier_release(snapshot(toy))
    if is_forked:
        roll_back(toy, disks)
        publish(2.0)
    advance(toy, 3)
    if evidence == "none":
        toy.put("history/m", [])
    snapshots = named(earlier=earlier, last=snapshot(toy))
    if is_forked or evidence == "none":
        with pytest.raises(Refused, match="rival histories"):
            newest(snapshots)
    else:
        assert newest(snapshots).id == "last"


@pytest.mark.parametrize("rounds", [1, 3, 8, 9])
def test_a_fork_inside_the_open_round_of_an_earlier_releases_snapshot_is_seen(rounds):
    toy = Toy(keep_versions=1, keep_uploads=0)
    disks = dict(toy.keys)
    assert toy.commit(toy.accepting("x", "lost"))
    earlier = as_of_an_earlier_release(snapshot(toy))
    roll_back(toy, disks)
    advance(toy, rounds)
    with pytest.raises(Refused, match="rival histories"):
        newest(named(earlier=earlier, last=snapshot(toy)))


@pytest.mark.parametrize("deleted_at", ["old", "new"])
def test_a_deletion_follows_a_restore_that_recorded_no_source(deleted_at):
    def as_of_0_7_0(toy):
        taken = snapshot(toy)
        return replace(taken, models=[replace(model, format=6) for model in taken.models], sources={})

    toys = {"old": Toy(), "new": Toy()}
    restore_in_place(toys["new"], first := as_of_0_7_0(toys["old"]))
    delete(deleting := toys.pop(deleted_at))
    deleting.create("m2")
    without = replace(as_of_0_7_0(deleting), log=first.log)
    assert newest(named(first=first, without=without)).id == "without"
    (living,) = toys.values()
    advance(living, 1)
    log = first.log if deleted_at == "old" else [*first.log, Action(9.0, "pin", "m: version 1")]
    for later in (replace(snapshot(living), log=first.log), replace(as_of_0_7_0(living), log=log)):
        with pytest.raises(Refused, match="lives on"):
            check_deleted(["m1"], without, named(first=first, later=later))
