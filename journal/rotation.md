# Rotating the cluster's secrets while it runs, and a certificate of their own for sites

## The problem

0.6.0's rotation stopped every host. Tried by the manual, the cluster was away for 6 s and running sites never came back: they had read their CA file
once, and gave 85 certificate errors in 45 s. Sites and hosts shared one CA, so shutting out one host meant a new file and a restart at every clinic.

## Telling sites from peers

| Option | Verdict |
|---|---|
| A second port for sites | Not built. Each node would need a second URL in the ledger, since nodes tell sites of each other, and every firewall and balancer would change |
| By the name in SNI | Not built. Sites of a large network use the nodes' own names, and a call to an IP address has no SNI |
| A peer offers `exactmerge-peer` by ALPN | Chosen: one callback in the pump, one port, and no new setting for peers |

The offer only selects the certificate that is shown, and grants nothing. The sites' CA is in no trust store of a host.
A node compares the certificate's content and not its file's time, so it also follows a swapped link.

## How many passes

A host of the last pass trusts only the new CA, and one that has had no pass trusts only the old. Two passes need a certificate in between that both accept.

| Option | Verdict |
|---|---|
| The old CA signs the new one | Not tried. Every released CA has a path length of 0, which forbids an intermediate; and a lost key could not be rotated |
| The new CA signs the old one | Unsafe. That certificate is sent in each handshake, and would make every old host's valid again |
| Reload without restarts | Not built. etcd reads its CA file only as it starts |
| Three passes: accept both, use the new, drop the old | Chosen. The peer secret follows the same three steps |

## Knowing when a pass is over

The first plan was to probe each port with old and new certificates. That infers a refusal from a failed handshake, needs the old key kept, and
needs the ledger's ports, which the manual closes to the operator's machine. Now each node and supervisor takes a fingerprint of its files as it starts,
nodes pass on the members', and the command compares them with the folders. It also waits for a node that is in the cluster and has no folder, since
pass 2 would cut it off with its copies.

`hosts.json` holds all that a pass is made from, and is written first, so a pass that is cut short is finished by its repeat.

## Result

`tests/deploy/test_rotation.py` has three nodes and three etcd members with TLS, and two sites that push without a pause. It kills each node with a
member when the command says so, nine times in all. That takes about 30 s with the cluster's start. Every upload of the 13 rounds counts in its own, and the
export matches a float64 mean of all rounds. Afterwards the old secret gets 401, and all nine ports of the ledger refuse the old certificate.

One cost: a token that a node makes for a request without `token_hash` is derived from the peer secret. During pass 2, a repeat of such a request at a
node of the other pass [did not get the same token](bugs/repeat-in-a-rotation-gets-another-token.md). The command line and `Admin` make their own tokens.

## Faults carried over

| Before | Now |
|---|---|
| The rotation with a mistyped file and a failed write in `test_bundle.py`, and the script of [rotate-half-done](bugs/rotate-half-done.md), which expect one run to replace all | The test of the same name in `test_rotation.py`, with both faults in each of the three passes |
