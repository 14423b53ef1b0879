Superseded by [named histories](../named-history.md). `exactmerge recover` has replaced `--accept-ledger`.

# For one version after an acceptance, a node's note stayed behind the ledger

**Found by:** a model-run test of accepted ledgers. [The sparing of files](wrong-copy-erases-versions.md) caused it, and no release had it.

**How it showed:** A copy's round was published with no new upload, and then a ledger was accepted again.

- The model resumed in the abandoned history, and the published version was erased.
- A site got its receipt from the abandoned round.
- A pin that was set after that version was lost.
- With no second acceptance, expired uploads stayed on the disks, though the copy had lacked nothing.

The same test found three cases that the sparing had missed:

- A node that had been down resumed the wrong copy's version, and the others erased the true one.
- A full disk let the true newest version go after ten seconds, as litter of the ledger's round under way.
- The old cluster's ledger erased a restored model that had not published yet.

**Cause:** One field, `Note.left`, said both "spare these files" and "mend from this". Whether a ledger lacked anything was judged by numbers and forks, so even the model's own snapshot was kept. An upload did not renew the note.

**Fix:** A snapshot is kept only if the ledger does not build on it, by `descent.builds_on`, or is another cluster's. Once the ledger has a newer history, the snapshot is a *rival*. It spares files, and mends only a ledger that
has one of its own versions or forks, or is of its cluster. The two then change places. The first upload to a spared model's round renews the note. A full disk waits ten minutes for a spared model's round under way too.

| Also weighed | Why not |
|---|---|
| Always mend from the newest snapshot | The right copy's version would count as made anew, once a wrong copy's closed round is published |
| Drop the other history when the ledger sides with a rival | That copy may be the wrong one too |

**Test:** `test_a_version_that_was_made_anew_gives_way_only_to_a_copy_that_has_the_first` and the five after it, two of them expected failures for the limits below, in `tests/rounds/test_resuming.py`.
`test_an_upload_after_a_version_that_was_made_anew_ends_the_sparing` and the next in `tests/ops/test_remembering.py`.

**Cost:** After a wrong copy and then the right one, the files of both histories stay until the model moves on. A spared model's full disk takes ten minutes to free what its round has dropped.

**Limits:** A node that knows only the wrong copy's version still resumes it if it starts first. The true files stay, and the steps can be repeated in another order.
While a model has published nothing since a copy that lacked versions, it is mended from the earlier snapshot, which lacks the pins and policies that were set since.
