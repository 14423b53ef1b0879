# The shape of the chart

A trial with a hand-made chart found that each pod needed its own settings and Secret. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Settings | One `node.toml` and one wildcard certificate | `cluster add`, `rotate` and `recover` go by each host's folder, so they would need a second way of working |
| | Helm makes the secrets | The CA's key would lie in the release's record, and a rendering without the cluster would make new ones |
| | One Secret with all folders, from which an init container takes its own | Chosen. The product did not change, and a running container has only its own key |
| Sets | A member beside each of the first three nodes | A spread over all pods does not keep those three apart, and the other pods would carry an idle container |
| | A StatefulSet for each zone | Zones would be known in advance, but the sets update at the same time, which ends the quorum |
| | One for nodes and one for members | Chosen. Each has its own spread, budget and disks. A node learns its zone from its pod's label |
| Founding | A hook that runs at installation | Installing again after the volumes were lost would found a second ledger |
| | A command that the operator runs | Chosen. So `helm install --wait` waits until that is done |

A member is ready only while it answers a linearizable read. If its supervisor's port were enough, an update would stop the next member while the last was still joining.
