"""When a new backup may take the place of an old one, and what it must take over from it."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.api import Action
from exactmerge.rounds.backup import Backup, SavedModel, went_back_to
from exactmerge.rounds.retention import LOG_LINES


def _lacks_of(was: SavedModel, now: SavedModel | None, news: Sequence[Action]) -> str | None:
    """`news` is what the admin log has gained since `was`."""
    version = f"version {was.version} of model {was.name}"
    if now is None or now.version < was.version:
        return version
    if was.version in now.versions:
        if now.versions[was.version].manifest != was.versions[was.version].manifest:
            return version
    elif any(number < was.version for number in went_back_to(news, was.name)):
        return version  # The cluster has since made that number anew, and let it go.
    if now.version == was.version:
        for site, entry in was.entries.items():
            later = now.entries.get(site)
            set_aside = was.round.sets_aside(site, entry.round) or now.round.sets_aside(site, entry.round)
            counts = entry.round == was.round.number and not set_aside
            if counts and (later is None or later.upload != entry.upload):
                return f"an upload of site {quote(site)} to round {entry.round} of model {was.name}"
    if missing := was.sites.keys() - now.sites.keys():
        return f"site {quote(min(missing))} of model {was.name}"
    readmitted = {line.detail for line in news if line.action == "rotate_token"}
    for site, enrolment in was.sites.items():
        changed = now.sites[site].token_hash not in (None, enrolment.token_hash)
        if changed and f"{was.name}: {quote(site)}" not in readmitted and len(news) < LOG_LINES:
            return f"the end of a token of site {quote(site)} of model {was.name}"
    return None


def lacks(old: Backup, new: Backup) -> str | None:
    """Something that the old backup holds, and that the cluster has neither kept, built on, nor deleted on purpose."""
    known, models = set(old.log), {model.round.model_id: model for model in new.models}
    news = [line for line in new.log if line not in known]
    expected = [was for was in old.models if was.round.model_id not in new.deleted]
    for was in (*expected, *(was for was in old.deleted_models if was.round.model_id in models)):
        if missing := _lacks_of(was, models.get(was.round.model_id), news):
            return missing
    trimmed = len(news) >= LOG_LINES
    if old.log and old.log[-1] not in new.log and not trimmed:
        return f"the admin's action {old.log[-1].action} ({old.log[-1].detail})"
    return None


def _with_uploads_of(was: SavedModel, now: SavedModel) -> SavedModel:
    """Uploads that the cluster cannot reach just now stay, since this may be their last copy."""
    held = {(blob.round, blob.hash): blob for blob in was.blobs if blob.kind == "upload"}
    kept = {site: held[key] for site in now.lost if (key := (now.round.number, now.entries[site].upload)) in held}
    return replace(now, blobs=[*now.blobs, *kept.values()], lost=[site for site in now.lost if site not in kept])


def carried_over(old: Backup, new: Backup, forget: Collection[str] = ()) -> Backup:
    """The new backup, with all that only the old one has. `forget` gives the ids of deleted models that may go."""
    earlier = {model.round.model_id: model for model in (*old.deleted_models, *old.models)}
    models = [_with_uploads_of(earlier.pop(now.round.model_id, now), now) for now in new.models]
    if unknown := set(forget) - earlier.keys() - set(new.deleted):
        raise Refused(f"no deleted model has the id {quote(min(unknown))}; nothing was changed", "not_found")
    deleted = tuple(model for model_id, model in earlier.items() if model_id not in forget)
    return replace(new, models=models, deleted_models=deleted)
