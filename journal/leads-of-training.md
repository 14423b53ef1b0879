# Leads about sites, records, weights and budgets

All runs were model-run, on the CPU, and on tiny models unless another is named.

## Records that only another trainer has seen

`train` reads its file, so it can tell that a record has left. A `Learner` and `push` get an adapter and a number. We tried three ways to keep their lost uploads back after a withdrawal.

| Way | Outcome |
|---|---|
| Note the files that the trainer opens, with Python's audit hook | It saw a JSON file that `datasets` read, among 163 paths. It missed a saved data set, a Parquet file and a SQLite database, which native code opens. |
| Hash the tokens that the model is given | Not built. A record that does not come again may only not have been drawn, and a resend comes before any new step. |
| Never send such an upload again unasked | Not built. Every lost upload would then stop its round, and every restore would lose confirmed work. |

With or without a withdrawal, such a site makes the same calls and has the same folder, so no rule is right for both. The site must delete `.exactmerge/uploads`, which also works beside a running `Learner`.
The same holds for an upload that `train` of 0.7.0 made. Both cases of a `Learner` are in `test_a_learners_lost_upload_is_not_sent_again_with_removed_records`.

## A restore beside a running trainer

Real processes, with a new cluster behind the old address.

| Case | Outcome |
|---|---|
| A private `train`, whose accepted upload the restore lost | It sent the same upload again without a charge, and ended with four rounds paid for four uploads. |
| A `train` that was ahead, and had seen a version which the restore lost | It waited with `behind`. Once others had made that version anew, it ended with `restored`. No step from the lost history reached a version, and a restart carried none. |
| Saved work without noise, then a restart with `--epsilon --new-records` | The work was deleted. No entry of the embedding moved by more than the one private step's rate. |

## A Learner's unsent work after an erasure

We erased a site at five moments, and enrolled its folder again under the same name or another, before or after the next close. None of the 20 cases was a bug.

| Case | Outcome |
|---|---|
| Another name, or a close in between, or late work | Nothing is carried. |
| The same name, in the round whose upload was erased | The work is resumed, but that round takes no push of the site. At the close the work is dropped. |
| The same name, in a round that it had not pushed to | Its steps on that version are resumed and count. They had never left the site, and a push by hand would count too. |

`test_an_erased_upload_does_not_return_when_its_folder_is_enrolled_again` keeps the first two.

## An upgrade from 0.7.0

| Case | Outcome |
|---|---|
| A `Learner` and a private `train` of 0.7.0 run on while the cluster is upgraded | Both pushed the next round. Each of the `Learner`'s rounds held only its own record. |
| The new release in their folders | The `Learner` went on. `train` paid the last of three rounds, for an epsilon of 2.994 of 3. A plain `train` in a new folder was refused. |
| `train` of 0.7.0 in a folder that the new one had used | Accepted. |
| 0.7.0 saves 197 steps of 725, and the new release resumes | It keeps them and takes all 725, since [their order was not saved](claims.md). It claims each record once. That upload was over our tiny model's `max_update`, so no version showed it. |

## Other leads

| Lead | Outcome |
|---|---|
| `train` on all 4,100 example notes exceeds the default `max_update` on a tiny random base | Not so on SmolLM2-135M-Instruct. With the default options it took 513 steps, to a mean loss of 0.88, and the upload was accepted with no flag. |
| Padding changes RWKV's answers | [A bug](bugs/padding-changes-answers.md), also for BART. |
| Another process pulls between the loading of the base and of the adapter | The first step stops with `wrong_start`. |
| A chat template is edited in `work/base` | The run has no proof. |
| `learning_rate="inf"`, and targets that match nothing | Each is passed over with a warning. |
| A `Learner` in two processes under `accelerate launch` | Two verified rounds. The first held all 20 records. |
| A template writes today's date, and `train` restarts after midnight | The saved work is dropped and trained again. We kept that: other tokens can give other pieces, so the saved order would not tell which records were taken. |
| A crash cut `trained/` short, and the loop gives `--carry` | [A bug](bugs/cut-save-stops-the-loop.md). We first took the refusal for right. |
| Records are removed while an upload waits in a node's line | [A bug](bugs/withdrawn-while-in-line.md). |
| SIGTERM just after an edit, with `--no-overlap` | [A bug](bugs/sigterm-after-an-edit.md). |
| With `--hours`, each day begins with the first day's records | [A bug](bugs/later-day-leaves-out-a-line.md), for a last line that has grown. By reading, no removed record is trained on, since a changed file is read again. |
| A killed trainer's folder has other files | [A bug](bugs/a-log-stops-the-loop.md). |
| `--json` with its output on a full disk | [A traceback](bugs/full-output-gives-a-traceback.md). |

These leads have tests from earlier fixes, which we ran in place of a new trial: steps saved in an outage, shares of two orders, a round that is put off, a plain run after a restore, a private site over its cap, and noise of over 2 GiB.
We only read the tests for rounds counted across a take-over, and for white space in a template. MLX, CUDA and network file systems were not tried.

## Left open

- **A Trainer's checkpoint of an earlier round does not load by itself.** It would take a whole base on disk for each round.
- **`status` does not name a site that keeps giving up.** A pull without a push is also what an onlooker does, or a site that was switched off. Only the site could say so, and for a private site that depends on its records.
- **A machine that is put back whole can spend a round again, if the cluster lies.** No state is left that knows of the round.
