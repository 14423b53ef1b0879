"""Erasing a site, in steps that can each be repeated. Its enrolment goes last, so one that was cut shows in the list.

A revoked site with a made-up name stays in its place. So the default `min_sites` does not fall, and receipts add up.
"""

import ast
from collections.abc import Collection, Iterable
from functools import reduce
from itertools import product

import msgspec
from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.rounds import admin, participation, rules
from exactmerge.rounds.identity import identities, tokens, withdrawal
from exactmerge.rounds.review import exposure, obstacles
from exactmerge.rounds.scores.sheets import Batch
from exactmerge.rounds.state import audit_log, key_of
from exactmerge.rounds.state.facts import LOG_ID, BlobId, Enrolment, Entry, Placed, Round, tag
from exactmerge.rounds.state.ledger import Delete, Put, Transaction, Write, joined
from exactmerge.rounds.state.view import Model, View
from exactmerge.rounds.state.write_batches import cut, write_bytes


def _own_keys(name: str, site: str) -> list[str]:
    return [key_of.entry(name, site), key_of.refusal(name, site)]


def begin(view: View, name: str, site: str, now: float) -> Transaction | None:
    """Ends its token, and takes it out of the round under way."""
    model, key = view.model(name), key_of.site(name, site)
    if (old := model.sites.get(site)) is None:  # The ledger keeps this refusal, and so must not get the name.
        raise Refused(f"model {name} has no site of that name", "not_found")
    alias, current = participation.alias(model, old), model.round
    if site == alias:
        raise Refused(f"{quote(site)} is all that is left of an erased site", "conflict")
    if model.is_fetched and model.has_upload_of(site) and not model.is_set_aside(site):
        raise Refused(
            f"a site has fetched the held version {current.number}, and a merge without {quote(site)} would show it "
            "that update. First approve or discard the round, or use `round exclude --accept-exposure`",
            "exposed_update",
        )
    left = Enrolment(None, first_round=old.first_round, number=old.number, numbered_in=old.numbered_in, erased=True)
    revoking = admin.set_token(view, name, site, None, now) or Transaction((), ())
    writes: list[Write] = [write for write in revoking.writes if write.key != key and not audit_log.line_in(write)]
    writes += [Put(key, encode(replace(left, unused=True))), *map(Delete, _own_keys(name, site))]
    tombstone = tokens.next_erasure(site, () if old.erased else tokens.all_ended(view, current.model_id))
    writes.append(tokens.ended(current.model_id, tombstone))
    if not old.erased:
        writes.append(
            Put(key_of.site(name, alias), encode(replace(left, unused=not obstacles.has_pulled(model, site))))
        )
    current = replace(
        current,
        dropped_earlier={each: at for each, at in current.dropped_earlier.items() if each not in (site, tag(site))},
        exposed={each: how for each, how in current.exposed.items() if each != site},
    )
    detail = f"{name}: the site that is now {alias}"
    if model.has_upload_of(site):
        entry = model.entries[site]
        stub = Entry(entry.round, entry.upload, entry.examples, entry.accepted_at, ("",))
        doomed = (entry.upload, model.held.blob) if model.held else (entry.upload,)
        dropped = current.dropped - {site, tag(site)} | {tag(alias)}
        withdrawn = current.withdrawn - {tag(site)}
        current = replace(current, dropped=dropped, withdrawn=withdrawn, erased=(*current.erased, *doomed))
        writes += [Put(key_of.entry(name, alias), encode(stub)), Delete(model.blob(entry.upload).key("upload"))]
        writes += admin.redirect(view, model, current).writes
        detail += f"; its upload to round {entry.round} is set aside"
    elif current != model.round:
        writes.append(Put(key_of.model(name), encode(current)))
    guards = tuple(map(view.unchanged, (key_of.model(name), key_of.asked(name), key, *_own_keys(name, site))))
    if model.is_set_aside(site) and not model.has_upload_of(site):  # Only its entry showed that no fold needs it.
        blob = model.blob(model.entries[site].upload, model.entries[site].round)
        guards += (view.unchanged(blob.key("upload")),)
        writes += [Delete(blob.key("upload"))] * (blob in view.blobs)
    return admin.logged(
        Transaction(tuple(dict.fromkeys((*guards, *revoking.guards))), tuple(writes)), now, "erase_site", detail
    )


