# A naming attribute of one's own ignores case (open)

**Found by** a model, reading the documents. It was then shown on real servers.

**How it shows.** With a case-exact `badge`, the name `badge=ab` finds the entry `badge=Ab`, and cannot be added beside it.

**Cause.** [A name's normal form depends only on the built-in schema](../schema-as-a-table.md). It is the key of the name, and changes carry it.

**Weighed, and not built.**

- *Normalise by the added rule.* Two servers would give one name different keys until a definition reached both, and 0.4.0 would during an upgrade. Each redefinition would have to rebuild keys and judge conflicts again.
- *Keep the key, and check the spelling at each lookup.* The read would get (32) while the add still got (68), and DN values would still bind to the other entry.

**Script.** `known-issues/own-naming-attribute-ignores-case.py`.
