# Carried work on extras survives a load in 16 bits

## The problem

`pull --carry` writes the version's extras plus the late work, in float32. PEFT copies them into modules of the base's dtype. Beside a norm's weight of 1, bfloat16 holds no step under 0.002,
and five steps at a rate of 5e-5 are 0.00025. So all of that work was lost, in a run that was verified and whose pull had said that it held the work.

## Options

| Option | Outcome |
|---|---|
| Have the trainer load extras in float32 | Not built. The script is the site's, and we would have to patch PEFT's loading. |
| Round the sum at random | Not built. It is right on average, but its noise is several times such a small step. |
| Keep the work out of the adapter, and add it at the push | Not built. The adapter would lack work that is large enough to matter to the next steps. |
| **Keep the carried values, and count only the steps from where the trainer began** | Chosen. The update is `trained - loaded + (carried - pulled)`. |

The proof names the carried values by their mark, and the folder keeps them as long as that pull's log of proofs. A second carry takes them along in the same way.
Without them, as in a form sent by curl, a push whose extras went through 16 bits is refused with the way out.

The verifier took an extra that equals the pulled one for one that nothing had moved. That is just what work that is wholly rounded away looks like, so a carried proof now keeps its casts.

Under FSDP the work was still lost, in a verified run. The carry's proof is found by the hash of the whole adapter, which no shard has, so the run passed for one on a plain pull and also forgot the work's age.
With extras of float32 it was unverified instead. So was any sharded run on work that was carried at rank 0.
Now a model that no hash fits is compared with the pull's adapter itself, shard by shard.

A `Learner` holds extras in float32, and never had the fault. PEFT loads factors in float32 too. A script that casts those to 16 bits rounds carried work as it rounds each of its own steps.
