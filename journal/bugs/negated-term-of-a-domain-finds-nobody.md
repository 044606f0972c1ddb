# A domain's negated term found nobody

**Found by** a model, by comparing real servers with Samba.

**How it showed.** After the import of a domain, `(!(isDeleted=TRUE))` gave success and no entries.

**Cause.** An export has no schema, so Ratchet knows only the names that some entry uses. A term on any other was undefined, and so was its negation.

**Fix.** In a directory that came from a domain, such a term is false. The sign is the stand-in for `instanceType`, which every entry of a domain has. A list of Active Directory's names would miss every extension of its schema.

**Test.** `DomainEntriesTest.onlyInADomainIsAnUnknownNameOneThatNoEntryHas`.
