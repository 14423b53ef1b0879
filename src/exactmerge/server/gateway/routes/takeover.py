"""The route by which a model takes over another's sites. It is a change to the sites of both."""

from dataclasses import replace
from functools import partial

from exactmerge.errors import unless_landed
from exactmerge.formats.api import TakenOver, TakeOver
from exactmerge.rounds.identity import differences, takeover
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.facts import Outcome
from exactmerge.rounds.state.fencing import SITES, Fence, about
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.gateway import admin_changes
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.gateway.renewing import dating

TAKING_OVER = "takeover-"  # marks the outcomes of these requests

routes = Routes()


@routes.add("POST", MODEL + "/takeover", Access.OWNER, query=admin_changes.ChangeQuery, body=TakeOver, answer=TakenOver)
async def take_over_sites(call: Call) -> TakenOver:
    """Move another model's sites to this one, with their tokens. A repeat finishes a request that was cut short.

    It is refused if the models' settings, safeguards or extras differ, unless the request accepts that.
    """
    asked = await call.json(TakeOver)
    name, source = call.model.name, asked.source
    fence = admin_changes.fence_of(call, SITES, source, TAKING_OVER)
    both = [replace(fence, model=each) for each in dict.fromkeys((name, source))]
    if both[0].name not in call.services.view.outcomes:
        await _move_all(call, asked, both)
    view = call.services.view
    with unless_landed(lambda: "some sites were taken over" if fence.name + fencing.BEGUN in view.outcomes else None):
        admin_changes.check_granted(call, fence)
    old = view.models.get(source)
    with_tokens = (site for site, enrolment in old.sites.items() if enrolment.token_hash) if old else ()
    stayed = sorted(
        site for site in with_tokens if old and not takeover.can_move(call.services.view, old, call.model, site)
    )
    return TakenOver(view.outcomes[both[0].name].moved or 0, stayed)


async def _move_all(call: Call, asked: TakeOver, both: list[Fence]) -> None:
    source, accepts = asked.source, asked.accept_differences
    name, old = call.model.name, call.services.view.model(source)
    sites = [site for site in sorted(old.sites) if takeover.can_move(call.services.view, old, call.model, site)]
    done = 0
    unlike, layout = list[str](), call.services.catalog.layout
    if sites and not accepts:
        unlike += differences.of_layouts(await layout(old), await layout(call.model))
    now = await dating(call, call.model.policy.token_lifetime_s)
    deletions = (admin_changes.deletions_of(about(admin_changes.NAMES, each)) for each in (name, source))
    at_stake = (*deletions, *(fence.prefix + TAKING_OVER for fence in both))

    def move(first: int, view: View) -> Transaction | None:
        if both[0].name in view.outcomes:
            return None
        old, end = view.model(source), first + takeover.AT_ONCE
        batch = [site for site in sites[first:end] if takeover.can_move(call.services.view, old, call.model, site)]
        if batch and admin_changes.stated_revision(call) is None:
            fencing.check_undoes_nothing(view, at_stake, both[0].request)
        last = None
        if end >= len(sites):
            last = Outcome(moved=len(batch) + sum(enrolment.moved_to == name for enrolment in old.sites.values()))
        return fencing.step(view, both, lambda at: takeover.move(at, source, name, batch, now, accepts, unlike), last)

    with unless_landed(lambda: f"{done:,} of the {len(sites):,} sites were taken over" if done else None):
        for done in range(0, len(sites) or 1, takeover.AT_ONCE):
            await admin_changes.attempt(call, both[0], partial(move, done))
            if done:
                admin_changes.check_granted(call, both[0])
            if both[0].name in call.services.view.outcomes:
                break
