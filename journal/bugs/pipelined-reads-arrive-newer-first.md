# Pipelined reads arrived newer first

**Found by.** A model, testing real servers after reading the code.

**How it showed.** With no fault and 100 reads under way, a connection got a newer value and then older ones.

**Cause.** A result that waited for the site was passed by a later one that did not have to wait.

**Fix.** While a result is held, the connection's later results, long searches' entries and updates' answers queue behind it. They can thus wait for a round of the site that they do not depend on.

**Test.** `AnswerOrderTest.aNewerEntryDoesNotPassOneThatWaitsForTheSite`.
