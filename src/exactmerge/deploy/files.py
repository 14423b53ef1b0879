"""The form of the settings files."""

import re
import tomllib
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from exactmerge.durable import exists, write_private
from exactmerge.errors import Refused

TLS_FILES = {"ca": "ca.pem", "certificate": "certificate.pem", "key": "key.pem"}  # as the settings name them


def read_settings(path: Path) -> dict[str, object]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise Refused(f"cannot read {path}: {error}") from error


def update_settings(
    path: Path, old: Mapping[str, object] | None, new: Mapping[str, object], defaults: Iterable[str] = ()
) -> bool:
    """Changes only the settings that must change, so that an operator's own stay. Returns whether any did.

    Those that are only `defaults` change where the file still has the old one.
    """
    if old is not None and exists(path):
        if old == new:
            return False
        found = read_settings(path)
        edited = {key for key in defaults if found.get(key) != old.get(key)}
        new = found | {key: value for key, value in new.items() if value != old.get(key) and key not in edited}
    write_private(path, toml_text(new))
    return True


def admin_hash_in(node_files: Iterable[Path]) -> str | None:
    """An operator changes the admin's token in these files, so they know better than any record."""
    found = {read_settings(path).get("admin_token_hash"): path for path in sorted(node_files)}
    found.pop(None, None)
    if len(found) > 1:
        paths = " and ".join(map(str, found.values()))
        raise Refused(f"{paths} differ in admin_token_hash; finish changing the admin's token first")
    return next(map(str, found), None)


def toml_text(settings: Mapping[str, object], table: str = "") -> str:
    """Strings, numbers and lists of them are written in TOML as they are in JSON. None is left out."""
    values, tables = "", ""
    for name, value in settings.items():
        key = name if re.fullmatch(r"[A-Za-z0-9_-]+", name) else _literal(name)
        if isinstance(value, Mapping):
            tables += toml_text(value, f"{table}.{key}" if table else key)
        elif value is not None:
            values += f"{key} = {_literal(value)}\n"
    return (f"\n[{table}]\n" if table and values else "") + values + tables


def _literal(value: object) -> str:
    return msgspec.json.encode(value, enc_hook=str).decode()
