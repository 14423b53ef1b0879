# Where the manual of 0.5.0 contradicted itself

A model that read the manual for its promises found seventeen such places. Where one side was a promise, the product had to keep it. The text
changed only where a short sentence had dropped a condition that the page on that subject already gave.

| | One side | The other | Outcome |
|---|---|---|---|
| 1 | An upload is on two disks | A single node keeps one copy | A slip. The promises have always assumed three nodes, and the README's list now says so. |
| 2 | Every accepted upload counts | Admins set uploads aside, and a restore loses them | A slip in the README, which now names the admin's exception. A restore lies past the failures that are promised for, and `promises.md` says what it gives up. |
| 3 | Versions only go forward | A restore or an accepted ledger takes a model back | The same sentence covers it. The product now [tells every site that saw such a version](bugs/waiting-site-misses-restore.md). |
| 4 | No promise rests on a timeout | Members started after 10 s, and could lose a write | The product [keeps the promise](ledger-starts.md). Rounds can now wait for a silent member, which the manual states. |
| 5 | An adapter that began elsewhere is refused | Some such adapters pass | [The product sees far more of them](signed-starts.md). The sentence stands, and what still passes is a known issue. |
| 6 | An absent module does not change | An adapter that lacks a trained layer is refused | A slip. Leaving out such a layer drops what it had learnt from the site's model, so it is refused. The first sentence now says so. |
| 7 | No silence is over 20 s | Polls last up to 50 s | The product [keeps the promise](bugs/poll-outlasts-idle-limit.md). |
| 8 | A repeat gets the same receipt | It is refused once the upload is set aside | A slip: a receipt would tell the site that it counts. The trial found [a wrong code](bugs/set-aside-called-wrong-start.md). |
| 9 | The repeat of a refused request has no effect | A refused close succeeds later | The product [keeps the promise](bugs/refused-close-takes-effect.md) for a repeat, which has the same key. The manual now says that any other close is a new request. |
| 10 | Two nodes make the same bytes of a matrix | That takes like processors | A slip in a page on internals. Nothing rests on it. |
| 11 | 1e-6 and one unit, plainly | In norm, and summed over the rounds | A slip in the README, which now says "in norm" and links to the bound. The audit's bound for one round implies the sum. Promise 6 is now [measured for every start](bugs/start-only-likely-within-a-unit.md). |
| 12 | A revoked token never uploads again | A restore revives it, and downloads go on for 30 s | The product [keeps the promise](bugs/restore-revives-tokens.md) wherever it can know of the revocation. The rest is a known issue. The 30 s were a slip in `admin.md`. |
| 13 | Uploads go after two rounds | They stay while the newest version is short of copies | Both are promises, and `privacy.md` already had them together. The two short sentences now link to the rule. |
| 14 | A site never runs the admin's code unawares | sentence-transformers 5.1 runs it unasked | The product keeps the promise, [for code in the folder](bugs/embedder-code-runs-unasked.md) and [for code that it only names](bugs/embedder-code-of-another-repository.md). |
| 15 | All other formats are at 1 | Patches and grids are at 2, and traces at 3 | A slip, corrected. |
| 16 | 8192 x 28672 needs 11.2 GB | It takes about 7 GB | Both were right: the first is the node, with its caches, and the second the merge alone. `sizing.md` says so. |
| 17 | Python 3.11 to 3.15 | 3.11 and later | Both were right: the wheel uses the stable ABI, and is tested up to 3.15. `deployment.md` says so. |

## Trials on real processes

Each had three nodes on one machine, and ran once.

**8.** An upload was repeated with `push`, and at every node as a pack and as a form: while it counted, and after an exclusion, a discard, a rollback of its round
and a rollback past it, for up to six rounds. One that had counted always got its receipt. One that was set aside never did. It got `set_aside`, or
`forgotten` once its round had expired, except for the wrong code above.

**9.** Eleven changes were refused, each with a key, and repeated at other nodes after the cause had gone: in the open round, under a hold, and in the next round.
None took effect. The close answered 200 once another close had published its round. A close without a key did succeed after an earlier one was refused. A node cannot
tell that from the way out that the manual gives, so refusing it would stop programs that work.

**10.** The nodes were given OpenBLAS's kernels for Nehalem, Haswell and Skylake-X. Alone, these gave three different heads or residuals for each of eight updates.
In four rounds with a node paused over the close, all nodes served the same archive, and each audit passed. The same bytes everywhere would take an SVD
of our own and one summing order for all processors, and would add to no promise.

**13.** With all nodes up, and with one of three killed, an upload left every live disk within 0.8 s of its last publish, or 4.1 s in the round of the kill. So did all
uploads after `--keep-uploads 0`, and the dead node's when it returned. Only a third copy that is still being made, or a version that is down to one copy, holds them
longer. To delete then would break the other promise.

**14.** sentence-transformers 5.1.0 ran the code of a step that `modules.json` placed in another repository, after a pull that had asked for no consent.
