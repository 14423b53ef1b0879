# A kit for a clinic's IT person

**The problem.** In a trial as a new user, the steps for a site's service neither installed the program, nor made `/etc/exactmerge`, nor set the CA.
`check` tested neither the records nor the GPU. A site that died on its file stayed `unseen`, and every site exited at the end of a programme, so each new experiment needed every clinic again.

## The kit

A kit is four files, of which two are fixed text. No site's name goes into a command or the unit, since a name is free text.

| Option | Why not |
|---|---|
| An install script | An IT person must read it anyway, and it would have to guess the distribution. The test runs the page's own commands instead |
| The wheel inside every kit | An installed package cannot rebuild its wheel. An option that copies a file would only be `cp` |
| A signed or encrypted kit | The key would need the same private way as the kit |

The folder is tried before the token is issued, since a token is shown once. Only certificates are copied from the admin's CA file, which may hold a key too.

The page's commands were run in a bare Debian 12 from debootstrap, under `chroot` with an empty environment, on an export of 41,000 rows. The install took 135 s, and the unit's command then had its round accepted.
The image was built by buildah on that base with torch for CPUs, at 1.67 GB, and its user ran `check` and a round. The default base and CUDA's torch were not tried.

## `check FILE`

Reading the file finds bad JSON, but not a role that the chat template lacks, a label that the model lacks, or a batch that the GPU cannot hold. Those were the failures of the trial.
An estimate of the memory would be a second model of the trainer, and wrong for some families. So `check` loads the model as `train` does, and takes one step on the longest records.
That costs the first download, which `train` then reuses. The findings are printed one by one, so the cheap ones come at once.

## Telling the admin

The word `bad_records` joins the fixed list of [presence](presence.md), so no text can leave with it. `train` reads its file before it opens the site, to fail before the slow imports, and that is why the admin heard nothing.
Records that fail only under the admin's `length` or `completions_only` have a word of their own, since either side can mend that. A private site says neither.

## `--stay`

The job is dropped, model and all, and a new one starts once the programme is reopened or the site is taken over. That is the path that a take-over already took, so nothing new is stored.
The process keeps its CUDA context meanwhile; only `--hours` ends the process. `--until` is refused with it, since a round's number means nothing in the next model.

## Libraries

Sites used `cryptography` for one date, which `ssl` also gives. It is now the extra `server`, so its high bound cannot clash with a clinic's other packages. A node imports it only for TLS, so `simulate` and `demo` need none.

The bounds on transformers and accelerate were simply the newest releases. The code itself refuses a transformers before 5.20, but that is not a true bound. All these runs had accelerate 1.12.0, the oldest that TRL takes:

| transformers | Tests | Result |
|---|---|---|
| 5.10.4 | A `Learner`'s | Refused by the code |
| 5.20.0 | All of `tests/train`, `tests/verify` and `tests/checkpoints` | 1,921 pass and 29 fail: 15 on quantized bases, 4 in two processes, 3 on routers in float32, and 7 on types that it lacks |
| 5.23.0 | The files with those failures | The 3 on routers and the 7 on types still fail. The routers then compute in 16 bits, so this is no mere refusal |
| 5.24.0 | Those files, `tests/checkpoints`, and the main files of `tests/train` | All pass |

So the bound is 5.24. The usual tests run only the newest releases, so a later change can make it untrue unseen.
