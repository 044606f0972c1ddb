# A lift went to the next holder of the account's name

**Found by** a model, reading the code. The test then showed it.

**How it showed.** A modify lifted a lockout beside another edit, while another locked account took over the name. That account was unlocked, and the one that was meant stayed locked.

**Cause.** The lift is a second change, which found its entry by the request's DN.

**Fix.** It goes by the ID of the entry that the first change wrote.

**Test.** `RenamedAccountTest.aLiftIsForTheAccountThatWasWritten`