def leave_earlier_models(view: View, name: str, site: str, logged: Iterable[str], now: float) -> Transaction | None:
    """Keeps the site out of each model of this name that a restore could bring back with it.

    `logged` are the ids of those that the log shows as deleted, which may have been before sites had records.
    """
    records = identities.named(view, site)
    known = (model_id for each in records.values() for model_id in each.models if each.models[model_id] == name)
    model_ids = sorted({*logged, *known})
    living = view.models[name].id if name in view.models and site in view.models[name].sites else ""
    tombstones = (
        tokens.ended(each, tokens.next_erasure(site, tokens.all_ended(view, each)))
        for each in model_ids
        if each and each != living
    )
    changed = identities.shut_out(view, site, records, model_ids, now)
    for site_id, model_id in product(records, model_ids):
        record = changed.get(site_id, records[site_id])
        if model_id in record.models and not identities.is_erased(record, model_id):
            changed[site_id] = identities.after(record, "erased", model_id, now)
    change = identities.recorded(view, site, changed)
    return joined([change, Transaction(tuple(map(view.not_deleted, model_ids)), tuple(tombstones))])


def name_tombstone(name: str, site: str) -> Put:
    """Says that the site was taken out of the log's lines on models of this name, which outlive the models."""
    return tokens.ended(LOG_ID, tokens.erased(f"{name}/{site}"))


def any_name_tombstone(name: str) -> Put:
    """A `name_tombstone` can be found only by the site's name, and a restore may have taken that away."""
    return name_tombstone(name, "")


def has_had_one(view: View, model: Model) -> bool:
    """Whether any site was erased, even one that only a history which was given up had."""
    return any_name_tombstone(model.name).key in view.raw or any(enrolment.erased for enrolment in model.sites.values())


def was_erased(view: View, name: str, site: str) -> bool:
    """0.7.0 left only the model's own tombstone."""
    model_id = model.id if (model := view.models.get(name)) else ""
    return name_tombstone(name, site).key in view.raw or tokens.has_erased(view, model_id, site)


def is_a_name(view: View, text: str) -> bool:
    """Of a site that some model has, or has erased. Any thread may ask."""
    return any(text in model.sites or was_erased(view, model.name, text) for model in tuple(view.models.values()))


def _erased_texts(view: View, line: Action) -> set[str]:
    """The names in it, as they are quoted there, of erased sites whose name no other has taken."""

    def has_left(name: str, site: str) -> bool:
        now = view.models[name].sites.get(site) if name in view.models else None
        return was_erased(view, name, site) and (now is None or now.erased)

    def is_gone(text: str) -> bool:
        try:
            site = ast.literal_eval(text)
        except (SyntaxError, ValueError):  # `quote` has cut it, or has not made it.
            return False
        return any(has_left(name, site) for name in chain.models_naming(line, site))

    return set(filter(is_gone, (found[0] for found in chain.QUOTED.finditer(line.detail))))


def without_erased(view: View, line: Action) -> Action:
    """For a line that was worded from an earlier view, or comes from a backup. An erasure has not seen it."""
    gone = _erased_texts(view, line)
    if line.hash:
        return reduce(chain.erased, gone, line)
    detail = chain.QUOTED.sub(lambda found: f"{chain.ERASED}site]" if found[0] in gone else found[0], line.detail)
    return replace(line, detail=detail)


def receipts_from(view: View, model: Model, site: str) -> int:
    """The first round to which no erased site of this name can have uploaded. Both may have been in one round."""
    return model.sites[site].first_round + 1 if tokens.has_erased(view, model.id, site) else 0


def may_be_erased(view: View, model: Model, site: str, number: int) -> bool:
    """Whether the site that had this name in that round may have been erased."""
    if not tokens.has_erased(view, model.id, site):
        return False
    return site not in model.sites or model.sites[site].erased or number < receipts_from(view, model, site)


def set_aside_again(view: View, model: Model, current: Round, seen: Collection[str]) -> tuple[Round, str]:
    """A round that comes back, less the uploads that were erased or withdrawn since, and words for the log if any.

    `seen` is the model's set of ended tokens as it was then. Format 7 could put an erased upload itself into that.
    """
    ended = tokens.all_ended(view, current.model_id)
    sites = [
        site
        for site, entry in model.entries.items()
        if entry.round == current.number and not current.sets_aside(site, entry.round)
        if tokens.was_erased_since(site, seen, ended)
        or (
            not tokens.in_force(view, model, site)
            and (entry.upload in current.erased or tokens.is_in(ended, tokens.erased(entry.upload)))
        )
    ]
    withdrawn = sorted({*withdrawal.overtaken_uploads(model, current)} - {*sites})
    kinds = (("erased", sites), ("withdrawn uploads of", withdrawn))
    without = " and ".join(f"the {kind} {obstacles.listed(some, 100)}" for kind, some in kinds if some)
    words = without and f"round {current.number} goes on without {without}"
    current = replace(current, dropped=current.dropped.union(map(tag, sites)))
    return withdrawal.without(model, current, withdrawn), words


