"""What one small round asks of a cluster of many nodes: `python -m journal.code.simulated_growth NODES`."""

import os
import sys
from collections import Counter

from exactmerge.server.store.peers import Peers
from tests.simulation.runner import simulate
from tests.simulation.timing import CLINIC, Federation


def counted_round(cluster, nodes: int) -> str:
    requests, call = Counter(), Peers.call

    def counting(self, node, method, path, **options):
        requests[f"{method} {path.partition('?')[0].partition('/')[0]}"] += 1
        return call(self, node, method, path, **options)

    Peers.call = counting
    cluster.add_nodes(nodes)
    federation, history, first = Federation(cluster, 60, 14, CLINIC), cluster.ledger.history, []

    def begin() -> None:
        requests.clear()
        first.extend((len(history), os.times().user))

    timing = federation.round(at_start=begin, rest_s=5)
    writes = Counter(change.key.partition("/")[0] for change in history[first[0] :])
    sent = f"{sum(timing.node_out_bytes) / 1e9:.1f} GB sent by nodes, {max(timing.node_out_bytes) / 1e9:.2f} by one"
    return f"{nodes} nodes: {timing}\n{sent}\n{requests}\n{writes}\n{os.times().user - first[1]:.0f} s of real CPU"


if __name__ == "__main__":
    print(simulate(counted_round, int(sys.argv[1]), scale=1024))
