# A negated term on tokenGroups admits a member of a hidden group

**Found by** a model, in black-box testing of real servers.

**How it showed.** A read rule hid the members of the group `suspended`. An application that let in whoever matched `(!(tokenGroups=SID))` let its members in, which 0.6.0 had not. So did `(!(memberOf:dnSubtreeMatch:=UNIT))`.

**Cause.** [Hiding the membership](memberof-shows-the-members-that-a-rule-hides.md) made only those terms undefined that name the group in `memberOf`. The others were tested against the visible groups, and so were false.

**Fix.** A term on `tokenGroups` is undefined if its SID is that of such a group, at the cost of a look-up for each entry tested. A term on a subtree still holds by a visible group. Otherwise it is undefined if a rule hides members anywhere in that subtree, whether or not a group lies there.

**Test.** `HiddenMembershipTest.inATermOnTokenGroups`, and the one after it.
