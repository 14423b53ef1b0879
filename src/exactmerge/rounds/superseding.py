"""When a new backup may take the place of an old one, and what it must take over from it."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import takewhile

from msgspec.structs import asdict, replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.api import Action
from exactmerge.formats.manifest import Receipts
from exactmerge.rounds.backup import Backup, SavedModel
from exactmerge.rounds.descent import Descent
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.retention import LOG_LINES
from exactmerge.rounds.tokens import ENDINGS


def _escaped(text: str) -> str:
    """Which characters of a quoted name are escaped depends on the Python that quoted it."""
    return text.encode("ascii", "backslashreplace").decode()


def _lacks_of_round(descent: Descent, receipts: Receipts | None) -> Iterator[str]:
    """Of the round that was under way. `receipts` are those of its version, if they can still be read."""
    was, now, number = descent.was, descent.now, descent.was.round.number
    where = f"round {number} of model {was.name}"
    if now.version == was.version:
        accepted = {site: entry.upload for site, entry in now.uploads.items()}
        set_aside, restores = set(filter(now.sets_aside, was.uploads)), now.round.restores
    elif receipts and number in now.versions:
        accepted = {receipt.site: receipt.upload for receipt in (*receipts.counted, *receipts.dropped)}
        set_aside, restores = {receipt.site for receipt in receipts.dropped}, now.versions[number].restores
    else:
        if not descent.has_round():
            yield f"an upload to {where}, or an admin's change to that round"
        return
    if was.round.restores is not None and restores is None:
        yield f"the discard or rollback of {where}"
    for site, entry in was.uploads.items() if restores is None else ():
        is_counted = site not in set_aside and accepted.get(site) == entry.upload
        if was.sets_aside(site) and is_counted:
            yield f"the exclusion of site {quote(site)} from {where}"
        if not (was.sets_aside(site) or site in set_aside or is_counted):
            yield f"an upload of site {quote(site)} to {where}"


def _rotated_here(descent: Descent) -> set[str]:
    """The details of the backup's rotations that no revocation followed, if this ledger knows all that they ended.

    A restore may have shut such a site out of the backup. Any token that a later restore let it have is its newest.
    """
    was_on, now_on = (model.life.partition(".")[0] for model in (descent.was, descent.now))
    last = {line.detail: line.action for line in descent.old_log if line.action in ENDINGS}
    rotated = {_escaped(detail) for detail, action in last.items() if action == "rotate_token"}
    return rotated if was_on == now_on and not descent.has_lost_lines else set()


def _lacks_of_tokens(descent: Descent) -> Iterator[str]:
    was, now, news, went_back = descent.was, descent.now, descent.news, bool(descent.put_back)
    rotated = _rotated_here(descent)
    ended = {_escaped(line.detail) for line in news if line.action in ENDINGS}
    readmitted = {_escaped(line.detail) for line in news if line.action == "rotate_token"}
    for site, enrolment in was.sites.items():
        token_hash = now.sites[site].token_hash
        named = _escaped(f"{was.name}: {quote(site)}")
        is_back = enrolment.token_hash is None and named in rotated and token_hash not in enrolment.ended
        is_explained = is_back or named in (readmitted if token_hash else ended)
        is_later = enrolment.token_hash in now.sites[site].ended  # A deleted model is older than the backup's log.
        if token_hash != enrolment.token_hash and (token_hash or went_back) and not (is_explained or is_later):
            yield f"the end of a token of site {quote(site)} of model {was.name}"


def _lacks_of_settings(descent: Descent) -> Iterator[str]:
    """Each must be as it was, or as the admin has last set it: the backup may be the one that has gone back."""
    was, now, lead = descent.was, descent.now, f"{descent.was.name}: "

    def actions(log: Sequence[Action]) -> list[tuple[str, str]]:
        return [(line.action, _escaped(line.detail).removeprefix(lead)) for line in log if line.detail.startswith(lead)]

    done, since = actions([*descent.old_log, *descent.news]), actions(descent.news)
    pinnings = {detail: action for action, detail in done if action in ("pin", "unpin")}
    for number in sorted(set(was.pins) ^ {number for number in now.pins if number <= was.version}):
        version = f"version {number}"
        if number in now.pins and pinnings.get(version) == "unpin":
            yield f"the unpinning of {version} of model {was.name}"
        # The backup may have the last copy, so only what came after it can excuse that.
        if number in was.pins and not (pinnings.get(version) == "unpin" and ("unpin", version) in since):
            yield f"the pin of {version} of model {was.name}"
    policies = [f", {detail}, " for action, detail in reversed(done) if action == "set_policy"]
    for field, value in asdict(now.policy).items():
        last = next((each for each in policies if f", {field}=" in each), "")
        if value != getattr(was.policy, field) and _escaped(f", {field}={value}, ") not in last:
            yield f"another {field} in the policy of model {was.name}"
    caps = {detail.rpartition(" at ")[0]: detail for action, detail in done if action == "cap_site"}
    for site, enrolment in was.sites.items():
        cap, named = now.sites[site].max_examples, _escaped(quote(site))
        if cap != enrolment.max_examples and caps.get(named) != f"{named} at {cap}":
            yield f"another cap of site {quote(site)} of model {was.name}"


def _lacks_of(descent: Descent, receipts: Receipts | None) -> Iterator[str]:
    was, now, news, went_back = descent.was, descent.now, descent.news, bool(descent.put_back)
    if not descent.has_version():
        yield f"version {was.version} of model {was.name}"
        return
    yield from _lacks_of_round(descent, receipts)
    if missing := was.sites.keys() - now.sites.keys():
        yield f"site {quote(min(missing))} of model {was.name}"
    elif went_back or len(news) < LOG_LINES:
        yield from _lacks_of_tokens(descent)
        if went_back:  # A deletion leaves the log in place, so its old lines no longer show that they are in force.
            yield from _lacks_of_settings(descent)


def _lost_lines(old: Backup, new: Backup) -> list[Action]:
    """Those after the last that both have. Any before it were left out by a restore, or carried over."""
    kept = set(new.log)
    return list(takewhile(lambda line: line not in kept, reversed(old.log)))


def _lost_rotation(lost: Sequence[Action], news: Sequence[Action]) -> Action | None:
    """One that was not made again. An accepted ledger revokes the token before it, which explains the site's state."""
    again = {_escaped(line.detail) for line in news if line.action == "rotate_token"}
    last = {line.detail: line for line in reversed(lost) if line.action in ENDINGS}.values()
    return next((line for line in last if line.action == "rotate_token" and _escaped(line.detail) not in again), None)


