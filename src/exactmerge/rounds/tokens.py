"""Keeps a restore from reviving a token that this cluster knows to have ended.

`token/MODELID/ended/HASH` marks each such token. Releases before 0.6.0 did not keep the hashes of those that they
ended, so for their backups `token/MODELID/last/SITE` says which token a site had instead. Both outlive the model, and
so hold only digests.
"""

from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import Model, View

ENDINGS = ("revoke_token", "rotate_token")  # in the log
AT_ONCE = 100  # in one transaction, to stay within etcd's limit


def ended(model_id: str, token_hash: str) -> Put:
    return Put(f"token/{model_id}/ended/{token_hash[:32]}", b"1")


def _last(model_id: str, site: str, token_hash: str | None) -> Put:
    return Put(f"token/{model_id}/last/{digest(encode(site))[:32]}", encode(token_hash))


def after_restore(view: View, model_id: str, site: str, saved: Enrolment, by_earlier_release: bool) -> Enrolment:
    """No later token is put in an ended one's place: the backup may come from a cluster that has ended that too."""
    last = _last(model_id, site, saved.token_hash)
    is_replaced = by_earlier_release and last.key in view.raw and view.raw[last.key].value != last.value
    is_ended = saved.token_hash is not None and ended(model_id, saved.token_hash).key in view.raw
    return replace(saved, token_hash=None) if is_ended or is_replaced else saved


def _notes(view: View, model: Model) -> Iterator[Put]:
    model_id, logged = model.round.model_id, {line.detail for line in view.log.values() if line.action in ENDINGS}
    for site, enrolment in model.sites.items():
        yield from (ended(model_id, token_hash) for token_hash in enrolment.ended)
        if enrolment.token_hash is None or f"{model.name}: {quote(site)}" in logged:
            yield _last(model_id, site, enrolment.token_hash)


def before_deletion(view: View, name: str, model_id: str) -> Transaction | None:
    """Some of the notes that are still due: of endings under an earlier release, or that came in a backup."""
    model = view.models.get(name)
    if model is None or model.round.model_id != model_id or model.version < 0:
        return None
    due = {
        note.key: note for note in islice((note for note in _notes(view, model) if note.key not in view.raw), AT_ONCE)
    }
    return Transaction((view.not_deleted(model_id), *map(view.unchanged, due)), tuple(due.values())) if due else None
