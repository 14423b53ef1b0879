import os
import tracemalloc

from exactmerge import limits
from exactmerge.client.site.push.pushes import saved_digest
from exactmerge.formats.pack import digest


def saved(folder, size):
    (folder / "adapter_config.json").write_bytes(b"{}")
    (folder / "adapter_model.safetensors").write_bytes(b"factors")
    os.truncate(folder / "adapter_model.safetensors", size)
    return folder


def test_a_file_over_the_limit_is_not_hashed(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "UPLOAD_BYTES", 1000)
    assert saved_digest(saved(tmp_path, 1000))
    assert saved_digest(saved(tmp_path, 1001)) is None


def test_an_adapter_is_hashed_without_a_copy_in_memory(tmp_path):
    size = 32 << 20
    expected = digest(b"factors".ljust(size, b"\0"), b"{}")
    tracemalloc.start()
    try:
        assert saved_digest(saved(tmp_path, size)) == expected
        assert tracemalloc.get_traced_memory()[1] < size / 4
    finally:
        tracemalloc.stop()
