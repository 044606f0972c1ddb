# An export failed at its end, beside another that began

**Found by** a model, running exports side by side on real servers.

**How it showed.** Once, an export wrote its whole file and then failed with the name of its scratch folder.

**Cause.** A command that begins deletes the scratch folders that nobody has locked. One that ends deleted its lock's file first, so the other made a new one there, and the folder was then not empty.

**Fix.** The content goes before the lock. The empty folder is left to whoever has put a lock in it.

**Test.** `ScratchTest`, which failed within a second without the fix.
