"""The log and the sites' histories through many rounds, a lost node, a deletion and a restore."""

import shutil
import time
from collections import Counter

from exactmerge.client.admin.backup import back_up, restore, snapshots
from exactmerge.client.http.transport import route
from exactmerge.formats.api import UploadState
from exactmerge.rounds.state import books
from tests.faults.workload import Shape, Trainer
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload

ROUNDS = 24


def long_life(cluster):
    books.LOOSE_ROWS, books.AT_ONCE, books.VOLUME_BYTES = 4, 3, 300  # The simulation has a process of its own.
    nodes = cluster.add_nodes(4)
    load = SimulatedWorkload(cluster, Shape(sites=2, layers=0, width=16, policy={"min_sites": 1}))
    sites, admin = {name: Trainer(load, name, token) for name, token in load.create().items()}, cluster.admin()
    head = admin.verify_log().head
    for number in range(1, ROUNDS + 1):
        site = [*sites.values()][number % 3 > 0]
        site.pull()
        site.train()
        site.push()
        admin.close_round("notes", number, wait=True)
        if number == ROUNDS // 2:
            time.sleep(10)
            nodes[0].kill()
    time.sleep(30)
    before = [admin.site_history("notes", name) for name in sites]
    (saved,) = snapshots(back_up(admin, cluster.folder / "backup").folder)
    admin.delete_model("notes", admin.model_status("notes").id)
    time.sleep(10)
    restore(admin, cluster.folder / "backup")
    assert [admin.site_history("notes", name) for name in sites] == before
    assert admin.verify_log(head) and sum(line.action == "close" for line in admin.log()) == ROUNDS
    keys = [key for key in saved.backup.models[0].books if key.startswith("row/")]
    rows = Counter(key.split("/")[2] for key in keys)
    assert rows.keys() > {"receipts"} and max(rows.values()) <= books.LOOSE_ROWS
    loose = max(len(saved.backup.log), len(keys) - rows["receipts"])
    return [each.version for each in before[0].versions], loose, cluster.world.errors


def test_records_leave_the_ledger_and_are_all_still_there():
    versions, loose, errors = simulate(long_life)
    assert versions == list(range(3, ROUNDS + 1, 3)) and loose <= 6 and not errors


def struck_after_each_publish(cluster):
    """Returns the number of uploads, the kept versions, and the rounds whose receipt is not given again."""
    books.LOOSE_ROWS, books.AT_ONCE, books.VOLUME_BYTES = 4, 3, 300
    nodes, admin = cluster.add_nodes(3), cluster.admin()
    policy = {"min_sites": 1, "keep_versions": 1, "keep_uploads": 0}
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy=policy))
    site = Trainer(load, *load.create().popitem())
    for number in range(1, ROUNDS + 1):
        site.pull()
        site.train()
        site.push()
        admin.close_round("notes", number, wait=True)
        time.sleep(number // 6 * 0.08)  # A node looks for receipts to file four times a second.
        node = nodes[number % 3]
        strike, heal = (node.kill, node.start) if number % 2 else (node.pause, node.resume)
        strike()
        time.sleep(3)
        heal()
        time.sleep(5)

    def told(receipt):
        path = route("models", "notes", "rounds", receipt.round, "uploads", receipt.upload)
        return site.client.run(site.client.transport.get(path, UploadState)).receipt

    given = [push.receipt for push in load.record.pushes]
    return len(given), site.client.latest().kept, [each.round for each in given if told(each) != each]


def test_every_receipt_is_filed_whichever_node_fails_after_its_publish():
    assert simulate(struck_after_each_publish) == (ROUNDS, [0, ROUNDS], [])


def deleted_after_each_publish(cluster):
    """Returns the lives in which a model's first receipt was not its own, and the rows left after the last."""
    books.LOOSE_ROWS, books.AT_ONCE, books.VOLUME_BYTES = 2, 1, 300
    cluster.add_nodes(3)
    admin, wrong = cluster.admin(), []
    policy = {"min_sites": 1, "keep_versions": 1, "keep_uploads": 0}
    for life in range(12):
        load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy=policy))
        site = Trainer(load, *load.create().popitem())
        for number in (1, 2, 3):
            time.sleep(1)
            site.pull()
            site.train()
            site.push()
            admin.close_round("notes", number, wait=True)
        first = load.record.pushes[0].receipt
        path = route("models", "notes", "rounds", 1, "uploads", first.upload)
        wrong += [life] * (site.client.run(site.client.transport.get(path, UploadState)).receipt != first)
        time.sleep(life * 0.04)  # A node looks for receipts to file four times a second.
        admin.delete_model("notes", admin.model_status("notes").id)
        shutil.rmtree(cluster.folder / "base")
        shutil.rmtree(site.client.workspace.folder)
    time.sleep(60)
    view = cluster.ledger.view()
    return wrong, [key for key in (*view.rows, *view.volumes) if "receipts" in key]


def test_receipts_that_are_filed_beside_a_deletion_do_not_outlive_their_model():
    assert simulate(deleted_after_each_publish) == ([], [])
