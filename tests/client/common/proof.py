"""What test_proof.py shares with other tests."""

from msgspec.structs import replace

from exactmerge.arithmetic.types import Factors
from exactmerge.formats.documents import encode
from exactmerge.formats.proof import PROOF_FILE, Extra, Proof, mark
from exactmerge.verify.judging import read_trained
from exactmerge.verify.pulls import pull_in


def proven(folder, work, state="verified", reason="", casts=(), training="", site=""):
    """Gives the folder the proof that a trainer on this workspace's pull would have saved."""
    pull = pull_in(work)
    trained = read_trained(folder, pull.layout)
    factors = {at: item for at, item in trained.items() if isinstance(item, Factors)}
    extras = tuple(Extra(at, (mark({at: trained[at]}),), casts, True) for at in trained.keys() - factors)
    proof = Proof(stamp=pull.stamp.text(), marks=(mark(factors),), state=state, reason=reason, extras=extras)
    (folder / PROOF_FILE).write_bytes(encode(replace(proof, training=training, site=site)))
    return folder
