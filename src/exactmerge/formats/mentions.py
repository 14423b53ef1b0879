"""Tells a site's name in the log from a setting with the same text."""

from exactmerge.errors import quote
from exactmerge.formats.api import Action
from exactmerge.formats.chain import models_naming


def models_with_site(line: Action, site: str) -> set[str]:
    models = set() if line.action == "set_policy" else models_naming(line, site)
    if line.action == "set_site_settings":
        return {model for model in models if line.detail.startswith(f"{model}: {quote(site)}")}
    return models
