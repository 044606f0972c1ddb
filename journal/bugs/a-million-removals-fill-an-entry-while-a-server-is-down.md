# A million removals fill an entry while a server is down

**Found by** a model, in black-box testing of real servers.

**How it shows.** A job keeps replacing the values of a netgroup. After about a million removals, adds get adminLimitExceeded (11).

**Cause.** A record keeps its removed values until every server has seen them, and they count towards its 16 MiB.

**Open.** The limit was only moved out. [Forgetting and absent servers](../forgetting-and-absent-servers.md) has the options.

**Test.** `known-issues/store/a-million-removals-fill-an-entry-while-a-server-is-down.py`, expected to fail.
