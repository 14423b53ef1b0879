"""How a site asks whether an adapter has counted, and what the answer makes of a refusal. See journal/receipts.md."""

from collections.abc import Container, Sequence

from msgspec import Struct

from exactmerge.arithmetic.types import Factors
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import digest
from exactmerge.formats.proof import Trained, mark


class Found(Struct, frozen=True):
    """What the cluster knows of an adapter with a given weight, among one site's uploads."""

    receipt: Receipt | None = None
    set_aside: bool = False  # by an admin, so it does not count
    undone: bool = False  # it counted, and a rollback has since gone back to before its round
    resend: bool = False  # its round is under way, and no copy of the upload can be reached
    unsure: bool = False  # there is no `receipt`, but a round that may have had it is not on record


def values_digest(trained: Trained, layout: Layout) -> str:
    """Names an adapter by its values and their modules. Unlike the name of an upload, this needs no start."""
    specs = layout.matrices
    named = (f"{specs[at].key} {specs[at].offset} {mark({0: item})}".encode() for at, item in trained.items())
    return digest(*sorted(named))[:16]


def values_of_records(records: Sequence[Factors | None], layout: Layout) -> str:
    """Empty if they have an extra, whose record is a change from its start, or if they do not fit the model."""
    trained = {matrix: factors for matrix, factors in enumerate(records) if factors}
    if len(records) != len(layout.matrices) or any(layout.matrices[matrix].whole for matrix in trained):
        return ""
    return values_digest(trained, layout)


def may_hide_a_receipt(error: ExactMergeError) -> bool:
    return isinstance(error, Refused) or error.code == "forgotten"


def receipt_despite(
    error: ExactMergeError, found: Found, own_rounds: Container[int], doubt: str = "unknown"
) -> Receipt:
    """The receipt of an adapter whose push has met this error. Otherwise raises what the site is to be told.

    `own_rounds` follow the starts that the adapter or its push names. Training from another start can give the same
    values again, but only if their first upload is not in that start. `doubt` is the code for a gap in the record.
    """
    if (receipt := found.receipt) is None:
        if found.unsure and error.code in ("wrong_start", "moved"):
            raise ExactMergeError(f"{error}. The cluster cannot tell whether an earlier push of it counted", doubt)
        if error.code == "forgotten" and not found.unsure:
            raise Refused(f"{error}. No round has counted it", "round_closed")
        raise error
    is_own, code = receipt.round in own_rounds, "round_closed" if error.code == "forgotten" else error.code
    if found.set_aside:
        message = f"{error}. An admin has set this adapter aside in round {receipt.round}"
        raise Refused(message, "set_aside" if is_own or code == "wrong_start" else code)
    if found.undone and not is_own:
        raise Refused(f"{error}. This adapter counted in round {receipt.round}, which was rolled back", code)
    return receipt
