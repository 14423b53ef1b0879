"""Faults that seeds have shown, each as the shortest scenario that shows it."""

import asyncio
import time

import pytest

from exactmerge import Admin
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http import blocking
from exactmerge.client.http.transport import Transport
from exactmerge.flow.probes import Probes
from exactmerge.server.store.care import upkeep
from exactmerge.server.store.peers import Peers
from tests.client.roles import auditor
from tests.faults.checker import Traffic, check
from tests.faults.stewards import Undoer
from tests.faults.workload import Shape, Trainer
from tests.simulation.nemesis import BLOBS
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload


def restore_without_an_upload(cluster):
    nodes = cluster.add_nodes(5)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    site, admin = Trainer(load, *load.create().popitem()), cluster.admin()
    time.sleep(10)  # for version 0 to have three copies
    site.pull()
    site.train()
    for node in nodes:  # A third copy that is on its way would outlast its senders.
        node.node.store.has_room_for_copies = lambda: False
    site.push()
    upload = load.record.pushes[0].receipt.upload
    holders = [node for node in nodes if any(name.endswith(upload) for name in node.disk.folders[BLOBS])]
    for node in nodes:
        del node.node.store.has_room_for_copies
    for node in holders:
        node.kill()
    time.sleep(6)
    lost = back_up(auditor(admin), cluster.folder / "backup").lost
    admin.delete_model("notes", admin.model_status("notes").id)
    restore(admin, cluster.folder / "backup", accept_exposure=True)
    admin.close_round("notes", 1)
    return lost, site.client.wait(after=0, timeout=30), cluster.world.errors


def test_an_upload_that_a_restored_backup_lacks_is_asked_for_again():
    assert simulate(restore_without_an_upload) == ({"notes": ["site0"]}, 1, [])


def third_copy_beside_a_lost_upload(cluster, is_restored):
    """How long it takes in a closed round that waits, on an idle cluster."""
    nodes, admin = cluster.add_nodes(3), cluster.admin()
    load = SimulatedWorkload(cluster, Shape(sites=2, layers=0, width=16, policy={"min_sites": 1}))
    for site in [Trainer(load, *enrolled) for enrolled in load.create().items()]:
        site.pull()
        site.train()
        site.push()
    lost, other = (push.receipt.upload for push in load.record.pushes)

    def copies(node, upload):
        return [name for name in node.disk.folders[BLOBS] if name.endswith(upload)]

    def lose(upload, holders):
        time.sleep(20)  # for all copies to be made
        for node in holders:
            node.kill()
        for node in holders:
            (name,) = copies(node, upload)
            del node.disk.folders[BLOBS][name]
            node.start()

    lose(lost, nodes)
    time.sleep(20)
    if is_restored:
        back_up(auditor(admin), cluster.folder / "backup")
        admin.delete_model("notes", admin.model_status("notes").id)
        restore(admin, cluster.folder / "backup", accept_exposure=True)
    admin.close_round("notes", 1, wait=False)
    time.sleep(600)
    lose(other, nodes[:1])
    began_s = time.monotonic()
    while not copies(nodes[0], other):
        time.sleep(1)
    return time.monotonic() - began_s, admin.model_status("notes").version


@pytest.mark.parametrize("is_restored", [False, True])
def test_copies_do_not_give_way_to_a_merge_that_waits_for_a_lost_upload(is_restored):
    took_s, version = simulate(third_copy_beside_a_lost_upload, is_restored)
    assert took_s < 30 and version == 0


def restore_through_a_node_that_is_behind(cluster):
    behind = cluster.add_nodes(3)[0]
    load, admin = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16)), Admin(cluster.urls[1], cluster.token)
    load.create()
    back_up(auditor(admin), cluster.folder / "backup")
    time.sleep(1)
    cluster.ledger.lag_s[behind.machine] = 6.0
    admin.delete_model("notes", admin.model_status("notes").id)
    return restore(Admin(behind.url, cluster.token), cluster.folder / "backup").restored


