# A recovered loser takes a waiting member

**Found by** a model, trying to break the fix that adds a copy of a conflict's loser as a loser. That fix caused it.

**How it shows.** A group lists a name that nobody has. `recover` adds again an entry that had lost that name in a conflict. The loser becomes the member, and the next entry to take the name does not.

**Cause.** The copy is added under the plain name and marked, so it is the first to take that name. Its stored state is like that of any other loser.

**Still open.** No fix was built. A low version for the add would not help, since a value may wait from version 0. The add needs a record that it never held the name, which `NameResolver` would have to read. The earlier fix stays, since without it the loser can sign in.

**Test.** `known-issues/recovered-loser-takes-a-waiting-member.py`.
