# An orphan inherited the name of the orphan that had beaten it

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** Two orphans from different units had one RDN. Once the winner was deleted, the loser signed in under its name.

**Cause.** `Reads.marksForFreeing` looked for losers under the winner's stored parent only.

**Fix.** For an orphan it also marks the other orphans of that RDN.

**Test.** `NamedValuesTest.anOrphanInheritsNoNameFromTheOrphanThatBeatIt`.
