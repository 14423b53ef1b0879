# A form is silent for longer than nginx waits by default

**Found by:** A lead from a model-run test of the nodes: 40 forms for matrices of 4096 x 4096 took about 100 s at one node.

**What was tried:** Six such forms through an nginx that waits 1 s. All got 504, and all were accepted within 25 s with no repeat. Their repeats got 504 through the same
proxy, since a repeat is read again, and their receipts without it. Each counted once.

**Outcome:** No fault of the nodes. Both supplied proxy files wait an hour. `docs/http.md` now says that a proxy of one's own must too.
