# The saved CA was ignored once a URL and a token were given

**Found by.** A model-run test of the client.

**How it showed.** After `login` with a CA, a command with the same URL and its own token failed on the certificate.

**Cause.** The login was not read when both were given.

**Fix.** It is read unless all three are, and is used only for its own URLs. A damaged login stops only a command that
needs its URL or token.

**Test.** `tests/client/test_outages.py`: `test_the_ca_that_was_saved_for_a_url_is_used_with_any_token`.

**Cost.** To stop using a saved CA for a URL, log out.
