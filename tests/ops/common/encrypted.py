"""What test_encrypted.py shares with other tests."""

import secrets


def new_key(path):
    path.write_text(secrets.token_hex(32) + "\n")
    return path


def flip(path, at=-1):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)