def receipt_in(receipts: Receipts, site: str) -> Receipt | None:
    return next((receipt for receipt in (*receipts.counted, *receipts.dropped) if receipt.site == site), None)


def without(receipts: Receipts, site: str, alias: str) -> Receipts:
    def renamed(some: tuple[Receipt, ...]) -> tuple[Receipt, ...]:
        return tuple(replace(receipt, site=alias) if receipt.site == site else receipt for receipt in some)

    measures = {each: found for each, found in receipts.measures.items() if each != site}
    if site in receipts.measures:
        measures[alias] = exposure.as_cover(receipts.measures[site])
    return replace(receipts, counted=renamed(receipts.counted), dropped=renamed(receipts.dropped), measures=measures)


def waits_for_fold(model: Model, number: int) -> bool:
    """Whether that version's weights still rest on its uploads."""
    return model.is_folding and number == model.version


def leave_version(
    view: View, name: str, receipt: Receipt, receipts: Receipts, old: BlobId, placed: Placed
) -> Transaction | None:
    """Deletes the site's upload, and gives the version a blob with other receipts. Its manifest stays the same."""
    model, number = view.model(name), receipt.round
    if (version := model.versions.get(number)) is None:
        return None
    if (
        waits_for_fold(model, number)
        or model.version_blob(number) != old
        or placed.blob != model.blob(placed.blob.hash)
    ):
        raise Unavailable(f"version {number} or the round changed during the erasure", "busy")
    alias = participation.alias(model, admin.enrolment_of(view, name, receipt.site))
    version = exposure.renamed(version, receipts, receipt.site, alias)
    (guards, copies), key = rules.register(view, placed, "records"), key_of.version(name, number)
    writes: list[Write] = [
        Put(key, encode(replace(version, blob=placed.blob.hash, moved_to=placed.blob.round))),
        copies,
        Delete(old.key("records" if version.moved_to else "version")),
        Delete(model.blob(receipt.upload, number).key("upload")),
    ]
    if old.round == model.round.number:
        writes.append(Put(key_of.model(name), encode(replace(model.round, erased=(*model.round.erased, old.hash)))))
    return Transaction((view.unchanged(key_of.model(name)), view.unchanged(key), *guards), tuple(writes))


def leave_upload(view: View, name: str, receipt: Receipt) -> Transaction | None:
    """One whose receipt has the alias already. A recovery by 0.7.0 from before the erasure listed it again."""
    key = view.model(name).blob(receipt.upload, receipt.round).key("upload")
    return view.guarded(Delete(key)) if key in view.raw else None


def leave_line(value: bytes, name: str, site: str) -> bytes:
    line = msgspec.json.decode(value, type=Action)
    return encode(chain.erased(line, quote(site))) if name in chain.models_naming(line, site) else value


def leave_batch(value: bytes, number: int) -> bytes:
    batch = msgspec.json.decode(value, type=Batch)
    lines = [line for line in batch.lines if line.site != number]
    return value if lines == batch.lines else encode(replace(batch, lines=lines))


def next_write(view: View, name: str, site: str, alias: str) -> Transaction | None:
    """Takes the name out of the refusals that admins and other sites were given, and last deletes the enrolment."""
    if alias_during(view.model(name), site) != alias:
        return None
    old, new = (encode(quote(each))[1:-1] for each in (site, alias))
    facts = view.values_under(key_of.outcome(f"{name}/"), key_of.refusal(name, ""))
    naming = (Put(key, value.replace(old, new)) for key, value in facts.items() if old in value)
    last = map(Delete, (key_of.site(name, site), *_own_keys(name, site)))
    return view.guarded(*next(cut(naming, write_bytes), last))


def alias_during(model: Model, site: str) -> str | None:
    """If the site's erasure has begun, and not ended."""
    enrolment = model.sites.get(site)
    return participation.alias(model, enrolment) if enrolment and enrolment.erased else None
