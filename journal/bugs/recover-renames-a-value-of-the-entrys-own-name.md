# Recover renamed a value of the entry's own name

**Found by** a model, testing the operator's commands.

**How it showed.** An entry was named by a `seeAlso` value, whose entry was then renamed. Its recovery got namingViolation.

**Cause.** Such a value refers to nothing, but the copy sent it as a reference, which took the new name.

**Fix.** It is sent and written as text.

**Test.** `RecoverValuesTest.aDnValueInAnEntrysNameStaysAsItIs`.
