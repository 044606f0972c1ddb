# A pipelined handover of a unique value was refused

**Found by.** A model, testing real servers after reading the code.

**How it showed.** One modify freed an address or a `uidNumber`, and the next gave it to another entry. The second overtook the first, and got constraintViolation (19).

**Cause.** Updates kept their order only if they shared a name.

**Fix.** They also keep it if one gives a unique value that the other gives or frees. That takes a read of each such update's entry. Keeping all writes of a unique attribute in order would have been simpler, but would have cost each a round trip to the owner.

**Test.** `WaitingWriteTest.aUniqueValueIsFreedBeforeItIsGivenAndOtherValuesPass`.
