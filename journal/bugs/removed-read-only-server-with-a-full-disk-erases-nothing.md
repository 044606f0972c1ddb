# A removed read-only server with a full disk erased nothing

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** It logged the erasure, and kept its hashes and its copy.
- **Cause:** The erasure began by writing new files.
- **Fix:** It empties the files where they lie.
- **Test:** `ErasureTest`.
