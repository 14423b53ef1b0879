Superseded by [one lasting record for each site](../site-identity.md). Marks by name are now read only in data from before 0.8.0.

# A token came back that had been ended after its model's deletion

**Found by:** a model-run test of the clients' record.

**How it showed:** A model took the sites over, and was deleted. A site was then revoked or erased. After a recovery to before the take-over, its token worked at the old model, and its erased upload was merged. A restore of the old model revived it too.

**Cause:** A deleted model takes its tokens' digests with it, so they are ended by the site's name, under that model's id. Each model looked only at its own marks.

**Fix:** A recovery and a restore also heed the marks of the model's heirs, if the state that they bring back has not seen them. A mark that it has seen must end nothing, since the admin may have let the site back in with a new token.
To keep the digest at the old model was weighed. It helps neither earlier take-overs, nor an erasure after both models are deleted.

**Test:** `tests/rounds/test_ended_tokens.py`, and `test_an_erasure_at_a_deleted_heir_holds_when_the_old_model_is_restored` in `tests/ops/test_ended_tokens.py`.

**Cost:** A namesake's mark at an heir can end a token too, and `site rotate` mends that. If a snapshot knows of the heir already and a recovery has come since, a restore cannot date the mark, and only the lock guards it.
