Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# A checkpoint that is resumed under another alpha multiplies the earlier rounds

**Found by:** a model-run test of the clients and of training.

**How it showed:** A site pulled one version twice, with alpha 16 and 32, and resumed the first's checkpoint. The model then held
round 1 twice.

**Cause:** The scale is judged only where the config differs from the stamp.

**Fix:** A workspace notes the scales at which it pulls one version at one rank (`client/site/scales.py`), and so does a Learner. A push at a later scale is refused,
unless it is vouched for, if most matrices hold their start nearer at the ratio of the two scales than once. That is sure once the start outweighs a round's training,
which is also when the harm is greatest.

The first fix [marked the start of each further scale](marked-start-has-other-bytes.md), which told the pulls apart however hard they were trained. It broke promise 6, and was undone.

A model-run test of this fix went back to the scale of the first pull and resumed the second's checkpoint, which passed. Putting the scales in the order of their last pulls
let a refused adapter pass after one more pull, as the next test found. The workspace now keeps its last 64 changes of scale, in turn.
It also found `train` refused, with no way to vouch, after a pull at another alpha in its folder. `train` resumes nothing, so it skips this check. At first it dropped the other scales as a round began.
Pulls during the round then still refused a private one that had been charged (`test_pulls_at_other_alphas_during_a_private_round_do_not_waste_its_charge`), and later pushes of a folder lacked the scales.

A site that pulled, pulled again at a higher alpha and trained from that is refused in 12 of 36 rounds, which 0.5.0 accepts. No checkpoint can have begun at an adapter that was
replaced before anything read it, so we passed over such pulls, by the files' access times. All 36 passed. But a model-run test of that trained through a read-only mount while a backup read the second pull,
and the model held its earlier rounds 2.33 times. So it did in a workspace that was copied without its links. An access time does not say whose read it was, and this was undone
(`test_it_is_refused_where_only_a_backups_reads_are_noted`).

**Test:** `test_a_checkpoint_that_is_resumed_under_another_alpha_is_refused` in `tests/client/test_wrong_starts.py`. `tests/train/test_resumed.py` has
a real Trainer and a Learner.

**Cost:** A site that pulls again at a higher alpha, and then rightly grows its start by half the difference, needs `--assume-start`. With scales a third apart that happens up to round 6.
0.5.0 accepts them. The refusal stays, since the bug was silent and this is loud.

**Still open:** In an early round, a checkpoint that has doubled its start passes at half the scale. And the two pulls must be in one workspace, and the push too. So a checkpoint that is
carried to a new workspace with another alpha passes, as does a push with curl.
