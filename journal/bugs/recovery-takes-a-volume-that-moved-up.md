# A recovery could take a wrong volume of scores without a word

**Found by:** a model's review of [an earlier fix](recovery-past-a-restore-loses-scores.md).

**How it showed:** Only in a test of the rule. A model is restored from a snapshot that lacks a volume, so the next one moves up to its place. A recovery to before the deletion took that one for the lost volume's successor, if it was as long and spanned its keys.

**Cause:** Nothing recorded that the snapshot had lacked a volume. The rows cannot be compared, since the earlier volume is gone by then.

**Fix:** A restore records it with the model's past life. No volume is taken across such a restore, so `recover` names the file as missing.

**Test:** `tests/recovery/test_successors.py`.

**Cost:** The model's other volumes are then called missing too, if they have been written anew since. A restore by an earlier release recorded nothing, and still has only the two checks.
