# A definition took effect after its batch could be read

**Found by.** A model, reading the journal.

**How it showed.** A request that came while the batch was being written could see its entries and still get the old schema. It was not seen on real servers.

**Cause.** The schema is built after the write.

**Fix.** A request waits for such a batch before it takes the schema.

**Test.** `OneMomentTest.aDefinitionHoldsAsSoonAsItsBatchCanBeRead`.
