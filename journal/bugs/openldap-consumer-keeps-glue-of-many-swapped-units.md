# An OpenLDAP consumer keeps glue when many units swap names

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** 300 units with children swap names in one round. Over 200 hidden entries stay. No client sees them.

**Cause.** The [sweep](openldap-consumer-fails-at-a-delete-of-glue-with-children.md) runs after every 256 cleared names, when some placeholders still have children. With 100 units one shelf stayed, which is not traced.

**Open.** One sweep at the end would have to remember three names for every entry that was ever renamed. We kept the bound on memory.

**Test.** `known-issues/moving/openldap-consumer-keeps-glue-of-many-swapped-units.py`, expected to fail.