def test_a_restore_does_not_take_a_deleted_model_for_present():
    assert simulate(restore_through_a_node_that_is_behind) == ("notes",)


def deletion_left_at_a_frozen_node(cluster):
    frozen = cluster.add_nodes(3)[0]
    load, admin = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16)), Admin(frozen.url, cluster.token)
    load.create()
    back_up(auditor(admin), cluster.folder / "backup")
    frozen.traps["before_delete"] = lambda: (frozen.process.freeze(stops_clock=True), frozen.pause(whole_machine=True))
    admin.delete_model("notes", admin.model_status("notes").id)
    restore(admin, cluster.folder / "backup")
    cluster.network.cuts[cluster.world.running.machine, frozen.machine] = 1
    frozen.resume()
    time.sleep(10)
    return list(cluster.ledger.view().models)


def test_a_late_deletion_spares_the_model_that_was_restored_since():
    assert simulate(deletion_left_at_a_frozen_node) == ["notes"]


def restore_that_an_earlier_attempt_ends(cluster):
    cluster.add_nodes(3)
    load, admin = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16)), cluster.admin()
    load.create()
    back_up(auditor(admin), cluster.folder / "backup")
    admin.delete_model("notes", admin.model_status("notes").id)
    progress_bar = admin.progress_bar

    def overtaken(*args):
        """Once the cluster has named the blobs that it lacks, and before they are sent."""
        restore(cluster.admin(), cluster.folder / "backup")
        return progress_bar(*args)

    admin.progress_bar = overtaken
    return restore(admin, cluster.folder / "backup").restored, admin.latest("notes").version


def test_a_restore_is_not_refused_because_an_earlier_attempt_has_just_ended_it():
    assert simulate(restore_that_an_earlier_attempt_ends) == (("notes",), 0)


def repeat_after_the_round_and_a_revocation(cluster):
    cluster.add_nodes(3)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1, "close_at": 1}))
    site = Trainer(load, *load.create().popitem())
    site.pull()
    site.train()
    site.push()
    site.client.wait(after=0)
    cluster.admin().revoke_token("notes", "site0")
    site.push()
    return [push.outcome for push in load.record.pushes]


def test_an_upload_that_counted_is_not_called_refused_once_its_token_is_revoked():
    assert simulate(repeat_after_the_round_and_a_revocation) == ["done", "unknown"]


def rot_while_a_merge_is_stuck(cluster):
    nodes = cluster.add_nodes(5)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=2, width=16, policy={"min_sites": 1}))
    site = Trainer(load, *load.create().popitem())
    time.sleep(10)  # for version 0 to have three copies
    site.pull()
    site.train()
    site.push()
    upload = load.record.pushes[0].receipt.upload
    for node in nodes:
        if any(name.endswith(upload) for name in node.disk.folders[BLOBS]):
            node.kill()
    time.sleep(150)  # for the others to take the matrices over, and make every copy
    stuck = next(node for node in nodes if node.running and node.node.store.health.merge_backlog())
    name, file = max(stuck.disk.folders[BLOBS].items())
    whole = bytes(file.data)
    file.data[-1] ^= 1
    time.sleep(60)
    return bytes(stuck.disk.folders[BLOBS][name].data) == whole


def test_a_merge_that_waits_for_a_lost_upload_does_not_stop_the_scrub():
    assert simulate(rot_while_a_merge_is_stuck)


def held_version(cluster):
    nodes = cluster.add_nodes(5)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1, "hold": True}))
    site, admin = Trainer(load, *load.create().popitem()), Admin(nodes[0].url, cluster.token)
    site.pull()
    site.train()
    site.push()
    admin.close_round("notes", 1)
    return admin


def short_of_copies_while_held(cluster):
    admin = held_version(cluster)
    time.sleep(5)
    return bool(admin.model_status("notes").held), admin.status().blobs_short_of_copies


