"""What test_records.py shares with other tests."""

from exactmerge.train.data.records import read_records

CHAT = [{"role": "user", "content": "Dose?"}, {"role": "assistant", "content": "5 mg"}]


def read(tmp_path, name, content, field=None, lines=False):
    (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_records(tmp_path / name, field, lines=lines)
