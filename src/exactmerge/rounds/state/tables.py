"""The ledger's tables: each one's key, type and owner, and what going back to an earlier state does to it.

A node writes no key that is not declared here. Each value is JSON, and ends with a checksum; see checksums.py.
"""

from enum import Enum
from typing import Any, Literal, NamedTuple

from exactmerge.formats.api import Action, Policy
from exactmerge.formats.review import RoundMetrics
from exactmerge.rounds.state import facts
from exactmerge.rounds.state.ledger import Delete, Transaction


class Owner(Enum):
    """What a fact is deleted with."""

    CLUSTER = "nothing"
    NODE = "its node"
    MODEL = "its model"
    MODEL_ID = "nothing, so that a restore of its deleted model still finds it"


class Fate(Enum):
    """What a restore leaves, given an earlier state and what is known of the time since.

    A recovery from an earlier ledger heeds only MERGE. It gives up the other changes since, and lists them first.
    """

    ROLL_BACK = "the earlier facts"
    KEEP = "the later facts"
    UNITE = "the facts of both"
    STRICTER = "the earlier facts, each made as strict as the later one"
    MERGE = "what all histories know, merged by going_back.py"


CLUSTER, NODE, MODEL, MODEL_ID = Owner
ROLL_BACK, KEEP, UNITE, STRICTER, MERGE = Fate
Marker = Literal[1]  # of a key that speaks by being there, or by its revision


class Table(NamedTuple):
    key: str  # Its parts in capitals vary.
    kind: Any  # In quotes if it is defined beside the only rules that read it.
    owner: Owner
    fate: Fate
    field: str = ""  # of the View, or of its Model, that holds the facts decoded. Without one they are only in `raw`.
    is_saved: bool = True  # If not, a snapshot lacks the facts that roll back, and a restore leaves none.

    @property
    def name(self) -> str:
        return self.key.partition("/")[0]

    def deletion(self, **owner: str) -> Delete:
        """Of all the facts of the owner that is given, as NODE=, or as MODEL= and MODELID=."""
        name, subject, *rest = self.key.split("/")
        subject, dot, _ = subject.partition(".")
        return Delete(f"{name}/{owner[subject]}{dot or '/' * bool(rest)}", prefix=bool(rest))


