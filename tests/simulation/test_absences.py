"""Sites that miss rounds catch up in one step, and hold the bytes that everyone holds.

A longer run: python -m tests.simulation.test_absences ROUNDS SEED
"""

import sys
import time
from collections import Counter
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from exactmerge import machine
from exactmerge.client.site.pull import syndromes
from exactmerge.server.gateway.routes import derived
from exactmerge.server.store.peers import Peers
from tests.client.federation import contents
from tests.drivers import folded
from tests.drivers.folded import USUAL, Folded
from tests.faults import patches
from tests.simulation.nemesis import Nemesis
from tests.simulation.runner import simulate
from tests.simulation.timing import link

SHARDS = 4  # that are large enough: two tiles, a matrix and a group
EXPIRY_S = 10
TURNS = {"keep_versions": 8, "sample": 2, "round_every_s": 3600}
SMALL = USUAL / 4  # moves the residual about as far as a short round of real training does


def federation(cluster, zones=3, cache_bytes=None, **policy):
    folded.SHAPES.update({folded.CUT: (640, 256), folded.WHOLE: (320, 256)} | dict.fromkeys(folded.GROUP, (200, 180)))
    folded.TILE_WEIGHTS = 320 * 256
    patches.fold_small_matrices()
    for number in range(3):
        cluster.add_nodes(1, zone=f"zone{number % zones}", cache_bytes=cache_bytes)
    model = Folded(cluster.urls, cluster.token, cluster.folder, **{"keep_versions": 2, "keep_uploads": 0} | policy)
    model.round(8 * USUAL)  # as far as many rounds would
    return model


def counting(module, *names):
    calls = Counter()

    def counted(name, function):
        return lambda *arguments: calls.update([name]) or function(*arguments)

    for name in names:
        setattr(module, name, counted(name, getattr(module, name)))
    return calls


def rounds(model, count):
    for _ in range(count):
        model.push("a", SMALL)
        model.close()
        model.expect()
    time.sleep(EXPIRY_S)


def pulled(site, model):
    """The bytes that it took, once the start has been compared with a newcomer's and a follower's."""
    start = site.pull(rank=0)
    assert contents(start.base) == model.start()
    return start.downloaded_bytes


def kinds_held(site):
    return Counter(name.partition(".")[0] for name in site.workspace.pieces.names())


def away_and_back(cluster):
    model, made = federation(cluster, zones=1), counting(derived, "encode_syndrome", "encode_history")
    rounds(model, 3)
    sites = [model.site(folder=f"away{number}") for number in range(6)]
    for site in sites:
        site.pull(rank=0)
        site.close()
        rounds(model, 1)
    rounds(model, 4)
    manifest = model.manifest()
    sizes = [pulled(site, model) for site in sites]
    whole = sum(result.grid.size + result.head.size + result.spill.size for result in manifest.shards)
    assert sizes[-1] < sizes[0] < 0.7 * whole, (sizes, whole)
    assert [site.fetch_ahead() > 0 for site in sites] == [True] * len(sites)
    assert made == {"encode_syndrome": SHARDS, "encode_history": SHARDS}, made
    rounds(model, 1)
    on_the_clock = sum(result.update_bytes - result.patch.size for result in model.manifest().shards)
    assert pulled(sites[0], model) == on_the_clock and not kinds_held(sites[0])["counts"]


def test_one_syndrome_serves_absences_that_outlast_the_kept_versions_and_the_site_then_follows_again():
    simulate(away_and_back)


def by_turns(cluster):
    model = federation(cluster, **TURNS)
    rounds(model, 1)
    site, made = model.site(folder="turns"), counting(derived, "encode_syndrome", "encode_history")
    pulled(site, model)
    for gap, is_one_step in [(2, False), (6, True), (2, True), (11, True), (1, False), (2, False)]:
        rounds(model, gap)
        pulled(site, model)
        assert kinds_held(site)["counts"] == SHARDS * is_one_step, (gap, kinds_held(site))
        assert bool(site.fetch_ahead()) != is_one_step
    assert made["encode_syndrome"] and made["encode_history"]


