# An update without noise was sent although the settings named an epsilon

**Found by.** A model-run test of training, and a reading of the journal.

**How it showed.** The admin set `epsilon` during a round. `train` printed a warning, and uploaded its plain update and
its loss.

**Cause.** `train` looked at the settings only as a round began, and a push only warned.

**Fix.** Every push reads the settings first, also one that has a copy in the outbox, and is refused as `not_private`
unless it sends the metric `epsilon`. A repeat asks for its receipt by the adapter's digest, and sends nothing else.

**Test.** `tests/client/test_keeping.py`:
`test_no_byte_of_a_push_without_noise_leaves_while_the_settings_name_an_epsilon`.

**Cost.** A site that adds its own noise must send the metric. Noise does not show in an adapter, so the site is taken
at its word. A form has no client to stop it, so [the node does](plain-form-after-epsilon-is-set.md).
