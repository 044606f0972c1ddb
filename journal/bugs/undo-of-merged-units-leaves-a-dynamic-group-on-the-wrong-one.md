# An undo of merged units left a dynamic group on the wrong one

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** A job deletes `ou=icu` and renames `ou=ward` to that name. After the undo, the dynamic group of `ou=icu` has the people of `ou=ward`. It takes a URL from an import or from before format 5, and the cluster's first rename under that format. In 0.6.0 no URL follows a rename, so it does not happen there.

**Cause.** Such a URL means whoever held the name at that first rename or took it next, as [bound URLs](../bound-urls.md) explains. The deleted unit had left by then, so it is passed over even after its undelete.

**Fix.** The first delete now carries the same record as the first rename, so a plain URL means the entries that held its names before either. We had thought that this needed a new stored form. It does not: 0.7.0 reads the record in any change.

| Option | Why not |
|---|---|
| Count every holder that left by a delete | That brings back a unit which was deleted and replaced under 0.6.0, if it is ever undeleted under another name. |
| Bind each URL at the import, and rewrite the others once at the upgrade | It gives the same meaning with two mechanisms, and a server's rewrite would race with clients' deletes across a cut. |

A delete that 0.7.0 made keeps its meaning.

**Test.** `BoundUrlsTest.aPlainUrlReturnsToADeletedBaseFromTheUnitThatTookItsName`.
