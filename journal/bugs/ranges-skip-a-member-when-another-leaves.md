# Ranges skip a member when another leaves

**Found** by a model that read the code for broken promises, and tried them on a real server. A member left between the reads of `member;range=0-9` and `member;range=10-*`, and the client never got the eleventh.

**Cause.** A range goes by position in the group as it is at each request, and a request carries no cookie.

**Not fixed.** These were tried on paper.

| Option | Why not |
|---|---|
| Keep the list on the connection, and cut later ranges from it | It would show a member whose removal the same connection has seen, and hold whole groups in memory. |
| Remember the last value sent, and go on after it | The server cannot tell the next part of a read from an unrelated request. It also fails for a client that uses a pool, and for an attribute whose order follows its stamps. |
| Answer the first range with all values | That is right for a client that reads to the asterisk. It gives a client that asked for ten values 250,000, which the manual does not allow. |

**Test.** The script of this name in `known-issues/groups`.
