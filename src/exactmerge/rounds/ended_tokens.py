"""The one thing that passes between histories: a token that has ended in any of them has ended in all."""

from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from functools import partial

from exactmerge.rounds import admin, given_up, tokens
from exactmerge.rounds.intents import Decide
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.lineage import STRETCH, Position
from exactmerge.rounds.view import Model, View

AT_ONCE = 100  # in one transaction, to stay within etcd's limit


def marks(view: View) -> set[str]:
    stored = {key for key in view.raw if key.startswith("token/") and "/ended/" in key}
    marked = {key.split("/")[1] for key in stored}  # 0.7.0 noted no deletion among them.
    return stored | {tokens.deletion(each, number).key for each, number in view.deletions.items() if each in marked}


def carry_over(view: View, others: Sequence[View], now: float) -> list[Decide]:
    """The steps towards a ledger that has the marks of the others, and has revoked each site whose token they end.

    A mark by a site's name spares a token that an admin gave after the mark's history was given up.
    """
    histories = [(other, marks(other)) for other in others]
    every = set[str]().union(*(own for _, own in histories))
    keys, steps = sorted(every - view.raw.keys()), list[Decide]()
    digests = {key.rpartition("/")[2] for key in keys}
    for name, model in view.models.items() if keys else ():
        rivals = set[str]().union(*(own for other, own in histories if not given_up.came_before(other, model)))
        by_any, by_rivals = _ended_by_name(view, model, every), _ended_by_name(view, model, rivals)
        for site, enrolment in model.sites.items():
            is_named = by_rivals if given_up.has_newer_token(view, model, site) else by_any
            if (hashed := enrolment.token_hash) and (tokens.any_in(digests, [hashed]) or is_named(site)):
                steps += [partial(_revoke, name=name, site=site, token_hash=hashed, now=now)] * 2
    return steps + [partial(_mark, keys=keys[at : at + AT_ONCE]) for at in range(0, len(keys), AT_ONCE)]


def _ended_by_name(view: View, model: Model, marks: Set[str]) -> Callable[[str], bool]:
    """Says of a site whether one of these marks, which the view lacks, ends whichever token it has."""
    new, owners = marks - view.raw.keys(), {key.split("/")[1] for key in marks}
    kin = _kin(model, marks, owners)
    digests = {key.rpartition("/")[2] for key in new if key.split("/")[1] in kin}
    unseen, at_heirs = _unseen_deletions(view, model, marks), _heirs_deletions(model, marks, owners)
    own = tokens.ended(model_id := model.round.model_id, "").key
    forks = given_up.forks_in(key.removeprefix(own) for key in marks)

    def is_named(site: str) -> bool:
        by_name = [tokens.ended(heir, tokens.all_before(site, number)) for heir, number in at_heirs]
        by_name += [tokens.ended(model_id, mark) for mark in given_up.marks_for(site, forks)]
        earlier = (tokens.all_before(site, number) for number in unseen)
        return tokens.any_in(digests, earlier) or any(each.key in new for each in by_name)

    return is_named


def outlived_at(model_id: str, ended: Set[str], deletions: int, hashes: Mapping[str, str]) -> Iterator[str]:
    """For the restore of another model, with these tokens, from a snapshot that has this one's set.

    The marks in that have done their work. Only the ledger that the snapshot is of can tell that by itself.
    """
    for number in range(max(deletions, tokens.last_deletion(ended))):
        for site, hashed in hashes.items():
            if tokens.any_in(ended, [mark := tokens.all_before(site, number + 1)]):
                yield tokens.outlives(hashed, tokens.ended(model_id, mark).key)[: tokens.DIGITS]


def ended_at_heirs(view: View, model_id: str, seen: Set[str], taken_at: Position) -> Callable[[str, str], bool]:
    """Says of a site's token whether a deleted heir has ended it since a snapshot, which has `seen` these marks."""
    heirs, own = tokens.heirs(view, model_id) - {model_id}, tokens.all_ended(view, model_id)
    later = (each for each in heirs if tokens.any_in(own - seen, [tokens.TAKEN_OVER + each]))
    unseen = set[str]().union(*(tokens.heirs(view, each) for each in later))
    is_same_ledger = view.revision_of(f"{STRETCH}/{taken_at.stretch}") >= taken_at.revision > 0
    deletions = [(heir, number + 1) for heir in heirs for number in range(tokens.deletions_known(view, heir))]

    def is_later(heir: str, key: str, token_hash: str) -> bool:
        if is_same_ledger:
            return view.revision_of(key) > taken_at.revision
        return key in view.raw and (heir in unseen or not tokens.any_in(seen, [tokens.outlives(token_hash, key)]))

    return lambda site, token_hash: any(
        is_later(heir, tokens.ended(heir, tokens.all_before(site, number)).key, token_hash)
        for heir, number in deletions
    )


def _last_deletion(model_id: str, marks: Set[str]) -> int:
    prefix = tokens.ended(model_id, tokens.DELETION).key
    return max((int(key.removeprefix(prefix)) for key in marks if key.startswith(prefix)), default=0)


def _unseen_deletions(view: View, model: Model, marks: Set[str]) -> range:
    return range(view.generation(model).deletions + 1, _last_deletion(model.round.model_id, marks) + 1)


def _heirs_deletions(model: Model, marks: Set[str], owners: Set[str]) -> list[tuple[str, int]]:
    """Of the models that its sites may have come to in any history. A token that went with one ended only by name."""
    found = [model.round.model_id]
    for source in found:  # It grows.
        found += [each for each in owners if each not in found and tokens.taken_over(source, each).key in marks]
    return [(heir, number + 1) for heir in found[1:] for number in range(_last_deletion(heir, marks))]


def _kin(model: Model, marks: Set[str], owners: Set[str]) -> list[str]:
    """The ids of the models that take-overs link it to, either way. At any other, a site of one name is a namesake."""

    def are_linked(one: str, other: str) -> bool:
        return tokens.taken_over(one, other).key in marks or tokens.taken_over(other, one).key in marks

    found = [model.round.model_id]
    for known in found:  # It grows.
        found += [each for each in owners if each not in found and are_linked(known, each)]
    return found


def _revoke(view: View, name: str, site: str, token_hash: str, now: float) -> Transaction | None:
    """Takes two steps: the site may have used its token in the other history, so it counts for the default minimum."""
    model = view.models.get(name)
    if model is None or model.version < 0 or site not in model.sites or model.sites[site].token_hash != token_hash:
        return None
    return admin.join(view, name, site) or admin.set_token(view, name, site, None, now, is_carried=True)


def _mark(_: View, keys: list[str]) -> Transaction:
    return Transaction((), tuple(Put(key, b"1") for key in keys))
