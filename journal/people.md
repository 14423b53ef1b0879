# Roles, the reading of uploads, and erasure

## The problem

0.6.0 had one admin token, which Prometheus and every viewer of the dashboard needed too. In a trial, that token downloaded a clinic's update, and no log gained a line.
A line had no actor, the log was cut at 10,000 lines, and a clinic that left could not be removed.

## Who signs a line

About 25 rules add a line to their transaction. Passing each an actor would have let the next rule forget it. So a rule adds a bare line, and `Mirror.transact`, the one writer, signs and chains it.
The actor follows the task in a context variable. It holds the request only weakly, since timers inherit a task's context. A site's address is looked up only if a line needs it.
Our first version took aiohttp's `request.remote`, which our transport leaves empty; a test on a real cluster showed that.

## When the chain is made

| Option | For | Against |
|---|---|---|
| As the log is read, and stored when lines leave the ledger | No contention | The newest lines have no stored hash, so deleting one leaves no trace |
| In the background, a moment after each line | No contention | A second write for each line, at a time that nobody controls |
| In the line's own write, guarded by the key `trail` (chosen) | One mechanism. A revocation also fails any change that was decided before it | All logged writes are serial |

Only the last was built. A lock lets a node's logged writes take turns, so they fail only against other nodes'. On three nodes with SQLite, on a busy machine, enrolling 6,229 sites took 1.4 s.

## Erasing from a chain

A table from aliases to names would keep the log immutable. But it needs a second key for each site, which must outlive the model, and an enrolment of 100 sites would no longer fit one transaction.
A salted hash of the whole detail would let anyone alter a line by calling it redacted. We hash each quoted text with its own salt, so an erasure changes no hash and can hide nothing else.
Earlier releases quoted names in the same way, so their lines can be erased too. The chain does not show who erased a text; only the lines `erase_site` do.

A restore keeps the backup's lines as they are, so that heads which were noted before the disaster still verify. At first a line only had to follow some earlier line, and then a forged one could be slipped in beside the chain.
Now every line but the last must be followed, and each batch of restored lines ends with one that joins both chains and names the restorer.

## Lines that change nothing

An audit of 500 uploads added 10 lines and took 2.4 s. A backup asks for each upload apart, and those that wait share a line: 268 lines and 2.8 s.
Those lines replaced the log's last blob while the backup ran, so it had to look again; copying records first ended that, and a later run took 1.1 s on a less busy machine.
Refusals are rationed for each actor: in a test of the rule, 72,000 calls in an hour make 160 lines, whose counts add up.
A refusal's line has only names that the cluster knows, since any other text may be a token in the wrong place.

## Backups by an owner

| Option | Why not |
|---|---|
| Refuse them | A nightly job that nobody updated would save no version either |
| Leave the uploads out and exit with 0 | The job would go on looking healthy |
| Save all else, list the uploads as lost, and exit with 1 (chosen) | |

A restored round already waits for lost uploads, and sites keep their bytes until the publish. So sealed uploads needed nothing new either.

An owner can always make an auditor, since someone must. `seal_uploads` holds against that. If lifting it freed what was sent under it, it would hold against nobody, so it lifts from the next round.

## What an erasure leaves

Deleting the site's entry outright would lower the default `min_sites`, and mergers notice a changed set only through the round's `dropped`. So the site becomes a revoked one with a made-up name, and its open upload an ordinary exclusion.
A version's receipts share a blob with its manifest, but no hash of a version covers them. That blob is written anew, under the round in progress, since the sweep deletes an unlisted blob of an earlier round at once.
A search of all blobs for the name then found one more: the merge that was held at the time.
