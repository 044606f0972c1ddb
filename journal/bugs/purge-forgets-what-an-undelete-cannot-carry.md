# A purge forgot what an undelete cannot carry

**Found by** a model, reading the code. Like [its forerunner](undelete-misses-server-that-purged.md) it takes a cut of 270 days, or unequal values of `tombstone-lifetime`.

**How it showed.** A server that had purged a tombstone differed from the others for good after its undelete. The first of these was listed, and looking for its kind found the rest.

- A group and a member were both deleted and both undeleted. The membership was missing.
- A second delete arrived after the purge and was dropped. An undelete that had not seen it brought the user back on that server alone.
- An edit that raced with the delete was purged, and the undelete's server had not seen it. A removed member could come back that way.

**Cause.** We took the undelete's copy for the whole truth. But it has only what its server had: no later edit, and no membership whose other end that server has purged itself.

**Fix.** No larger copy can mend that, so a purge now forgets less, and asks for the rest.

- It keeps all that is only IDs and stamps: deletes, cancelled deletes and links, also those that arrive later (`PurgedEntries`, `ParkedLinks`).
- Values must go, since that is what a purge is for. A server notes each entry that returns after its purge, and writes a request. Whoever has the request has all that the asker had before it.
  One that never purged the entry answers with its state, by the steps that already send a large group (`ReturningMembers`).

| Weighed, and not built | Why |
|---|---|
| Carry the links of deleted members too | It reads the whole bin for each group, and no index lists removed links. Two undeletes from servers that each purged the other end still carry nothing. |
| Ask for links too, and keep none | The one who answers may have purged the other end. |
| Ask only if a digest of the purged state differs | It saves three small changes an entry in an event that should never happen. |

**Cost.** A key of about 50 bytes, before compression, stays for each membership of a purged entry. Its former names already take 150.

**Limits.** Links that 0.5.0 purged are gone, so undeletes still carry a group's live members. A request stays open if every server has purged that entry at some time.

**Test.** `UndeleteAfterPurgeTest` has each case, and three servers that delete, undelete, edit and purge at random.
