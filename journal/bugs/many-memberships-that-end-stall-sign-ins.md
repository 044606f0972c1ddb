# Many memberships that end stall sign-ins

**Found** by a model that read the code for broken promises, and tried them on real servers. While 70,000 members left one group, sign-ins of someone in no group took up to 20 s on a busy machine.

**Cause.** Every sign-in compared the sets of all ended members, to learn whether its cached rights still held. After each write to the group, each thread parsed all its ends for that.

**Fix.** A sign-in compares one number, `EndedMembers.version`, which reads no ends. A group's ends are parsed once after each change, by one thread, and only for a question about that group.

**Test.** `MergedEndsTest.theVersionThatEverySignInAsksForReadsNoEnds` counts the reads.
