# An LDAP delete of an enrolment hid a read-only server

**Found by** a model, in reading the code.

**How it showed.** A cut-off read-only server goes on signing people in after its enrolment is deleted. Only `read-only remove` kept its permits, so after any other delete no command named it, and `user disable --wait` passed.

**Fix.** The server itself keeps the permits before every delete of an enrolment, and takes that back if the delete is refused. The command's own step is gone. The other order would need no taking back, but a crash between the two writes would hide the server again.

**Test.** `PermitsTest.aDeletedEnrolmentIsAwaitedUntilItsServerIsBackWithANewCredential`.
