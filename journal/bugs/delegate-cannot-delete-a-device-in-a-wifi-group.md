# A delegate could not delete a device in a wifi group

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** A subtree administrator's delete of a printer in a milder policy's group got 50.
- **Cause:** Every entry that no sign-in could find was taken for an empty group.
- **Fix:** Its classes decide whether it is a group.
- **Test:** `SignInWritesTest.aDeviceInAnAdmittedGroupCanBeDeleted`.
