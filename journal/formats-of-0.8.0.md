# Which formats 0.8.0 raises, and which old programs it still serves

## The problem

Two releases called themselves 0.7.0, with different ledgers. And 0.8.0 adds fields to an upload's cover and to a proof by which a push can be refused, such as the names of a script's own code.
A reader passes over fields that it does not know. So an older `push` would have read a new proof as plainly verified, and an older node would have taken the upload without a word.

## The options

| Option | Verdict |
|---|---|
| Keep the formats, since only a new ledger can hold a policy that limits own code | An older cluster would still report as verified an upload that its own release would have refused. |
| State the new format only if a new field is set, as covers did for counted records | Each new field needs a line in that condition, and forgetting one fails in silence. A site would also work against an older cluster on some days and not on others. |
| Always state the new format | Chosen. It costs an order: nodes first, then sites. The upgrade steps already gave that order. |

So uploads are at 4, proofs at 2, and the ledger and backups at 8. Manifests stay at 3, since a reader may ignore what they gain.

## Code for old programs

Once a new site cannot push to an older cluster, the fallbacks for that case have no use, and we deleted them. With them went what served clients from before 0.7.0:
answers that were trimmed by `User-Agent`, a third state of `allow_unverified` for the round that spans an upgrade, and `--tile-weights 0`.

We kept every reader of old data, and the guard that keeps an older node from writing. We also kept `layout_format` in the answer of `/v1/me`, which no client of 0.8.0 reads.
Without it an admin's client of 0.7.0 would create a model without tiles and say nothing, and a model's shards are fixed for its life.
