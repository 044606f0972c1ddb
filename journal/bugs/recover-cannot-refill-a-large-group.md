# A large group could not be recovered

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** `recover` of an emptied group of 520,000 was refused by the limit on one write.

**Cause.** All members went in one replace.

**Fix.** They are written in steps. The copy still reaches the server in one request, which holds about 860,000 members.

**Test.** `MemberChangesTest`
