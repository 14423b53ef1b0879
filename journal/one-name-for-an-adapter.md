# One name for an adapter, by every route

## The problem

Model-run tests of the clients' record and of identity found nine faults with one cause. An adapter reaches a node as a pack from a folder, as a pack from memory, or as a form, and each route named and judged it in its own way.

- A form computed its name from a cover that lacked it, and so had another name on any model with groups.
- The guard against counting twice went by the factors. Those of an extra are its change from the start, so they differ in every round. The guard also stayed behind at a take-over.
- `--assume-start` lifted that guard for any upload that was left out, and a withdrawal leaves one out.
- Only forms were checked against the setting `epsilon`.

## The design

An adapter has two digests, as before: that of its factors from a given start, and that of its values, which needs no start. `refusals.Named` holds both, each with the weight, from before the first judgement.
`Named.has_adapter` is the one comparison, for the latest entry, for a line of the book, and for the guard that keeps a refusal from being recorded beside an acceptance. A refusal by any route is final for the values too.

`rounds/repeats.py` keeps an unproven adapter from counting again. An entry notes the round and the values of each of the site's last 8 adapters, and a take-over copies their digests into the new enrolment.

| Question | Chosen | Why not the other way |
|---|---|---|
| Where does the guard look after a take-over? | In a copy, in the enrolment | The old model may be deleted. The site's refusals are in no backup. Its lasting record would keep the digests after an erasure. |
| Search the book before accepting? | No | Counting would then depend on the book, and each unproven push would read up to 40 MB. So a ninth-last adapter can still count again. |
| May a stamp with `--assume-start` repeat factors? | Only if they changed nothing | That was meant for a site that sends no change on purpose. But every push from memory has a stamp, so it let any repeat through. The sweep found this. |
| Does a repeat from memory with a later stamp get the first receipt? | No: it is refused as `wrong_start`, which says that it was accepted earlier | We built that first, to match a folder's. But the stamp names another round, and a `Learner` would take the old receipt for its own round's. With its first stamp it gets the receipt. |
| Is a proven adapter ever a repeat? | No | The proof shows that it was trained from this pull, whatever its bytes. |
| How is an upload with a lost receipt exempt from `epsilon`? | Its sender says `had_receipt` | The ledger has forgotten it, so only the site knows. The metric `epsilon` rests on the site's word as well. |

## What it costs

An entry grows by up to 210 bytes, which is 10 MB for 50,000 sites. No request and no write is added to an accepted upload.
A site without proof that makes the very same adapter at a new model, from the same base, seed and records, gets its old receipt and must change its seed.

## What remains

From memory an extra is given as its change from the start, so such an upload has no digest of its values. Its saved files, pushed in a later round without proof, are not known for the same adapter.

`tests/train/test_routes.py` sweeps all nine pairs of routes over plain matrices, groups, extras and packed experts, through a change of the tolerance, a publish, a take-over, the old model's deletion, a withdrawal and a pause.
