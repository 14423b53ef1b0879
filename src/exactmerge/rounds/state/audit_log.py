"""How lines get into the log. A rule adds a bare line to its transaction, and the writer signs and chains it."""

import secrets
from collections.abc import Callable, Iterable
from itertools import islice
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.formats.people import ROOT
from exactmerge.rounds.state.facts import Trail
from exactmerge.rounds.state.ledger import Delete, Put, Transaction, Write
from exactmerge.rounds.state.view import View

LOG, TRAIL, CHAINED = "log/", "trail", "chained"
AT_ONCE = 40  # lines in one transaction; they can be long


class Actor(NamedTuple):
    name: str
    address: str = ""
    forwarded_for: str = ""

    def sign(self, line: Action) -> Action:
        """Unless it is signed. A site's address is left out, since no erasure could take it out of the chain."""
        signer = Actor(SITE) if self.name == SITE else self
        return line if line.actor else Action(line.time, line.action, line.detail, *signer)


NODE, RECOVERY, SITE, UNKNOWN = "(node)", "(recovery)", "(site)", "(unknown)"


def adding(lines: Iterable[Action]) -> Transaction | None:
    writes = tuple(Put(LOG + secrets.token_hex(8), encode(line)) for line in lines)
    return Transaction((), writes) if writes else None


def check_read(view: View, after: int | None) -> None:
    """That all lines past this one are still in the ledger. An erasure moves them out, so none has ended since."""
    if after is not None and view.trail.lines - len(view.log) > after:
        raise Refused(f"the log has grown far past line {after}; read on, and send what it still lacks", "stale")


def line_in(write: Write) -> Action | None:
    return (
        msgspec.json.decode(write.value, type=Action) if write.key.startswith(LOG) and isinstance(write, Put) else None
    )


def chained(view: View, transaction: Transaction, actor: Actor, new_salt: Callable[[int], str]) -> Transaction:
    """With its lines at the end of the log. One from a backup keeps its place in its own chain."""
    number, tips, writes = view.trail.lines, view.trail.tips, list[Write]()
    for write in transaction.writes:
        if line := line_in(write):
            line = line if line.hash else chain.linked(actor.sign(line), tips, new_salt)
            number, tips = number + 1, (*(tip for tip in tips if tip not in line.previous), line.hash)
            write = Put(f"{LOG}{number:012}", encode(replace(line, number=number)))
        writes.append(write)
    return Transaction((*transaction.guards, view.unchanged(TRAIL)), (*writes, Put(TRAIL, encode(Trail(number, tips)))))


def chain_loose_lines(view: View) -> Transaction | None:
    """Those of a release before 0.7.0, which had one token, and those of a recovery. A node does it as it starts."""
    loose = list(islice((key for key, line in view.log.items() if not line.hash), AT_ONCE))
    if not (again := adding(Actor(ROOT).sign(view.log[key]) for key in loose)):
        return None
    reached = Put(CHAINED, encode(view.revision_of(LOG + loose[-1])))
    return Transaction((), (*(Delete(LOG + key) for key in loose), *again.writes, reached))
