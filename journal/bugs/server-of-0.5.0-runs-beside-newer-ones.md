# A server of 0.5.0 runs beside newer ones

**Found** by a model that listed the faults which the manual and this journal admit. Four of them need a server of 0.5.0 in a running cluster:
a lifted lockout returns, reads go backward and counters repeat, a site founds a second list of members, and an added server answers without its site's writes.

**Cause.** Format 3 has no exact conditional writes and no lists of members, and 0.6.0 had to link with it for the upgrade.

**Fix.** An upgrade under load now starts from 0.6.0, so a peer that cannot read format 4 is refused at its greeting, and the code that spoke to it is gone. Older data still opens when all servers are upgraded together.

**What else changed.** The rule that kept two releases from linking within one site was about format 3's leases. Servers of 0.6.0 have today's, so they serve beside upgraded mates.
The rehearsal used to require that such a server stays closed. It now requires that the mixed site serves under load with every promise kept, and that a server which is reverted to the old program catches up and compares as identical.

**Tests.** `PeerNetworkTest.refusesAPeerOfAFormatThatIsNoLongerSpoken`, `FormatTest` and `scripts/check-upgrade`.
