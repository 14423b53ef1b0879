# A programme, tried from the manual

The try used the README and the manual, and was begun before any source was read. Five sites had 16 made-up prompts each and 4 held out, with
SmolLM2-135M-Instruct on one busy machine. The metric was the manual's `right_drug`.

## The try

`simulate`, split by hospital, took 5 minutes 45 s for 48 steps and their scores. The loss went from 7.29 to 1.67 alone, 0.75 federated and 0.18 pooled.
Then five `train` and two `evaluate --follow` ran against one node, with `--hold --best right_drug:max --plateau 2`.

| Version | Loss | `right_drug` | |
|---|---|---|---|
| 0 | 7.60 | 0 | |
| 1 | 0.79 | 0 | Two named sites scored it while it was held. A third was refused, and so was an exclusion. |
| 2 | 0.31 | 0.65 | While held it had 0.5 at those two. The learning rate was then set 15 times too high, on purpose. |
| 3 | 13.1 | 0 | |
| 4 | 12.2 | 0 | Two sites were blocked as too large, and had uploaded 30 s after the rate was mended. |

The programme ended by itself, all seven processes exited with 0, and `export --version best` gave version 2. A script stood in for the admin's typing and looking.

| Where the manual or a message failed | What was done |
|---|---|
| No page went from the start to the end; the commands came from five | docs/programme.md, which a test runs in one shell |
| "`--metric` takes one or more" led to `--metric a b`, which is refused | Reworded |
| Three sites showed `training` for five minutes while they waited for a version | They say `waiting` |
| `status` said "waiting for 2 more uploads" of two blocked sites | The manual points to `site list` |
| The metric was 0 for versions 0 and 1, so `--plateau 1` would have ended on the untrained model | The manual says that ties count |
| After the end, each site's "last error" is that the programme has ended | Left, since its push was refused |

## What then broke

These were found by reading the source, and each now has a test.

| Fault | Mend |
|---|---|
| A mistyped `--best` deleted the best version at once. So did a fleet that more than doubled, although the advice was to ask the new sites to score it. | A best that loses its place unbeaten is kept, up to three. Letting it keep the lead was considered: one site's score could then hold it for ever. |
| An erasure that was decided before the first fetch of a held version could land after it, and so show the erased site's update | It guards on the fetch, as an exclusion does |
| A publish that raced a request left the version's scores marked as withdrawn | The same guard |
| `report N` filed a withdrawn merge's figures under the published one, if the folder had pulled that meanwhile | The place for scoring names the manifest, whichever pull was last |
| `evaluate` beside a private `train` sent scores until the budget was written, or with `--budget` elsewhere until the first charge | `train --epsilon` marks its folder before it imports torch |
| A held version whose request was cancelled during its scoring was taken as scored, also once it was published | Only a score that was sent is noted |
| A rollback to the best version counted toward the plateau, and could end the programme that it was meant to save | Rollbacks and discards do not count |
| A site's count of failures was never reset, so after some weeks it would try again only every 12 hours | An accepted upload resets it |
| After SIGTERM in the last step, a restart took that step again | The saved progress includes it, and a restart may take no step |
| The time for scoring counted as part of the first step. If it took half of a round, the site stopped after one step. | The step's clock starts after it |

Round 1 of `benchmarks.overlap` counted one site of three. The first guess was that the trial upload met an unpaced link. That was wrong: only downloads are ever unpaced.
The benchmark sets the deadline after the round has begun, and a training site heeded a moved deadline only every 20 s, though each poll brought it.
It now heeds each poll's, and in one run of `busy --round-s 24` all three counted. A deadline that is moved to within a poll of 8 s can still be missed.

## What held

- Scores equal the export's loss within 1e-5 under overlap, with some targets only, extras or a fresh adapter, through a second merge and a rollback.
- Two processes with 13 accumulated batches took the steps of one process with one batch: the updates' norms agreed to 1e-8. They also kept rounds of 12 s
  through a pause, SIGTERM, a restart and the end. Both were single runs.

A round that begins again, as after a pause, carries its earlier steps and then takes all of its steps anew. That repeats batches, but merges and claims nothing twice.
A site's `export --lora` keeps the [grid's noise](lora-export.md#at-a-site), since only the residual could remove it.
