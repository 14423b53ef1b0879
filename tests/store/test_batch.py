"""The native call that writes a batch of small files."""

import os
import subprocess
import sys

import pytest

from exactmerge.server.files import Files

# In the place of the C library's. It fails for a file that has the size in FAILING_SIZE.
FAILING_SYNC = """
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (lseek(fd, 0, SEEK_END) != atoi(getenv("FAILING_SIZE"))) return 0;
    errno = EIO;
    return -1;
}
"""


def open_in(folder):
    return [fd for fd in os.listdir("/proc/self/fd") if os.path.realpath(f"/proc/self/fd/{fd}").startswith(str(folder))]


def test_each_file_gets_its_bytes_and_is_private(tmp_path):
    contents = {tmp_path / f"é{size}": memoryview(os.urandom(size + 1))[1:] for size in (0, 1, 5000, 128 << 10)}
    Files().create_synced(contents)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents
    assert {path.stat().st_mode & 0o777 for path in contents} == {0o600} and not open_in(tmp_path)


def test_a_file_that_exists_is_left_alone_and_none_stays_open(tmp_path):
    (tmp_path / "b").write_bytes(b"old")
    with pytest.raises(FileExistsError):
        Files().create_synced({tmp_path / name: b"new" for name in "abc"})
    assert (tmp_path / "b").read_bytes() == b"old" and not open_in(tmp_path)


def test_a_write_that_is_cut_short_is_an_error(tmp_path):
    program = (
        "import resource; from exactmerge.server import _batch; "
        "resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)); _batch.create_synced(((b'a', bytes(101)),))"
    )
    ended = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, capture_output=True, text=True)
    assert "File too large" in ended.stderr


def test_each_file_is_synced_once_it_is_whole_and_a_failed_sync_is_an_error(tmp_path):
    library = tmp_path / "failing.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=FAILING_SYNC, text=True, check=True)
    program = (
        "from exactmerge.server import _batch; "
        "_batch.create_synced(tuple((b'%d' % size, bytes(size)) for size in (1, 2, 3)))"
    )
    for size in "0123":
        (folder := tmp_path / size).mkdir()
        environment = os.environ | {"LD_PRELOAD": f"{os.getenv('LD_PRELOAD', '')} {library}", "FAILING_SIZE": size}
        ended = subprocess.run([sys.executable, "-c", program], cwd=folder, env=environment, capture_output=True)
        assert (b"[Errno 5]" in ended.stderr) == (size != "0")
