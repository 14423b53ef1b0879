# Sites that run for weeks

With `learning_rate=2e-1` in place of `2e-4`, the update was refused and `train` exited. Every site follows the same settings, and mending them brought none back.

## Waiting out a refusal

| Option | Verdict |
|---|---|
| Leave it to the service manager | Each restart loads the model and trains a whole round in vain. A private site pays each time |
| Go on with the next round, as an outlier did | If all sites are refused, no next round comes, even after the mend |
| **Wait until something that bears on this site has changed** | It compares with what the failed round was trained under, so a mend that came during the round is not missed |

Error codes could not say what is mendable: an update that is too large, a claim over the cap and a missing file are all `invalid`. So the place that raises says so.
The cause may also be the site's own and pass, as when another program holds the GPU. So it tries again at doubling intervals: seven times in the first day, and then twice a day.

A private site is charged before it learns of the refusal. Judging the update first would make silence depend on unpaid output. So one round is lost, and a file
keeps a restart, or the next night's process, from losing another. Each further wrong setting costs one more.

## SIGTERM

A handler that saved at once could catch the optimizer in the middle of a step. So within the steps it only sets a flag, and elsewhere it acts as Ctrl-C does.
Saving beats pushing here: a service that restarts in a minute would otherwise have given a fraction of its work, and be shut out of the round.
A second SIGTERM adds no haste, since torchrun, systemd and the process that keeps the hours may each send one.

The first version lost the steps in one test run of two. A round that begins beside its predecessor's upload saved its steps, and the upload's thread then saved the pushed values over them.
Now the steps are saved again once that upload has ended.

## Hours

| Option | Verdict |
|---|---|
| Move the model to the CPU | It needs that much memory, and the CUDA context stays |
| Delete the model and empty the cache | The context stays, and so does the model if one hook still refers to it |
| Replace the process with `exec` | Records from a pipe would be gone, and nothing could end a step that hangs |
| **A child process for each night** | What stays takes 73 MB and has never imported torch. It kills a child that has not ended after 88 s |

With two CPU processes under torchrun, both children were gone 2.5 s after the end of the hours, and trained again the next night. torchrun's store outlives them,
so each night's group meets under that day's date. None of this was run on a GPU.

The end of the hours pushes where SIGTERM saves, since a day of 20-minute rounds makes the work too old to carry.

## Pausing

A pause is a field of the policy, so the close already guards on it, and backups hold it. Refusing uploads during it would lose work that was on its way. Letting sites
finish their round was tried on paper only: without a deadline, a site with a large file would train for hours. So they push what they have.
