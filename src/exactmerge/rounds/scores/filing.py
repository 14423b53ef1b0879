"""Which scores are taken, and the write that adds a batch of them to the model's book."""

from functools import lru_cache

from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import EPSILON, asked_epsilon
from exactmerge.rounds import charges, participation, settings
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.review import exposure
from exactmerge.rounds.scores.sheets import Batch, Line, Subject
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import Enrolment, Generation, Version
from exactmerge.rounds.state.ledger import Guard, NotWritten, Put, Transaction
from exactmerge.rounds.state.view import Model, View

BOOK = "scores"
TURNS_A_LIFE = 1 << 32  # A restore may lack some rows, and its turns must still come after those of the others.


def first_key(version: int) -> str:
    return f"{version:016}/"


def _row(model: Model, batch: Batch) -> Put:
    return books.row(model.name, BOOK, first_key(batch.subject.version) + digest(encode(batch))[:16], batch)


def _mark(name: str, site: int) -> str:
    """Each of the site's scores writes it, so two of them race each other and no other site's."""
    return key_of.scored(name, site)


def turn(view: View, model: Model) -> int:
    """It grows with each batch and each restore, so on a current view it orders scores without a clock."""
    return 1 + TURNS_A_LIFE * len(model.round.forks) + view.book_rows.get((model.name, BOOK), 0)


def why_private(view: View, model: Model, site: str) -> str:
    """In words, if the site's figures must not reach the cluster without noise."""
    entry, is_enrolled = model.entries.get(site), site in model.sites
    if (asked := asked_epsilon(settings.of(model, site))) is not None:
        return f"the admin's settings ask for an epsilon of {quote(asked)}"
    if (entry and EPSILON in entry.measures.metrics) or (is_enrolled and charges.unspent_charge(view, model, site)):
        return "this site trains privately"
    if is_enrolled and charges.paid_before(view, model, site):
        return "this site trains privately, as it did before a take-over or a restore"
    return ""


def shown_to(model: Model, site: str, number: int) -> Version:
    """A version that is kept, or the held one if the admin has asked this site to score that very merge."""
    if model.held and number == model.round.number and site in model.sites and exposure.may_show(model):
        asked = model.asked.requests.get(model.held.manifest)
        if asked and model.sites[site].number in (asked.sites or ()):
            return model.held
    return model.kept(number)


def had_another_merge(model: Model, number: int) -> bool:
    """Whether a site may have fetched a held merge of this round that was then withdrawn."""
    shown, kept = model.asked.first_shown.get(number), model.versions.get(number)
    return (shown is not None or 0 < number == model.asked.shown) and not (kept and kept.manifest == shown)


def check_named(model: Model, number: int, named: str | None) -> None:
    if named is None and number <= model.version and had_another_merge(model, number):
        raise Refused(
            f"sites may have fetched another merge of version {number} while it was held, so a score must name its "
            f"manifest; or score it again, from `pull --version {number}`",
            "conflict",
        )


def manifest_for(model: Model, site: str, number: int, named: str | None) -> str:
    manifest = shown_to(model, site, number).manifest
    if named is None and number not in model.versions:
        raise Refused(f"version {number} is held and may be merged again, so a score must name its manifest")
    if named not in (None, manifest):
        raise Refused(
            f"this cluster's version {number} is another merge than the one that was scored; "
            f"score it again, from `pull --version {number}`",
            "conflict",
        )
    return manifest


def file(view: View, name: str, generation: Generation, subject: Subject, lines: list[Line]) -> Transaction | None:
    model = view.model(name)
    if view.generation(model) != generation:
        raise Refused(f"model {name} was deleted during this request", "not_found")
    # An erasure begins by enrolling the site's alias, and may have cleaned the book while these lines waited.
    left = [line for line in lines if participation.alias(model, Enrolment(None, number=line.site)) not in model.sites]
    changes = key_of.site(name, participation.ERASED), tokens.ended(generation.model_id, "").key
    guards: list[Guard] = [
        view.not_deleted(generation.model_id),
        *(NotWritten(each, view.revision) for each in changes),
    ]
    row, marks = _row(model, Batch(subject, left)), [_mark(name, line.site) for line in left]
    if row.key in view.raw or not left:
        return None
    return Transaction((*guards, *map(view.unchanged, marks)), (row, *(Put(mark, b"1") for mark in marks)))


def may_have_scored(view: View, model: Model, site: int, since: int) -> bool:
    """In that turn or a later one, as far as the ledger alone can tell."""
    title, count = books.Title(model.name, BOOK), turn(view, model) - since
    if count <= 0:
        return False
    bound_at = max((view.revision_of(key) for key in view.volumes if key.startswith(title.volumes)), default=0)
    keys = sorted(view.rows_by_book.get(title.rows, ()), key=view.revision_of)[-count:]
    if len(keys) < count or view.revision_of(keys[0]) < bound_at:
        return True
    return any(site in _sites_in(view.rows[key]) for key in keys)


@lru_cache(maxsize=books.LOOSE_ROWS)
def _sites_in(row: bytes) -> frozenset[int]:
    return frozenset(line.site for line in decode(row, Batch, "a batch of scores").lines)


def is_overtaken(view: View, name: str, site: str, line: Line, revision: int) -> bool:
    """Whether the site has filed a score since then, or its token may have ended."""
    return max(view.revision_of(_mark(name, line.site)), view.revision_of(key_of.site(name, site))) > revision


def at_publish(model: Model, version: Version) -> list[Put]:
    """The scores outlive the version, so the book itself must say which of the held merges was published."""
    if version.manifest not in model.asked.requests and model.asked.shown != model.round.number:
        return []
    return [_row(model, Batch(Subject(model.round.number, version.manifest, True, ()), []))]
