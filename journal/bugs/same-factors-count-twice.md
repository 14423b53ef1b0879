# The same factors from memory counted in two rounds

**Found by.** A model-run test of the client.

**How it showed.** Fresh factors went through `push_factors` under one version's stamp, and again under the next one's. Both counted. `push`
refused the same.

**Cause.** The search of a site's last eight adapters, and the sketch of its last fresh one, were skipped for uploads that have a stamp.
`push_factors` always states one, but that stamp is only its caller's word.

**Fix.** Both checks apply to every upload. A stamped upload that is vouched for is exempt from the search, since a site that sends no
change on purpose may send the same bytes each round. Above rank 0 the search could have refused a site that trains again after a discard,
from the same weights and seed, to the same bits. It does not, since the new version has other signs; see
[signed-starts.md](../signed-starts.md).

**Test.** `tests/client/test_wrong_starts.py`, `test_fresh_factors_from_memory_count_once`.

**Cost.** `push_factors` at rank 0 now shares the sketch's wrong refusals with `push`. `assume_start=True` overrides them.
