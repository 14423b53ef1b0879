"""Keeps a restore from reviving a token that has ended.

`token/MODELID/ended/DIGEST` is a set that only grows. It outlives its model, so it holds only digests. A snapshot
carries it, and a restore takes the union. Where that may still lack a revocation, `locked/MODELID` shuts every site out
until the admin has confirmed the list.

A token can move between models, so one that is in any model's set has ended for all of them.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Protocol

import msgspec
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import SiteStatus
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.facts import Enrolment, Entry
from exactmerge.rounds.ledger import Put
from exactmerge.rounds.view import Model, View

DIGITS = 32  # of a digest
TAKEN_OVER, DELETION = "to-", "deletion-"


class Roster(Protocol):
    """A model, in a ledger or in a snapshot."""

    @property
    def sites(self) -> Mapping[str, Enrolment]: ...

    @property
    def entries(self) -> Mapping[str, Entry]: ...


def ended(model_id: str, token_hash: str) -> Put:
    return Put(f"token/{model_id}/ended/{token_hash[:DIGITS]}", b"1")


def all_before(site: str, deletions: int) -> str:
    """Stands in the set for every token that the site had before its model was deleted that often.

    A restore of an older snapshot takes a site's newest token away, and a revocation after that must end it too.
    """
    return digest(encode([site, deletions]))


def deletion(model_id: str, number: int) -> Put:
    """Tells a history that has not seen this deletion of the model to look for its `all_before`."""
    return ended(model_id, f"{DELETION}{number}")


def last_deletion(digests: Iterable[str]) -> int:
    """That a model's set tells of. After a recovery it may be one of the history that was given up."""
    return max((int(each.removeprefix(DELETION)) for each in digests if each.startswith(DELETION)), default=0)


def deletions_known(view: View, model_id: str) -> int:
    return max(view.deletions.get(model_id, 0), last_deletion(all_ended(view, model_id)))


def outlives(token_hash: str, mark: str) -> str:
    """Stands in the set for the fact that this token is newer than that `all_before`."""
    return digest(encode(["outlives", token_hash, mark]))


def for_snapshot(view: View, model: Model) -> frozenset[str]:
    """The model's set. A mark of a history that was given up has done its work, and must not end a later token."""
    marks = all_ended(view, model.round.model_id)
    later = (
        outlives(enrolment.token_hash, all_before(site, number))[:DIGITS]
        for number in range(view.generation(model).deletions + 1, last_deletion(marks) + 1)
        for site, enrolment in model.sites.items()
        if enrolment.token_hash and any_in(marks, [all_before(site, number)])
    )
    return marks.union(later)


def taken_over(model_id: str, by_id: str) -> Put:
    """Stands in the set for whichever tokens the other model goes on to end."""
    return ended(model_id, TAKEN_OVER + by_id)


def takers_in(digests: Iterable[str]) -> list[str]:
    return [each.removeprefix(TAKEN_OVER) for each in digests if each.startswith(TAKEN_OVER)]


def erased(site_or_upload: str) -> str:
    """Stands in the set for an erased site's name, or for the upload that its erasure has set aside."""
    return digest(encode(["erased", site_or_upload]))


def next_erasure(site: str, seen: Collection[str]) -> str:
    """Stands in the set for the first erasure of that name after those `seen`, since a name can be enrolled again."""
    mark = erased(site)
    while any_in(seen, [mark]):
        mark = digest(encode(["erased again", mark]))
    return mark


def was_erased_since(site: str, seen: Collection[str], later: Collection[str]) -> bool:
    return any_in(later, [next_erasure(site, seen)])


def brought_back(site: str, number: int) -> str:
    """Stands in the set for an erased site that a saved model still has. A namesake has another number."""
    return digest(encode(["brought back", site, number]))


def of_erased(model: Roster, site: str) -> list[str]:
    """Marks for that site, and for the last upload that the model has of it."""
    uploads = [erased(model.entries[site].upload)] if site in model.entries else []
    return [brought_back(site, model.sites[site].number), *uploads]


def of_erased_since(model: Roster, seen: Collection[str], later: Collection[str]) -> set[str]:
    """Those digests for each site that was erased since the model was saved with the set `seen`.

    An erasure marks only an upload to the round under way, and going back can make an earlier round that again.
    """
    gone = (site for site in model.sites if was_erased_since(site, seen, later))
    return {mark[:DIGITS] for site in gone for mark in of_erased(model, site)}


