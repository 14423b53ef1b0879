# Leads: admin requests that arrive late or twice

The rule: once a change has any answer, its delayed twin never acts. `tests/ops/test_twins.py` walks the table of routes, and fails on a new route that takes no revision.

One wrapper that notes every answer was considered, and not built. Its note would follow the refusal, so the twin could land between them. The outcome must be in the write that decides.

| Lead | Outcome |
|---|---|
| Erasures, take-overs, creations, notes of backups | Bugs, now fixed. See `bugs/`. |
| An enrolment is refused since the name is taken | Only an erasure frees a name, and its end now makes the twin stale. An outcome for each refusal would make other enrolments stale. |
| A creation is refused since the model exists | Run: the deletion that frees the name makes the twin stale. It now has a test. |
| A node that is paused inside an erasure erases a namesake's lines of the log | The last line to amend is now fixed in the write that marks the log, which fails once the erasure has ended. Tested on the rules, not with a paused node. |
| A restore's late lines bring an erased name back | Run: the `after` that stops doubled lines stops this too, since an erasure binds the log. It now has a test. Clients of 0.7.0 send no `after`. |
| A restore's late empty list gives up a file of the log that was lost later | Run: [a bug](bugs/late-restore-gives-up-a-file-of-the-log.md), now fixed. |
