"""Disks that give errors, fail, hang or fill up, and nodes that are drained."""

import errno
import time

import pytest

from exactmerge import Admin
from exactmerge.flow import hangs
from exactmerge.formats.pack import Header
from exactmerge.rounds.state.facts import BlobId
from tests.drivers.programs import wait_until
from tests.simulation import disk
from tests.simulation.cluster import DATA
from tests.simulation.common.disks import create, fewest_copies, files, limit, most_used, push, state_of
from tests.simulation.disk import Inode
from tests.simulation.runner import simulate


def read_errors_on_every_disk(cluster, seconds):
    nodes = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    for node in nodes:
        node.disk.read_error = errno.EIO
    pulling = cluster.after(0, site.pull)
    time.sleep(seconds)
    unreachable = cluster.admin().status().blobs_unreachable
    for node in nodes:
        node.disk.read_error = 0
    pulling.join()
    time.sleep(30)
    return bool(unreachable), fewest_copies(cluster, nodes), cluster.admin().status().blobs_short_of_copies, site.pull()


@pytest.mark.parametrize(("seconds", "is_noticed"), [(2, False), (60, True)])
def test_read_errors_that_pass_cost_no_copy(seconds, is_noticed):
    assert simulate(read_errors_on_every_disk, seconds) == (is_noticed, 3, 0, True)


def damaged_last_copy(cluster):
    (node,) = cluster.add_nodes(1, copies=1)
    create(cluster)
    name, file = max(files(node).items())
    file.data[-1] ^= 1
    time.sleep(60)
    while_damaged = name in files(node), cluster.admin().status().blobs_unreachable
    file.data[-1] ^= 1
    time.sleep(30)
    return while_damaged, cluster.admin().status().blobs_unreachable


def test_a_damaged_last_copy_is_kept_and_counts_again_once_it_is_mended():
    assert simulate(damaged_last_copy) == ((True, 1), 0)


def damaged_inode(cluster, error, restarts):
    nodes = cluster.add_nodes(3)
    create(cluster)
    first, *_, last = files(nodes[0]).values()
    first.error = error
    last.data[-1] ^= 1
    if restarts:
        nodes[0].kill()
        nodes[0].start()
    time.sleep(60)
    return nodes[0].running, fewest_copies(cluster, nodes)


@pytest.mark.parametrize(("error", "restarts"), [(errno.EIO, False), (errno.EBADMSG, False), (errno.EBADMSG, True)])
def test_a_copy_that_stays_unreadable_is_replaced_and_stops_neither_the_scrub_nor_a_start(error, restarts):
    assert simulate(damaged_inode, error, restarts) == (True, 3)


def drain_onto_a_damaged_copy(cluster):
    old, new = cluster.add_nodes(2, copies=1)
    _, (site,) = create(cluster)
    push(site)
    admin = Admin(new.url, cluster.token)
    for file in files(new).values():
        file.data[-1] ^= 1
    admin.drain(old.name)
    assert wait_until(lambda: state_of(admin, old).state == "drained", 120, 0.01)
    return fewest_copies(cluster, [new])


def test_a_node_is_drained_only_once_the_copies_that_stay_have_been_read():
    assert simulate(drain_onto_a_damaged_copy) == 1


def round_through_drained_nodes(cluster, is_alone):
    stay = cluster.add_nodes(1 if is_alone else 3, zone="x", copies=1 if is_alone else 3)
    old = cluster.add_nodes(1, zone="x") + ([] if is_alone else cluster.add_nodes(1, zone="y"))
    load, (site,) = create(cluster)
    admin = Admin(stay[0].url, cluster.token)
    for node in old:
        admin.drain(node.name)
    assert wait_until(lambda: all(state_of(admin, node).state == "drained" for node in old), 60, 0.1)
    site.client = site.connect([old[0].url])
    outcome = push(site)
    for node in old:
        node.kill()
    return outcome, sum(name.endswith(load.record.pushes[0].receipt.upload) for node in stay for name in files(node))


