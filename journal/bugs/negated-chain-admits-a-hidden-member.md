# A negated chain admitted a hidden member

**Found by** a model, testing real servers after reading the code.

**How it showed.** An application shut out a group by `(!(memberOf:1.2.840.113556.1.4.1941:=GROUP))`. Those who were in it through a group that a read rule hid got in. So it went with `tokenGroups`, and with the same rule on `member`.

**Cause.** A chain that the caller could not follow counted as none.

**Fix.** Under an odd number of NOTs, such a term is undefined for every entry if anything below its group is hidden. A compare gets 50 in place of false. To decide entry by entry would tell who is in the hidden group. To decide without regard to NOT would lose the matches that the caller can see, and make each sign-in's check of one person walk the whole group. The caller does learn that something below the group is hidden.

**Test.** `HiddenMembershipTest.aNegatedChainAdmitsNobodyIfItMayPassThroughIt`.
