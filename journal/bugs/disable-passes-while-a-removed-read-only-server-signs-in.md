# `user disable --wait` passed while a removed read-only server signed the account in

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** The server had been removed during a cut. Neither that command nor the status named it.
- **Cause:** Its permit went with its enrolment, though it had not heard.
- **Fix:** A removal first copies the permits into an entry of their own. Each leaves it when its server confirms that it has erased itself, when it runs out, or by `--gone`. The commands see that entry as they see an enrolment. Reading the permits from the tombstone would have meant a pass over all tombstones for each status, and left nowhere to note a confirmation.
- **Test:** `ReadOnlyTest`.
