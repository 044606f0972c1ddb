# `drain --end` left a read-only server closed

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** After a failed `maintain`, it said that no server was drained.
- **Cause:** It looked only at the full servers.
- **Fix:** It ends the drains of read-only servers too.
- **Test:** `ReadOnlyTest`.
