# Sweeps erased an undeleted entry on every server

**Found by** a model, testing suspected losses on real servers.

**How it showed.** One server ran for 8 s with its clock 200 days ahead. A later undelete missed it, and sweeps from it then erased the user everywhere.

**Cause.** It purged by its own clock. The undelete, with no entry to apply to, was tidied into an erased record, which sweeps send whatever its stamps.

**Fix.** A purge needs other clocks to agree, and a fragment is dropped. See [tombstones](../tombstones.md#when-a-purge-is-safe).

**Test.** `PurgeTest.oneClockThatIsAheadPurgesNothingEarly` and `TombstoneTest.whatArrivesForAPurgedEntryCannotEraseItElsewhere`
