# How a Learner's rounds stop and end

## A refusal after `break`

With `overlap`, `push` returns before the answer. `break` drops the generator, and Python only prints what it raises then, so the program ended with 0.
`rounds()` now returns a wrapper that knows a `close()` from being dropped. A refusal that nobody has heard is raised by the next call, or else sets the exit code.

| Way to set the code | Outcome |
|---|---|
| `sys.exit` in an exit handler | Python ignores it. |
| `os._exit` there | It skips the other handlers, and loses what the program's open files still buffer. |
| Raise in the main thread from outside | The error would appear at any later line. |
| **Register C's `_exit` to run after Python has shut down** | Chosen. |

A forked child inherits the handlers. It waited for an upload that only its parent had, and would have taken its exit code, so a child now forgets both.

## A loop that has ended was listed as alive

A generator cannot tell `break` from a crash in the loop's body. It tells the cluster `finished` if its round was pushed, and else `stopped`. At the exit, an uncaught error adds `failed`, unless it was at a prompt or in a notebook.
We install no signal handler in a user's program, so one that a signal kills is listed as `silent` five minutes later.

## Late work and `max_update`

Shrinking the sum would claim examples for steps that it no longer holds. So only the late work is dropped, and only if the sum is too large and the rest is not: a run that has diverged is still refused.
The model is left alone, since the next round may be training on it. The check runs on the thread that sends, and only for an upload with late work.
`exactmerge push` sends a folder as it is, and keeps it after a refusal.

## `seconds_left`

A loop that reads only this has its version switched in and scored inside `push`. The last switch's time, or at first the last scoring's, is now taken off it while the round is ahead.

With several processes it heard no news, since they would have stopped at different steps and hung.

| Option | Outcome |
|---|---|
| A collective call in each read | One process may read it alone, as for a log. |
| Agree by the count of reads | That reader would be out of step for good. |
| **The first reader after each step sets the value in the launcher's store** | Chosen. The adapter's hash names the step, and nobody waits. |

At first a second read after the same step gave the agreed value less the time since. With gradient accumulation, one process could then see 0 a batch before another, which would wait for its gradients.
Now the answer stands until the next step. It is agreed anew after 100 reads, or a loop whose steps are all skipped would never end.

## The reference's biases

We had meant to refuse `overlap` with trained biases and a reference. The right model took as few lines: a further adapter gets a copy of the biases when it is added, and again at a switch.
