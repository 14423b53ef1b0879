Superseded by [receipts for a model's life](../receipts.md), as far as the search for an earlier push goes.

# A push that counted was called refused after a take-over and a new token

**Found by:** a model-run test of the last fixes to repeats.

**How it showed:** A push counted, the admin moved the sites to a new model, and the site's token was rotated. The repeat exited with 3. So it did if the site pulled the new model and the move was then undone.

**Cause:** [The earlier fix](counted-push-refused-after-take-over.md) acted only if the folder had noted a move, and that note is kept by token. It also left out pushes to the token's model, though only pushes to the start's model are looked up.

**Fix:** The note of a move no longer matters. If the folder has pushed this adapter with this weight, a refusal becomes `unknown`, unless those pushes, the start and the token are all of one model.

**Test:** `tests/client/test_repeats_after_moves.py`.

**Cost:** Such a refusal takes one more request. A repeat with the token of an unrelated model, under the same site name, is `unknown` too. After an undo the model could give the receipt, but it is not asked.
