"""The facts that a new ledger begins with, and how they get into it."""

import socket
from collections.abc import Callable, Iterator, Sequence
from itertools import count, groupby, starmap
from operator import attrgetter
from typing import Protocol

from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.deploy.member.voters import LEAVING
from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.recovery import rewritten
from exactmerge.recovery.survey import Candidate, Survey
from exactmerge.rounds import admin
from exactmerge.rounds.archive import going_back, safeguards
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import erasure, expiry, people, tokens
from exactmerge.rounds.review import returning
from exactmerge.rounds.state import audit_log, key_of, lineage
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.facts import Cluster, Founding
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.ledger import (
    MOST_OPERATIONS,
    Change,
    Delete,
    Is,
    NotWritten,
    Put,
    Snapshot,
    Transaction,
    Write,
)
from exactmerge.rounds.state.lineage import INHERITED, SAVED, STRETCH
from exactmerge.rounds.state.view import View
from exactmerge.rounds.state.write_batches import cut, write_bytes
from exactmerge.server.ledger.supervisors import CHARTER

ATTEMPTS = 20
BLOB = "blob/"
AT_ONCE = MOST_OPERATIONS - 1  # beside the marker


class NewLedger(Protocol):
    async def snapshot(self) -> Snapshot: ...

    async def commit(self, transaction: Transaction) -> int | None: ...


def first_view(survey: Survey, chosen: Candidate, new: Cluster, now: float, accepts_exposure: bool = False) -> View:
    """`new` has the ledger's id, and stands in for the cluster if the candidate names none."""
    old, is_lossless = chosen.view, survey.is_lossless(chosen)
    view = survey.folded(View.of(Snapshot(old.revision, [] if chosen.is_snapshot else list(_inherited(old)))), chosen)

    def apply(transaction: Transaction | None) -> None:
        puts = [write for write in transaction.writes if isinstance(write, Put)] if transaction else []
        view.apply([Change(put.key, _signed(put), view.revision + 1) for put in puts])

    def put(fact: Put) -> None:
        apply(Transaction((), (fact,)))

    if view.cluster is None:
        put(Put("cluster", encode(new)))
    for later in survey.later_than(chosen):
        view.apply(list(rewritten.changes(view, later.view, survey.blobs)))
        _delete(view, list(rewritten.let_go(view, later.view)))
        for model, number in survey.expired(view, later):
            _delete(view, retention.forget_version(model, number))
    for fact in _safeguards(survey, chosen):
        put(fact)
    furthest_first = sorted(survey.candidates, key=lambda each: (each.is_whole, each.view.revision), reverse=True)
    views = [candidate.view for candidate in furthest_first]
    for step in going_back.steps(view, list(map(Lasting.of, views)), now):
        apply(step(view))
    if not is_lossless:
        _delete(view, [Delete(key_of.followed(""), prefix=True)])
        for fact in _followed(survey):
            put(fact)
    for model in view.finished_models:
        seen = tokens.all_ended(old, model.id)
        # An open round gets its whole time again, or the outage would have used it up.
        current = replace(model.round, opened_at=now) if model.round.open else model.round
        current, without = (current, "") if is_lossless else erasure.set_aside_again(view, model, current, seen)
        if without:
            _delete(view, admin.redirect(view, model, model.round).writes)
            apply(admin.logged(Transaction((), ()), now, "exclude", f"{model.name}: {without}"))
        if not is_lossless:
            current = lineage.forked(current, now, accepts_exposure, returning.reached(view, model.id))
        put(Put(key_of.model(model.name), encode(current)))
    if not is_lossless:  # A revocation may be among the losses.
        ids = {model.id for each in views for model in each.models.values()}.union(view.deletions)
        for model_id in sorted(ids):
            put(tokens.lock(model_id))
        for name in sorted(old.models.keys() - view.models.keys()):
            put(tokens.awaited(old.models[name]))
        for node in sorted(view.members):  # Even one that does not start again has the files that an undo needs.
            apply(retention.note_left(view, node, has_any=True))
        for name in sorted(view.admins):
            apply(people.set_token(view, name, None, audit_log.RECOVERY, now))
        if expiry.SIGNING_KEY in view.raw:  # The history that is given up may have signed renewals with another key.
            apply(expiry.heed_other_signatures(view, now))
    despite = returning.ACCEPTED if accepts_exposure and not (is_lossless or chosen.is_snapshot) else ""
    apply(admin.logged(Transaction((), ()), now, "recover", f"founded ledger {new.id} from {chosen.name}{despite}"))
    continues = (old.founding.id, *old.founding.continues) if is_lossless else ()
    founding = Founding(new.id, tuple(sorted(survey.ledgers)), continues, chosen.word or chosen.source)
    rivals = (other.view for other in survey.candidates if other.is_whole and not other.is_settled_by(old))
    living = {model.id for rival in rivals for model in rival.models.values()}
    deleted = tuple(sorted(retention.deleted_for_good(old) - living))
    put(Put("founding", encode(replace(founding, known=survey.known_beside(view), deleted_for_good=deleted))))
    return view


