# A replaced host took its successor's seat

**Found by:** A model-run test of the replacement of hosts.

**How it showed:** In a ledger of three, c was replaced by d, and d by c. d stayed on with its old file, and restarted while it could not reach c. It removed c and voted again. With the link cut, the two
evicted each other every 3 s. No write was lost.

**Cause:** d's settings retire c's address. Only c's own later `edition` told d otherwise, and d ignored those of a and b.

**Fix:** While any member that answers has a later edition, a member does not rejoin a ledger that has a member at an address which its settings retire. It asks for the current file, as it does for an unknown address.

**Test:** `tests/ledger/test_returns.py`.

**Cost:** A member with an old file may need the current one before it rejoins. The rule sees nothing until one member that answers has the new file.
