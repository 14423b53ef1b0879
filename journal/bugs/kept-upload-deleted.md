# A slip deleted the spare copy of an accepted upload

**Found by.** A model-run test of the client.

**How it showed.** After an accepted push, the site repeated it with a SOCKS proxy set, or at another cluster, or ran
`wait` with another model's token. The outbox was then empty, and the round stood once the cluster lost its copies.

**Cause.** Any refusal discarded the copy, even the client's own. The sweep went by round number alone.

**Fix.** A refusal discards only a copy that this call made of an adapter never sent before, or one whose coding the
cluster turned down. Files carry the model's id, and only that model's versions sweep them. Those of earlier releases
are given to the model that the folder's history names. An unusable proxy setting after an earlier attempt is `unknown`.

**Test.** `tests/client/test_keeping.py`: `test_no_slip_deletes_the_copy_of_an_accepted_upload`.

**Cost.** The copy of a refused repeat stays until its round is published, and that of a model which the folder never
asks about again stays for good.
