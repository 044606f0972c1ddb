# A passing read error could leave all servers closed

**Found by.** A model, by reading the code.

**How it showed.** Servers that examined their files while those did not read waited for a copy until they were restarted.

**Cause.** Files were examined only at the start of a run, and a run without a source never ended.

**Fix.** A server that gets no copy examines its files again after 20 seconds, and then at doubling intervals of up to an hour.

**Test.** `DamageTest.damageThatPassesOnEveryServerNeedsNoOperator`.
