# `follow` holds back a leaver for entries that it never had

**Found** before release, by a model that tried to break [the limit on deletes](follow-deletes-past-max-deletes-after-losing-a-right.md) against a real OpenLDAP server. While the command was paused, 25 entries came and went. It then passed on no delete, and a leaver signed in.

**Cause.** Each piece of news of a delete counted, whether or not the cluster had the entry.

**Fix.** Only entries that the listing brought, or that were passed on since, count.

**Test.** `FollowFaultsTest.deletesThatComeAsNewsCountTowardsTheLimit` begins with such entries.
