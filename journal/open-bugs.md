# Open bugs that have no test of their own

Each known issue in the README, the docs and the changelog's upgrade steps has a test that is expected to fail, and each such test has a line there. These parts of lines have none, and nor do [a few gaps](after-0.7.0.md#gaps-that-have-no-test).

| Issue | Why |
|---|---|
| A curl push without noise reaches a node before it is refused | No server can keep curl from sending, so nothing in the product could make a test pass. |
| A crash loses the last seconds of presence | The kill would have to beat the next write, so the test would pass now and then. The lost count of refused calls has a test. |
| An erased name is in what nodes of 0.7.0 have logged | Those logs are the operator's files, which no later release holds. |
| Busy nodes count as down; the ledger's leader keeps changing; a node ends for no known cause | None of the three has been made to repeat. |
| A lost upload of 0.7.0's `train` is sent again after a withdrawal | It would take that release with torch. Its folder has no list of records, just like a `Learner`'s, which has a test. |

For these, the test shows the cause. The symptom takes minutes, depends on the machine, or is one of several alike.

| Issue | What the test shows |
|---|---|
| `status` takes seconds at 600,000 values | One new score makes a node read the scores of every kept version again. |
| The verifier stops a baseline, or an adapter whose pull was replaced | It stops a site's own model on the pulled base, which it cannot tell from a mistake either. |
| With TLS, too few open files make uploads take minutes | A site past a node's places needs a new handshake. |
