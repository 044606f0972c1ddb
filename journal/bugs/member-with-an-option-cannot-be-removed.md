# A `member;lang-de` of 0.4.0 cannot be removed by itself

**Found by** a model, testing data that was upgraded from 0.4.0 on real servers.

**How it shows.** Deleting a group's last `member;lang-de` gets (65), though the group has other members. A modify that also writes `member` gets through. 0.4.0 refuses it too.

**Cause.** Not traced. The check for required attributes seems to take the emptied attribute for all of `member`.

**Still open.** No fix was tried. It has no test, since only 0.4.0 can store such a value.
