"""Keeps a restore from reviving a token that has ended.

`token/MODELID/ended/DIGEST` is a set that only grows. It outlives its model, so it holds only digests. A snapshot
carries it, and a restore takes the union. Where that may still lack a revocation, `locked/MODELID` shuts every site out
until the admin has confirmed the list.
"""

from collections.abc import Collection, Iterable

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.ledger import Put
from exactmerge.rounds.view import View

DIGITS = 32  # of a digest
TAKEN_OVER = "to-"


def ended(model_id: str, token_hash: str) -> Put:
    return Put(f"token/{model_id}/ended/{token_hash[:DIGITS]}", b"1")


def all_before(site: str, deletions: int) -> str:
    """Stands in the set for every token that the site had before its model was deleted that often.

    A restore of an older snapshot takes a site's newest token away, and a revocation after that must end it too.
    """
    return digest(encode([site, deletions]))


def taken_over(model_id: str, by_id: str) -> Put:
    """Stands in the set for whichever tokens the other model goes on to end."""
    return ended(model_id, TAKEN_OVER + by_id)


def erased(site_or_upload: str) -> str:
    """Stands in the set for an erased site's name, or for the upload that its erasure has set aside."""
    return digest(encode(["erased", site_or_upload]))


def all_ended(view: View, model_id: str) -> frozenset[str]:
    prefix = ended(model_id, "").key
    return frozenset(key.removeprefix(prefix) for key in view.raw if key.startswith(prefix))


def any_in(digests: Collection[str], hashes: Iterable[str]) -> bool:
    return any(each[:DIGITS] in digests for each in hashes)


def lock(model_id: str) -> Put:
    return Put(f"locked/{model_id}", b"1")


def how_to_unlock(name: str) -> str:
    return (
        f"check `exactmerge site list {name}`, revoke or rotate each token that should no longer work, and run "
        f"`exactmerge site confirm {name}`"
    )
