# A read-only server ignored logon hours that had no definition

**Found by.** A model, testing real servers after reading the code.

**How it showed.** It signed in an account that every full server refused.

**Cause.** Sign-ins read the attribute by its name, while the copy was given no attribute without a definition.

**Fix.** The copy gets every attribute that a sign-in reads, whatever the schema says. The one that is a key still comes as a placeholder.

**Test.** `BarTableTest.itClosesEveryWayButThese`.
