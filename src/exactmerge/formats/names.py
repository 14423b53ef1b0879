"""Names of models, nodes and sites, and the tokens that carry them."""

import base64
import hashlib
import hmac
import re
import secrets
import unicodedata
from typing import NamedTuple

from exactmerge import limits
from exactmerge.errors import Refused, quote

SITE_TOKEN_PREFIX, NAMED_TOKEN_PREFIX = "ems", "emn"


def check_name(name: str, what: str) -> str:
    """The name of a model or a node, which also names folders."""
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]*", name) or len(name) > limits.NAME_CHARACTERS:
        raise Refused(
            f"{quote(name)} is not a valid {what} name: use up to {limits.NAME_CHARACTERS} ASCII letters, digits, "
            "dots, dashes and underscores, starting with a letter or digit"
        )
    return name


def _is_printable(character: str) -> bool:
    """A later Python knows more characters, and a name that it has enrolled must be one for this Python too."""
    is_reserved = "\ufdd0" <= character <= "\ufdef" or ord(character) & 0xFFFE == 0xFFFE
    return character.isprintable() or (unicodedata.category(character) == "Cn" and not is_reserved)


def check_site_name(name: str) -> str:
    """A site's name is free text in any script. Returns it in the form that is stored."""
    name = unicodedata.normalize("NFC", name)
    fits = 0 < len(name) <= limits.NAME_CHARACTERS and name == name.strip()
    if not (fits and (name.isprintable() or all(map(_is_printable, name)))) or "/" in name or name in (".", ".."):
        raise Refused(
            f"{quote(name)} is not a valid site name: use 1 to {limits.NAME_CHARACTERS} printable characters, "
            "with no slash and no space at either end"
        )
    return name


class SiteName(NamedTuple):
    model: str
    site: str


def new_secret(prefix: str) -> str:
    return f"{prefix}.{secrets.token_urlsafe(32)}"


def _new_token(kind: str, name: str, seed: bytes | None) -> str:
    """Random, unless a secret `seed` is given: the same seed gives the same token."""
    names = base64.urlsafe_b64encode(name.encode()).decode().rstrip("=")
    prefix = f"{kind}.{names}"
    if seed is None:
        return new_secret(prefix)
    return f"{prefix}.{base64.urlsafe_b64encode(hmac.digest(seed, prefix.encode(), 'sha256')).decode().rstrip('=')}"


def _claim(kind: str, token: str) -> str | None:
    try:
        prefix, name, _ = token.split(".")
        return base64.urlsafe_b64decode(name + "==").decode() if prefix == kind else None
    except ValueError:
        return None


def new_site_token(model: str, site: str, seed: bytes | None = None) -> str:
    return _new_token(SITE_TOKEN_PREFIX, f"{model}/{site}", seed)


def named_in(token: str) -> SiteName | None:
    """Whom a site token claims to be, or None for any other text. This proves nothing."""
    names = (_claim(SITE_TOKEN_PREFIX, token) or "").split("/")
    return SiteName(*names) if len(names) == 2 else None


def new_admin_token(name: str, seed: bytes | None = None) -> str:
    return _new_token(NAMED_TOKEN_PREFIX, name, seed)


def admin_named_in(token: str) -> str | None:
    """Likewise for a named admin's token."""
    return _claim(NAMED_TOKEN_PREFIX, token)


def token_hash(token: str) -> str:
    """Tokens have 256 random bits, so a plain hash is enough. SHA-256 lets an operator check one by hand."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def token_matches(token: str, expected_hash: str) -> bool:
    return hmac.compare_digest(token_hash(token), expected_hash)
