# A node's crash ended a site that waited behind nginx

**Found by:** a model-run test of links.

**How it showed:** A node at which 900 sites waited was killed. Behind a default nginx, `pull --wait` exited with 1 and blamed its URL, while the other nodes published.

**Cause:** A crowded node begins a poll's answer early, with no length. nginx speaks HTTP/1.0 to it, takes its death for the end, and passes on a whole answer of spaces. The client took any answer that it could not read for a wrong address.

**Fix:** An answer that is empty, or only the beginning of a JSON document, counts as cut and is asked for again.
The same mistake was in a second place. A proxy's own page, redirect or 404 in answer to a poll now counts as an outage, once the cluster has answered that client.

**Test:** `test_an_answer_whose_cut_a_proxy_hides_is_asked_for_again` and `test_a_proxys_page_in_place_of_a_cluster_that_has_answered_is_an_outage_for_a_wait` in `tests/client/test_links.py`.

**Cost:** A wrong URL that gives empty answers fails after the patience and not at once.
