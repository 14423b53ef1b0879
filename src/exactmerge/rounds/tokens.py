"""Keeps a restore from reviving a token that this cluster has ended.

For each site whose token was ever revoked or replaced, `token/MODELID/SITE` says which token came last. It outlives the
model, so it holds only digests.
"""

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import View

ENDINGS = ("revoke_token", "rotate_token")  # in the log
AT_ONCE = 100  # in one transaction, to stay within etcd's limit


def note(model_id: str, site: str, token_hash: str | None) -> Put:
    return Put(f"token/{model_id}/{digest(encode(site))[:32]}", encode(token_hash))


def _differs(view: View, last: Put) -> bool:
    return last.key in view.raw and view.raw[last.key].value != last.value


def after_restore(view: View, model_id: str, site: str, saved: Enrolment) -> Enrolment:
    """The last token is not put in an ended one's place: the backup may come from a cluster that has ended that."""
    return replace(saved, token_hash=None) if _differs(view, note(model_id, site, saved.token_hash)) else saved


def before_deletion(view: View, name: str, model_id: str) -> Transaction | None:
    """Some of the notes that are due: of endings under an earlier release or in a backup, and of sites added anew."""
    model = view.models.get(name)
    if model is None or model.round.model_id != model_id or model.version < 0:
        return None
    ended, due = {line.detail for line in view.log.values() if line.action in ENDINGS}, dict[str, Put]()
    for site, enrolment in model.sites.items():
        last, is_revoked = note(model_id, site, enrolment.token_hash), enrolment.token_hash is None
        if last.key in view.raw:
            is_due = _differs(view, last) and not is_revoked  # A restore may have revoked it, which ends no later one.
        else:
            is_due = is_revoked or f"{name}: {quote(site)}" in ended
        if is_due:
            due[f"site/{name}/{site}"] = last
        if len(due) == AT_ONCE:
            break
    return Transaction(tuple(map(view.unchanged, due)), tuple(due.values())) if due else None
