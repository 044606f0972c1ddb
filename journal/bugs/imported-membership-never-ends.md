# An imported membership never ends

**Found** by a model that read the code for broken promises, and tried them on real servers. A group was imported with an end that had passed, and its member kept a role.

**Cause.** Ends are found by the class `ratchetTimedGroup`, which only a client's write added.

**Fix.** An import adds the class, as does every write of the group's members or ends. An imported end that has a DN follows that entry's renames. After each start a server reads all groups once, and adds the class where an import had left it out.

**Test.** `ImportedEndsTest`.