def ended_after_deletion(view: View, model_id: str, site: str) -> list[Put]:
    """Ends whichever tokens of the site the model's deletions have taken with them."""
    deletions = view.deletions.get(model_id)
    return [ended(model_id, all_before(site, deletions)), deletion(model_id, deletions)] if deletions else []


def erased_after_deletion(view: View, model_id: str, site: str) -> list[Put]:
    """Likewise, and a restore must not bring the site's upload into use either."""
    marks = next_erasure(site, all_ended(view, model_id)), erased(all_before(site, view.deletions[model_id]))
    return [*ended_after_deletion(view, model_id, site), *(ended(model_id, each) for each in marks)]


def all_ended(view: View, model_id: str) -> frozenset[str]:
    prefix = ended(model_id, "").key
    return frozenset(key.removeprefix(prefix) for key in view.raw if key.startswith(prefix))


def any_in(digests: Collection[str], hashes: Iterable[str]) -> bool:
    return any(each[:DIGITS] in digests for each in hashes)


def has_ended(view: View, token_hash: str) -> bool:
    return token_hash[:DIGITS] in view.ended


def in_force(view: View, model: Model, site: str) -> str | None:
    """The hash of the site's token. A model may still list one that another's snapshot has brought as ended."""
    hashed = model.sites[site].token_hash if site in model.sites else None
    return None if hashed is None or has_ended(view, hashed) else hashed


def keeper(view: View, site: str, token_hash: str) -> Model | None:
    """The finished model that has this token. A restore must not take it from there."""
    models = (model for model in view.models.values() if model.version >= 0)
    return next((model for model in models if in_force(view, model, site) == token_hash), None)


def check_new(view: View, token_hash: str) -> None:
    if has_ended(view, token_hash):
        raise Refused("that token was revoked or replaced, and can never work again; make a new one", "conflict")


def as_listed(view: View, model: Model, site: SiteStatus) -> SiteStatus:
    revoked = in_force(view, model, site.name) is None
    return replace(site, revoked=revoked, unconfirmed=not revoked and model.round.model_id in view.locked)


def heirs(view: View, model_id: str) -> set[str]:
    """The ids of the models that its sites may have come to, also by way of models that are deleted."""
    takers, found = takers_in(view.ended), [model_id]
    for source in found:
        found += [each for each in takers if each not in found and taken_over(source, each).key in view.raw]
    return set(found)


def working_elsewhere(view: View, model: Model, site: str) -> str | None:
    """The model at which a site that has left this one now has a token, even a rotated one."""
    if not (moved_to := model.sites[site].moved_to):
        return None
    ids = heirs(view, model.round.model_id)
    others = {name: each for name, each in view.models.items() if each is not model and each.round.model_id in ids}
    while (last := others.pop(moved_to, None)) and site in last.sites and (further := last.sites[site].moved_to):
        moved_to = further
    for other in [last] if last else others.values():  # A deleted model has taken the next step with it.
        is_namesake = ended(other.round.model_id, erased(site)).key in view.raw
        if in_force(view, other, site) and (other.sites[site].moved or not is_namesake):
            return other.name
    return None


def lock(model_id: str) -> Put:
    return Put(f"locked/{model_id}", b"1")


def awaited(model: Model) -> Put:
    """The lock of a model that a recovery has left for a restore to bring. Its sites are to wait, and not give up.

    It has the model's name, and after that the names in the tokens that it has taken over.
    """
    made_for = {each.moved.made_for for each in model.sites.values() if each.moved and each.token_hash}
    return Put(lock(model.round.model_id).key, encode([model.name, *sorted(made_for)] if made_for else model.name))


def still_locked(view: View, model_id: str) -> Put:
    """For a restore under way, whose sites are awaited until it ends."""
    key = lock(model_id).key
    return Put(key, view.raw[key].value or b"") if key in view.raw else lock(model_id)


def _unrestored(view: View) -> Iterator[tuple[str, object, list[str]]]:
    """Each lock without a finished model: its id, its name if it is awaited, and the names in the tokens it took."""
    finished = {each.round.model_id for each in view.models.values() if each.version >= 0}
    for model_id in view.locked - view.gone - finished:
        names = msgspec.json.decode(view.raw[lock(model_id).key].value or b"1")
        own, *made_for = names if isinstance(names, list) else [names]
        yield model_id, own, made_for


def is_awaited(view: View, name: str) -> bool:
    model = view.models.get(name)
    return any(
        name in made_for or (model.round.model_id == model_id if model else name == own)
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