_DECLARED = (
    Table("cluster", facts.Cluster, CLUSTER, KEEP),
    Table("founding", facts.Founding, CLUSTER, KEEP, "stated_founding"),
    Table("filling/ID", Marker, CLUSTER, KEEP),  # only while a recovery copies the facts in
    Table("leaving-members", set[int], CLUSTER, KEEP),  # of etcd; see deploy/member/voters.py
    Table("charter", "config.Charter", CLUSTER, KEEP),  # likewise, once its seats or its standbys have changed
    Table("stretch/ID", Marker, CLUSTER, KEEP),  # Its revision is how far the stretch has come; see lineage.py.
    Table("inherited/ID", int, CLUSTER, KEEP),  # how far one came in the ledger that this one was founded from
    Table("sealing", "expiry.SigningKey", CLUSTER, KEEP),  # the cluster's own, for renewals; no backup has it
    Table("backed_up", float, CLUSTER, KEEP),  # the time of the newest snapshot that a backup is known to hold
    Table("last_snapshots", dict[str, str], CLUSTER, KEEP),  # by backup, the last snapshot that was stored in it
    Table("outcome/PATH", facts.Outcome, CLUSTER, KEEP, "outcomes"),  # by model, subject and request; see fencing.py
    Table("admin/NAME", facts.Person, CLUSTER, UNITE, "admins"),
    Table("log/LINE", Action, CLUSTER, UNITE, "log"),
    Table("trail", facts.Trail, CLUSTER, KEEP, "trail"),
    Table("chained", int, CLUSTER, KEEP),  # the revision of the last line that was written without a hash
    Table("node/NODE", facts.Member, NODE, KEEP, "members"),  # Its revision is the node's incarnation.
    Table("alive/NODE", facts.Presence, NODE, KEEP, "presence"),  # under a lease
    Table("drain/NODE", Marker, NODE, KEEP, "draining"),
    Table("beat/NODE", Marker, NODE, KEEP),  # written to learn that a view is current
    Table("saved/NODE", int, NODE, KEEP, "saved"),  # a revision that its saved witness has reached; see retention.py
    Table("left/NODE", Marker, NODE, KEEP),  # It keeps files that can undo a recovery.
    Table("model/MODEL", facts.Round, MODEL, ROLL_BACK, "round"),
    Table("policy/MODEL", Policy, MODEL, STRICTER, "policy"),
    Table("site/MODEL/SITE", facts.Enrolment, MODEL, STRICTER, "sites"),
    Table("entry/MODEL/SITE", facts.Entry, MODEL, ROLL_BACK, "entries"),
    # Written with each entry, and forgotten after its round. Format 8 left up to 4,096 with no MODEL, which are unread.
    Table("training/MODEL/ROUND/ID", Marker, MODEL, ROLL_BACK, is_saved=False),
    Table("refusal/MODEL/SITE", facts.Refusals, MODEL, ROLL_BACK, "refusals", is_saved=False),
    Table("result/MODEL/NUMBER", facts.Recorded, MODEL, ROLL_BACK, "results", is_saved=False),  # until it is published
    Table("fold/MODEL/NUMBER", facts.Recorded, MODEL, ROLL_BACK, "folds", is_saved=False),  # of the newest version
    Table("held/MODEL", facts.Version, MODEL, ROLL_BACK, "held", is_saved=False),  # merged, and waiting for approval
    Table("version/MODEL/NUMBER", facts.Version, MODEL, ROLL_BACK, "versions"),
    Table("pin/MODEL/NUMBER", Marker, MODEL, ROLL_BACK, "pins"),
    Table("means/MODEL/NUMBER", RoundMetrics, MODEL, ROLL_BACK, "means"),  # of rounds that had any or repeat weights
    Table("history/MODEL", "list[history.Point]", MODEL, ROLL_BACK),
    Table("asked/MODEL", facts.Asked, MODEL, ROLL_BACK, "asked"),
    Table("ranking/MODEL", facts.Ranking, MODEL, ROLL_BACK, "ranking"),
    Table("scored/MODEL/NUMBER", Marker, MODEL, ROLL_BACK, is_saved=False),  # written with each score of that site
    Table("expiry/MODEL/ITEM", object, MODEL, ROLL_BACK, is_saved=False),  # `dates` up to format 7, until it is moved
    Table("restored/MODEL", "list[backup.Life]", MODEL, ROLL_BACK),  # the lives that it was restored from
    Table("enrolled/MODEL", tuple[int, int], MODEL, ROLL_BACK, is_saved=False),  # left by format 7
    Table("row/MODEL/BOOK/PATH", object, MODEL, ROLL_BACK),  # a record that has yet to move into a volume; see books.py
    Table("volume/MODEL/BOOK/NUMBER", facts.Volume, MODEL, ROLL_BACK),  # The log's have no MODEL, and share its fate.
    Table("blob/MODELID.ROUND/KIND/HASH", facts.Copies, MODEL, ROLL_BACK),  # So do the log's blobs.
    Table("deleted/MODELID", int, MODEL_ID, STRICTER, "deletions"),  # how often, since a restore can bring it back
    Table("source/MODELID", "lineage.Position", MODEL_ID, ROLL_BACK),  # of the snapshot that it was last restored from
    Table("sealed/MODELID", Marker, MODEL_ID, KEEP),  # left by format 7, whose `safeguards` say the same
    Table("lifetime/MODELID", object, MODEL_ID, KEEP),  # left by format 7
    Table("safeguards/PATH", "Policy | safeguards.Limits", MODEL_ID, STRICTER),  # MODELID; format 7 added /DIGEST
    Table("token/MODELID/ended/DIGEST", Marker, MODEL_ID, MERGE),  # of a token that has ended, or an erased name
    Table("dates/MODELID/ITEM", "expiry.Terms | expiry.Changes | list[expiry.Lifetime] | int", MODEL_ID, MERGE),
    Table("reached/MODELID", int, MODEL_ID, MERGE),  # the highest version that sites may have of a history given up
    Table("followed/MODELID", "lineage.Forks", MODEL_ID, KEEP),  # of a history whose end `reached` is known to cover
    Table("identity/ID", facts.Identity, CLUSTER, MERGE, "identities"),
    Table(
        "locked/MODELID", "Marker | str | list[str]", MODEL_ID, UNITE, "locked"
    ),  # until the admin confirms its sites
)
TABLES = {table.name: table for table in _DECLARED}


def check_declared(transaction: Transaction) -> None:
    """A fact of another table would outlive its owner, and no restore would know what to do with it."""
    if others := {write.key.partition("/")[0] for write in transaction.writes} - TABLES.keys():
        raise KeyError(f"rounds/state/tables.py does not declare {', '.join(sorted(others))}")


def owned_by(owner: Owner) -> list[Table]:
    return [table for table in _DECLARED if table.owner is owner]
