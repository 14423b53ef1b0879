# A refused adapter counted in another coding

**Found by:** model-run tests of the core under load, and of pull and push.

**How it showed:** A rounded push was held up on the way. The same adapter, sent exactly, was refused over a cap. The cap was
lifted, and the first attempt arrived and counted.

**Cause:** Receipts knew an upload by its factors and examples, and refusals by its bytes.

**Fix:** A refusal records both names, and holds for either in that round. Nor is one recorded while another coding of the adapter
is accepted.

**Test:** `test_a_refusal_is_final_for_every_coding_of_the_adapter` in `tests/rounds/test_final.py`.

**Cost:** A refusal has one more field in the ledger. A curl push after a refusal of the client's push of that adapter needs
`again=N`, as its answer says.
