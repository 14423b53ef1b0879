Superseded by [naming a script's own code](../naming-own-code.md).

# A patched pooler was verified

**Found by:** a model-run test of the verifier's last fixes.

**How it showed:** A patch that doubles the pooler of a bare BERT kept the proof. So did one of the last norm in CLIP's image tower, and one of SigLIP's pooling head.

**Cause:** The probe's input reaches these parts, but only the model's first output is compared, and they do not act on it.

**Fix:** A model's own `pooler`, `post_layernorm` or `head` counts as not reached. If it is altered, it [gets an input of its own](../altered-code.md#other-parts). A script that patches a pooler and never uses it now loses its proof too. It may take the pooler out instead.

**Test:** `test_a_patch_of_a_part_that_pools_is_judged` in `tests/verify/test_hidden_changes.py`.

**Not chosen:** Appending the pooled answer as one more position. A hook that pads would misalign it, and a pooler that gives nothing would change the shape and hide every other patch.
