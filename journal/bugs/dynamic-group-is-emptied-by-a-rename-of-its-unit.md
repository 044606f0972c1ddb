# A dynamic group is emptied by a rename of its unit

**Found** by a model that read the code for broken promises, and tried them on real servers. After the rename, a filter that denied the group admitted its people.

**Cause.** The base of a `memberURL`, and the DNs in its filter, were text.

**Fix.** They are [bound to their entries](../bound-urls.md), and the URL shows their present names.

**Test.** `BoundUrlsTest`, `RecoveryTest.aUrlComesBackWithThePresentNameOfItsBase` and `ReferenceUndoTest.aUrlReturnsWithTheNameOfItsBase`.
