# A poll by time missed changes after a read-only server's new copy

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** A client found none of 50 accounts that had been disabled during a cut.
- **Cause:** The copy kept its source's arrival times.
- **Fix:** A copy is marked as a replacement when it is first opened, as on a full server.
- **Test:** `FaultsTest.aPollByTimeFindsWhatCameWithANewCopy` in `readonly`.
