# A definition that changed during a cut made a value show as a stored reference

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** One site redefined a DN attribute as text, or deleted its definition, while another wrote its first value. After the heal the value showed as `ratchet-entry=NUMBER`, and filters missed it.

**Cause.** Whether a stored value was resolved depended on the schema of the moment, and no check on one server can keep two sites from both saving.

**Fix.** A bound value is [resolved under any definition](../bound-names.md). A new index lists the entries that hold one in an attribute that is not built in, for searches and polls.

**Test.** `RedefinedNamesTest`. All four cases fail without the fix.

**Cost.** One more key for each such entry and attribute, and one seek for each batch with a rename or a delete. While an entry has such a value under a text definition,
each rename or delete sends it to polls again. Text of an attribute that is not built in can no longer end in `ratchet-entry=NUMBER`. None of this was timed.