@pytest.mark.parametrize(("is_alone", "quorum"), [(True, 1), (False, 2)])
def test_an_upload_through_a_drained_node_has_its_quorum_on_nodes_that_stay(is_alone, quorum):
    outcome, copies = simulate(round_through_drained_nodes, is_alone)
    assert outcome == "done" and copies >= quorum


def drain_beside_a_dead_zone(cluster):
    nodes = [cluster.add_nodes(1, zone=zone)[0] for zone in "xxyyz"]
    create(cluster, layers=1)
    nodes[:2] = sorted(nodes[:2], key=lambda node: -len(files(node)))  # One of a zone may hold nothing.
    nodes[-1].kill()
    admin, held = Admin(nodes[1].url, cluster.token), set(files(nodes[0]))
    admin.drain(nodes[0].name)
    time.sleep(60)
    return state_of(admin, nodes[0]).state, fewest_copies(cluster, nodes[1:4], held)


def test_a_drain_ends_while_a_zone_is_down():
    assert simulate(drain_beside_a_dead_zone) == ("drained", 3)


def a_zone_is_lost_and_returns(cluster, is_emptied):
    nodes = [cluster.add_nodes(1, zone=zone)[0] for zone in "xxyyzz"]
    _, (site,) = create(cluster, layers=4, close_at=1)

    def zones_after(seconds, among):
        """For each blob, how many files and how many zones it has."""
        time.sleep(seconds)
        held = [[node.zone for node in among if name in files(node)] for name in on_record(cluster)]
        return {(len(zones), len(set(zones))) for zones in held}

    for node in nodes[4:]:
        node.kill()
    assert push(site) == "done"
    seen = [zones_after(60, nodes[:4]), zones_after(120, nodes[:4])]
    for node in nodes[4:]:
        if is_emptied:
            node.disk.replace({})
        node.start()
    return [*seen, zones_after(60, nodes)]


def on_record(cluster):
    return [str(blob) for blob in cluster.ledger.view().blobs]


@pytest.mark.parametrize("is_emptied", [False, True])
def test_third_copies_wait_a_while_for_a_lost_zone_and_move_back_when_it_returns(is_emptied):
    assert simulate(a_zone_is_lost_and_returns, is_emptied) == [{(2, 2)}, {(3, 2)}, {(3, 3)}]


def emptied_beside_a_full_node(cluster, zones):
    kept, emptied, full = (cluster.add_nodes(1, zone=zone)[0] for zone in zones)
    full.disk.is_full = True
    create(cluster, layers=12)
    emptied.kill()
    emptied.disk.replace({})
    emptied.start()
    time.sleep(30)
    return fewest_copies(cluster, [kept, emptied])


@pytest.mark.parametrize("zones", ["xyz", "xxz"])
def test_a_full_node_keeps_no_blob_from_its_second_copy(zones):
    assert simulate(emptied_beside_a_full_node, zones) == 2


def two_with_room(cluster, zones):
    old = [cluster.add_nodes(1, zone=zone)[0] for zone in zones]
    _, (site,) = create(cluster)
    for node in old:
        node.disk.is_full = True
    site.client = site.connect([node.url for node in cluster.add_nodes(2, zone="new")])
    outcome = push(site)
    return outcome, cluster.admin().close_round("notes", 1, wait=True, timeout=30).published


def test_two_nodes_with_room_find_each_other_among_many_full_ones():
    assert simulate(two_with_room, "x" * 9) == ("done", True)


def disk_fails(cluster, fault):
    bad, *others = cluster.add_nodes(4)
    load, _ = create(cluster, layers=2)
    admin = Admin(others[0].url, cluster.token)
    vars(bad.disk).update(fault)
    time.sleep(90)
    node, cause = state_of(admin, bad), admin.model_status("notes").waiting_for
    seen = node.state, load.fetch(f"{bad.url}/ready", "")[0], fewest_copies(cluster, others), bad.name in cause
    vars(bad.disk).update(dict.fromkeys(fault, 0))
    time.sleep(30)
    return seen, state_of(admin, bad).state


