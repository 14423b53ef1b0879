# Unfinished uploads took all of a node's open files

**Found by:** a model-run test of what a node assumes of its libraries.

**How it showed:** 1,100 sites behind a body limit had each sent one piece. A node with 1,024 open files then answered nothing,
for an hour.

**Cause:** Each body's pieces lay in a nameless file, which had to stay open, and the plan of open files had no share for them.

**Fix:** They are named files, in a folder that each start empties, and are open only for one read or write. A body whose file
fails is forgotten, so that its sender starts over.

**Test:** `test_staged_pieces_hold_no_open_file_and_go_with_their_model` in `tests/ops/test_answers.py`.
