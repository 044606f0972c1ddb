# `user disable` proved that a group was barred

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Given the name of a leaver's private group, it said "barred on 3 of 3 servers", and she went on signing in.

**Cause.** It fell back on any entry with that `cn`, and took any DN.

**Fix.** `user disable`, `enable` and `password` refuse an entry that is no account.

**Test.** `OperatorTest`.
