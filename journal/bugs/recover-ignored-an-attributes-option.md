# Recover ignored the option of a named attribute

**Found by.** A tester, on real servers.

**How it showed.** `recover --attribute 'title;lang-de'` also put back the plain `title`, over a newer value.

**Cause.** Only the type of each name was kept.

**Fix.** A name with an option covers what a search for it would return.

**Test.** `RecoveryTest.anAttributeThatIsNamedWithAnOptionLeavesItsOtherValues`.
