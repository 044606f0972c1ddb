# A stored sign-in name was given twice beside a private group

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** Under a unique rule on `sAMAccountName`, Bob and his private group both got `sAMAccountName: bob` stored. 0.6.0 allowed that too.

**Cause.** A value that the entry shows already is let through. Since [they may share the name](unique-logon-names-refuse-a-private-group.md) that they take from `uid` and `cn`, each showed it already.

**Fix.** An entry that begins to store a name which it has shown is checked against those that store it.

**Test.** `OwnerRouteTest.onlyOneOfThoseThatShareANameMayStoreIt`.
