"""A renewal lets a site's token work for longer. It is sent at the token's end, and is of no use without it."""

import hmac
import re
from typing import NamedTuple

RENEWAL_HEADER = "Exactmerge-Renewal"  # of an answer
SEAL_DIGITS = 32
_FORM = re.compile(rf"~([0-9]{{1,12}})~([0-9]{{1,12}})~([0-9a-f]{{{SEAL_DIGITS}}})\Z")


class Renewal(NamedTuple):
    """Of two, the later is the greater."""

    issued_at: int
    expires_at: int
    seal: str

    def __str__(self) -> str:
        return f"~{self.issued_at}~{self.expires_at}~{self.seal}"

    @classmethod
    def sealed(cls, key: str, token_hash: str, issued_at: int, expires_at: int) -> "Renewal":
        seal = hmac.digest(key.encode(), f"{token_hash}~{issued_at}~{expires_at}".encode(), "sha256")
        return cls(issued_at, expires_at, seal.hex()[:SEAL_DIGITS])

    def is_sealed(self, key: str, token_hash: str) -> bool:
        return hmac.compare_digest(self.seal, self.sealed(key, token_hash, self.issued_at, self.expires_at).seal)


def split_renewal(text: str) -> tuple[str, Renewal | None]:
    """The token as the admin gave it out, and the renewal at its end."""
    if found := _FORM.search(text):
        return text[: found.start()], Renewal(int(found[1]), int(found[2]), found[3])
    return text, None
