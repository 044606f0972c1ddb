# A read-only server purged a tombstone early, and differed for good

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** A site that had been away for a tombstone's lifetime brought an undelete. The full servers showed the account back and disabled, and the read-only server showed it enabled.
- **Cause:** Its store had no purge horizon, so it purged by its own clock and its own `tombstone-lifetime`.
- **Fix:** A source sends its own horizon, once the follower has all that the source had when it read that horizon. A follower purges nothing past it. So it purges nothing new while it is cut off, or follows a server of 0.6.0.
- **Test:** `SitesTest.itPurgesATombstoneOnlyWhenItsSourceMay` in `readonly`.
