# `follow` kept a leaver in a group of groups

**Found by** a model, trying to break [the fix for dynamic groups](follow-keeps-leaver-in-dynamic-group.md) against a real slapd.

**How it showed.** With nested `dynlist`, someone who left an inner group stayed a direct member of the outer one. 0.4.0 does the same.

**Cause.** slapd shows an inner group's members as the outer one's too, and `follow` stored them.

**Fix.** It reads with the ManageDsaIT control, which turns the overlay off, and asks for computed members only of groups that have a search URL. Reading every outer group again after each edit was rejected: large groups would be read all day, on servers with no such overlay too.

**Test.** `FollowTest.aGroupOfGroupsGetsOnlyItsOwnMembers`.
