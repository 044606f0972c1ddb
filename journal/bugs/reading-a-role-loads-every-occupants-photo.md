# Reading a role loaded every occupant's photo

**Found by.** A model, testing clients on real servers with the unreleased bound values.

**How it showed.** One read of a role with 2,500 occupants ran a server out of memory.

**Cause.** Each resolved value held its whole entry.

**Fix.** It holds the ID.

**Test.** `SmallHeapTest`, with `OWNERS_WITH_PHOTOS`.
