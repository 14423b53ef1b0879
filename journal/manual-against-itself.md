# The manual against itself

A model-run reading of the manual of 0.7.0 listed 37 places where two pages disagreed or promised less than the goal, and 43 promises that had been dropped or narrowed when it was shortened.

## The choice

| Option | Verdict |
|---|---|
| Bring the manual of 0.6.0 back | Much of it describes withdrawn commands |
| Make each pair agree with its weaker side | It hides faults. Several of the pairs were bugs of the product |
| Hold each against a test, a probe of a real cluster or the code, and then mend the product or the page | Taken |

## Mended in the product

- A site is told when a restore or recovery loses its upload.
- Two members of three make a quorum, and none loses its vote by time.
- One wrong clock expires no token.
- A removed record is not uploaded.
- The verifier compares every byte of the base, and a rounded extra is refused without a proof too.
- A discard after a held version was fetched is flagged.
- One slow node of three steps aside, and a waiting round holds up no third copies.
- A rolled-back cluster's snapshot does not outrank another history's.

## Promises that were put back

The product had kept these. Each rests on the test that is named, on a probe of 0.7.0, or on a reading of the code.

| Page | Promise | Evidence |
|---|---|---|
| privacy | The cap, a dominant claim, and charges before any byte | `tests/train/test_spending.py` |
| privacy | A long record is clipped as one | `test_a_record_is_clipped_once_and_the_noise_is_as_stated` |
| privacy | The count gets its noise once; `not_private` before anything is sent | `tests/train/test_privacy.py`; [probe](leads-of-identity.md#claims-of-the-manual) |
| privacy | The top ranks of one matrix | Probe |
| models, adapters, records | Another repository's code; pickles; a dropped head; marked answers | `tests/train/test_own_code.py`, `tests/checkpoints/test_adapter.py`, probes |
| failures | Files that are gone; the witness's room and read errors | `tests/store/test_folder.py`, probes |
| failures | Shedding only after a read; the order of pieces | [Probe](leads-of-identity.md#claims-of-the-manual); the order was only read |
| operating, recovery | A drain reads the copies; a failing merge is named; `--lost` for a paused member; every write of a log | Probes, `tests/simulation/test_held_up.py`, `tests/ledger/test_founding.py` |
| sites, learner | The outbox; damage in a cache; a closed stdout; a restored round | Probes, `tests/client/test_core.py`, `tests/client/test_commands.py` |
| security | Tokens on every route; a cut rotation | `tests/ops/test_access.py`, `tests/deploy/test_rotation.py` |
| admin, reviewing, backup | A deletion in one write; `drop`; repeated exclusions; deleted models | `tests/ops/test_deleting.py`, probes |
| ledger, http, limits | A call's 5 s; torn writes; a 503 closes; the same token; `max_update` | Read, and probes |

## Pages that were wrong or too short

A lower rank does not end the flag of a lone fresh adapter. A site that is asked can fetch a held version. Without a quorum, `/metrics` leaves the models out.
The README's promises need etcd. Upgrading etcd ends at 3.5. The rest were summaries that left out a condition which the linked page had.

## Differences that stay

- **Expiring tokens against promise 7.** After an outage longer than `--token-lifetime`, an admin must renew the tokens. Not counting the outage would let a stolen, idle token outlive the lifetime that the admin chose. The two [cannot both hold](leads-of-identity.md#what-cannot-be-mended), and safety wins.
- **Changing the seats pauses the rounds.** Growth in place was behind many bugs; see [fixed seats](ledger-seats.md).
- **Promise 6 is sampled,** with a chance of 2^-128 of a wrong verdict, which is no more than a hash's.
- **The log keeps a deleted model's names** until they are erased, since a chain that is cut proves nothing.
- **The goal is wider than the promises** where an admin sets an upload aside, a restore goes back, an exact mean shows an update, or too few sites train an expert. The README's known issues have those that can harm a user.