def test_a_held_version_gets_its_third_copies_as_soon_as_the_nodes_are_idle():
    assert simulate(short_of_copies_while_held) == (True, 0)


def approval_beside_a_silent_node(cluster):
    admin = held_version(cluster)
    assert admin.close_round("notes", 1, wait=True).held  # Or the cut could hold up a result's copy.
    cluster.network.cuts[cluster.nodes[0].machine, cluster.nodes[1].machine] = 1
    began = time.monotonic()
    assert admin.approve("notes", 1).published
    return time.monotonic() - began


def test_an_approval_waits_only_for_a_quorum():
    """Or any admin who changes the round more often than that wait would always come first."""
    assert simulate(approval_beside_a_silent_node) < 0.5


def approval_at_a_node_that_is_cut_off(cluster):
    other = held_version(cluster)
    cut, *peers = reversed(cluster.nodes)
    for peer in peers:
        cluster.network.cuts[cut.machine, peer.machine] = cluster.network.cuts[peer.machine, cut.machine] = 1

    def repeat_the_close():
        for _ in range(60):
            other.close_round("notes", 1)
            time.sleep(1)

    cluster.after(0, repeat_the_close)
    began = time.monotonic()
    assert Admin(cut.url, cluster.token).approve("notes", 1).published
    return time.monotonic() - began


def test_an_approval_leaves_a_node_that_is_cut_off_while_another_admin_repeats_the_close():
    assert simulate(approval_at_a_node_that_is_cut_off) < 5


def questions_while_a_round_is_stuck(cluster, closes, is_known, closes_at_once=False):
    """With more nodes than matrices, some heirs have no sum of their own to show that every node is stuck."""
    Probes.is_cut_off = False  # Or the ledger would soon learn of the fault in any case.
    nodes, asked, killed, call = cluster.add_nodes(8), [], set(), Peers.call

    def counting(self, node, method, path, **options):
        is_excused = closes_at_once and not killed.isdisjoint(self._mirror.view.live)  # Their leases last a little.
        asked.extend([node] * (path.startswith("summed/") and not is_excused))
        return call(self, node, method, path, **options)

    Peers.call = counting
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    site = Trainer(load, *load.create().popitem())
    time.sleep(10)  # for version 0 to have three copies
    site.pull()
    site.train()
    site.push()
    upload = load.record.pushes[0].receipt.upload
    for node in nodes:
        is_holder = any(name.endswith(upload) for name in node.disk.folders[BLOBS])
        if is_holder and is_known:
            node.kill()
            killed.add(node.name)
        elif is_holder:  # It keeps its lease.
            for peer in nodes:
                cluster.network.cuts[node.machine, peer.machine] = cluster.network.cuts[peer.machine, node.machine] = 1
    mirrors = [node.node.services.mirror for node in nodes if node.name not in killed]
    while not closes_at_once and any(killed & mirror.view.live for mirror in mirrors):
        time.sleep(0.1)
    if closes:
        cluster.admin().close_round("notes", 1, wait=False)
    time.sleep(300)
    early = len(asked)
    time.sleep(300)
    return early, len(asked) - early


@pytest.mark.parametrize("closes", [False, True])
def test_heirs_stop_asking_about_sums_that_wait_for_a_lost_upload(closes):
    early, late = simulate(questions_while_a_round_is_stuck, closes, False)
    assert early > 0 and late <= 10
    assert simulate(questions_while_a_round_is_stuck, closes, True) == (0, 0)


def test_so_do_those_of_a_round_that_closed_before_the_loss_was_known():
    assert simulate(questions_while_a_round_is_stuck, True, True, closes_at_once=True) == (0, 0)


