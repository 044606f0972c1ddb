# An add erased values that were imported under an alias

**Found by** a model, testing clients and schema changes on real servers.

**How it showed.** An entry was imported with `ward` and `wardName`, which a definition then made one attribute. Adding a value erased one of the two.

**Cause.** The write read only the first stored attribute of the type, and then emptied the others.

**Fix.** An entry joins such attributes as it is read, for answers and writes alike.

**Test.** `OwnSchemaTest.valuesUnderTwoNamesThatADefinitionJoinsAreOneAttribute`.

**Cost.** If an added attribute has an alias, each entry that is sent takes one more pass over its attributes. It was not timed.
