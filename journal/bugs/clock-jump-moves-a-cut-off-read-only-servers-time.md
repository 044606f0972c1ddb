# A clock jump moved a cut-off read-only server's time

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** After a jump of a day, an account that had not begun signed in, and one that had not ended was refused.
- **Cause:** Its one clock took whichever of the wall clock and the uptime had gone further.
- **Fix:** Accounts go by the uptime, as on a full server. Only the offline limit and the permit go by the later clock.
- **Test:** `SourceClockTest`.
