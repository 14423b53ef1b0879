# Ten things that the dashboard gets wrong or leaves out

**Found by:** a model-run test of the dashboard, in a browser.

| How it showed | Cause |
|---|---|
| Both score cards vanish 100 versions after a site stopped scoring. | `siteRow` finds no score among the versions that are shown, and formats `undefined`. |
| If that site scored version 0 too, its first score is given as its last. | The last score is taken from the versions that are shown. |
| A fold under way is not shown. | No script reads `unfolded`. |
| A site whose token was renewed is told that it is wrong or revoked. | The page knows no renewals, and drops the node's message. |
| A site that has withdrawn is told that the admin set its upload aside, and that the round drew others. | The page reads `set_aside` and `drawn`, and not why they are so. |
| A paused site is shown as resting. | The table has one state for all sites that a round does not ask. |
| A round that has come back is not shown as such if the model is paused or an upload is lost. | The page says so only through `waiting_for`, which names one cause. |
| The dialogs to discard or close such a round do not say what that exposes. | Only the dialog to approve tells of it. |
| The buttons to roll back are out of sight at 1280 pixels. | The table is wider than its card. |
| An exclusion cannot be finished once a site has fetched the held version. | That dialog cannot accept an exposure. |

**Open.** The node should give each state with its reason, so that the page and `status` only show it.

**Test:** `tests/ops/test_open_dashboard.py`, all of which is expected to fail. It leaves out the case of a lost upload.
