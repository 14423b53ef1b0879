"""What test_backup_faults.py shares with other tests."""

from pathlib import Path

from exactmerge import Admin


def spoil(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def copies(federation, pattern):
    return sorted(Path(federation.cluster.dir).glob(f"node*/data/blobs/{pattern}"), key=lambda p: p.stat().st_size)


def hasty(federation):
    return Admin(federation.urls, federation.cluster.admin_token, patience_s=1)
