Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# A restore revived a token whose end an accepted ledger had lost

**Found by:** a model-run test of backups and tokens.

**How it showed:** A site was enrolled after a ledger's copy was made, backed up, and revoked. The copy was accepted, and the
model deleted and restored. The revoked site pulled and pushed.

**Cause:** An acceptance ended only the tokens that the copy had as valid. The marks that keep a restore from reviving the others
went with the ledger. A node also forgot the ended tokens of a deleted model, which a copy from before both brought back.

**Fix:** A node notes every mark, and an acceptance writes back those that the ledger lacks. Of two marks that differ, neither is
known to be the newer, so only one that says 'no token' replaces another. Ended tokens stay in the note after their model is
deleted.

**Test:** `test_a_restore_revives_no_token_whose_end_an_accepted_ledger_had_lost` and the two after it, in
`tests/rounds/test_resuming.py`.

**Cost:** A node's note grows by about 100 bytes for each mark, for good.
