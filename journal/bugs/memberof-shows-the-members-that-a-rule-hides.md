# memberOf shows the members that a rule hides

**Found** by a model that read the code for broken promises, and tried them on real servers. A read rule hid `member` of a group, and anyone could list its members by `(memberOf=GROUP)`.

**Cause.** The rules were asked only about `memberOf` in the member's entry, and whether the group's entry is hidden.

**Fix.** A rule that hides a group's list hides the group in `memberOf`: in results, sorts, feeds, filters, chains, `tokenGroups` and the help desk's history. `HiddenMemberships` answers for all of them. Two choices keep that from doing harm.

- A term that names such a group is undefined. If it were false, an application that bars people by `(!(memberOf=GROUP))` would let them in. It now finds nobody until a rule admits it. A negated chain that only passes through such a group does match its members, as with a hidden entry.
- A rule on `memberOf` that shows an entry's values decides, as a rule on a view does. So people can still be shown their own groups and nobody else's.

A caller from whom a rule hides any members pays one look-up of the group for each value and term. That was not timed.

**Test.** `HiddenMembershipTest`.
