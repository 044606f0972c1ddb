# A rename just after an attribute's definition missed its values

**Found by.** A model, testing clients and connectors on real servers.

**How it showed.** An imported attribute was defined to hold DNs, and a person whom it named was renamed at once. The value kept the old name.

**Cause.** The rename found values through an index that was still being built.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.textFollowsOnceItsAttributeIsDefinedToHoldNamesAndThenKeepsThatDefinition`.
