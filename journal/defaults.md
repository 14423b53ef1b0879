# Warnings that are not defaults

Before 0.5.0 every caveat of the manual and every warning of the clients was read with one question: does it excuse a wrong result, a
loss or a leak under default settings? These come nearest. None has a default that would be better.

| Caveat | Why it stays |
|---|---|
| A version can give a site's update away, and is only flagged | Nearly every small federation has one highest rank, so a refusal would stop every round. See [exposure](exposure.md). |
| A restore revives tokens that were revoked after the backup | The backup is all that is left, and cannot know. Ending every token would make each site enrol again after a disaster. |
| With plain PEFT, a changed config, a quantized base or extras in 16 bits go unseen | The adapter's folder does not show them. `train` and a Learner, which see the model, handle all three. |
| A push that sends the metric `epsilon` is taken at its word | The site may have added its own noise, and nothing can show that it has. Any other push is refused. |

`exactmerge up` makes a cluster for one machine. It has no TLS by default, since it listens only on loopback and every client would
need its CA; a node that listens further refuses to start without TLS. Its ledger is one SQLite file by default, so that it needs no etcd,
and it prints what that does not survive.
