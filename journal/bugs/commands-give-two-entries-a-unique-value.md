# Two consoles gave two entries one unique value

**Found by** a model, in black-box testing of real servers.

**How it showed.** Two administrators at two servers gave two people one address at the same moment, and both succeeded.

**Cause.** The console had its own copy of the rule for which writes go to the owner, and that copy knew only counters.

**Fix.** [One place routes every write](../one-route.md).

**Test.** `OwnerRouteTest.aCommandsUniqueValueIsCheckedByTheOwner`.
