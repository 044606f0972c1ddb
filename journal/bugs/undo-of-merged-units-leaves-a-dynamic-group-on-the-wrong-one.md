# An undo of merged units leaves a dynamic group on the wrong one

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A job deletes `ou=icu` and renames `ou=ward` to that name. After the undo, the dynamic group of `ou=icu` has the people of `ou=ward`. It takes a URL from an import or from before format 5, and the cluster's first rename under that format. In 0.6.0 no URL follows a rename, so it does not happen there.

**Cause.** Such a URL means whoever held the name at that first rename or took it next, as [bound URLs](../bound-urls.md) explains. The deleted unit had left by then, so it is passed over even after its undelete.

**Open.** Counting holders that left by a delete would bring back a unit that was deleted and replaced under 0.6.0, if it is ever undeleted under another name. Telling the two apart needs a mark of the first delete under format 5, which is a new stored form. That was not built.

**Test.** The script `undo-of-merged-units-leaves-a-dynamic-group-on-the-wrong-one`, which is expected to fail.
