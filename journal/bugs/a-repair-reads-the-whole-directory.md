# A repair of old groups read the whole directory on every server

**Found by.** A model, in [a profile](../reads-beyond-the-cache.md) of a server with 11.5M entries. It was never released.

**How it showed.** From 10 to 30 s after a start, each server used over half a core, and all idle ones, for a minute or more. That began again at every start, until one server had got to the end. It followed every import and every upgrade.

**Cause.** One repair looks for groups that have expiries but lack the class by which those are found. It searched for every class that allows `member`.
The supplied classes `user`, `computer` and `contact` allow anything, and a filter on `user` finds every `inetOrgPerson`.

**Fix.** The search leaves those three out, in commit b42e1881. An entry that has only such a class, with members and with expiries from an earlier release's import, is therefore not marked.

**Test.** `RepairsTest.theSearchForThemReadsNoPerson`.
