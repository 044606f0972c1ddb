# Readmit let back either of two servers with one name

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** Two removed clones had one name, and `readmit NAME` let back the first in the list.

**Cause.** It had a look-up of its own, which took the first match.

**Fix.** It shares the look-up of the other commands, which asks for an address.

**Test.** `MemberTest`