def test_a_site_that_takes_turns_gets_the_history_only_once_two_follow_each_other():
    simulate(by_turns)


def in_memory(cluster):
    from tests.client.common.fetching_ahead import Trainer

    model, calls = federation(cluster), counting(syndromes, "decode_syndrome", "with_history")
    trainer = Trainer(model.site(folder="trainer"))
    for gap in (1, 5, 1, 1, 4, 4):
        rounds(model, gap)
        trainer.take()
        trainer.check(model)
        trainer.site.close()
    assert calls["decode_syndrome"] == 3 * SHARDS and calls["with_history"] >= SHARDS, calls


def test_a_trainer_that_keeps_the_weights_in_memory_catches_up_likewise():
    simulate(in_memory)


def spoilt(cluster, how, policy):
    model = federation(cluster, **policy)
    rounds(model, 1)
    (site := model.site(folder="away")).pull(rank=0)
    site.close()
    rounds(model, 5)
    encode = derived.encode_syndrome
    if how == "an earlier release":
        derived.FILE = SimpleNamespace(fullmatch=lambda _: None)
    elif how == "other counts":
        derived.encode_syndrome = lambda grids, shard: encode([grid.cells.fill(0) or grid for grid in grids], shard)
    else:
        derived.encode_syndrome = lambda *arguments: encode(*arguments)[::-1]
    calls = counting(syndromes, "decode_syndrome")
    size, whole = pulled(site, model), sum(result.grid.size for result in model.manifest().shards)
    assert not kinds_held(site)["counts"] and calls["decode_syndrome"] == SHARDS
    assert (size < whole) == bool(policy)


@pytest.mark.parametrize(("how", "policy"), [("an earlier release", {}), ("other counts", {}), ("noise", TURNS)])
def test_a_site_takes_the_whole_grid_or_the_patches_if_the_nodes_give_no_right_syndrome(how, policy):
    simulate(spoilt, how, policy)


def without_room(cluster):
    model = federation(cluster, zones=1)
    rounds(model, 1)
    (site := model.site(folder="away")).pull(rank=0)
    site.close()
    rounds(model, 5)
    avoided, made_here = counting(Peers, "avoid"), derived._made_here

    def behind_an_upload(services, *arguments):
        services.bulk.lent = 1 << 50
        return made_here(services, *arguments)

    derived._made_here = behind_an_upload
    pulled(site, model)
    assert not (kinds_held(site)["counts"] or avoided)


def test_a_site_takes_the_whole_grid_while_large_uploads_leave_no_room_and_no_node_counts_as_silent():
    simulate(without_room)


def in_a_small_cache(cluster, befalls):
    """How many syndromes are made for two sites, if this befalls the nodes between their pulls."""
    model, made = federation(cluster, zones=1, cache_bytes=1 << 15), counting(derived, "encode_syndrome")
    rounds(model, 1)
    first, second = sites = [model.site(folder=f"away{number}") for number in range(2)]
    for site in sites:
        site.pull(rank=0)
        site.close()
    rounds(model, 5)
    stores = [node.node.store for node in cluster.nodes]
    size = pulled(first, model)
    first.close()
    assert sum(store.disk.cached_bytes for store in stores)
    for node, store in zip(cluster.nodes, stores, strict=True):
        assert not node.disk.names(store.disk.folder / "partial")
        node.disk.is_full = befalls == "full disks"
        for kept in store.writer.disk_cache._by_model.values() if befalls == "damage" else ():
            kept.file[0]._inode.data.reverse()
    time.sleep(2)
    assert any(store.disk.cached_bytes for store in stores) == (befalls != "full disks")
    for node in cluster.nodes:
        node.disk.is_full = False
    assert pulled(second, model) == size < sum(result.grid.size for result in model.manifest().shards)
    second.close()
    rounds(model, 3)
    assert not any(store.disk.cached_bytes for store in stores)
    return made["encode_syndrome"]


@pytest.mark.parametrize("befalls", ["nothing", "full disks", "damage"])
def test_syndromes_that_outgrow_the_memory_are_made_once_while_a_disk_can_keep_them(befalls):
    assert (simulate(in_a_small_cache, befalls) <= SHARDS) == (befalls == "nothing")