@pytest.mark.parametrize(
    "fault", [{"write_error": errno.EROFS}, {"write_error": errno.EIO, "read_error": errno.EIO}, {"is_hung": True}]
)
def test_a_failed_disk_is_named_and_its_copies_are_made_again(fault):
    assert simulate(disk_fails, fault) == (("down", 503, 3, True), "up")


def every_holder_is_read_only(cluster):
    old = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    for node in old:
        node.disk.write_error = errno.EROFS
    time.sleep(15)
    cause = cluster.admin().model_status("notes").waiting_for
    site.client = site.connect([node.url for node in cluster.add_nodes(2)])
    push(site)
    cluster.admin().close_round("notes", 1, wait=True, timeout=30)
    time.sleep(30)
    return "without a working disk" in cause, fewest_copies(cluster, cluster.nodes[3:])


def test_copies_are_rescued_from_disks_that_can_only_be_read():
    assert simulate(every_holder_is_read_only) == (True, 2)


def push_after_a_cut(cluster, spoil):
    """Only the first node has the upload's start."""
    first, *others = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    site.client = site.connect([first.url])
    first.traps["before_accept"] = first.kill
    push(site)
    name = next(name for name in files(first) if BlobId.parse(name).round == 1)
    starts = first.disk.folders[DATA / "partial"]
    starts[f"{name}.cut"] = Inode(files(first)[name].data[:-1])
    for node in cluster.nodes:
        node.kill()
        files(node).pop(name, None)
        node.start()
    time.sleep(20)
    spoil(starts)
    site.client = site.connect([other.url for other in others])
    return [site.push().outcome for _ in range(2)][-1]


def give_errors(starts):
    for file in starts.values():
        file.error = errno.EIO


@pytest.mark.parametrize("spoil", [give_errors, dict.clear])
def test_a_start_that_cannot_be_read_does_not_block_a_push(spoil):
    assert simulate(push_after_a_cut, spoil) == "done"


def disk_hangs(cluster, fault):
    bad, other, *_ = cluster.add_nodes(5)
    load, _ = create(cluster)
    setattr(bad.disk, fault, True)
    time.sleep(15)
    return state_of(Admin(other.url, cluster.token), bad).state, load.fetch(f"{bad.url}/ready", "")[0]


@pytest.mark.parametrize("fault", ["is_hung", "hangs_reads"])
def test_a_node_whose_disk_hangs_steps_aside_before_a_site_gives_up(fault):
    """Its peers then ask it for no start of an upload."""
    assert simulate(disk_hangs, fault) == ("slow", 503)


def hang(node, number):
    """Its files of this round. Returns them."""
    hanging = [file for name, file in files(node).items() if BlobId.parse(name).round == number]
    for file in hanging:
        file.hangs = True
    return hanging


def file_hangs(cluster, read_by):
    other, bad, _ = cluster.add_nodes(3)
    load, (site,) = create(cluster, layers=2)
    admin, hanging = Admin(other.url, cluster.token), hang(bad, 0)
    if read_by == "a round":
        push(site)
        admin.close_round("notes", 1, wait=True, timeout=300)
    wait_until(lambda: state_of(admin, bad).state == "slow", 120)
    seen = [load.fetch(f"{bad.url}/ready", "")[0], push(site)]
    for file in hanging:
        file.hangs = False
    wait_until(lambda: state_of(admin, bad).state == "up", 30)
    return seen


@pytest.mark.parametrize("read_by", ["a round", "the scrub"])
def test_so_does_one_on_whose_sound_disk_a_file_hangs(read_by):
    assert simulate(file_hangs, read_by) == [503, "done"]


def file_hangs_in_a_bare_quorum(cluster):
    other, bad, gone = cluster.add_nodes(3)
    _, (site,) = create(cluster, layers=2)
    gone.kill()
    hang(bad, 0)
    for number in (1, 2, 3):
        if (outcome := push(site)) != "done":
            break
        Admin(other.url, cluster.token).close_round("notes", number, wait=True, timeout=300)
    return outcome


