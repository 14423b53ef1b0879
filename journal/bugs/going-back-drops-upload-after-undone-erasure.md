# A recovery dropped an upload whose erasure had been undone

- **Found by** a model-run test of the operator's tools.
- **How it showed.** A mistaken erasure was undone by a restore and `site rotate`. The site sent the same upload and got a receipt. `recover` then said "Nothing was lost", and set the upload aside. A restore of a later snapshot did so too.
- **Cause.** The mark of an erased upload is for ever. `set_aside_again` took every state that has the upload for one from before the erasure.
- **Fix.** A lossless recovery sets nothing aside. Otherwise the upload stays if its site has a token in force: an erasure ends the token, so that state is from after it.
- **Also considered.** Deleting the mark at the new acceptance fails, since older snapshots bring it back. Heeding only marks that the state lacks would miss a second erasure.
- **Cost.** If the admin ends the new token too, and then goes back to a state that has it, the upload is set aside and the log says so. The marks cannot tell that from a second erasure.
- **Test.** `tests/recovery/test_undone_erasure.py`.
