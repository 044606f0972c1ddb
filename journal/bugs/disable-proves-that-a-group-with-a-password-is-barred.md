# Disable proved that a group with a password was barred

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** `user disable ann --wait` disabled Ann's private group and reported success, while she still signed in.
- **Cause:** Any entry with a `userPassword` counted as an account.
- **Fix:** The help desk, which the command asks, leaves out groups.
- **Test:** `BarTableTest.aGroupWithAPasswordIsNoAccount`.
