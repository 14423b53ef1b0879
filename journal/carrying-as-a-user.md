# Trying to break the carrying of work

[Training on](training-on.md) and [carrying](carried-once.md) were used from the manual, by a reader who had not written them.
The ledger's side held. Every fault was in the trainer, where something that the ledger cannot see outlived a switch or a restart.

## What broke

| What a site did | What happened | The mend |
| --- | --- | --- |
| A `Learner` overlapped under DeepSpeed's ZeRO-2 | The next step wrote the master copies over the new version. The second upload held 1.003 of the first, and was verified. | The round begins again with a new optimizer. The share is now 0.006, from steps at a hundredth of the rate. |
| It changed the config, the tokenizer or the base, was refused, and restarted | The refused work was resumed as a verified start. | The push's check runs before each save. |
| Its weights became NaN, and it was stopped | The restart failed in an eigenvalue solver. | Such work is neither saved nor carried. |
| It chose not to push a round | The next run resumed that work. | A whole pass without a push drops it. After a `break` it is still resumed. |
| A Trainer was restarted at 30% of its steps, and stopped at 30% again | It claimed 6 examples, and had seen the same 3 twice. | The claim is the larger share, and not the sum. `train` skips what it has seen, and counts both. |
| A record was removed from the file after a late push | The next upload held the steps on that record. | A removal drops the unsent work. An addition keeps it. |
| `train` ran in rounds without a deadline | The first round has no wait, so the site seemed short of time. Its second update had a norm of 0.23 where waiting gave 0.44, and it idled for 97% either way. | A site times one wait first. |
| A script kept `rounds()` in a variable, and failed after a push | It never ended. The generator was closed after the interpreter had stopped the threads that it waited for. | It is settled at exit, while they still run. |

Clearing an unknown optimizer's state would not have mended the first, since ZeRO keeps its copies outside that state.
So only optimizers that are known to add to the parameters get a switch between two steps. Others still train ahead, and then take a whole pass.
Dropping the work when the push is refused would not have mended the second, since a kill can come first.

## What held

- `code/marked_steps.py` runs nine random histories of nine uploads. They mix late pushes, lost receipts, versions that pass by, new settings, exclusions, discards, rollbacks,
  and restarts with old files, on bases of 32, 16 and 4 bits. By the float64 export, no step counted twice, outlived a drop or was lost without cause.
  After each switch the logits' sum equalled that of a plain load.
- Real `train` processes took SIGKILL, SIGINT and a replaced file, and two under torchrun took the last two. Each of 11 rounds got one upload.
- A folder was pushed again after it was carried, from copies of itself and of the workspace, with and without `--assume-start`. Each push got the old receipt or `wrong_start`.
- We guessed that a switch would pass for training, so that an untrained adapter could count. It is refused.
- A held round kept the work, and an exclusion during the hold dropped it. A Trainer that accumulated gradients switched rightly under AdamW, Adafactor and 8-bit AdamW.

A restore beside a running trainer, and the paths of private training, were only read.

## The tests that had changed

`test_the_train_command_teaches_text_to_a_model_that_also_sees` had been given `--no-overlap`, which hid the halved second round. It runs with the default again.
The comparison of one process with two needs that option, since the step at which a version arrives varies. The other changes in `tests/train` and `tests/verify` weakened nothing.
