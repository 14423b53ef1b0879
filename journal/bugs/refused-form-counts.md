# A refused form counted

**Found by:** a model-run review of [an earlier fix](curl-vouching-refused.md), and shown by a model-run test of suspects.

**How it showed:** A form with `assume_start=true` waited at a paused node. Its repeat without the option was refused. The node woke, and the adapter became half of version 1.

**Cause:** A form that vouched was taken for the answer to a refusal over its start, whenever it had been sent. There was a second way in: a form that was refused before it could be converted named no upload, so its refusal held for nothing.

**Fix:** The exception is gone. Only `again=N` passes a refusal, and a form's refusal now gives that number at once. A form that cannot be converted is converted as if it had vouched, and as a fresh adapter if it shows no start. That names the upload for its refusal, or finds its receipt.

**Test:** `test_a_form_that_vouches_gets_past_a_refusal_only_if_it_quotes_it` in `tests/ops/test_repeated_uploads.py`. It replaces the two tests of the exception.

**Cost:** A script that answers a refusal with `assume_start=true` must add `again=N`. A form that is refused in its conversion is read twice.
