# A read-only server took a dynamic group, and held nobody's password

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** All worked until a cut, when every member got unavailable.
- **Cause:** Only stored members count, and the command did not say so.
- **Fix:** It says so. Computed members must not count: whoever could edit the filtered attribute could have any password sent.
- **Test:** `ReadOnlyTest`.