def _followed(survey: Survey) -> Iterator[Put]:
    """Only a candidate that lacks no write can tell where each model's history has ended."""
    if whole := next((each.view for each in survey.candidates if survey.is_lossless(each)), None):
        ends = whole.values_under(key_of.followed(""))
        for end in map(returning.note_end, whole.finished_models):
            ends[end.key] = end.value if isinstance(end, Put) else b""
        yield from (Put(key, value) for key, value in ends.items() if value)


def _safeguards(survey: Survey, chosen: Candidate) -> list[Put]:
    """A restore keeps what was made stricter. In the new ledger it cannot tell which word is older than a snapshot."""
    if not chosen.is_snapshot:
        return []

    def last_word(among: Callable[[Candidate], bool]) -> dict[str, bytes]:
        ordered = sorted(survey.tips(among), key=lambda each: (each.is_quorate, each.view.revision))
        return {key: value for each in ordered for key, value in safeguards.left_by(each.view).items()}

    went_on = last_word(lambda each: not each.misses(chosen))
    went_back = last_word(lambda each: each.has_given_up(chosen))
    return list(safeguards.of_both(went_on, went_back))


def _delete(view: View, writes: Sequence[Write]) -> None:
    for delete in (write for write in writes if isinstance(write, Delete)):
        keys = [key for key in view.raw if key.startswith(delete.key)] if delete.prefix else [delete.key]
        view.apply([Change(key, None, view.revision) for key in keys if key in view.raw])


def _signed(fact: Put) -> bytes:
    line = audit_log.line_in(fact)
    return encode(audit_log.Actor(audit_log.RECOVERY, socket.gethostname()).sign(line)) if line else fact.value


def _inherited(view: View) -> Iterator[Change]:
    """The new ledger numbers its revisions afresh, so the end of each stretch is written out."""
    for key, fact in view.raw.items():
        table, _, stretch = key.partition("/")
        if table == STRETCH:
            yield Change(f"{INHERITED}/{stretch}", encode(fact.revision), fact.revision)
        elif lineage.is_fact(key) and key not in (LEAVING, CHARTER) and table != SAVED:
            yield fact


async def fill(ledger: NewLedger, view: View) -> None:
    """Copies the facts into an empty ledger, in the order of their revisions. The last is the one that opens it.

    Each write is guarded by the one before, so none can land late, twice, or in another recovery's ledger.
    """
    marker = Put(f"filling/{view.founding.id}", b"1")
    revision = await _claim(ledger, view, marker)
    *batches, opening = _by_revision(view)
    stretch = Put(f"{STRETCH}/{view.founding.id}", b"1")
    steps: list[tuple[str, Sequence[Write], Put]] = [("filling", facts, marker) for facts in batches]
    steps.append(("before_opening", (*opening, Delete(marker.key)), stretch))
    for step, writes, own in steps:
        failpoints.reach(step)
        transaction = Transaction((Is(marker.key, revision),), (*writes, own))
        if (landed := await _commit(ledger, transaction, own.key, revision)) is None:
            raise Unavailable("another recovery has taken over the new ledger", "conflict")
        revision = landed


async def _commit(ledger: NewLedger, transaction: Transaction, own_key: str, after: int) -> int | None:
    """Repeats a guarded write that got no answer. Only this recovery writes `own_key`, which shows if it landed."""
    for failures in count():
        try:
            if (revision := await ledger.commit(with_checksums(transaction))) is not None or not failures:
                return revision
            written = View.of(await ledger.snapshot()).revision_of(own_key)
            break
        except Unavailable as error:
            if error.code != "no_quorum" or failures == ATTEMPTS:
                raise
    return written if written > after else None


def _by_revision(view: View) -> Iterator[Sequence[Put]]:
    """The order of most facts has a meaning. That of blobs, which are the most numerous, has none."""
    others = (fact for key, fact in view.raw.items() if not key.startswith(BLOB))
    ordered = sorted(others, key=attrgetter("revision", "key"))
    yield from cut(starmap(Put, view.values_under(BLOB).items()), write_bytes, AT_ONCE)
    for _, facts in groupby(ordered, attrgetter("revision")):
        yield from cut((Put(fact.key, fact.value or b"") for fact in facts), write_bytes, AT_ONCE)


async def _claim(ledger: NewLedger, view: View, marker: Put) -> int:
    """A node with an empty disk may have taken the ledger for a new cluster's. Without its stretch it cannot write."""
    closed = Put("founding", encode(replace(view.founding, is_open=False)))
    for _ in range(ATTEMPTS):
        found = View.of(await ledger.snapshot())
        if found.log or "founding" in found.raw:
            break
        guards = (found.unchanged("cluster"), Is("founding", 0), NotWritten("log/", 0))
        deletes = (Delete(prefix, prefix=True) for prefix in (f"{STRETCH}/", "node/", *lineage.HEARTBEATS))
        writes: tuple[Write, ...] = (closed, Put("cluster", encode(view.cluster)), marker, *deletes)
        if (revision := await _commit(ledger, Transaction(guards, writes), marker.key, 0)) is not None:
            if found.cluster:
                known = (view.founding.known or {}) | dict.fromkeys(found.lineage.ends, revision)
                founding = replace(view.founding, replaces=(*view.founding.replaces, found.cluster.id), known=known)
                view.apply([Change("founding", encode(founding), view.revision + 1)])
            return revision
    raise Unavailable("the new ledger is in use already; run `exactmerge recover` again", "conflict")
