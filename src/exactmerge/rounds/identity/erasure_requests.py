"""When a request to erase a site may act. It takes many writes, and the name may pass to another site after the last.

So it leaves an outcome when it is decided, whatever it finds, and another when the erasure ends.
"""

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import fencing, key_of
from exactmerge.rounds.state.facts import Outcome
from exactmerge.rounds.state.fencing import Decide, Fence
from exactmerge.rounds.state.ledger import Delete, Put, Transaction
from exactmerge.rounds.state.view import View


def decide(view: View, fence: Fence, name: str, site: str, is_known: bool, now: float) -> Transaction | None:
    """`is_known` says that a model of this name has had the site."""
    if model := view.models.get(name):
        if model.version < 0:
            raise Refused(
                f"model {name} is being created or restored; finish that or delete it, and try again", "conflict"
            )
        fencing.same_model(view, fence)
    if model is None or site not in model.sites:
        if is_known or erasure.was_erased(view, name, site):
            return None
    elif view.revision_of(key_of.site(name, site)) > fence.revision:
        raise Refused("the site was enrolled or changed after this erasure was decided on; look again", "stale")
    return erasure.begin(view, name, site, now)


def _end(fence: Fence) -> Put:
    """Like any outcome, it also makes an enrolment stale that was refused while the name was taken."""
    return Put(f"outcome/{fence.prefix}erased", encode(Outcome()))


def has_ended(view: View, fence: Fence) -> bool:
    """By this request or by another. Outcomes are dropped oldest first, so the end outlasts the decision."""
    return view.revision_of(_end(fence).key) > view.revision_of(key_of.outcome(fence.name))


def until_ended(view: View, fence: Fence, rule: Decide) -> Transaction | None:
    if has_ended(view, fence) or (transaction := rule(view)) is None:
        return None
    return Transaction((*transaction.guards, view.unchanged(_end(fence).key)), transaction.writes)


def next_write(view: View, fence: Fence, name: str, site: str, alias: str | None) -> Transaction:
    """The write that frees the name also ends the erasure."""
    if name in view.models and erasure.alias_during(view.models[name], site) not in (None, alias):
        raise Unavailable("the erasure of a later site of that name is under way", "busy")
    step = (erasure.next_write(view, name, site, alias) if alias else None) or Transaction((), ())
    if not all(isinstance(write, Delete) for write in step.writes):
        return step
    return Transaction((*step.guards, view.unchanged(key_of.site(name, site))), (*step.writes, _end(fence)))
