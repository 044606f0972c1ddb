# A backup picks a cut-off site

**Found by** a model, testing real servers in three sites.

**How it shows.** One site is cut off, and the operator reaches all. `backup` and `export` may pick that site, and exit 0 without what the others have saved since. 0.4.0 does the same.

**Cause.** The command takes the first server that serves and keeps up with its own site.

**Still open.** No fix was built. Preferring the other sites is one line, but the copy would then lack what the cut-off site has saved. No server has both until the heal. Choose with `--server`.

**Test.** `known-issues/backup-picks-a-cut-off-site-and-lacks-saved-writes.py`.
