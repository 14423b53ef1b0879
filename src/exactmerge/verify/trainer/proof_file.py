"""Puts an adapter's proof into its folder, so that it travels to another machine."""

import secrets
from pathlib import Path

from exactmerge.formats.documents import encode
from exactmerge.formats.proof import PROOF_FILE
from exactmerge.verify import judging, proofs
from exactmerge.verify.trainer import peers
from exactmerge.verify.trainer.verifier import Run


def write_proof(folder: Path, run: Run) -> bool:
    """The files are read again, since what was saved need not be what the model holds."""
    saved = judging.read_trained(folder, run.held.layout)
    if run.held.is_sharded and run.proven and (whole := peers.gathered(saved, run.held, run.proven)):
        proofs.add(whole, run.stamp, run.work)
    if not (found := judging.deciding(saved, run.stamp, proofs.known(run.stamp, run.work))):
        return False
    draft = folder / f".{PROOF_FILE}.{secrets.token_hex(4)}"  # Several processes may be saving here.
    try:
        draft.write_bytes(encode(found[0]))
        draft.replace(folder / PROOF_FILE)
    finally:
        draft.unlink(missing_ok=True)
    return True
