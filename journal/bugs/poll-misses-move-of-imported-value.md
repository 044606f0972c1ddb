# A poll missed the move of an imported value that names no entry

**Found by** a model, reading the code. It was then shown on real servers.

**How it showed.** An imported group had the member `cn=phone` below a person. The value followed her rename, and the group's `uSNChanged` stayed as it was. So it did if the value was written before she was added, or below a child or a namesake of hers that was then deleted.

**Cause.** Only the rename of a container dates every value. For a childless entry the values were found by their first RDN, or by [the entry that they are bound below](poll-misses-value-below-a-childless-entry.md). These have neither.

**Fix.** Text is also indexed under the eight RDNs above its first (`UpperRdns`), and a rename reads those terms. `ou`, `dc`, `o`, `c` and `l` get no keys, and an entry that has had such a name, or a child, counts as a container.
A delete lists its entry under its RDN, so a rename also finds the values that are bound below deleted namesakes. If one of those had children, or they are over 1,024, it dates every value.
A store of 0.4.0 gets the keys in the pass that an upgrade makes anyway. Until that ends, a rename or a delete dates every value.

**Weighed, and not built.** The import could index a value under the lowest entry that exists, but that leaves out what 0.4.0 has stored. A rename could read all text, but there can be a `manager` for every person.

**Test.** `ValuesBelowTest`. A directory that 0.4.0 had imported was also upgraded and renamed on real servers.

**Cost.** No keys for names like `uid=ann,ou=people,dc=example`, and two for each imported value in a tree like `cn=users,cn=accounts`. A delete leaves one more key. A rename takes one more seek in each index of DNs for each name that the entry has had, and for each deleted namesake, whose hidden values it dates too. None of this was timed.

**Left.** Text that lies more than eight levels below a childless entry is not found.
