# The best version was one that a rollback had undone

**Found by:** a model-run pilot by the manual.

**How it showed:** The admin rolled a model back to take out a withdrawn record. `export --version best` still gave version 3, which held it. The new versions were judged against that one, so `--plateau` ended the programme while they improved, and the policy kept the undone version for good.

**Cause:** The ranking took every kept version, and never asked whether the newest is built on it.

**Fix:** Undone versions take no part, and a rollback begins the plateau's count anew. Its publish also clears the stored best, so no poll names an undone one before the next ranking.
The card of an undone version says that it is, and `version unpin` says if the policy still keeps a version.

**Test:** `tests/rounds/test_undone_versions.py`, which has random rollbacks, also onto undone versions.
