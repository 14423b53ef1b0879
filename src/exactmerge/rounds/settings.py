"""The settings that a site is told: the model's, and over them its own."""

from collections.abc import Mapping

from exactmerge.errors import Refused, quote
from exactmerge.formats.review import SETTINGS, Setting, Settings, plain, with_epsilon
from exactmerge.rounds.state.view import Model


def changed(settings: Settings, changes: Mapping[str, Setting | None]) -> Settings:
    """None removes one. So does a change under its other spelling."""
    names = set(map(plain, changes))
    kept = {name: value for name, value in settings.items() if name in changes or plain(name) not in names}
    return {name: value for name, value in {**kept, **changes}.items() if value is not None}


def of(model: Model, site: str | None) -> Settings:
    enrolment = model.sites.get(site or "")
    own = enrolment.settings if enrolment else None
    return changed(model.policy.settings, own) if own else model.policy.settings


def check_count(central: Settings, site: str | None = None, own: Settings | None = None) -> None:
    """A client takes no answer that has more. `epsilon` does not count, since a restore may have to add it."""
    if (count := len(with_epsilon(changed(central, own or {}), None))) > SETTINGS:
        whose = f"site {quote(site)}, with its own," if site else "the model"
        raise Refused(f"{whose} would have {count} settings, and the limit is {SETTINGS}; remove some")
