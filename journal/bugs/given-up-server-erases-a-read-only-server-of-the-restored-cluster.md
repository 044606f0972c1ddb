# A given-up server erased a read-only server of the restored cluster

- **Found by:** a model, testing real servers after reading a fix. No release had it.
- **How it showed:** A clinic was enrolled after a whole restore. During a cut it reached an old site that had come back, and erased itself.
- **Cause:** A source in any other epoch gave the proof of a restore, also one in the epoch before.
- **Fix:** The welcome, the knock and the proof have the epochs that were given up, and a source in one of them gives no proof. A rival epoch still does: otherwise a second restore, of an older backup, would leave the clinic signing people in. It costs a few bytes for each past restore, at format 5.
- **Test:** `LastWelcomeTest`.