def test_rounds_go_on_past_a_file_that_hangs_on_a_node_that_the_quorum_needs():
    assert simulate(file_hangs_in_a_bare_quorum) == "done"


def upload_hangs_in_a_bare_quorum(cluster):
    other, bad, gone = cluster.add_nodes(3)
    _, sites = create(cluster, sites=3, layers=2)
    gone.kill()
    for site in sites:
        push(site)
    hanging = hang(bad, 1)
    for node in (other, bad):  # They begin their sums again.
        node.kill()
        node.start()
    time.sleep(5)
    closed = Admin(other.url, cluster.token).close_round("notes", 1, wait=True, timeout=120)
    is_replaced = wait_until(lambda: not set(hanging) & set(files(bad).values()), 120)
    return len(hanging), closed.published, bool(is_replaced)


def test_a_copy_that_hangs_is_read_elsewhere_and_replaced():
    assert simulate(upload_hangs_in_a_bare_quorum) == (3, True, True)


def files_hang_on_every_node(cluster):
    nodes = cluster.add_nodes(2)
    load, _ = create(cluster, layers=2)
    for node, name in zip(nodes, sorted(files(nodes[0])), strict=False):
        files(node)[name].hangs = True
    time.sleep(180)
    return [load.fetch(f"{node.url}/ready", "")[0] for node in nodes], cluster.admin().model_status("notes").waiting_for


def test_a_balancer_still_finds_nodes_when_a_file_hangs_on_each():
    ready, cause = simulate(files_hang_on_every_node)
    assert ready == [200, 200] and "'node0', 'node1' hang" in cause


def too_many_files_hang(cluster):
    hangs.MOST_HUNG_READS = 1
    bad, leaving, *others = cluster.add_nodes(5)
    _, (site,) = create(cluster, layers=4)
    admin, hanging = Admin(others[0].url, cluster.token), hang(bad, 0)
    time.sleep(120)
    admin.drain(leaving.name)
    wait_until(lambda: state_of(admin, leaving).state == "drained", 120)
    seen = state_of(admin, bad).state == "down", state_of(admin, leaving).state, push(site)
    for file in hanging:
        file.hangs = False
    return *seen, bool(wait_until(lambda: state_of(admin, bad).state == "up", 60))


def test_a_node_that_reads_no_more_blobs_holds_up_no_drain():
    assert simulate(too_many_files_hang) == (True, "drained", "done", True)


def too_many_files_hang_in_a_bare_quorum(cluster):
    hangs.MOST_HUNG_READS = 1
    return file_hangs_in_a_bare_quorum(cluster)


def test_it_still_stores_if_the_quorum_needs_it():
    assert simulate(too_many_files_hang_in_a_bare_quorum) == "done"


def last_copy_hangs(cluster):
    (node,) = cluster.add_nodes(1, copies=1)
    _, (site,) = create(cluster, layers=2)
    push(site)
    before, hanging, admin = set(files(node)), hang(node, 0), cluster.admin()
    node.kill()
    node.start()
    time.sleep(5)
    admin.close_round("notes", 1)
    time.sleep(120)
    seen = admin.latest("notes").version, before <= set(files(node))
    for file in hanging:
        file.hangs = False
    time.sleep(60)
    return seen, admin.latest("notes").version, admin.status().blobs_unreachable


def test_a_last_copy_that_hangs_is_kept_and_counts_again_once_it_answers():
    assert simulate(last_copy_hangs) == ((0, True), 1, 0)


def node_dies_on_tight_disks(cluster):
    nodes = cluster.add_nodes(4)
    _, (site,) = create(cluster, width=64, keep_versions=20, keep_uploads=1)
    admin = Admin(nodes[0].url, cluster.token)

    def publish(number):
        push(site)
        admin.close_round("notes", number, wait=True, timeout=60)

    for number in range(1, 23):
        publish(number)
    time.sleep(30)
    limit(nodes, int(most_used(nodes) / 0.85))
    push(site)
    nodes[-1].kill()
    time.sleep(30)
    admin.close_round("notes", 23, wait=True, timeout=60)
    for number in (24, 25):
        time.sleep(30)
        publish(number)
    return admin.latest("notes").version, admin.status().blobs_short_of_copies > 0


