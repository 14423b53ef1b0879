# How `train` answers a request for scores

## The problem

`train --held-out` scored only the versions that it trained from. To score a held version or an older one, each clinic had to run `evaluate --follow` as a second service.
In a trial, one site of four also sent the metric that the policy ranked by, so 16 records chose the best version, and nothing said so.

## The options

| Option | Why not |
|---|---|
| Load the asked version beside the training model | It doubles the GPU's memory. A site that only just fits would lose its round to a request. |
| Switch the version into the live model | That model may hold steps of the next round, and the verifier follows it. Each way back would be a new way to a wrong start. |
| Start `evaluate` on the CPU | An 8B model would take hours. |
| **Leave the rounds, score, and begin the job again** | It costs two loads of the model for each batch of requests. |

None of the first three was built. The last reuses what a take-over already does, which is to end the job between rounds and make a new one. The schedule raises an error with the code `asked`
wherever it would look for the next round, and steps that were taken ahead are saved as for a restart. A test checks that the old model is freed before the other is loaded.

A request that fails, as for want of memory or disk, is logged and passed over until the next start of `train`. The admin's wish must not stop a site's training.
For the same reason, the policy's metric is left out with a warning where the records have no answers to compare.

## What is left

A site that waits looks for requests every 30 s. A request that comes during a round waits for that round's push.
