# An old machine threw its replacement out of the ledger

**Found by:** a model-run follow-up of other tests' leads.

**How it showed:** A host had been replaced under its name. The old machine booted while a third member was down, and left two
sound hosts without a quorum.

**Cause:** A rejoin removed whichever member had its seat, on the word of its settings.

**Fix:** Each supervisor draws an id, and calls its own seat's address. If another answers there it does not start, and it removes
nobody unless it hears itself.

**Test:** `test_an_old_machine_does_not_remove_the_one_that_has_its_name_and_address_now` in `tests/ledger/test_waiting.py`.

**Cost:** A member must reach its own address to rejoin. It had to before, to be promoted.
