# An erasure left the site's refused upload

**Found by:** a model-run test of the core under load and faults.

**How it showed:** An upload was refused as an outlier, the programme ended, and the site was erased. Its whole update, with its
name, stayed on two nodes.

**Cause:** An erasure reached only files that the ledger lists. The sweep spares the others until their round is over, which the
last round never is. Cut uploads and the receipts of a withdrawn merge stayed for the same reason.

**Fix:** Once a model has an erased site, each node reads which sites its unlisted files of the round under way name. It deletes
those of erased sites, a whole file only after it has joined again, so that no late write can name it as a holder.

Two other ways were rejected by reading. The site's refusals have the hashes of only its last five uploads, and none of a cut or
unanswered one. Deleting every unlisted file would cost other sites their cut uploads at each restart.

**Test:** `test_its_files_that_the_ledger_does_not_list_go_though_the_round_never_ends` in `tests/ops/test_erasing.py`.

**Cost:** A node with such a file joins again, so uploads on their way to it may be repeated. In its first round, a new site with
an erased one's name must send a cut upload from its start. Replaced files with figures and no name stay until the round ends.
