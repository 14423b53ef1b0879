"""A witness or a note outlasts a power cut at any step of its save."""

import os
from pathlib import Path

from exactmerge import durable


def test_a_power_cut_at_any_step_leaves_the_old_file_or_the_new(tmp_path, monkeypatch):
    path, synced_names, synced_bytes, syncs = tmp_path / "note", {}, {}, []
    allowed = {None}

    def names():
        return {each.name: each.stat().st_ino for each in tmp_path.iterdir()}

    def cut():
        """The name and the bytes may each be as they were last synced, or as they are."""
        now = {inode: (tmp_path / name).read_bytes() for name, inode in names().items()}
        for inode in (synced_names.get(path.name), names().get(path.name)):
            for found in (synced_bytes.get(inode, b"torn"), now.get(inode, b"gone")):
                assert (inode and found.rstrip()) in allowed

    def fsync(descriptor):
        cut()
        syncs.append(inode := os.fstat(descriptor).st_ino)
        if inode == tmp_path.stat().st_ino:
            synced_names.update(names())
        else:
            synced_bytes[inode] = os.pread(descriptor, 1 << 20, 0)

    def then_cut(step):
        return lambda *args, **options: (step(*args, **options), cut())[0]

    monkeypatch.setattr(os, "fsync", fsync)
    for owner, name in ((os, "link"), (os, "write"), (Path, "replace"), (Path, "unlink")):
        monkeypatch.setattr(owner, name, then_cut(getattr(owner, name)))
    for content in (b"first", b"second", b"", b"x" * 50_000, b"short", b"last"):
        allowed.add(content)
        syncs.clear()
        durable.write_reserved(path, content)
        allowed = {content}
        cut()
        assert all(len(synced_bytes[inode]) >= durable.LEAST_ROOM_BYTES for inode in names().values())
    assert len(syncs) == 2  # A receipt waits for them.
