"""A renewal lets a site's token work for longer. It is sent at the token's end, and is of no use without it."""

import hmac
import re
from typing import NamedTuple

RENEWAL_HEADER = "Exactmerge-Renewal"  # of an answer
SIGNATURE_DIGITS = 32
MODELS_HALF, CLUSTERS_HALF = slice(0, SIGNATURE_DIGITS // 2), slice(SIGNATURE_DIGITS // 2, SIGNATURE_DIGITS)
_FORM = re.compile(rf"~([0-9]{{1,12}})~([0-9]{{1,12}})~([0-9a-f]{{{SIGNATURE_DIGITS}}})\Z")


class Renewal(NamedTuple):
    """Of two, the later is the greater."""

    issued_at: int
    expires_at: int
    signature: str

    def __str__(self) -> str:
        return f"~{self.issued_at}~{self.expires_at}~{self.signature}"

    def _code(self, key: str, token_hash: str) -> str:
        return hmac.digest(key.encode(), f"{token_hash}~{self.issued_at}~{self.expires_at}".encode(), "sha256").hex()

    @classmethod
    def signed(cls, key: str, token_hash: str, issued_at: int, expires_at: int, own_key: str = "") -> "Renewal":
        """One half of the signature is by the model's key, and the other by the cluster's own, which no backup has."""
        bare = cls(issued_at, expires_at, "")
        halves = bare._code(key, token_hash)[MODELS_HALF], bare._code(own_key or key, token_hash)[CLUSTERS_HALF]
        return cls(issued_at, expires_at, "".join(halves))

    def is_signed(self, key: str, token_hash: str, half: slice = MODELS_HALF) -> bool:
        return hmac.compare_digest(self.signature[half], self._code(key, token_hash)[half])


def split_renewal(text: str) -> tuple[str, Renewal | None]:
    """The token as the admin gave it out, and the renewal at its end."""
    if found := _FORM.search(text):
        return text[: found.start()], Renewal(int(found[1]), int(found[2]), found[3])
    return text, None
