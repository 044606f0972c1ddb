# A sign-in in a cut does not end the source's count of typos

**Found by** a model, reading the code and then testing real servers.

**How it shows.** Ann makes two typos at a read-only server, and signs in there while it is cut off. One more typo after the heal locks her out on every server.

**Cause.** A read-only server reports a good sign-in only while it has a source.

**Open.** No fix was built. A report that is sent late must not end a count that began after its sign-in, so it needs a date, which the link's message lacks.

**Test.** The script of this name in `known-issues/readonly/`.
