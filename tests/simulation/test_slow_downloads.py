"""Sites leave a node that is a few times slower than the others, although it does not step aside."""

import statistics
import time

from exactmerge import Site
from exactmerge.client.http.download import download
from tests.simulation import timing
from tests.simulation.runner import Run, simulate_each
from tests.simulation.world import Hardware

NODES, SITES_EACH = 8, 16


def ninth_decile_s(cluster, share):
    """Each site fetches 28 MB, and a node's link needs 4 s for its share of that."""
    nodes, took_s = cluster.add_nodes(NODES, Hardware(up=115e6)), []
    reader = (model := timing.Federation(cluster, 5, 56, timing.RUSH, [64]))._reader
    model.round(rest_s=1)
    time.sleep(5)
    spans = [span for span in reader.fetch().published.update_spans() if span.kind == "grid"]
    nodes[0].slow_down(link=share)

    def fetch():
        site = Site(cluster.urls, reader.transport.token, cluster.folder / "unused", progress=False)
        began = time.monotonic()
        site.run(download(site.transport, spans))
        took_s.append(time.monotonic() - began)

    for thread in [cluster.client(f"clinic{n}", *timing.CLINIC).start(fetch) for n in range(NODES * SITES_EACH)]:
        thread.join()
        thread.done.result()
    return statistics.quantiles(took_s, n=10)[-1]


def test_a_node_with_a_third_of_its_link_holds_no_download_for_long():
    healthy_s, slow_s = simulate_each([Run(ninth_decile_s, (share,), scale=1024) for share in (1, 1 / 3)], 2)
    assert slow_s < 1.4 * healthy_s
