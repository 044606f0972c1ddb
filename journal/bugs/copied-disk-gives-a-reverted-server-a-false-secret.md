# A copied disk could give a reverted server a false secret

**Found by** a model, reading the code.

**How it showed.** It was not tried on real servers. A parcel needed only a listed server's key and a notice, and notices are public.

**Cause.** The sender kept nothing private of the former secret.

**Fix.** A parcel is signed with a watchword of that secret ([design](../secret-for-absent-servers.md)). A disk of format 4 still takes one without, since 0.6.0 sends none.

**Test.** `SecretParcelTest.aPublicNoticeStandsInForTheWatchwordOnlyIfTheSenderMayBeOlder`
