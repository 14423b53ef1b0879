# What the fixes after 0.7.0 have not settled

The README lists the open bugs. This lists what is unfinished, unchecked or only suspected.

## Breaking the fixes

Three model-run tests had 15 to 25 minutes each, and found 17 faults in the fixes or beside them. Three things stood out:

- **A new field in an old fact is dropped by the old release.** Five finds came of that. The ledger and the backup are [now at format 7](bugs/old-node-drops-new-fields.md).
- **A strict check needs a list of its own callers.** Refusing unknown queries broke the client's `fresh`.
- **A file is evidence only as it was at the time.** A check of the named base refused every copied workspace.

Nobody else has aimed at the fixes of seats and silent voters, S3, forms, take-overs, alerts, transfers, the dashboard, carried extras, stale master copies or the deal, or at the fixes of those 17.

Nobody has checked the new set-up of the story `version_made_anew_after_a_restore`, whose sites now lose their uploads first.

## Small gaps that have no test

- A curl score without `turn` can land late.
- A killed prune's list stays in `condemned/`.

## Leads

- The simulated crowd with an outage has [1 to 4 s to spare](repeated-tests.md), of 162.
- The sweep of the verifier over 494 classes checked verdicts, and not logits. Nothing ran on CUDA. Hashing the base at each pull has not been timed.
- The check of the clients' record (212 means, 572 receipts) ran on 0.7.0, with no cuts and no old or empty disks.
- Between `recover --from snapshot:ID` and the `restore`, sites seem to be refused as `unauthorized`. Nobody has checked whether that ends a running `train`.
