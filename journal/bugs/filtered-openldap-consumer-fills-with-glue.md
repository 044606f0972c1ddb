# An OpenLDAP consumer with a filter filled with glue

**Found by** a model, testing real clients against real servers. 0.4.0 does not have it.

**How it showed.** Each whole result left three hidden entries in the consumer's database for every entry that had ever been renamed. With a filter on `memberOf`, every edit of a group brings a whole result.

**Cause.** The glue that [clears a name](../change-feed.md#an-order-that-openldap-can-apply) was left for the end of the whole result to delete. OpenLDAP deletes only unsent entries that match its filter.

**Fix.** With a filter, lists of deletes follow the end of the whole result. A search that persists sends them after its refresh. One that does not sends them as the delete phase that RFC 4533 allows after a present phase. The glue's `entryUUID`s count up from a random one, so the server keeps no list.

Three other ways were judged from slapd's source, and not built.

| Option | Verdict |
|---|---|
| Lists of deletes before the end | OpenLDAP forgets what was present, and deletes all. |
| A message of the state delete for each | It ends the search with an error if a stand-in still has children. |
| The same `entryUUID`s in every round | A stand-in that is already there is moved and not added, so it replaces no holder. |

Still open: the glue of a round that is cut short stays, because no later round knows its `entryUUID`s. `known-issues/filtered-openldap-consumer-keeps-glue-of-a-cut-round.py` shows it.

**Test.** `OpenLdapConsumerTest.wholeResultsLeaveNoGlueDespiteAFilter`, in both modes.

**Cost.** Three more deletes for each such entry in a whole result.
