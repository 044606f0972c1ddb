# A ticket's holder could not set a first password

**Found by** a model, testing real servers after reading the code.

**How it showed.** An account without a password signed in with a ticket, and its Password Modify got insufficientAccessRights (50).

**Cause.** Such a sign-in rests on a value that stands for the lack of a password. Preparing the change dropped that value, so the sign-in had ended when the write was checked.

**Fix.** The value is kept while the account still has no password.

**Test.** `TicketTest.aTicketsHolderSetsAFirstPassword`
