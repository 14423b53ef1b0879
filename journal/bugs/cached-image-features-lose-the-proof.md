Superseded by [naming a script's own code](../naming-own-code.md).

# Cached image features lose the proof

**Found by:** a model-run test of the verifier's last fixes. It is still open.

**How it showed:** A script patched LLaVA's frozen image tower to return the features that it had cached for the current record. With batches of one, the run was unverified. So was one whose tower normalises its pixels.

**Cause:** Since [a patched tower was verified](patched-tower-is-verified.md), an altered tower gets an image of the probe's. The cache ignores that image, and the other patch changes it, so their answers are not the published tower's.

**Why it stays:** Features that another tower or an earlier version made are served by the same code, and pixels that the processor has normalised already go through the same patch. Only the script's real images could tell right from wrong, and a script with a cache need not load them.

| Tried | Outcome |
|---|---|
| A cache in the tower, keyed by the pixels' bytes, hash, sum or address | Verified, in float32 and bfloat16, as a patch of the module or of its class. |
| A cache in `get_image_features`, by any key | Verified in LLaVA, Qwen2.5-VL, Gemma 3 and Idefics3, so this half of the report did not repeat. The probe never calls that method, and would miss a wrong patch of it too. |
| A cache in the tower by record, with batches of two | Verified, only because answers of another shape are not compared. |
| Passing a tower that gives two images the same answer | Not built. It would pass every stale cache. |

**Test:** `test_a_tower_may_cache_its_features_by_record` and `test_a_tower_may_normalise_its_pixels` in `tests/verify/test_hidden_changes.py` are expected to fail. The two tests before them show the caches that keep the proof.
