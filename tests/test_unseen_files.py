"""A file that cannot be looked at is not gone, whichever Python runs."""

from contextlib import closing

import pytest

from exactmerge import Refused, durable
from exactmerge.client import files
from exactmerge.client.admin.exporting import check_replaceable
from exactmerge.deploy.files import update_settings
from exactmerge.deploy.member.data import Data
from exactmerge.server.files import Files
from tests.common.unseen_files import failing
from tests.deploy.common.member_log import config_in
from tests.store.common.folder import BLOB, disk_in, with_a_blob


async def test_a_blob_is_not_taken_for_removed(tmp_path):
    with closing(Files()) as opened:
        disk = disk_in(with_a_blob(tmp_path), opened)
        with failing("stat", disk.path(BLOB)):
            assert await disk.seems_whole()


def test_a_member_does_not_start_without_its_recovered_data(tmp_path):
    (recovered := tmp_path / "etcd.next").mkdir()
    with failing("stat", recovered), pytest.raises(OSError, match="Input/output"):
        Data(config_in(tmp_path))


def test_a_member_does_not_vote_while_its_data_is_marked_for_deletion(tmp_path):
    data = Data(config_in(tmp_path))
    with failing("stat", data.live / "joining"), pytest.raises(OSError, match="Input/output"):
        data.joined()


def test_an_operators_settings_are_not_written_over(tmp_path):
    (path := tmp_path / "node.toml").write_text("threads = 2")
    with failing("stat", path), pytest.raises(OSError, match="Input/output"):
        update_settings(path, {"port": 1}, {"port": 2})
    assert path.read_text() == "threads = 2"


@pytest.mark.parametrize("call", ["stat", "scandir"])
def test_an_export_replaces_no_folder_that_it_could_not_look_through(tmp_path, call):
    (tmp_path / "notes.txt").touch()
    with failing(call, tmp_path), pytest.raises(OSError, match="Input/output"):
        check_replaceable(tmp_path)


def test_a_folder_inside_that_cannot_be_listed_is_someone_elses(tmp_path):
    (inner := tmp_path / "checkpoint").mkdir()
    with failing("scandir", inner):
        assert files.strangers(tmp_path, {}) == ["checkpoint"]
        with pytest.raises(Refused, match="checkpoint"):
            check_replaceable(tmp_path)
        with pytest.raises(OSError, match="Input/output"):
            durable.sync_tree(tmp_path)
