"""What test_carry.py shares with other tests."""

import secrets
import shutil

import msgspec
from safetensors.numpy import load_file, save_file

from exactmerge.formats.documents import encode
from exactmerge.formats.proof import PROOF_FILE, Proof, mark, new_training
from exactmerge.verify import proofs
from exactmerge.verify.judging import read_trained
from exactmerge.verify.pulls import pull_in
from tests.client.federation import WEIGHTS

MODULE = "model.layers.0.self_attn.q_proj"


def step(site, row, start=None, state="verified"):
    """One step after the pulled adapter or a saved one, with the proofs that a trainer leaves."""
    work, start = site.workspace.folder, start or site.workspace.adapter
    out, pull = shutil.copytree(start, work.parent / secrets.token_hex(4)), pull_in(work)
    factors = load_file(out / WEIGHTS)
    factors[f"base_model.model.{MODULE}.lora_B.weight"][row] += 1e-4
    save_file(factors, out / WEIGHTS)
    anew = Proof(pull.stamp.text(), (), state, "of a reason", training=new_training(), site=pull.site)
    [origin] = proofs.beside(start) or [anew]
    proof = msgspec.structs.replace(
        origin, marks=(mark(read_trained(out, pull.layout)),), parent="".join(origin.marks[:1])
    )
    proofs.add(proof, pull.stamp, work)
    (out / PROOF_FILE).write_bytes(encode(proof))
    return out
