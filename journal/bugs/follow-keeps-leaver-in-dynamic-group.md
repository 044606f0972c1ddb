# `follow` kept a leaver in a dynamic group

**Found by** a model, testing `follow` against a real slapd with the dynlist overlay.

**How it showed.** A nurse's title changed, and she stayed in the group of all nurses under "In step". 0.4.0 does the same.

**Cause.** slapd computes such members at each read, and sends no news of the group.

**Fix.** After any change, every entry with a search URL in `memberURL` or `labeledURI` is read again, at most once in five seconds.

**Test.** `FollowTest.aDynamicGroupLosesWhoeverLeavesIt`.
