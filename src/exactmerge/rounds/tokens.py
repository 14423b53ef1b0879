"""Keeps a restore from reviving a token that this cluster knows to have ended.

`token/MODELID/ended/HASH` marks each such token. Releases before 0.6.0 did not keep the hashes of those that they
ended, so for their backups `token/MODELID/last/SITE` says which token a site had instead. A restore in place can take
away a token that a later revocation is meant to end, so `token/MODELID/given/SITE` says which one the admin last gave
the site, if any. `token/MODELID/lifted/LINE` says which token let a site back in after the revocation with that line in
the log, so that a ledger from between the two is known to be the older. All four outlive the model, and so hold only
digests.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import islice
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.intents import SITES, about
from exactmerge.rounds.ledger import NotWritten, Put, Transaction
from exactmerge.rounds.view import Model, View

ENDINGS = ("revoke_token", "rotate_token")  # in the log
MOST_ENDED = 16  # of a site's tokens in the ledger. A running node notes each within a second, and keeps it.
AT_ONCE = 100  # in one transaction, to stay within etcd's limit
DIGITS = 32  # of a digest


class Trace(NamedTuple):
    """Of a site's token, in digests alone."""

    model_id: str
    site: str
    token: str
    earlier: tuple[str, ...]

    @classmethod
    def of(cls, model_id: str, site: str, enrolment: Enrolment) -> "Trace":
        own, *earlier = (each[:DIGITS] for each in (enrolment.token_hash or "", *enrolment.ended))
        return cls(model_id, _site(site), own, tuple(earlier))

    def is_replaced(self, view: View) -> bool:
        """Whether the admin has last given the site no token, or one that is neither this one nor from before it."""
        if (mark := view.raw.get(f"token/{self.model_id}/given/{self.site}")) is None or mark.value is None:
            return False
        token_hash = msgspec.json.decode(mark.value)
        return token_hash is None or token_hash[:DIGITS] not in (self.token, *self.earlier)


def _site(site: str) -> str:
    return digest(encode(site))[:DIGITS]


def ended(model_id: str, token_hash: str) -> Put:
    return Put(f"token/{model_id}/ended/{token_hash[:DIGITS]}", b"1")


def _last(model_id: str, site: str, token_hash: str | None) -> Put:
    return Put(f"token/{model_id}/last/{_site(site)}", encode(token_hash))


def given(model_id: str, site: str, token_hash: str | None) -> Put:
    return Put(f"token/{model_id}/given/{_site(site)}", encode(token_hash))


def _revocations(view: View) -> dict[int, str]:
    """Their lines in the log, by revision."""
    return {view.revision_of(f"log/{line}"): line for line, item in view.log.items() if item.action == "revoke_token"}


def _lifted(model_id: str, line: str) -> str:
    return f"token/{model_id}/lifted/{line}"


def giving(view: View, model_id: str, site: str, token_hash: str | None) -> list[Put]:
    """The marks of the admin's word on a site's token."""
    mark = given(model_id, site, token_hash)
    line = _revocations(view).get(view.revision_of(mark.key)) if token_hash else None
    return [mark, Put(_lifted(model_id, line), mark.value)] if line else [mark]


def liftings(view: View, noted: Mapping[str, bytes]) -> Iterator[Callable[[View], Transaction | None]]:
    """For an older ledger: the revocations in it that these marks know to have been lifted since."""
    lines = _revocations(view)
    for model in view.models.values():
        for site in model.sites:
            key = given(model.round.model_id, site, None).key
            revision = view.revision_of(key)
            if revision in lines and (value := noted.get(_lifted(model.round.model_id, lines[revision]))):
                yield partial(_lift, mark=Put(key, value), requests=f"{model.name}/{about(SITES, site)}", at=revision)


def _lift(view: View, mark: Put, requests: str, at: int) -> Transaction | None:
    """Not after another request about the site: to revoke it again leaves nothing but that request's outcome."""
    outcomes = (f"outcome/{name}" for name in view.outcomes if name.startswith(requests))
    if any(view.revision_of(key) > at for key in (mark.key, *outcomes)):
        return None
    return Transaction((view.unchanged(mark.key), NotWritten(f"outcome/{requests}", at)), (mark,))


def _contradicts(view: View, note: Put) -> bool:
    return note.key in view.raw and view.raw[note.key].value != note.value


def marks(view: View) -> dict[str, bytes]:
    return {key: fact.value for key, fact in view.raw.items() if key.startswith("token/") and fact.value}


def is_lost(view: View, mark: Put) -> bool:
    """Of one that a node has noted. Which of two is newer cannot be told, so only "no token" replaces another."""
    return mark.key not in view.raw or mark.value == encode(None)


def with_token(enrolment: Enrolment, token_hash: str | None) -> Enrolment:
    if enrolment.token_hash in (None, token_hash):
        return replace(enrolment, token_hash=token_hash)
    return replace(enrolment, token_hash=token_hash, ended=(*enrolment.ended, enrolment.token_hash)[-MOST_ENDED:])


def _logged_since(view: View, name: str, model_id: str, revision: int) -> set[str]:
    """The details of the endings from that revision to the model's deletion. An earlier release left nothing else."""
    lines = [(view.revision_of(f"log/{key}"), line) for key, line in view.log.items()]
    lead = f"{name}: id {model_id},"
    deleted = max(
        (at for at, line in lines if line.action == "delete_model" and line.detail.startswith(lead)), default=0
    )
    return {line.detail for at, line in lines if line.action in ENDINGS and revision < at < deleted}


def after_restore(
    view: View, name: str, model_id: str, sites: Mapping[str, Enrolment], old_revision: int | None
) -> dict[str, Enrolment]:
    """`old_revision` is the backup's, if an earlier release made it.

    No later token is put in an ended one's place: the backup may come from a cluster that has ended that too.
    """
    logged = set() if old_revision is None else _logged_since(view, name, model_id, old_revision)

    def is_dead(site: str, saved: Enrolment) -> bool:
        if saved.token_hash is None or ended(model_id, saved.token_hash).key in view.raw:
            return True
        if Trace.of(model_id, site, saved).is_replaced(view):
            return True
        if (last := _last(model_id, site, saved.token_hash)).key in view.raw:
            return old_revision is not None and _contradicts(view, last)
        return f"{name}: {quote(site)}" in logged

    return {site: with_token(saved, None) if is_dead(site, saved) else saved for site, saved in sites.items()}


def _notes(view: View, model: Model) -> Iterator[Put]:
    model_id, logged = model.round.model_id, {line.detail for line in view.log.values() if line.action in ENDINGS}
    for site, enrolment in model.sites.items():
        notes = [ended(model_id, token_hash) for token_hash in enrolment.ended]
        if enrolment.token_hash is None or f"{model.name}: {quote(site)}" in logged:
            notes.append(_last(model_id, site, enrolment.token_hash))
        yield from (note for note in notes if note.key not in view.raw)
        if enrolment.token_hash and _contradicts(view, note := given(model_id, site, enrolment.token_hash)):
            yield note  # The site was enrolled anew.


def before_deletion(view: View, name: str, model_id: str) -> Transaction | None:
    """Some of the notes that are still due: of endings under an earlier release, or that came in a backup."""
    model = view.models.get(name)
    if model is None or model.round.model_id != model_id or model.version < 0:
        return None
    due = {note.key: note for note in islice(_notes(view, model), AT_ONCE)}
    return Transaction((view.not_deleted(model_id), *map(view.unchanged, due)), tuple(due.values())) if due else None