def audit_each_damaged_blob(cluster):
    """The audit follows the damage at once, so no other read has the copy repaired first."""
    upkeep.SCRUB_BYTES_PER_S = 1
    (node, *_), admin = cluster.add_nodes(3), cluster.admin()
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    site = Trainer(load, *load.create().popitem())
    site.pull()
    site.train()
    site.push()
    admin.close_round("notes", 1)
    reader, reports = auditor(admin), {}
    time.sleep(60)  # for all copies to be made
    for blob in sorted({copy.blob for copy in admin.check_copies("notes", 1)}):
        (file,) = (file for name, file in node.disk.folders[BLOBS].items() if name.endswith(blob))
        file.data[-1] ^= 1
        reports[blob] = audit(reader, "notes")
        time.sleep(20)  # for the repair
    return reports, cluster.ledger.view().model("notes").versions[1].blob, load.record.pushes[0].receipt.upload


def test_an_audit_names_a_damaged_copy_of_any_blob_of_its_version():
    reports, *others = simulate(audit_each_damaged_blob)
    assert reports.keys() > set(others)
    for blob, report in reports.items():
        assert report.verdict == "failed" and blob in report.problems[0]
        assert report.matrices and all(matrix.exact for matrix in report.matrices)


def rounds_in_the_caches(cluster):
    catalog = cluster.add_nodes(3)[0].node.services.catalog
    shape = Shape(sites=2, layers=0, width=16, policy={"min_sites": 1, "keep_versions": 2})
    load = SimulatedWorkload(cluster, shape)
    site = Trainer(load, *load.create().popitem())
    for number in range(1, 7):
        site.client = site.connect([cluster.urls[0]])
        site.pull()
        site.train()
        site.push()
        cluster.admin().close_round("notes", number)
        time.sleep(30)
    return {key[0].round for cache in (catalog._documents, catalog._files) for key in cache._entries}


def test_a_node_forgets_the_documents_of_versions_that_are_gone():
    assert {0, 6} <= simulate(rounds_in_the_caches) <= {0, 3, 4, 5, 6}


def silences_that_end_past_a_power_of_two(cluster):
    (node,), sleep, pauses = cluster.add_nodes(1), asyncio.sleep, []
    node.pause()

    async def counted_sleep(seconds, *result):
        pauses.append(seconds)
        return await sleep(max(seconds, 1e-6), *result)  # With no pause at all, virtual time would stand still.

    async def ask(transport, after_s):
        await sleep(after_s)
        with pytest.raises(TimeoutError):
            await transport._attempt(node.url, 2.5).read("GET", "/live")

    async def ask_all():
        async with Transport(node.url, cluster.token) as transport:
            await asyncio.gather(*(ask(transport, number / 13) for number in range(20)))

    time.sleep(1022 - cluster.world.now)
    asyncio.sleep = counted_sleep
    blocking.run(ask_all())
    return [seconds for seconds in pauses if seconds <= 0]


def test_a_silence_ends_although_its_deadline_is_rounded_down():
    assert simulate(silences_that_end_past_a_power_of_two) == []


def rollbacks_while_the_record_is_behind(cluster):
    cluster.add_nodes(3)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, admins=("undoer",)))
    load.create()
    undoer, admin = Undoer(load, "undoer"), load.admin()
    for _ in range(2 * load.record.keep_versions):
        undoer.act()
        time.sleep(2)
        load.newest = admin.latest("notes").version
    for _ in range(load.newest + 1):
        load.export_next(admin)
    return 0 < load.newest == load.exported, check(load.record, Traffic(0, 0, 0, 0))


def test_an_admin_who_rolls_back_lets_no_version_expire_unchecked():
    assert simulate(rollbacks_while_the_record_is_behind) == (True, [])


def connections_for_calls(cluster, pauses_s):
    cluster.add_nodes(1, copies=1)
    admin, machine = cluster.admin(), cluster.world.running.machine
    for seconds in pauses_s:
        time.sleep(seconds)
        admin.whoami()
    return machine.connections


def test_an_idle_connection_ends_by_the_virtual_clock():
    """By the real one, a seed's history would depend on the machine's speed."""
    assert [simulate(connections_for_calls, pauses_s) for pauses_s in ([0, 14], [0, 16])] == [1, 2]
