# `read-only remove` missed a server that had just been cut off

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** The command exited 0 and named nothing, and the server went on signing people in.
- **Cause:** It took an open link for proof that the server would hear.
- **Fix:** It waits for [each server's confirmation](disable-passes-while-a-removed-read-only-server-signs-in.md), and exits 1 without one.
- **Test:** `ReadOnlyTest`.