def over_links(cluster, moved, speeds):
    """For each speed in Mbit/s, how many of 40 shards come by a syndrome, and the seconds. Making one takes one."""
    folded.SHAPES.clear()
    folded.SHAPES[folded.CUT], folded.TILE_WEIGHTS, machine.cores = (40 * 256, 256), 256 * 256, lambda: 8
    cluster.add_nodes(2)
    model = Folded(cluster.urls, cluster.token, cluster.folder, keep_versions=1, keep_uploads=0)
    for _ in range(2):
        model.round(moved)
    sites = [model.site(folder=f"away{number}") for number in range(len(speeds))]
    for site in sites:
        site.pull(rank=0)
        site.close()
    encode, calls = derived.encode_syndrome, counting(syndromes, "decode_syndrome")
    derived.encode_syndrome = lambda *arguments: time.sleep(1) or encode(*arguments)
    rounds(model, 3)
    start, tried, took_s = model.start(), [], []
    for site, mbit in zip(sites, speeds, strict=True):
        calls.clear()
        cluster.world.running.machine.hardware = link(mbit, 100, 0.002)
        began_at = cluster.world.now
        assert contents(site.pull(rank=0).base) == start
        took_s.append(cluster.world.now - began_at)
        site.close()
        tried.append(calls["decode_syndrome"])
    return tried, took_s


def test_a_fast_link_does_not_wait_for_syndromes_and_a_slow_one_takes_few_whole_grids():
    (fast, slow), _ = simulate(over_links, 8 * USUAL, [1000, 0.1])
    assert fast <= syndromes.FIRST_AT_ONCE and slow >= 37


def test_no_syndrome_is_made_while_the_whole_grid_is_small():
    assert simulate(over_links, SMALL / 4, [0.1])[0] == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first shards wait for their syndromes")
def test_a_fast_link_has_all_shards_before_one_syndrome_could_be_made():
    _, (took_s,) = simulate(over_links, 8 * USUAL, [1000])
    assert took_s < 1


def any_absences(cluster, count):
    """Each fault begins at some moment of the pulls. Sites take turns in the second half, and their disks err."""
    model, rng = federation(cluster, zones=2, keep_versions=3), cluster.world.random_for("absences")
    nemesis = Nemesis(cluster, SimpleNamespace(record=None), rng)
    kept, wrong = counting(syndromes.CatchingUp, "_keep"), []
    chances = {model.site(folder=f"site{number}"): chance for number, chance in enumerate((0.08, 0.15, 0.3, 0.6, 0.9))}

    def fail(fault):
        with contextmanager(fault)():
            time.sleep(rng.uniform(1, 20))

    for number in range(count):
        if number == count // 2:
            model.admin.set_policy(model.name, sample=2, round_every_s=3600)
        if number % 20 == 15:
            model.admin.rollback(model.name, earlier := len(model.exact) - 2)
            model.exact[len(model.exact)] = model.exact[earlier]
        rounds(model, 1)
        faults = nemesis.tolerable()
        failing = cluster.after(rng.uniform(0, 0.1), lambda: fail(faults[rng.choice(sorted(faults))]))  # noqa: B023
        present = [site for site, chance in chances.items() if rng.random() < chance]
        for site in present:
            files = sorted(site.workspace.pieces.folder.glob("c*")) if rng.random() < 0.1 else []
            if files:
                (file := rng.choice(files)).write_bytes(file.read_bytes()[:-99] + bytes(range(99)))
        starts = [contents(site.pull(rank=0).base) for site in present]
        wrong += [number] * (len(starts) - starts.count(model.start()))
        for site in present:
            site.fetch_ahead() if rng.random() < 0.5 else site.close()
        failing.ended.wait()
        nemesis.revive()
    assert not wrong
    return kept["_keep"]


def test_sites_with_any_absences_hold_the_same_bytes_while_nodes_fail():
    assert simulate(any_absences, 25) >= 3 * SHARDS


if __name__ == "__main__":
    print(simulate(any_absences, int(sys.argv[1]), seed=int(sys.argv[2])), "shards caught up in one step")
