# Two imported denials show what each hid

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** 389-ds showed a number only to those in both of two groups. After the import, one group was enough.

**Cause.** Every denial holds there, while of read rules only the deepest counts, and one that admits is enough.

**Fix.** A denial's rule has the audience `nobody-else`, which no other rule overrules. It needs format 5. Hiding an overlap from all would shut out those in both groups, and a list of them would not follow the groups.

**Test.** `MirroredReadRulesTest.everyDenialHolds` and `OldRestrictionsTest`.
