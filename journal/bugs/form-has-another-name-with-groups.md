# A form had another name than the same adapter's pack

**Found by:** a model-run check of the clients' record.

**How it showed:** On a model with groups, a repeat by curl of a counted push was refused as `duplicate`. And after a form was refused, a delayed attempt of the Python client at the same adapter counted.

**Cause:** The node named the form from a cover that lacked the digest, and so fell back on the hashes of the parts. Those are the hashes of the records only without groups.

**Fix:** The name comes from the records, and every route is also known by its values. See [one name for an adapter](../one-name-for-an-adapter.md).

**Test:** `tests/train/test_routes.py`.
