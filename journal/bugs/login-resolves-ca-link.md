# `login` kept the old target of a link to the CA file

**Found by:** a model-run test of links.

**How it showed:** The CA file was a link, as in a Kubernetes ConfigMap. After its next update, a pull exited with 3.

**Cause:** `login` saved the path with its links resolved.

**Fix:** It saves the absolute path as it was given. A login from before must be repeated.

**Test:** `test_login_follows_a_ca_file_that_is_a_link_to_its_next_target` in `tests/client/test_links.py`.

**Cost:** None.
