"""Open bugs: commands that overlook the history that a recovery left, or that stop at a lost file."""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path

import pytest

from exactmerge import Admin, Unavailable
from exactmerge.deploy.local import down, up
from exactmerge.rounds import books, participation
from tests.drivers import programs
from tests.ops.conftest import command  # noqa: F401
from tests.ops.tools import until

SHORT_BOOKS = "from exactmerge.rounds import books; books.LOOSE_ROWS = 2; from exactmerge.cli.main import main; main()"


def open_bug(name):
    """Only `pytest.fail` is expected, so a failed assertion in the set-up still counts."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"journal/bugs/{name}.md")


def give_up_a_round(scene):
    copy = scene.copy_ledger()
    upload = scene.push("a").upload
    scene.close()
    scene.choose_copy(copy)
    assert list(scene.data().glob(f"left/*/*{upload}"))
    return upload


@open_bug("drain-leaves-undo-behind")
def test_a_drain_moves_or_names_the_history_that_a_recovery_left(one_machine, command):  # noqa: F811
    upload = give_up_a_round(scene := one_machine(keep_uploads=2))
    scene.cluster = up(Path(scene.cluster.dir), nodes=2)
    said = command(scene.cluster, "nodes", "drain", "node0")
    until(lambda: "drained" in command(scene.cluster, "status"), "the drain")
    said += command(scene.cluster, "status")
    if not list(scene.data(1).rglob(f"*{upload}")) and "--prune" not in said and "left/" not in said:
        pytest.fail("the drained node has the only files that can undo the recovery, and nothing says so")


@open_bug("deleted-model-stays-under-left")
def test_a_deletion_removes_or_names_the_uploads_that_a_recovery_left(one_machine, command):  # noqa: F811
    upload = give_up_a_round(scene := one_machine(keep_uploads=2))
    model_id = scene.admin.model_status(scene.model).id
    said = command(scene.cluster, "model", "delete", scene.model, "--id", model_id)
    until(lambda: not list(scene.data().glob(f"blobs/{model_id}.*")), "the sweep")
    said += command(scene.cluster, "status")
    if list(scene.data().glob(f"left/*/*{upload}")) and "--prune" not in said:
        pytest.fail("the deleted model's upload is still on the disk, and nothing says so")


@open_bug("lost-history-stops-erasure")
def test_a_site_is_erased_though_a_file_of_the_history_is_lost(one_machine):
    scene = one_machine()
    down(scene.cluster.dir)
    arguments = [sys.executable, "-c", SHORT_BOOKS, "node", "--config", scene.data().with_name("node.toml")]
    node = programs.Program(arguments, scene.folder / "short.log")

    def history():
        return [path for path in scene.data().glob("blobs/*") if b'["000000000001",[1,' in read(path)]

    def read(path):
        try:
            return path.read_bytes()
        except FileNotFoundError:
            return b""

    node.start()
    try:
        scene.push("leaver")
        scene.advance(3)
        prefix = books.Title(scene.model, participation.BOOK).volumes
        until(lambda: has_key(scene.ledger, prefix), "the history to leave the ledger")
    finally:
        programs.kill([node])
    assert history()
    for volume in history():  # One that was written anew may not be swept yet.
        volume.unlink()
    up(Path(scene.cluster.dir))
    scene.advance()
    try:
        Admin(scene.urls, scene.cluster.admin_token, patience_s=3).erase_site(scene.model, "leaver")
    except Unavailable as error:
        pytest.fail(f"the site cannot be erased: {error}")


def has_key(ledger, prefix):
    with closing(sqlite3.connect(ledger, timeout=60)) as database:
        return any(prefix in line or prefix.encode().hex().upper() in line for line in database.iterdump())
