# An undo left the author's password if a number was taken

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job set a password, enabled the account and removed its `uidNumber`, which someone else then got. Each undo exited 1, and the job's password went on working.

**Cause.** One modify held the number, the password and the bar, and was refused whole. A refused rename also gave up all of an entry's values.

**Fix.** The plan leaves out a number that is taken. After any other refusal the undo still writes the edits that shut someone out, and a refused rename stops no values.

**Test.** `PasswordUndoTest.aTakenNumberKeepsNeitherTheJobsPasswordNorItsEnable` and `aRefusalOfTheOtherValuesDoesNotKeepTheJobsPassword`
