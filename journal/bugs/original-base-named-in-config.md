Superseded by [one rule for starts](../one-rule-for-starts.md). A start is now measured in the trainer, and the check described here is gone.

# The original base passed when the folder had no card

**Found by.** A model-run test of the clients and connectors.

**How it showed.** A rank-0 script loaded the original model every round, with a named adapter or transformers' `add_adapter`. Round 1 was
taught twice.

**Cause.** The base's name was read only from a `README.md` in the adapter's folder, and these saves have none there.

**Fix.** The card is also sought one folder further out, if PEFT wrote it within two minutes of the adapter, and the tokenizer and config
there are checked too. Failing a card, an adapter with no stamp is judged by `base_model_name_or_path`. A stamped one is not: PEFT keeps the
pulled value whatever was loaded.

**Test.** `tests/client/test_named_bases.py`, `test_a_fresh_adapter_with_no_card_names_its_base_in_its_config` and
`test_an_adapter_with_a_name_has_its_card_one_folder_further_out`.

**Cost.** None.
