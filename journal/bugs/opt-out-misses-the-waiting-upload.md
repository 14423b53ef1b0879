# A patient who opted out still counted in the open round

**Found by:** a model-run pilot by the manual.

**How it showed:** A clinic followed its kit's page, and replaced its file while its upload lay in a round that waited for another clinic. Version 1 was published with the clinic's 40 records, of which the file had kept 39.

**Cause:** The page never named `withdraw`. And `train` read the file only before a round and before an attempt to upload, so nothing looked at it during the wait, which is most of a quick clinic's time.

**Fix:** The page has a section for an opt-out. It removes the old files first, and then withdraws, so a refused export cannot leave the service training on them.
`train` also has a thread that compares the file with the records of each upload that it has not seen published, and withdraws if one is gone. It looks once at its start, and lasts through `--hours`.

| Option | Outcome |
|---|---|
| Look in the loop that waits for a version | Not built. That wakes every 30 s, and `train` also waits for the admin, for its hours and for scores. |
| Only warn | Not built. Nobody reads a service's log in time. |
| Withdraw if the file is missing or unreadable | Not built. A mount that is away for a moment would cost a round's work. `train` warns. |

**Test:** `tests/train/test_opt_outs.py`, and `test_a_kit_alone_takes_a_clean_host_through_a_round`.

**Cost:** Two calls of `stat` a second, and a hash of the file after each push. A site that overwrites its file with the next batch before the round is published now loses that upload, since nothing tells a batch from an opt-out.
An edited record counts as a removed one. If the round has closed and cannot do without the site, the admin must discard it.
A round that is published within two seconds of the change still has the record.
