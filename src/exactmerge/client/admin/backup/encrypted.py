"""A store whose names and contents are encrypted, inside any other. See journal/backup-encryption.md.

HKDF-SHA-256 makes two keys of the backup's. The object `AREA/NAME` is stored as `AREA/X.encrypted`, where X is NAME
under AES-256-SIV, in base 32. Its content is under Cobblestone-256, with `AREA/NAME` as the context.
"""

import base64
import re
from pathlib import Path

from cryptography.cobblestone import Cobblestone256Decryptor, Cobblestone256Encryptor
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from exactmerge.client.admin.backup.store import MARKER_SUFFIX, Store
from exactmerge.client.files import DRAFT
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.pack import Buffer

STORED_NAME = re.compile(r"([a-z2-7]{28,})\.encrypted")
HEADER_BYTES, CHUNK_BYTES, TAG_BYTES = 56, 16384, 16  # Cobblestone's. The last chunk is never full.


def read_key(file: str | Path) -> bytes:
    try:
        with Path(file).expanduser().open(encoding="utf-8-sig", errors="replace") as opened:
            text = opened.read(1024).strip()
    except OSError as error:
        raise Refused(f"cannot read the backup's key file: {error.strerror}") from None  # Its name may be the key.
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise Refused(f"{file} is no backup key, which is 64 hexadecimal digits; make one with `openssl rand -hex 32`")
    return bytes.fromhex(text)


def unlocked(store: Store, key: bytes | None) -> Store:
    """A backup is encrypted from its first object or not at all, and with one key."""
    names = store.list("")
    hidden = list(filter(STORED_NAME.fullmatch, names))
    if key is None:
        if hidden:
            raise Refused(f"{store} is encrypted; give its key with --key-file", "backup_key")
        return store
    encrypted = Encrypted(store, key)
    if hidden and not any(encrypted.plain_name("", name) for name in hidden):
        raise Refused(f"{store} is encrypted with another key; give its own with --key-file", "backup_key")
    if not hidden and any(name.endswith(".json") for name in names):
        raise Refused(
            f"{store} is not encrypted; use it without a key, or begin an encrypted backup in a new place", "backup_key"
        )
    return encrypted


def _through(cipher: Cobblestone256Encryptor | Cobblestone256Decryptor, data: Buffer) -> bytearray:
    """With one copy, since a blob can have gigabytes."""
    out = bytearray(HEADER_BYTES + (len(data) // CHUNK_BYTES + 1) * (CHUNK_BYTES + TAG_BYTES))
    written = cipher.update_into(data, out)
    out[written:] = cipher.finalize()
    return out


def _plain_size(stored_size: int) -> int:
    chunks, rest = divmod(stored_size - HEADER_BYTES - TAG_BYTES, CHUNK_BYTES + TAG_BYTES)
    return max(0, chunks * CHUNK_BYTES + rest)


class Encrypted:
    def __init__(self, store: Store, key: bytes) -> None:
        self._store = store
        self._names = AESSIV(HKDF(SHA256(), 64, None, b"exactmerge backup names 1").derive(key))
        self._content_key = HKDF(SHA256(), 32, None, b"exactmerge backup contents 1").derive(key)

    def __str__(self) -> str:
        return str(self._store)

    def _stored_name(self, name: str) -> str:
        folder, slash, last = name.rpartition("/")
        ciphertext = self._names.encrypt(last.encode(), [f"/{folder}{slash}".encode()])
        return f"{folder}{slash}{base64.b32encode(ciphertext).decode().rstrip('=').lower()}.encrypted"

    def plain_name(self, area: str, stored: str) -> str | None:
        """None unless this key has made it, for that area."""
        if not (match := STORED_NAME.fullmatch(stored)):
            return None
        try:
            ciphertext = base64.b32decode(match[1] + "=" * (-len(match[1]) % 8), casefold=True)
            name = self._names.decrypt(ciphertext, [f"/{area}".encode()]).decode()
        except (InvalidTag, ValueError):
            return None
        return name if self._stored_name(area + name) == area + stored else None  # The last letter has spare bits.

    def put(self, name: str, data: Buffer) -> None:
        ciphertext = _through(Cobblestone256Encryptor(self._content_key, name.encode()), data)
        self._store.put(self._stored_name(name), b"" if name.endswith(MARKER_SUFFIX) else ciphertext)

    def get(self, name: str) -> Buffer | None:
        if (ciphertext := self._store.get(stored := self._stored_name(name))) is None:
            return None
        try:
            return _through(Cobblestone256Decryptor(self._content_key, name.encode()), ciphertext)
        except InvalidTag:
            raise Damaged(f"{self}/{stored}, which holds {name}, has been changed or damaged") from None

    def list(self, area: str) -> dict[str, int]:
        """Strangers are listed only at the top, where they show that the place is used for something else."""
        sizes = {}
        for stored, size in self._store.list(area).items():
            if name := self.plain_name(area, stored):
                sizes[name] = _plain_size(size)
            elif not area or stored.endswith(DRAFT):
                sizes[stored] = size
        return sizes

    def delete(self, name: str) -> bool:
        return self._store.delete(name if name.endswith(DRAFT) else self._stored_name(name))