def ended_rounds(old: Backup, new: Backup) -> Iterator[tuple[SavedModel, int]]:
    """The models as they are now, and their rounds, whose receipts `lacks` needs."""
    models = {model.round.model_id: model for model in new.models}
    for was in old.every_model:
        if (now := models.get(was.round.model_id)) and was.uploads and was.round.number in now.versions:
            yield now, was.round.number


def lacks(old: Backup, new: Backup, receipts: Mapping[str, Receipts]) -> str | None:
    """Something that the old backup holds, and that the cluster has neither kept, built on, nor deleted on purpose.

    `receipts` are those of `ended_rounds`, by model id.
    """
    known, models = set(old.log), {model.round.model_id: model for model in new.models}
    news = [line for line in new.log if line not in known]
    lost = _lost_lines(old, new) if len(news) < LOG_LINES else []  # Otherwise they were pushed out.
    expected = [was for was in old.models if was.round.model_id not in new.deleted]
    for was in (*expected, *(was for was in old.deleted_models if was.round.model_id in models)):
        if (now := models.get(was.round.model_id)) is None:
            return f"version {was.version} of model {was.name}"
        own = [line for line in lost if line.detail.startswith(f"{was.name}: ")]
        for missing in _lacks_of(Descent(was, now, old.log, news, bool(own)), receipts.get(was.round.model_id)):
            return missing
        if was.life in ("", now.life) and (rotation := _lost_rotation(own, news)):
            return f"the admin's action {rotation.action} ({rotation.detail})"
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
    kept = set(new.log)
    log = [*(line for line in old.log if line not in kept), *new.log][-max(LOG_LINES, len(new.log)) :]
    return replace(new, models=models, log=log, deleted_models=deleted)


def _unreadable_versions(model: SavedModel, unreadable: Collection[BlobId]) -> set[int]:
    return {blob.round for blob in model.blobs if blob.kind == "version" and model.id_of(blob) in unreadable}


def _needs(model: SavedModel, numbers: set[int]) -> bool:
    """Whether it cannot go on without one of these versions."""
    return bool(numbers & {0, model.version, model.round.restores})


def _without(model: SavedModel, unreadable: Collection[BlobId]) -> SavedModel | None:
    if _needs(model, numbers := _unreadable_versions(model, unreadable)):
        return None
    uploads = {blob.hash for blob in model.blobs if blob.kind == "upload" and model.id_of(blob) in unreadable}
    lost = {*model.lost, *(site for site, entry in model.uploads.items() if entry.upload in uploads)}
    return replace(
        model,
        versions={number: version for number, version in model.versions.items() if number not in numbers},
        pins=[number for number in model.pins if number not in numbers],
        blobs=[blob for blob in model.blobs if blob.round not in numbers and model.id_of(blob) not in unreadable],
        lost=[site for site in model.uploads if site in lost],
    )


def all_but(old: Backup, new: Backup, unreadable: Collection[BlobId]) -> Backup:
    """All that can be saved without these blobs. A model that needs one of them stays as the old backup has it."""
    earlier = {model.round.model_id: model for model in old.every_model}
    rests = [(now, _without(now, unreadable)) for now in new.models]
    models = (rest or earlier.get(now.round.model_id) for now, rest in rests)
    stuck, known = tuple(f"{now.name}: " for now, rest in rests if not rest), set(old.log)
    log = [line for line in new.log if line in known or not line.detail.startswith(stuck)]
    return replace(new, models=[model for model in models if model], log=log)


def gaps(new: Backup, unreadable: Collection[BlobId]) -> str:
    """In words, what `all_but` leaves out apart from uploads."""
    found = []
    for model in new.models:
        if numbers := _unreadable_versions(model, unreadable):
            versions = f"version {', '.join(map(str, sorted(numbers)))} of model {model.name}"
            found.append(f"it lacks {versions}" + ", and all else that is new in that model" * _needs(model, numbers))
    return "; ".join(found)
