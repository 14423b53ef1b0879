"""A pull writes again only what can have changed."""

import contextlib
import errno
import fcntl
import json
import mmap
import os
import shutil
import subprocess

import psutil
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Unavailable
from exactmerge.client.site.pull import inheriting
from exactmerge.client.site.pull.folding import Folding
from exactmerge.verify.pulls import pull_in
from exactmerge.verify.starts import start_of
from tests.client import federation as federating
from tests.client.federation import Federation, contents, make_base

FIXED, INDEX = "model-fixed-00001.safetensors", "model.safetensors.index.json"


@pytest.fixture
def in_two_files(cluster, tmp_path, monkeypatch):
    def make(folder, width):
        tensors = load_file(make_base(folder, width) / "model.safetensors")
        (folder / "model.safetensors").unlink()
        files = {key: f"model-{int('layers.1' in key)}.safetensors" for key in tensors}
        for name in set(files.values()):
            save_file({key: tensors[key] for key in tensors if files[key] == name}, folder / name)
        (folder / INDEX).write_text(json.dumps({"weight_map": files}))
        return folder

    monkeypatch.setattr(federating, "make_base", make)
    monkeypatch.setattr(inheriting, "OWN_FILE_BYTES", 1000)
    return Federation(cluster, tmp_path, max_rank=8)


def set_aside(site):
    return [path.read_bytes() for path in site.workspace.folder.glob("set-aside/*/base/*")]


def test_fixed_tensors_are_written_once(in_two_files):
    site = in_two_files.site()
    first = (site.pull(rank=4).base / FIXED).stat()
    in_two_files.advance()
    base = site.pull(rank=2).base
    assert os.path.samestat(first, (base / FIXED).stat()) and (base / FIXED).stat().st_mtime_ns == first.st_mtime_ns
    assert contents(base) == contents(in_two_files.site(folder="new").pull(rank=2).base)
    index, seen = json.loads((base / INDEX).read_text())["weight_map"], start_of(pull_in(site.workspace.folder))
    assert index.keys() == json.loads((in_two_files.base / INDEX).read_text())["weight_map"].keys()
    assert all(load_file(base / name)[key].tobytes() == seen.stored(key).tobytes() for key, name in index.items())
    assert not (site.workspace.folder / "set-aside").exists()


@pytest.mark.parametrize("by", ["the user", "the disk"])
def test_a_fixed_tensor_that_was_changed_is_put_right(in_two_files, by):
    site = in_two_files.site()
    path = site.pull(rank=4).base / FIXED
    right, status = path.read_bytes(), path.stat()
    path.write_bytes(wrong := right[:-9] + b"123456789")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + (by == "the user") * 10**9))
    site.pull(rank=4)
    assert path.read_bytes() == right
    assert set_aside(site) == ([wrong] if by == "the user" else [])


def test_a_write_into_the_last_base_during_a_pull_does_not_reach_the_next(in_two_files, monkeypatch):
    site, finish = in_two_files.site(), Folding.finish
    path = site.pull(rank=4).base / FIXED
    right = path.read_bytes()
    wrong = right[:-9] + b"123456789"
    in_two_files.advance()
    with monkeypatch.context() as patched:
        patched.setattr(Folding, "finish", lambda folding: (finish(folding), path.write_bytes(wrong)))
        with pytest.raises(Unavailable, match=f"{FIXED} was changed during this pull"):
            site.pull(rank=4)
    assert (site.workspace.stamp().version, path.read_bytes()) == (0, wrong)
    assert site.pull(rank=4).version == 1 and path.read_bytes() == right and set_aside(site) == [wrong]


@pytest.fixture
def xfs(tmp_path):
    if os.geteuid() or not shutil.which("mkfs.xfs"):
        pytest.skip("needs root and xfsprogs")
    image, folder = tmp_path / "image", tmp_path / "xfs"
    folder.mkdir()
    subprocess.run(["mkfs.xfs", "-q", "-d", f"file,name={image},size=320m"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, folder]).returncode:
        pytest.skip("cannot mount XFS")
    yield folder
    subprocess.run(["umount", "-l", folder], check=True)


def test_with_reflinks_only_matrices_that_changed_are_written(cluster, tmp_path, xfs):
    federation = Federation(cluster, tmp_path, width=1024, max_rank=8)
    site, other = federation.site(folder="xfs/work"), federation.site("other")
    with open(site.pull(rank=0).base / "model.safetensors", "rb") as last:
        before = last.read()
        other.push(federation.train(None, 0.02, fresh_rank=4), 1, other.pull(rank=0))  # a third of the weights
        federation.close()
        site.fetch()
        written = psutil.Process().io_counters().write_chars
        base = site.pull(rank=0).base
        assert psutil.Process().io_counters().write_chars - written < 0.6 * len(before)
        assert contents(base) == contents(other.pull(rank=0).base) and contents(base)["model.safetensors"] != before
        assert os.pread(last.fileno(), len(before), 0) == before


def test_a_file_that_was_opened_before_a_pull_writes_into_no_new_start(in_two_files):
    site = in_two_files.site()
    with (site.pull(rank=4).base / FIXED).open("r+b") as earlier:
        in_two_files.advance()
        before = contents(base := site.pull(rank=4).base)
        earlier.seek(-9, os.SEEK_END)
        earlier.write(b"123456789")
    assert contents(base) == before


@pytest.mark.parametrize("access", [mmap.ACCESS_WRITE, mmap.ACCESS_COPY], ids=["writer", "loader"])
def test_a_map_of_a_file_keeps_it_from_being_linked_only_if_it_can_write(in_two_files, access):
    site = in_two_files.site()
    with (site.pull(rank=4).base / FIXED).open("r+b" if access == mmap.ACCESS_WRITE else "rb") as file:
        mapped, first = mmap.mmap(file.fileno(), 0, access=access), os.fstat(file.fileno())
    with mapped:
        in_two_files.advance()
        before = contents(base := site.pull(rank=4).base)
        mapped[-9:] = b"123456789"
    assert contents(base) == before
    assert os.path.samestat(first, (base / FIXED).stat()) == (access == mmap.ACCESS_COPY)


def test_a_file_that_is_opened_during_a_pull_writes_into_no_new_start(in_two_files, monkeypatch):
    site, finish = in_two_files.site(), Folding.finish
    path = site.pull(rank=4).base / FIXED
    in_two_files.advance()
    with contextlib.ExitStack() as stack:
        with monkeypatch.context() as patched:
            patched.setattr(Folding, "finish", lambda folding: (finish(folding), stack.enter_context(path.open("r+b"))))
            with pytest.raises(Unavailable, match=f"{FIXED} was opened for writing"):
                site.pull(rank=4)
        held = path.stat()
        assert site.pull(rank=4).version == 1 and not os.path.samestat(held, path.stat())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a lease shows that nobody can write to a file")
def test_fixed_tensors_are_written_once_without_leases_too(in_two_files, monkeypatch):
    def without_leases(file, command, *rest, real=fcntl.fcntl):
        if command == fcntl.F_SETLEASE:
            raise OSError(errno.EINVAL, "no leases here")
        return real(file, command, *rest)

    monkeypatch.setattr(fcntl, "fcntl", without_leases)
    site = in_two_files.site()
    with (site.pull(rank=4).base / FIXED).open("rb") as first:
        in_two_files.advance()
        assert os.path.samestat(os.fstat(first.fileno()), (site.pull(rank=4).base / FIXED).stat())