def test_third_copies_leave_room_for_the_rounds():
    assert simulate(node_dies_on_tight_disks) == (25, True)


def exclusions_on_tight_disks(cluster):
    nodes = cluster.add_nodes(3)
    _, sites = create(cluster, sites=7, layers=2, width=96, hold=True)
    admin = cluster.admin()
    for site in sites:
        push(site)
    time.sleep(10)
    before = most_used(nodes)
    admin.close_round("notes", 1)
    time.sleep(10)
    limit(nodes, before + int(1.5 * (most_used(nodes) - before)))
    for site in sites[:5]:
        admin.exclude("notes", [site.site], round=1)
        assert wait_until(lambda: admin.model_status("notes").held, 60, 1.0)
    admin.approve("notes", 1)
    return admin.latest("notes").version, fewest_copies(cluster, nodes) >= 2


def test_a_full_disk_gives_up_the_merges_that_a_round_has_dropped():
    assert simulate(exclusions_on_tight_disks) == (1, True)


def gauge_and_push(cluster):
    (node,) = cluster.add_nodes(1, copies=1)
    load, (site,) = create(cluster, layers=2, width=96)
    limit([node], most_used([node]) + cluster.ledger.view().models["notes"].round.version_bytes - 1)
    lines = load.fetch(f"{node.url}/metrics", cluster.token)[1].decode().splitlines()
    push(site)
    return [line.split()[1] for line in lines if line.startswith("exactmerge_disk_free")], load.record.pushes[0].code


def test_the_gauge_of_free_room_leaves_out_what_is_kept_for_the_next_version():
    assert simulate(gauge_and_push) == (["0.0"], "disk_full")


def read_errors_after_a_time_out(cluster):
    def fail_slowly(number):
        if number:
            cluster.world.sleep(6)
        fail_with(number)

    (node,), fail_with = cluster.add_nodes(1, copies=1), disk.fail_with
    create(cluster)
    disk.fail_with, node.disk.read_error = fail_slowly, errno.EIO
    assert wait_until(lambda: cluster.admin().status().blobs_unreachable, 600, 1)
    time.sleep(60)
    node.disk.read_error = 0
    time.sleep(20)
    return cluster.admin().status().blobs_unreachable


def test_copies_count_again_soon_after_errors_that_were_slow_to_come():
    assert simulate(read_errors_after_a_time_out) == 0


def every_copy_is_damaged(cluster, places):
    nodes = cluster.add_nodes(3)
    create(cluster)
    name = next(str(blob) for blob, copies in cluster.ledger.view().blobs.items() if parts_of(nodes[0], blob)[2:])
    starts = [0, *parts_of(nodes[0], BlobId.parse(name))]
    for node, place in zip(nodes, places, strict=True):
        files(node)[name].data[starts[place]] ^= 1
        node.disk.read_error = errno.EIO  # so that no copy is still trusted when the next is found out
    time.sleep(30)
    for node in nodes:
        node.disk.read_error = 0
    time.sleep(100)
    return fewest_copies(cluster, nodes), cluster.admin().status().blobs_unreachable


def parts_of(node, blob):
    """Where those that are not empty begin."""
    header = Header.parse(bytes(files(node)[str(blob)].data), blob.hash)
    return [offset for offset, size in zip(header.offsets, header.sizes, strict=False) if size]


@pytest.mark.parametrize(("places", "outcome"), [((1, 2, 3), (3, 0)), ((0, 1, 1), (3, 0)), ((2, 2, 2), (0, 1))])
def test_a_blob_is_put_together_from_copies_that_are_damaged_in_different_parts(places, outcome):
    assert simulate(every_copy_is_damaged, places) == outcome
