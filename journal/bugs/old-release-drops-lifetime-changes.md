# 0.7.0 dropped the record of changed lifetimes

**Found by:** a model-run test of tokens, before the [fix that caused it](changed-lifetime-ignored.md) was released.

**How it showed:** After the restore of a backup that 0.7.0's client took, a new token had expired. During an upgrade, a token from an old node expired early, and after a change of the lifetime at an old node, a later shortening missed a token.

**Cause:** The terms listed the changes, and each enrolment counted those before it. 0.7.0 drops both fields when it rewrites a fact, and gives out tokens without the count. A missing count read as "before every change". It also dropped the changes that a token had met before a take-over.

**Fix:** No fact that 0.7.0 writes says anything of changes. `expiry/MODEL/changes` lists them, with the stored ends that existed at each. An end that is not listed was set later, by whichever release. A new end that equals a listed one is moved to the float below. What a token met before a take-over has its own key too. 0.7.0's client copies these keys unread.

**Considered, not built:**
- Inferring a token's date from its end. After a shortening, an old long token and a new short one can have the same end.
- Recording only the range of the ends. After a change from a year to a month, new ends fall into it for eleven months.
- Listing the tokens' hashes. That grows with every site, while sites that were enrolled together share an end.

**Test:** `tests/rounds/test_lifetimes.py`.

**Cost:** One value of about 23 bytes for each distinct end, so 460 KB if 20,000 sites were enrolled one by one. A node of 0.7.0 still ignored changes, until [the ledger's format was raised](old-node-drops-new-fields.md).
