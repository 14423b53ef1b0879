"""The few keys that prove a ledger to have been in a view's very state, so that a broken watch can go on there.

Each write of facts also writes its stretch's key. So two ledgers whose stretches agree at one revision have the same
facts at that revision; see lineage.py. The other keys here are those that are written outside any stretch.
See journal/resumed-watches.md.
"""

from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.checksums import opened
from exactmerge.rounds.state.ledger import Change
from exactmerge.rounds.state.lineage import HEARTBEATS, STRETCH
from exactmerge.rounds.state.view import View

SINGLE_KEYS = ("cluster", "founding", "leaving-members")
PREFIXES = (f"{STRETCH}/", *HEARTBEATS, *SINGLE_KEYS)


def is_of(view: View, excerpt: list[Change]) -> bool:
    """Whether these, which are a ledger's keys under PREFIXES at the view's revision, are just the view's."""
    found = {change.key: opened(change) for change in excerpt}
    stretches = (key for key in view.stretches if key.startswith(PREFIXES))
    keys = {*found, *stretches, *SINGLE_KEYS, *map(key_of.alive, view.presence), *map(key_of.beat, view.members)}
    return all(found.get(key) == view.raw.get(key) for key in keys)
