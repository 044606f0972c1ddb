# An OpenLDAP consumer of a group kept deleted users

**Found by** a model, testing real clients against real servers.

**How it showed.** With a filter on `memberOf`, deleted users and removed members went on signing in at the consumer.

**Cause.** A whole result named no deletes. OpenLDAP looks for entries that were not sent by running its filter on its own copy, which has no `memberOf`.

**Fix.** For OpenLDAP with any filter, a whole result begins by naming the deleted entries and those that do not match. They come first because a later list would make it delete everything. Choosing only the filters that its copy cannot judge was not built: that also depends on its schema and on the attributes that it asks for.

Still open: an entry that this server cannot name stays. That is one lost by a whole restore, one whose delete was purged, or one that a read rule hides.

**Test.** `FeedClientsTest.slapdDropsLeaversThoughItsCopyLacksWhatItsFilterTests`

**Cost.** Such a whole result reads every entry, and sends 18 bytes for each that is left out.
