# `follow` voids tickets of the new password

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** A ticket that was got right after a change in the domain was refused once `follow` had passed the change on.

**Cause.** The ticket was compared with the time of the follower's write.

**Fix.** If the password was last written together with `pwdLastSet`, the domain's time counts. `pwdChangedTime` and `krbLastPwdChange` are not trusted so, since `undo` and `recover` put them back and would revive tickets.

**Test.** `MirroredSignInsTest.aTicketIsVoidFromTheDomainsChangeOrFromAResetHere`.
