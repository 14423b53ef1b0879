"""Keeps an admin's request from taking effect late, as when a node that was frozen wakes with one in hand.

A request states the ledger's revision as its sender knew it. It can change only a model that existed then, and only if
no other request about the same subject has been decided since, even one that had nothing to do or was refused.

A request that states none may be of any age. It is made only where there is nothing that it could undo.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.cluster.retention import OUTCOMES
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Outcome
from exactmerge.rounds.state.ledger import Guard, Is, NotWritten, Put, Transaction
from exactmerge.rounds.state.view import View

Decide = Callable[[View], Transaction | None]
REVISION_REQUIRED = "revision_required"
SITES = "site/"
BEGUN = "-begun"  # ends the name of an outcome that stands for the first steps of a request
LEDGER_REVISIONS = 10**13  # more than any ledger takes


@dataclass(frozen=True)
class Fence:
    model: str | None
    subject: str  # such as "policy/" or "site/HASH/". It covers every subject that it is a prefix of.
    revision: int
    request: str  # the same in every attempt; a plain close's starts with retention.CLOSING
    needs_model: bool = True  # If not, it also acts on what deleted models left, and its rule calls `same_model`.

    @property
    def prefix(self) -> str:
        return f"{self.model or ''}/{self.subject}"

    @property
    def name(self) -> str:
        """Of its outcome."""
        return self.prefix + self.request


def about(kind: str, name: object) -> str:
    """The subject for one site, pin, node or name. It is kept after they are gone, so it does not name them."""
    return f"{kind}{digest(ascii(name).encode())[:16]}/"


def shown_revision(view: View, revision: int) -> int:
    """For an admin to state. Revisions begin again after a recovery, so each ledger shows them in a later range."""
    return len(view.founding.replaces) * LEDGER_REVISIONS + revision


def own_revision(view: View, stated: int) -> int:
    """One of an earlier ledger becomes one that this ledger never reaches, so that its request is stale."""
    first = shown_revision(view, 0)
    return stated - first if stated >= first else LEDGER_REVISIONS


def revision_required() -> Refused:
    return Refused(
        "this change could undo a later one if it came late, so it must say when it was decided on: read `revision` "
        "from GET /v1/me, and send it as ?revision=",
        REVISION_REQUIRED,
    )


def check_undoes_nothing(view: View, prefixes: tuple[str, ...], request: str) -> None:
    """For a request of unknown age: no other that has an outcome under these prefixes may ever have been granted."""
    granted = (name for name, outcome in view.outcomes.items() if not outcome.refusal and request not in name)
    if len(view.outcomes) >= OUTCOMES or any(name.startswith(prefixes) for name in granted):
        raise revision_required()


def same_model(view: View, fence: Fence) -> tuple[Guard, ...]:
    """Version 0 is written when a model is created or restored, and goes only with the model."""
    if fence.model is None:
        return ()
    first = view.unchanged(key_of.version(view.model(fence.model).name, 0))
    if first.revision > fence.revision:
        raise Refused(f"the request was made before this model {fence.model} existed; look again", "conflict")
    return (first,)


def is_overtaken(view: View, fence: Fence) -> bool:
    """Whether a request about its subject may have been decided since."""
    later = [name for name in view.outcomes if view.revision_of(key_of.outcome(name)) > fence.revision]
    has_rival = any(name.startswith(fence.prefix) and name != fence.name + BEGUN for name in later)
    return fence.revision > view.revision or len(later) >= OUTCOMES or has_rival


def _nothing_since(view: View, fence: Fence) -> Guard:
    if is_overtaken(view, fence):
        raise Refused("another change came first since this one was decided on; look again, and repeat it", "stale")
    return NotWritten(key_of.outcome(fence.prefix), view.revision)


def in_time(view: View, fence: Fence, decide: Decide) -> Transaction | None:
    """For a change that leaves no outcome, since a repeat of it can undo nothing."""
    of_model = same_model(view, fence) if fence.needs_model else ()
    with suppress(Refused):
        if is_overtaken(view, fence) and decide(view) is None:  # A twin has made it.
            return None
    guards = (*of_model, _nothing_since(view, fence))
    transaction = decide(view)
    return transaction and Transaction((*transaction.guards, *guards), transaction.writes)


def _decided(view: View, decide: Decide) -> tuple[Transaction, Outcome]:
    try:
        return decide(view) or Transaction((), ()), Outcome()
    except Refused as refusal:
        if refusal.code == REVISION_REQUIRED:  # Its sender is to repeat it with one.
            raise
        return Transaction((), ()), Outcome(str(refusal), refusal.code)


def once(view: View, fence: Fence, decide: Decide) -> Transaction | None:
    """The change and its outcome in one write, so that every attempt gets the same answer."""
    if fence.name in view.outcomes:
        return None

    def with_outcome(view: View) -> Transaction:
        transaction, outcome = _decided(view, decide)
        key = key_of.outcome(fence.name)
        return Transaction((*transaction.guards, Is(key, 0)), (*transaction.writes, Put(key, encode(outcome))))

    return in_time(view, fence, with_outcome)


def step(view: View, intents: Sequence[Fence], decide: Decide, last: Outcome | None) -> Transaction:
    """One write of a request that is about several subjects. From its first, it overtakes older ones about any."""
    guards = [guard for each in intents for guard in (*same_model(view, each), _nothing_since(view, each))]
    transaction, outcome = _decided(view, decide)
    last = outcome if outcome.refusal else last
    outcomes = (Put(f"outcome/{each.name}{'' if last else BEGUN}", encode(last or outcome)) for each in intents)
    return Transaction((*transaction.guards, *guards), (*transaction.writes, *outcomes))
