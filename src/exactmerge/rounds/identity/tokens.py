"""The tokens that have ended, the names that were erased, and the lock on a model whose ledger may lack some.

`token/MODELID/ended/DIGEST` is a set that only grows. It outlives its model, so it holds only digests: of each token
that has ended, which then has for all models, and of each erasure's name. Where going back may have lost a revocation,
`locked/MODELID` shuts every site out until the admin has confirmed the list.
"""

from collections.abc import Collection, Container, Iterator

import msgspec
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import SiteStatus
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.ledger import Put
from exactmerge.rounds.state.view import Model, View

DIGITS = 32  # of a digest


def ended(model_id: str, token_hash: str) -> Put:
    return Put(key_of.token(model_id, token_hash[:DIGITS]), b"1")


def erased(site: str) -> str:
    """Stands in the set for an erased site's name."""
    return digest(encode(["erased", site]))


def has_erased(view: View, model_id: str, site: str) -> bool:
    """Whether the model has ever erased a site of this name."""
    return ended(model_id, erased(site)).key in view.raw


def next_erasure(site: str, seen: Collection[str]) -> str:
    """Stands in the set for the first erasure of that name after those `seen`, since a name can be enrolled again."""
    mark = erased(site)
    while is_in(seen, mark):
        mark = digest(encode(["erased again", mark]))
    return mark


def was_erased_since(site: str, seen: Collection[str], later: Collection[str]) -> bool:
    return is_in(later, next_erasure(site, seen))


def all_ended(view: View, model_id: str) -> frozenset[str]:
    prefix = key_of.token(model_id, "")
    return frozenset(key.removeprefix(prefix) for key in view.values_under(prefix))


def is_in(digests: Container[str], hashed: str | None) -> bool:
    return hashed is not None and hashed[:DIGITS] in digests


def has_ended(view: View, token_hash: str) -> bool:
    return is_in(view.ended, token_hash)


def in_force(view: View, model: Model, site: str) -> str | None:
    """The hash of the site's token. An admin may have given the same to another site, and ended it there."""
    hashed = model.sites[site].token_hash if site in model.sites else None
    return None if hashed is None or has_ended(view, hashed) else hashed


def check_new(view: View, token_hash: str) -> None:
    if has_ended(view, token_hash):
        raise Refused("that token was revoked or replaced, and can never work again; make a new one", "conflict")


def as_listed(view: View, model: Model, site: SiteStatus) -> SiteStatus:
    revoked = in_force(view, model, site.name) is None
    return replace(site, revoked=revoked, unconfirmed=not revoked and model.id in view.locked)


def lock(model_id: str) -> Put:
    return Put(key_of.locked(model_id), b"1")


def awaited(model: Model) -> Put:
    """The lock of a model that a recovery has left for a restore to bring. Its sites are to wait, and not give up.

    It has the model's name, and after that the names in the tokens that it has taken over.
    """
    made_for = {each.moved.made_for for each in model.sites.values() if each.moved and each.token_hash}
    return Put(key_of.locked(model.id), encode([model.name, *sorted(made_for)] if made_for else model.name))


def still_locked(view: View, model_id: str) -> Put:
    """For a restore under way, whose sites are awaited until it ends."""
    return Put(key := key_of.locked(model_id), view.value(key) or b"1")


def _unrestored(view: View) -> Iterator[tuple[str, object, list[str]]]:
    """Each lock without a finished model: its id, its name if it is awaited, and the names in the tokens it took."""
    for model_id in view.locked - view.gone - {each.id for each in view.finished_models}:
        names = msgspec.json.decode(view.value(key_of.locked(model_id)) or b"1")
        own, *made_for = names if isinstance(names, list) else [names]
        yield model_id, own, made_for


def is_awaited(view: View, name: str) -> bool:
    model = view.models.get(name)
    return any(
        name in made_for or (model.id == model_id if model else name == own)
        for model_id, own, made_for in _unrestored(view)
    )


def yet_to_restore(view: View) -> list[str]:
    """The awaited models whose restore has not begun."""
    return sorted({own for _, own, _ in _unrestored(view) if isinstance(own, str)} - view.models.keys())


def how_to_unlock(name: str) -> str:
    return (
        f"check `exactmerge site list {name}`, revoke or rotate each token that should no longer work, and run "
        f"`exactmerge site confirm {name}`"
    )
