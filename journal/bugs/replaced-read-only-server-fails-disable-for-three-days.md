# A replaced read-only server failed the checks for three days

- **Found by:** a model, testing real servers after reading a fix. No release had it.
- **How it showed:** A stopped server was removed and added again. `status --check` and `user disable --wait` still waited for the old one, and the advised `remove --gone` erased the new one.
- **Cause:** Only the old credential could confirm a removal, and `--gone` took everything of that name.
- **Fix:** A permit for the same name and address under a new credential ends the wait for that address, and not for its clones. While a removal waits, `--gone` ends only that. The cost: a stolen machine whose name and address go to its replacement is named no more.
- **Test:** `PermitsTest.aDeletedEnrolmentIsAwaitedUntilItsServerIsBackWithANewCredential`, and the system test `ReadOnlyTest` for `--gone`.
